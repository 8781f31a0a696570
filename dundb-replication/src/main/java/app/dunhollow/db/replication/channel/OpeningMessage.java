package app.dunhollow.db.replication.channel;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.proto.SyncMessage;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/**
 * The first message of a group's stream: the stream type, the protocol version, the group id, and a
 * {@link SyncMessage}, which may be empty.
 */
public record OpeningMessage(int version, GroupId groupId, ByteString message) {
  public static final int PROTOCOL_VERSION = 2;

  private static final byte GROUP_STREAM_TYPE = 1;
  private static final int GROUP_ID_OFFSET = 2;
  private static final int HEADER_LENGTH = GROUP_ID_OFFSET + GroupId.LENGTH;

  public static boolean isGroupStream(ByteString bytes) {
    return bytes.size() >= HEADER_LENGTH && bytes.byteAt(0) == GROUP_STREAM_TYPE;
  }

  /** Splits {@code bytes}, for which {@link #isGroupStream} must hold. */
  public static OpeningMessage parse(ByteString bytes) {
    // The id outlives the message as a map key, so it must not share the message's buffer.
    GroupId groupId =
        new GroupId(Bytes.wrap(bytes.substring(GROUP_ID_OFFSET, HEADER_LENGTH).toByteArray()));
    return new OpeningMessage(bytes.byteAt(1), groupId, bytes.substring(HEADER_LENGTH));
  }

  /**
   * Returns the features in {@code bytes}, for which {@link #isGroupStream} must hold, without
   * parsing the other fields. A malformed message has none.
   */
  public static FeatureSet readFeatures(ByteString bytes) {
    CodedInputStream input = bytes.substring(HEADER_LENGTH).newCodedInput();
    try {
      int tag = input.readTag();
      while (tag != 0 && WireFormat.getTagFieldNumber(tag) != SyncMessage.FEATURES_FIELD_NUMBER) {
        input.skipField(tag);
        tag = input.readTag();
      }
      return tag == 0 ? FeatureSet.NONE : new FeatureSet(input.readUInt64());
    } catch (IOException e) {
      return FeatureSet.NONE;
    }
  }

  public static ByteString encode(GroupId groupId, SyncMessage message) {
    return Bytes.wrap(new byte[] {GROUP_STREAM_TYPE, PROTOCOL_VERSION})
        .concat(groupId.bytes())
        .concat(message.toByteString());
  }
}
