package app.dunhollow.db.replication.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.ModifiedPeer;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.CommitOffer;
import app.dunhollow.db.replication.proto.CommitsRefused;
import app.dunhollow.db.replication.proto.JoinRequest;
import app.dunhollow.db.replication.proto.LogSummary;
import app.dunhollow.db.replication.proto.MembershipProof;
import app.dunhollow.db.replication.proto.ObjectRequest;
import app.dunhollow.db.replication.proto.ObjectSetId;
import app.dunhollow.db.replication.proto.ProofRequest;
import app.dunhollow.db.replication.proto.SignedEntry;
import app.dunhollow.db.replication.proto.SignedManifest;
import app.dunhollow.db.replication.proto.SnapshotOffer;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.uselimit.wire.UseMessage;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The messages of one stream to a complete replica, which must still load and serve afterward. The
 * length of the first element selects a {@link Pairing}. Each input starts from copies of the same
 * disks. Entries and manifests without a signature are signed by a writer, so that mutations reach
 * the code behind the signature check.
 */
final class SyncMessageTarget implements FuzzTarget {
  /** {@code sender} is the machine whose key the fuzzer has. */
  private record Pairing(TestMachine sender, TestMachine receiver, boolean receiverDials) {}

  private final TestGroup template = new TestGroup(3, 1);
  private final TestMachine host = template.hosts.get(0);
  private final TestMachine member = template.addMember();
  private final Invitation invitation = template.founder.createInvitation();
  private final Invitation limitedInvitation =
      template.founder.createInvitation(new InvitationOptions(Role.WRITER, 3_600_000, 1, false));
  private final TestMachine joiner;
  private final List<Pairing> pairings;

  SyncMessageTarget() {
    template.waitUntilQuiet();
    joiner = template.startJoin(invitation);
    pairings =
        List.of(
            new Pairing(member, template.founder, false),
            new Pairing(member, host, false),
            new Pairing(joiner, template.founder, false),
            new Pairing(joiner, host, false),
            new Pairing(template.hosts.get(1), host, false),
            new Pairing(host, template.founder, true),
            new Pairing(host, joiner, true));
  }

  @Override
  public List<List<ByteString>> createSeedInputs() {
    TestGroup group = new TestGroup(template);
    TestMachine donor = group.startCopy(host);
    TestMachine writer = group.startCopy(member);
    // Equal rows make a log that needs a snapshot, and a snapshot that fits an input.
    Collections.nCopies(100, "row").forEach(writer::writeRow);
    group.waitUntilQuiet();
    writer.writeRow("after the snapshot");
    group.waitUntilQuiet();
    List<SyncMessage> join =
        new ModifiedPeer(group, joiner.identity, donor, createJoinRequest(invitation))
            .receivedMessages;
    assertThat(join).anyMatch(SyncMessage::hasObjectReply);

    SyncMessage opening = ModifiedPeer.createSessionOpening();
    List<SyncMessage> snapshot = new ArrayList<>(join);
    snapshot.set(0, opening);
    snapshot.replaceAll(message -> setManifestSignature(message, ByteString.EMPTY));
    List<ByteString> controls =
        join.stream()
            .flatMap(message -> message.getBatch().getStagedEntriesList().stream())
            .toList();
    MembershipProof.Builder proof =
        MembershipProof.newBuilder()
            .setFounding(join.get(0).getJoinAccepted().getFounding())
            .addAllEntries(controls);
    List<List<SyncMessage>> streams =
        List.of(
            join,
            snapshot,
            createSession(opening, controls),
            List.of(opening, SyncMessage.newBuilder().setProof(proof).build()),
            List.of(
                SyncMessage.newBuilder()
                    .setProofRequest(ProofRequest.newBuilder().addAllRemovalEntries(controls))
                    .build()),
            List.of(createJoinRequest(invitation), opening),
            List.of(createJoinRequest(limitedInvitation)));
    List<List<ByteString>> inputs = new ArrayList<>();
    for (int selector = 0; selector < pairings.size(); selector++) {
      for (List<SyncMessage> stream : streams) {
        List<ByteString> input = new ArrayList<>(List.of(Bytes.wrap(new byte[selector])));
        stream.forEach(message -> input.add(message.toByteString()));
        inputs.add(input);
      }
    }
    return inputs;
  }

