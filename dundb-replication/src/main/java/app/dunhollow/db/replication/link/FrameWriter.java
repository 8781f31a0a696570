package app.dunhollow.db.replication.link;

import app.dunhollow.db.core.net.Connection;
import app.dunhollow.db.replication.link.wire.LinkFrame;
import app.dunhollow.db.replication.link.wire.LinkSegment;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Packs the segments of one connection's streams into frames, serving the streams round-robin. */
final class FrameWriter {
  /**
   * Only a whole frame is a sign of life. At this size, 200 transfers that share 5 Mbit/s each
   * still deliver a frame every 1.3 s.
   */
  private static final int FRAME_BYTES = 4 * 1024;

  private final Connection connection;
  private final LivenessMonitor liveness;
  private final Consumer<MultiplexedStream> closeHandler;
  private final Set<MultiplexedStream> readyStreams = new LinkedHashSet<>();

  /** Creates a writer that passes each stream whose close it has sent to {@code closeHandler}. */
  FrameWriter(
      Connection connection, LivenessMonitor liveness, Consumer<MultiplexedStream> closeHandler) {
    this.connection = connection;
    this.liveness = liveness;
    this.closeHandler = closeHandler;
  }

  void addReadyStream(MultiplexedStream stream) {
    readyStreams.add(stream);
  }

  /** Sends frames until no stream has a segment or the connection's send buffer is full. */
  void sendSegments() {
    while (!readyStreams.isEmpty() && connection.isWritable()) {
      LinkFrame.Builder frame = LinkFrame.newBuilder();
      int remainingBytes = FRAME_BYTES;
      while (remainingBytes > 0 && !readyStreams.isEmpty()) {
        remainingBytes -= addNextSegment(frame, remainingBytes);
      }
      sendFrame(frame);
    }
  }

  void sendFrame(LinkFrame.Builder frame) {
    liveness.stampFrame(frame);
    connection.sendFrame(FrameCodec.encodeFrame(frame.build()));
  }

  boolean hasUnsentData() {
    return connection.hasUnsentData();
  }

  boolean isWritable() {
    return connection.isWritable();
  }

  void removeStream(MultiplexedStream stream) {
    readyStreams.remove(stream);
  }

  void close() {
    readyStreams.clear();
    connection.close();
  }

  private int addNextSegment(LinkFrame.Builder frame, int maxDataBytes) {
    MultiplexedStream stream = readyStreams.iterator().next();
    readyStreams.remove(stream);
    LinkSegment segment = stream.pollSegment(maxDataBytes);
    frame.addSegments(segment);
    if (segment.getClose()) {
      closeHandler.accept(stream);
    } else if (stream.hasSegment()) {
      readyStreams.add(stream);
    }
    return segment.getSerializedSize();
  }
}
