package app.dunhollow.db.replication.attachment;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.replication.proto.AttachmentMessage;
import app.dunhollow.db.replication.proto.AttachmentReceipt.Outcome;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether restarted hosts still have this device's attachments. The log cannot tell: if
 * all hosts were restored, another member may have sent them the rows again. The time of an entry's
 * fleet marker is that of its latest verification. Confined to the attachment executor.
 */
final class HolderVerifier implements AttachmentChannel.Handler {
  private static final long TIMEOUT_MILLIS = 60_000;

  private final AttachmentContext context;
  private final GroupAttachments group;
  private @Nullable Endpoint host;
  private @Nullable AttachmentChannel channel;
  private @Nullable AttachmentSender sender;
  private Cancellable timer = () -> {};

  HolderVerifier(AttachmentContext context, GroupAttachments group) {
    this.context = context;
    this.group = group;
  }

  /** Asks a connected host how long it has been running, if that can matter. */
  void startVerification() {
    close();
    GroupView view = requireNonNull(group.getView());
    if (!view.isWriter()
        || view.isDeleted()
        || view.connected().stream().noneMatch(view::isHost)
        || listOwnEntries(view).isEmpty()) {
      return;
    }
    host = view.listTargets().get(0);
    channel = new AttachmentChannel(context.executor(), this, TIMEOUT_MILLIS);
    channel.openStream(
        context.network().get(), host, AttachmentMessage.newBuilder().setUptimeMillis(0));
  }

  void close() {
    timer.cancel();
    if (channel != null) {
      channel.close();
      channel = null;
    }
    if (sender != null) {
      sender.close();
      sender = null;
    }
  }

  @Override
  public void handleMessage(AttachmentMessage message) {
    close();
    GroupView view = requireNonNull(group.getView());
    String marker = AttachmentEntry.createMarker(AttachmentEntry.FLEET, view.fleet());
    long nowMillis = context.clock().getWallMillis();
    AttachmentSender querySender =
        new AttachmentSender(context, requireNonNull(host), AttachmentSender.Observer.NONE);
    querySender.withholdContent();
    sender = querySender;
    for (AttachmentEntry entry : listOwnEntries(view)) {
      String name = entry.id() + "." + marker;
      long ageMillis = nowMillis - context.index().getDirectory().getModifiedMillis(name);
      // A negative age follows a step of the clock.
      if (ageMillis >= message.getUptimeMillis() || ageMillis < 0) {
        querySender.offerEntry(
            entry.id(), (offered, receipt) -> handleOutcome(name, receipt.getOutcome(), nowMillis));
      }
    }
  }

  @Override
  public void handleFailure(String reason) {
    close();
    timer =
        context.executor().schedule(AttachmentUploader.MAX_RETRY_MILLIS, this::startVerification);
  }

  private void handleOutcome(String markerName, Outcome outcome, long startMillis) {
    if (sender == null) {
      // An earlier receipt has ended this verification.
      return;
    }
    switch (outcome) {
      case STORED, ERASED ->
          context.index().getDirectory().setModifiedMillis(markerName, startMillis);
      case ABSENT, QUOTA_EXCEEDED -> {
        close();
        group.doubtHolders();
      }
      default -> handleFailure("");
    }
  }

  /** Returns the confirmed, stored attachments with a claim of no other present device. */
  private List<AttachmentEntry> listOwnEntries(GroupView view) {
    Set<Long> others = new HashSet<>();
    view.devices().keySet().forEach(device -> others.add(AttachmentEntry.getFingerprint(device)));
    List<AttachmentEntry> entries = context.index().listEntries();
    entries.removeIf(
        entry ->
            !entry.isComplete()
                || !view.hasHolder(entry)
                || group.isPending(entry.id())
                || entry.listClaims().stream()
                    .allMatch(claim -> others.contains(claim.getAuthor())));
    return entries;
  }
}