  @Override
  public void processMessages(List<ByteString> messages) {
    Pairing pairing = pairings.get(messages.get(0).size() % pairings.size());
    TestGroup group = new TestGroup(template);
    ModifiedPeer peer = pairing.receiverDials() ? new ModifiedPeer(group, pairing.sender()) : null;
    TestMachine receiver = group.startCopy(pairing.receiver());
    group.scheduler.advanceTime(10);
    if (peer == null) {
      peer =
          new ModifiedPeer(
              group, pairing.sender().identity, receiver, SyncMessage.getDefaultInstance());
    }
    ByteString frontierDigest = receiver.replica.computeFrontierDigest();

    peer.sendMessages(messages.stream().skip(1).map(this::addSignatures).toList());

    if (!receiver.replica.computeFrontierDigest().equals(frontierDigest)) {
      receiver.restartWith(receiver.disk.copy());
      receiver.replica.open();
      if (pairing.sender() == member) {
        checkFounderReplicates(group, receiver);
      }
    }
  }

  private void checkFounderReplicates(TestGroup group, TestMachine receiver) {
    group.startCopy(receiver == group.founder ? host : template.founder);
    group.founder.writeRow("later");
    group.assertWithin(30_000, () -> group.founder.getStatus().unreplicatedCommitCount() == 0);
  }

  private List<SyncMessage> createSession(SyncMessage opening, List<ByteString> controls) {
    List<Entry> entries =
        controls.stream().map(bytes -> Entry.parse(template.groupId, bytes)).toList();
    Entry limited =
        entries.stream()
            .filter(entry -> Membership.isInvitationRecord(entry.getPayload()))
            .reduce((first, second) -> second)
            .orElseThrow();
    Batch.Builder batch = Batch.newBuilder();
    for (int kind : List.of(Entry.KIND_COMMIT, Entry.KIND_CONTROL)) {
      batch.addEntries(
          SignedEntry.newBuilder()
              .setKind(kind)
              .setPayload(member.replica.getKeyRing().createRotationRecord(template.random))
              .build()
              .toByteString());
    }
    UseMessage.Builder vote =
        UseMessage.newBuilder()
            .setKind(UseMessage.Kind.RECOVERY_REQUEST)
            .setInvitationRecord(limited.getId().hash().substring(0, 20));
    return List.of(
        opening,
        SyncMessage.newBuilder().setUseLimit(vote).build(),
        SyncMessage.newBuilder()
            .setObjectRequest(
                ObjectRequest.newBuilder()
                    .setSet(ObjectSetId.newBuilder().setEntry(limited.getId().toMessage()))
                    .setAdded(ByteString.fromHex("01")))
            .build(),
        SyncMessage.newBuilder()
            .setCommitOffer(
                CommitOffer.newBuilder().setEntry(limited.toByteString()).setPushedCount(1))
            .build(),
        SyncMessage.newBuilder()
            .setCommitsRefused(CommitsRefused.newBuilder().setPosition(1))
            .build(),
        SyncMessage.newBuilder().setBatch(batch).build());
  }

  private SyncMessage createJoinRequest(Invitation redeemed) {
    return SyncMessage.newBuilder()
        .setJoinRequest(
            JoinRequest.newBuilder()
                .setProof(redeemed.createJoinProof(joiner.identity.getId()))
                .addAddresses("tcp://joiner:1")
                .setSummary(LogSummary.newBuilder().setComplete(true)))
        .build();
  }

  private static SyncMessage setManifestSignature(SyncMessage message, ByteString signature) {
    SnapshotOffer offer = message.getSnapshotOffer();
    return message.hasSnapshotOffer()
        ? message.toBuilder()
            .setSnapshotOffer(
                offer.toBuilder()
                    .setManifest(offer.getManifest().toBuilder().setSignature(signature)))
            .build()
        : message;
  }

  private ByteString addSignatures(ByteString bytes) {
    try {
      SyncMessage message = RefusedInputException.parseInput(SyncMessage.parser(), bytes);
      if (message.hasBatch()) {
        List<ByteString> entries =
            message.getBatch().getEntriesList().stream().map(this::signEntry).toList();
        return message.toBuilder()
            .setBatch(message.getBatch().toBuilder().clearEntries().addAllEntries(entries))
            .build()
            .toByteString();
      }
      SignedManifest manifest = message.getSnapshotOffer().getManifest();
      return message.hasSnapshotOffer() && manifest.getSignature().isEmpty()
          ? setManifestSignature(
                  message,
                  member.identity.signHash(new Manifest(template.groupId, manifest).getId()))
              .toByteString()
          : bytes;
    } catch (RefusedInputException e) {
      return bytes;
    }
  }

  private ByteString signEntry(ByteString bytes) {
    SignedEntry message = RefusedInputException.parseInput(SignedEntry.parser(), bytes);
    if (!message.getSignature().isEmpty()) {
      return bytes;
    }
    Entry entry =
        Entry.parse(
            template.groupId,
            message.toBuilder().setAuthor(member.identity.getId().bytes()).build().toByteString());
    return Entry.sign(
            template.groupId,
            member.identity,
            entry.getKind(),
            entry.getParents(),
            entry.getKeyId(),
            entry.getPayload())
        .toByteString();
  }
}
