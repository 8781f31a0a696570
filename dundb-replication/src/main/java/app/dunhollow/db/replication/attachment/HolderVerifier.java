package app.dunhollow.db.replication.attachment;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.replication.proto.AttachmentMessage;
import app.dunhollow.db.replication.proto.AttachmentReceipt.Outcome;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether restarted holders still have this device's attachments. The log cannot tell:
 * another member may have sent them the rows again. The time of a holder's marker is that of its
 * latest verification. Confined to the attachment executor.
 */
final class HolderVerifier {
  private static final long TIMEOUT_MILLIS = 60_000;
  private static final long RENEWAL_INTERVAL_MILLIS = TimeUnit.DAYS.toMillis(1);

  /** Without hosts, a writer stops counting as a holder after this time without a verification. */
  private static final long MAX_ABSENCE_MILLIS = TimeUnit.DAYS.toMillis(30);

  /** A device that returns reaches its holders within this time after its first connection. */
  private static final long EXPIRY_DELAY_MILLIS = 15_000;

  private final AttachmentContext context;
  private final AttachmentIndex index;
  private final GroupAttachments group;

  /** By the marker that each one verifies, so that all hosts have one. */
  private final Map<String, Verification> verifications = new HashMap<>(0);

  private Cancellable renewalTimer = () -> {};
  private @Nullable Cancellable expiryTimer;

  HolderVerifier(AttachmentContext context, GroupAttachments group) {
    this.context = context;
    this.group = group;
    index = context.index();
  }

  /** {@code peer} has a new session. */
  void handleConnection(MachineId peer) {
    GroupView view = requireNonNull(group.getView());
    if (view.hasHosts()) {
      if (view.isHost(peer)) {
        startVerification(view.createHolderMarker(peer));
      }
    } else if (view.writers().contains(peer)) {
      startVerification(view.createHolderMarker(peer));
      if (expiryTimer == null) {
        expiryTimer = context.executor().schedule(EXPIRY_DELAY_MILLIS, this::expireHolders);
      }
    }
  }

  void close() {
    renewalTimer.cancel();
    if (expiryTimer != null) {
      expiryTimer.cancel();
    }
    verifications.values().forEach(Verification::close);
  }

  /** Asks a connected holder with {@code marker} for its uptime, if that can matter. */
  private void startVerification(String marker) {
    Verification previous = verifications.remove(marker);
    if (previous != null) {
      previous.close();
    }
    GroupView view = requireNonNull(group.getView());
    if (view.canUpload() && !view.isDeleted() && !listVerifiedEntries(view, marker).isEmpty()) {
      view.listTargets().stream()
          .filter(target -> view.connected().contains(target.id()))
          .filter(target -> view.createHolderMarker(target.id()).equals(marker))
          .findFirst()
          .ifPresent(holder -> verifications.put(marker, new Verification(view, holder, marker)));
    }
  }

  /** A lost device cannot report its loss. A connected writer gets what only such devices hold. */
  private void expireHolders() {
    expiryTimer = null;
    GroupView view = requireNonNull(group.getView());
    if (view.hasHosts() || Collections.disjoint(view.connected(), view.writers())) {
      return;
    }
    for (AttachmentEntry entry : index.listEntries()) {
      for (MachineId holder : view.listHoldingWriters(entry)) {
        String marker = view.createHolderMarker(holder);
        if (!view.connected().contains(holder)
            && (view.restoredWriters().contains(holder)
                || getAgeMillis(entry, marker) > MAX_ABSENCE_MILLIS)) {
          index.deleteMarker(entry.id(), marker);
        }
      }
    }
    renewalTimer.cancel();
    renewalTimer =
        context
            .executor()
            .schedule(
                RENEWAL_INTERVAL_MILLIS,
                () -> requireNonNull(group.getView()).connected().forEach(this::handleConnection));
  }

  /**
   * Returns the stored attachments that the holder with {@code marker} has confirmed. Hosts are
   * asked only for those with a claim of no other present device.
   */
  private List<AttachmentEntry> listVerifiedEntries(GroupView view, String marker) {
    Set<Long> others = new HashSet<>();
    view.devices().keySet().forEach(device -> others.add(AttachmentEntry.getFingerprint(device)));
    List<AttachmentEntry> entries = index.listEntries();
    entries.removeIf(
        entry ->
            !entry.isComplete()
                || !entry.hasMarker(marker)
                || group.isPending(entry.id())
                || (view.hasHosts()
                    && entry.listClaims().stream()
                        .allMatch(claim -> others.contains(claim.getAuthor()))));
    return entries;
  }

  private long getAgeMillis(AttachmentEntry entry, String marker) {
    return context.clock().getWallMillis()
        - index.getDirectory().getModifiedMillis(entry.id() + "." + marker);
  }

  /** Offers, without their content, the attachments that one holder may have lost. */
  private final class Verification implements AttachmentChannel.Handler {
    private final String marker;
    private final boolean isHost;
    private final AttachmentChannel channel;
    private final AttachmentSender sender;
    private Cancellable retryTimer = () -> {};
    private boolean closed;

    Verification(GroupView view, Endpoint holder, String marker) {
      this.marker = marker;
      isHost = view.hasHosts();
      sender = new AttachmentSender(context, holder, AttachmentSender.Observer.NONE);
      sender.withholdContent();
      channel = new AttachmentChannel(context.executor(), this, TIMEOUT_MILLIS);
      channel.openStream(
          context.network().get(),
          holder,
          AttachmentMessage.newBuilder()
              .setGroupId(isHost ? ByteString.EMPTY : context.groupId().bytes())
              .setUptimeMillis(0));
    }

    @Override
    public void handleMessage(AttachmentMessage message) {
      channel.close();
      long startMillis = context.clock().getWallMillis();
      long maxAgeMillis =
          Math.min(message.getUptimeMillis(), isHost ? Long.MAX_VALUE : RENEWAL_INTERVAL_MILLIS);
      for (AttachmentEntry entry : listVerifiedEntries(requireNonNull(group.getView()), marker)) {
        long ageMillis = getAgeMillis(entry, marker);
        // A negative age follows a step of the clock.
        if (ageMillis >= maxAgeMillis || ageMillis < 0) {
          sender.offerEntry(
              entry.id(),
              (offered, receipt) -> handleOutcome(entry.id(), receipt.getOutcome(), startMillis));
        }
      }
    }

    @Override
    public void handleFailure(String reason) {
      close();
      retryTimer =
          context
              .executor()
              .schedule(AttachmentUploader.MAX_RETRY_MILLIS, () -> startVerification(marker));
    }

    void close() {
      closed = true;
      retryTimer.cancel();
      channel.close();
      sender.close();
    }

    private void handleOutcome(AttachmentId id, Outcome outcome, long startMillis) {
      if (closed) {
        // An earlier receipt has ended this verification.
        return;
      }
      switch (outcome) {
        case STORED, ARRIVING, ERASED ->
            index.getDirectory().setModifiedMillis(id + "." + marker, startMillis);
        case ABSENT, QUOTA_EXCEEDED -> {
          if (isHost) {
            close();
            group.doubtHolders();
          } else {
            index.deleteMarker(id, marker);
          }
        }
        default -> handleFailure("");
      }
    }
  }
}
