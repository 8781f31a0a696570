package app.dunhollow.db.replication.session;

import app.dunhollow.db.replication.channel.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Limits the unconfirmed copies of a backlog that this device wrote itself. Every member needs that
 * backlog, and on a slow uplink concurrent copies would all arrive late. The tree forwards the
 * first copy, and further ones leave only as fast as the uplink has proved to be.
 */
public final class UploadWindow {
  /** How long a copy may wait for the uplink. */
  private static final long MAX_QUEUE_MILLIS = 500;

  private static final long INITIAL_PROVED_BYTES = 64 * 1024;

  /** A peer that refuses a commit never confirms it. */
  private static final long CONFIRMATION_TIMEOUT_MILLIS = 60_000;

  private record Upload(long endPosition, long byteCount, long startMillis, long roundTripMillis) {}

  private final EventLoop loop;
  private final Map<SyncSession, Upload> uploads = new LinkedHashMap<>(0);

  /** What the uplink carries in a round trip and the queue time, by the confirmed uploads. */
  private long provedBytes = INITIAL_PROVED_BYTES;

  public UploadWindow(EventLoop loop) {

    this.loop = loop;
  }

  /** Forgets the proved rate, because the uplink may have changed. */
  public void recordReconnect() {
    provedBytes = INITIAL_PROVED_BYTES;
  }

  public void removeEndedUploads() {
    uploads.entrySet().removeIf(entry -> tryEndUpload(entry.getKey(), entry.getValue()));
  }

  /** Returns whether confirmations show that the uplink can carry {@code byteCount} more bytes. */
  boolean hasProvedCapacity(long byteCount) {
    return uploads.isEmpty() || countUnconfirmedBytes() + byteCount <= provedBytes;
  }

  /** Counts a copy until the peer of {@code session} confirms {@code endPosition}. */
  void addUpload(SyncSession session, long endPosition, long byteCount) {
    long nowMillis = loop.getNowMillis();
    long roundTripMillis = session.getChannel().getStream().getRoundTripMillis();
    uploads.put(session, new Upload(endPosition, byteCount, nowMillis, roundTripMillis));
  }

  /** Returns the position whose confirmation ends the upload of {@code session}, or 0. */
  long getAwaitedPosition(SyncSession session) {
    Upload upload = uploads.get(session);
    return upload == null ? 0 : upload.endPosition();
  }

  private long countUnconfirmedBytes() {
    return uploads.values().stream().mapToLong(Upload::byteCount).sum();
  }

  private boolean tryEndUpload(SyncSession session, Upload upload) {
    long elapsedMillis = loop.getNowMillis() - upload.startMillis();
    if (session.getConfirmations().getPeerStoredPosition() < upload.endPosition()) {
      return session.getChannel().isClosed()
          || session.getChannel().isStalled()
          || session.getChannel().isPeerBlocked()
          || elapsedMillis > CONFIRMATION_TIMEOUT_MILLIS;
    }
    long transferMillis = Math.max(1, elapsedMillis - upload.roundTripMillis());
    provedBytes =
        Math.max(
            provedBytes,
            upload.byteCount() * (upload.roundTripMillis() + MAX_QUEUE_MILLIS) / transferMillis);
    return true;
  }
}
