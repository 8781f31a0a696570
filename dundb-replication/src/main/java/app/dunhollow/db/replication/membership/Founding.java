package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.GroupHosting;
import app.dunhollow.db.replication.fleet.wire.HostingDocument;
import app.dunhollow.db.replication.membership.wire.FoundingBody;
import app.dunhollow.db.replication.membership.wire.SignedFounding;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * The founding record: the root of a group's membership, keys and hosting. The group id is the hash
 * of a body that names the founder, so no other machine can write one for that group. Immutable.
 */
public final class Founding {
  private static final int FORMAT_VERSION = 1;

  private final SignedFounding document;
  private final FoundingBody body;
  private final GroupId groupId;
  private final MachineId founder;
  private final @Nullable MachineId recoveryKey;
  private final @Nullable GroupHosting hosting;

  private Founding(SignedFounding document) throws InvalidProtocolBufferException {
    if (document.getFormatVersion() != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "Founding record has format version "
              + document.getFormatVersion()
              + ", expected "
              + FORMAT_VERSION);
    }
    this.document = document;
    body = FoundingBody.parseFrom(document.getBody());
    groupId = computeGroupId(document.getBody());
    founder = new MachineId(body.getFounder());
    recoveryKey = body.getRecoveryKey().isEmpty() ? null : new MachineId(body.getRecoveryKey());
    hosting =
        document.getHosting().isEmpty()
            ? null
            : new GroupHosting(groupId, HostingDocument.parseFrom(document.getHosting()));
  }

  /** Founds a group without a recovery key. */
  public static Founding create(
      Identity founder, List<Address> addresses, @Nullable FleetCredential fleet, Random random) {
    return create(founder, addresses, fleet, null, random);
  }

  /**
   * Founds a group with a new content key.
   *
   * @param fleet where the group is hosted, or null for a group without hosts
   * @param recoveryKey the public key whose holder outranks every admin, or null for none
   */
  public static Founding create(
      Identity founder,
      List<Address> addresses,
      @Nullable FleetCredential fleet,
      @Nullable MachineId recoveryKey,
      Random random) {
    return create(founder, addresses, fleet, recoveryKey, false, random);
  }

  /** Like the other overloads, with the value of {@link #storesLocalDateTimesAsText}. */
  public static Founding create(
      Identity founder,
      List<Address> addresses,
      @Nullable FleetCredential fleet,
      @Nullable MachineId recoveryKey,
      boolean storesLocalDateTimesAsText,
      Random random) {
    FoundingBody.Builder body =
        FoundingBody.newBuilder()
            .setTextLocalDateTimes(storesLocalDateTimesAsText)
            .setFounder(founder.getId().bytes())
            .addAllAddresses(AddressBook.encodeAddresses(addresses));
    List<MachineId> recipients = new ArrayList<>();
    recipients.add(founder.getId());
    if (recoveryKey != null) {
      body.setRecoveryKey(recoveryKey.bytes());
      recipients.add(recoveryKey);
    }
    body.setKey(ContentKey.generate(random).createShares(recipients, List.of(), random));
    ByteString bodyBytes = body.build().toByteString();
    GroupId groupId = computeGroupId(bodyBytes);
    ByteString hosting =
        fleet == null ? ByteString.EMPTY : fleet.createHosting(groupId).toDocument().toByteString();
    return parseTrusted(
        SignedFounding.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setBody(bodyBytes)
            .setHosting(hosting)
            .setFounderSignature(founder.signHash(computeSignedHash(groupId, hosting)))
            .build()
            .toByteString());
  }

  /**
   * Decodes a record from the network, and verifies the signatures of the founder and of the host
   * list. The caller compares {@link #getGroupId} with the expected id.
   *
   * @throws IllegalArgumentException if {@code bytes} is not an authentic founding record
   */
  public static Founding parse(ByteString bytes) {
    Founding founding = parseTrusted(bytes);
    if (!Identity.verifySignature(
        founding.founder,
        computeSignedHash(founding.groupId, founding.document.getHosting()),
        founding.document.getFounderSignature())) {
      throw new IllegalArgumentException(
          "Founding record of group " + founding.groupId + " is not signed by its founder");
    }
    if (founding.hosting != null) {
      founding.hosting.getHostList().verify();
    }
    return founding;
  }

  /** Decodes a record from the local disk, without signature checks. */
  public static Founding parseTrusted(ByteString bytes) {
    try {
      return new Founding(SignedFounding.parseFrom(bytes));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("Malformed founding record", e);
    }
  }

  public GroupId getGroupId() {
    return groupId;
  }

  public MachineId getFounder() {
    return founder;
  }

  /** Returns the fleet chosen at founding; {@link Membership#getHosting} has the present one. */
  public @Nullable GroupHosting getHosting() {
    return hosting;
  }

  /** Returns false if the group can hold date-times that Hibernate has stored as instants. */
  public boolean storesLocalDateTimesAsText() {
    return body.getTextLocalDateTimes();
  }

  public ByteString toByteString() {
    return document.toByteString();
  }

  @Override
  public String toString() {
    return "Founding[groupId=" + groupId + ", founder=" + founder + "]";
  }

  FoundingBody getBody() {
    return body;
  }

  @Nullable MachineId getRecoveryKey() {
    return recoveryKey;
  }

  private static GroupId computeGroupId(ByteString body) {
    return new GroupId(Hashes.computeHash("dundb/group-id/" + FORMAT_VERSION, body));
  }

  private static ByteString computeSignedHash(GroupId groupId, ByteString hosting) {
    return Hashes.computeHash("dundb/founding", groupId.bytes(), hosting);
  }
}
