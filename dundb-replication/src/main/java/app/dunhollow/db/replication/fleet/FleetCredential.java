package app.dunhollow.db.replication.fleet;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.fleet.wire.CredentialDocument;
import app.dunhollow.db.replication.fleet.wire.GroupAuthorization;
import app.dunhollow.db.replication.fleet.wire.HostingDocument;
import app.dunhollow.db.replication.fleet.wire.IssuerCertificate;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Random;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a device needs to have a group hosted: the host list, and a source of authorizations. That
 * source is either an issuer key, which authorizes any number of groups and is therefore a secret,
 * or a call to the operator's backend, which holds such a key. Immutable.
 */
public final class FleetCredential {
  public static final long DEFAULT_QUOTA_BYTES = 4L << 30;

  private record Issuer(Identity key, IssuerCertificate certificate) {
    String authorizeGroup(GroupId groupId, long quotaBytes, HostList hostList) {
      return Bytes.encodeText(
          Authorizations.authorizeGroup(key, certificate, groupId, quotaBytes).toBuilder()
              .setHostList(hostList.getRecordedList(groupId).toDocument())
              .build()
              .toByteString());
    }
  }

  private final HostList hostList;
  private final Function<GroupId, String> authorizer;
  private final @Nullable Issuer issuer;

  private FleetCredential(
      HostList hostList, Function<GroupId, String> authorizer, @Nullable Issuer issuer) {
    if (issuer != null
        && !Authorizations.isCertified(issuer.certificate(), hostList.getOperator())) {
      throw new IllegalArgumentException(
          "Fleet credential is not signed by the host list's operator " + hostList.getOperator());
    }
    this.hostList = hostList;
    this.authorizer = authorizer;
    this.issuer = issuer;
  }

  /** Creates a credential with a new issuer key that grants up to {@code quotaBytes} per group. */
  public static FleetCredential create(
      Identity operator, HostList hostList, long quotaBytes, Random random) {
    Identity key = Identity.generate(random);
    return forIssuer(
        hostList, new Issuer(key, Authorizations.certifyIssuer(operator, key.getId(), quotaBytes)));
  }

  /**
   * Creates a credential without a secret.
   *
   * @param backend returns the result of {@link #authorizeGroup} on the operator's backend; called
   *     once per group, on the thread that founds the group or changes its fleet
   */
  public static FleetCredential forBackend(HostList hostList, Function<GroupId, String> backend) {
    return new FleetCredential(hostList, backend, null);
  }

  /** Reverses {@link #encode} and verifies; throws {@link IllegalArgumentException}. */
  public static FleetCredential parse(String text) {
    try {
      CredentialDocument document = CredentialDocument.parseFrom(Bytes.decodeText(text));
      HostList hostList = HostList.parse(document.getHostList().toByteString());
      Identity key = new Identity(document.getIssuerSeed());
      if (!key.getId().bytes().equals(document.getCertificate().getIssuer())) {
        throw new IllegalArgumentException("Fleet credential's key does not match its certificate");
      }
      return forIssuer(hostList, new Issuer(key, document.getCertificate()));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("Malformed fleet credential", e);
    }
  }

  /**
   * Accepts the result of {@link #encode}, or that of {@link #authorizeGroup}, which then hosts
   * only its group. Throws {@link IllegalArgumentException}.
   */
  public static FleetCredential parseCredentialOrAuthorization(String text) {
    try {
      // The field numbers of the two messages have different wire types.
      if (CredentialDocument.parseFrom(Bytes.decodeText(text)).hasCertificate()) {
        return parse(text);
      }
      GroupAuthorization authorization = GroupAuthorization.parseFrom(Bytes.decodeText(text));
      if (!authorization.hasHostList()) {
        throw new IllegalArgumentException(
            "It has no host list; expected a credential, or an authorization by a backend of this"
                + " release");
      }
      HostList hostList = HostList.fromTrustedDocument(authorization.getHostList());
      hostList.verify();
      return forBackend(hostList, groupId -> text);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("Malformed fleet credential or authorization", e);
    }
  }

  /** Returns the most that this credential's issuer key grants to one group. */
  public long getMaxQuotaBytes() {
    return getIssuer().certificate().getMaxQuotaBytes();
  }

  /** Returns the host list and the secret issuer key as URL-safe text. */
  public String encode() {
    return Bytes.encodeText(
        CredentialDocument.newBuilder()
            .setHostList(hostList.toDocument())
            .setCertificate(getIssuer().certificate())
            .setIssuerSeed(getIssuer().key().getSeed())
            .build()
            .toByteString());
  }

  public HostList getHostList() {
    return hostList;
  }

  /** Returns this credential with another list of the same operator. */
  public FleetCredential withHostList(HostList replacement) {
    return new FleetCredential(replacement, authorizer, issuer);
  }

  /** Returns URL-safe text that authorizes {@code groupId} and no other group. */
  public String authorizeGroup(GroupId groupId, long quotaBytes) {
    return getIssuer().authorizeGroup(groupId, quotaBytes, hostList);
  }

  /** Obtains an authorization; throws {@link IllegalArgumentException} if hosts would refuse it. */
  public GroupHosting createHosting(GroupId groupId) {
    HostingDocument.Builder document =
        HostingDocument.newBuilder().setHostList(hostList.getRecordedList(groupId).toDocument());
    try {
      document.setAuthorization(
          GroupAuthorization.parseFrom(Bytes.decodeText(authorizer.apply(groupId).trim()))
              .toBuilder()
              .clearHostList());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("Malformed authorization for group " + groupId, e);
    }
    GroupHosting hosting = new GroupHosting(groupId, document.build());
    if (issuer == null && !hosting.isAuthorizedBy(hostList.getOperator())) {
      throw new IllegalArgumentException(
          "The authorization is not valid for group "
              + groupId
              + " and operator "
              + hostList.getOperator());
    }
    return hosting;
  }

  @Override
  public String toString() {
    return "FleetCredential[" + hostList + "]";
  }

  private static FleetCredential forIssuer(HostList hostList, Issuer issuer) {
    long quotaBytes = issuer.certificate().getMaxQuotaBytes();
    return new FleetCredential(
        hostList, groupId -> issuer.authorizeGroup(groupId, quotaBytes, hostList), issuer);
  }

  private Issuer getIssuer() {
    if (issuer == null) {
      throw new IllegalStateException("A credential from forBackend has no issuer key");
    }
    return issuer;
  }
}
