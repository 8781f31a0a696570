package app.dunhollow.db.server.fleet;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.server.proto.GroupAccess;
import app.dunhollow.db.server.proto.OrderContent;
import app.dunhollow.db.server.proto.SignedOrder;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Comparator;

/**
 * The operator's decision on the quota of one group, or on the access to it. The orders of one
 * group and kind are totally ordered, so hosts agree however often, and in whichever sequence, they
 * receive them. See docs/format-fleet.md.
 */
public record GroupOrder(OrderContent content, SignedOrder signed) {
  /** The greatest order of a group and kind applies. */
  public static final Comparator<GroupOrder> PRECEDENCE =
      Comparator.comparing(GroupOrder::isDeletion)
          .thenComparingLong(order -> order.content.getVersion())
          .thenComparing(order -> order.signed.getContent(), Bytes.ORDER);

  public static GroupOrder sign(Identity operator, OrderContent content) {
    ByteString bytes = content.toByteString();
    return parse(
        SignedOrder.newBuilder()
            .setContent(bytes)
            .setSignature(operator.signHash(computeHash(bytes)))
            .build());
  }

  /**
   * Does not verify the signature.
   *
   * @throws IllegalArgumentException if {@code signed} is malformed, or of an unknown kind
   */
  public static GroupOrder parse(SignedOrder signed) {
    OrderContent content;
    try {
      content = OrderContent.parseFrom(signed.getContent());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("Malformed order: " + e.getMessage(), e);
    }
    Bytes.checkLength("Group id", content.getGroupId(), GroupId.LENGTH);
    if (content.getKindCase() == OrderContent.KindCase.KIND_NOT_SET
        || content.getAccess() == GroupAccess.UNRECOGNIZED
        || content.getQuotaBytes() < 0) {
      throw new IllegalArgumentException("Order has an unknown kind or a negative quota");
    }
    return new GroupOrder(content, signed);
  }

  public boolean isSignedBy(MachineId operator) {
    return Identity.verifySignature(
        operator, computeHash(signed.getContent()), signed.getSignature());
  }

  public GroupId getGroupId() {
    return new GroupId(content.getGroupId());
  }

  /** Returns this order's term in the digest of its bucket. */
  public long computeDigest() {
    return computeHash(signed.getContent()).asReadOnlyByteBuffer().getLong();
  }

  private boolean isDeletion() {
    return content.getAccess() == GroupAccess.GROUP_ACCESS_DELETED;
  }

  private static ByteString computeHash(ByteString content) {
    return Hashes.computeHash("dundb/group-order", content);
  }
}
