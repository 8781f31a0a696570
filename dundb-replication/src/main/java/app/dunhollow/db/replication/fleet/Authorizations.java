package app.dunhollow.db.replication.fleet;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.fleet.wire.GroupAuthorization;
import app.dunhollow.db.replication.fleet.wire.IssuerCertificate;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/** Signs and verifies the chain from an operator, through an issuer, to one group. */
final class Authorizations {
  private Authorizations() {}

  static IssuerCertificate certifyIssuer(Identity operator, MachineId issuer, long maxQuotaBytes) {
    checkQuota(maxQuotaBytes, Long.MAX_VALUE);
    return IssuerCertificate.newBuilder()
        .setIssuer(issuer.bytes())
        .setMaxQuotaBytes(maxQuotaBytes)
        .setOperatorSignature(operator.signHash(hashIssuer(issuer.bytes(), maxQuotaBytes)))
        .build();
  }

  static GroupAuthorization authorizeGroup(
      Identity issuer, IssuerCertificate certificate, GroupId groupId, long quotaBytes) {
    checkQuota(quotaBytes, certificate.getMaxQuotaBytes());
    return GroupAuthorization.newBuilder()
        .setCertificate(certificate)
        .setQuotaBytes(quotaBytes)
        .setIssuerSignature(issuer.signHash(hashGroup(groupId, quotaBytes)))
        .build();
  }

  static boolean isCertified(IssuerCertificate certificate, MachineId operator) {
    return certificate.getIssuer().size() == MachineId.LENGTH
        && Identity.verifySignature(
            operator,
            hashIssuer(certificate.getIssuer(), certificate.getMaxQuotaBytes()),
            certificate.getOperatorSignature());
  }

  static boolean isAuthorized(
      GroupAuthorization authorization, GroupId groupId, MachineId operator) {
    IssuerCertificate certificate = authorization.getCertificate();
    return authorization.getQuotaBytes() > 0
        && authorization.getQuotaBytes() <= certificate.getMaxQuotaBytes()
        && isCertified(certificate, operator)
        && Identity.verifySignature(
            new MachineId(certificate.getIssuer()),
            hashGroup(groupId, authorization.getQuotaBytes()),
            authorization.getIssuerSignature());
  }

  private static void checkQuota(long quotaBytes, long maxQuotaBytes) {
    if (quotaBytes < 1 || quotaBytes > maxQuotaBytes) {
      throw new IllegalArgumentException(
          "quotaBytes=" + quotaBytes + ", expected 1 to " + maxQuotaBytes);
    }
  }

  private static ByteString hashIssuer(ByteString issuer, long maxQuotaBytes) {
    return Hashes.computeHash("dundb/issuer", issuer, encodeLong(maxQuotaBytes));
  }

  static ByteString hashGroup(GroupId groupId, long quotaBytes) {
    return Hashes.computeHash("dundb/group-authorization", groupId.bytes(), encodeLong(quotaBytes));
  }

  private static ByteString encodeLong(long value) {
    return Bytes.wrap(ByteBuffer.allocate(Long.BYTES).putLong(value).array());
  }
}
