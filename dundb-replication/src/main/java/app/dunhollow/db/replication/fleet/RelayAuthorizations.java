package app.dunhollow.db.replication.fleet;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.fleet.wire.GroupAuthorization;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;

/**
 * Shows a fleet's relay that the fleet's issuer has authorized a group, without that group's id. It
 * consists of the operator's id, the hash that the issuer has signed, and the signatures.
 */
public final class RelayAuthorizations {
  private static final int PREFIX_BYTES = MachineId.LENGTH + Hashes.LENGTH;

  private RelayAuthorizations() {}

  /** Returns empty bytes for a group without {@code hosting}. */
  public static ByteString createAuthorization(GroupId groupId, @Nullable GroupHosting hosting) {
    if (hosting == null) {
      return ByteString.EMPTY;
    }
    return hosting
        .getHostList()
        .getOperator()
        .bytes()
        .concat(Authorizations.hashGroup(groupId, hosting.getQuotaBytes()))
        .concat(
            hosting.toDocument().getAuthorization().toBuilder()
                .clearQuotaBytes()
                .build()
                .toByteString());
  }

  /** Returns the hash of the group, or null unless an issuer of {@code operator} has signed it. */
  public static @Nullable ByteString verifyAuthorization(ByteString bytes, MachineId operator) {
    if (bytes.size() < PREFIX_BYTES) {
      return null;
    }
    ByteString groupHash = bytes.substring(MachineId.LENGTH, PREFIX_BYTES);
    try {
      GroupAuthorization authorization =
          GroupAuthorization.parseFrom(bytes.substring(PREFIX_BYTES));
      return Authorizations.isCertified(authorization.getCertificate(), operator)
              && Identity.verifySignature(
                  new MachineId(authorization.getCertificate().getIssuer()),
                  groupHash,
                  authorization.getIssuerSignature())
          ? groupHash
          : null;
    } catch (InvalidProtocolBufferException e) {
      return null;
    }
  }
}
