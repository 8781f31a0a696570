package app.dunhollow.db.replication.link;

import app.dunhollow.db.replication.link.wire.LinkFrame;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.net.ProtocolException;

/** Encodes a frame as a version byte followed by a {@link LinkFrame}. */
final class FrameCodec {
  private static final byte VERSION = 1;
  private static final ByteString VERSION_PREFIX = ByteString.copyFrom(new byte[] {VERSION});

  private FrameCodec() {}

  static ByteString encodeFrame(LinkFrame frame) {
    return VERSION_PREFIX.concat(frame.toByteString());
  }

  static LinkFrame decodeFrame(ByteString bytes) throws ProtocolException {
    if (bytes.isEmpty()) {
      throw new ProtocolException("Link frame is empty");
    }
    if (bytes.byteAt(0) != VERSION) {
      throw new ProtocolException(
          "Unsupported link frame version " + (bytes.byteAt(0) & 0xff) + ", expected " + VERSION);
    }
    try {
      return LinkFrame.parseFrom(bytes.substring(1));
    } catch (InvalidProtocolBufferException e) {
      throw new ProtocolException("Malformed link frame: " + e.getMessage());
    }
  }
}
