package app.dunhollow.db.replication.attachment;

import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.proto.AttachmentOffer;
import app.dunhollow.db.replication.proto.AttachmentReceipt.Outcome;
import java.util.List;
import java.util.function.Consumer;

/** How a device or a host answers attachment streams. Called on the attachment executor. */
public interface ServingPolicy {
  /**
   * What one peer may do.
   *
   * @param quotaBytes the limit of {@link AttachmentIndex#getQuotaBytes} for its uploads
   * @param isHost whether it stores the group for others, so that its erasures are believed
   */
  record Permission(boolean canFetch, boolean canOffer, long quotaBytes, boolean isHost) {
    public static final Permission NONE = new Permission(false, false, 0, false);
  }

  /**
   * Passes the present permission of {@code peer} to {@code callback}, on any thread.
   *
   * @param uploads whether {@link Permission#canOffer} matters
   */
  void checkPeer(MachineId peer, boolean uploads, Consumer<Permission> callback);

  /** Returns false while a fetch would make the attachment leave its author twice. */
  default boolean mayServe(AttachmentId id) {
    return true;
  }

  /** Acts on an {@code offer} whose claims are stored. Returns the retired generations. */
  List<Long> reviewOffer(
      MachineId peer, Permission permission, AttachmentId id, AttachmentOffer offer);

  /**
   * Passes the answer to an offer to {@code callback}, on the executor.
   *
   * @param local the outcome on this machine, which is on its disk
   */
  void confirmOffer(
      Permission permission, AttachmentId id, Outcome local, Consumer<Outcome> callback);
}
