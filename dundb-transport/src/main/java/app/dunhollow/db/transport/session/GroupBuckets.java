package app.dunhollow.db.transport.session;

import com.google.protobuf.ByteString;

/**
 * Computes {@code Initiation.group_bucket}, by which an overloaded host divides its joins among the
 * groups. So many groups share a bucket that it tells an eavesdropper little.
 */
public final class GroupBuckets {
  public static final int NO_GROUP = 0;
  static final int MAX_BUCKET = 127;

  /** In the opening message of a group's stream, the group id follows two bytes. */
  private static final int GROUP_ID_OFFSET = 2;

  private GroupBuckets() {}

  public static int computeBucket(ByteString openingMessage) {
    return openingMessage.size() > GROUP_ID_OFFSET
        ? 1 + Byte.toUnsignedInt(openingMessage.byteAt(GROUP_ID_OFFSET)) % MAX_BUCKET
        : NO_GROUP;
  }
}
