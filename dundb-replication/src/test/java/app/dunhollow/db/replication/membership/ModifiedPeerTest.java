package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.membership.wire.AdmissionRecord;
import app.dunhollow.db.replication.proto.AncestryProof;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.JoinAccepted;
import app.dunhollow.db.replication.proto.JoinRequest;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.proto.ManifestBody;
import app.dunhollow.db.replication.proto.ObjectReply;
import app.dunhollow.db.replication.proto.ObjectSetId;
import app.dunhollow.db.replication.proto.ProofRequest;
import app.dunhollow.db.replication.proto.ReceiptRequest;
import app.dunhollow.db.replication.proto.SignedEntry;
import app.dunhollow.db.replication.proto.SignedManifest;
import app.dunhollow.db.replication.proto.SnapshotOffer;
import app.dunhollow.db.replication.proto.StorageReceipt;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Invalid entries from a member's key, sent to a device (no hosts) and to a host. */
@ParameterizedClass
@ValueSource(ints = {0, 1})
class ModifiedPeerTest {
  private final TestGroup group;
  private final TestMachine target;
  private final Identity member;
  private final String memberId;

  ModifiedPeerTest(int hostCount) {
    group = new TestGroup(hostCount, 10);
    TestMachine device = group.addMember();
    member = device.identity;
    memberId = device.getStatus().memberId();
    device.powerOff();
    target = hostCount == 0 ? group.founder : group.hosts.get(0);
  }

  @Test
  void validCommitIsStoredOnceHoweverOftenItIsReplayed() {
    int itemCount = countLogItems();
    ByteString commit = signCommit(member, Entry.KIND_COMMIT);

    sendEntry(commit);
    sendEntry(commit);

    assertThat(countLogItems()).isEqualTo(itemCount + 1);
    assertThat(group.founder.disk.getRows()).containsExactly("catalog", "injected");
  }

  @Test
  void forgedAndAlteredEntriesAreRefused() throws InvalidProtocolBufferException {
    SignedEntry valid = SignedEntry.parseFrom(signCommit(member, Entry.KIND_COMMIT));

    for (SignedEntry.Builder altered :
        List.of(
            valid.toBuilder().setAuthor(group.founder.identity.getId().bytes()),
            valid.toBuilder().setPayload(valid.getPayload().substring(1)),
            valid.toBuilder().setKind(Entry.KIND_ADMIN_COMMIT),
            valid.toBuilder().clearKeyId(),
            valid.toBuilder().clearSignature())) {
      assertRefused(altered.build().toByteString(), "PROTOCOL_VIOLATION");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 15, 16, 31, 32, 39})
  void longBatchIsNotStoredFromItsForgedEntryOn(int forgedIndex)
      throws InvalidProtocolBufferException {
    int itemCount = countLogItems();
    Entry first = Entry.parse(group.groupId, signCommit(member, Entry.KIND_COMMIT));
    Batch.Builder batch = Batch.newBuilder();
    List<EntryId> parents = List.of();
    for (int index = 0; index < 40; index++) {
      Entry entry =
          Entry.sign(
              group.groupId,
              member,
              Entry.KIND_COMMIT,
              parents,
              first.getKeyId(),
              first.getPayload());
      SignedEntry.Builder message = SignedEntry.parseFrom(entry.toByteString()).toBuilder();
      if (index == forgedIndex) {
        message.setSignature(member.signHash(first.getId().hash()));
      }
      batch.addEntries(message.build().toByteString());
      parents = List.of(Entry.parse(group.groupId, batch.getEntries(index)).getId());
    }

    assertThat(sendBatch(batch).receivedMessages)
        .anyMatch(reply -> reply.getRefusal().getMessage().contains("invalid signature"));
    assertThat(countLogItems()).isLessThanOrEqualTo(itemCount + forgedIndex);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forgedStorageReceiptIsRefused(boolean insideProof) {
    EntryId commitId = Entry.parse(group.groupId, signCommit(member, Entry.KIND_COMMIT)).getId();
    StorageReceipt.Builder receipt =
        StorageReceipt.newBuilder()
            .setRequest(
                ReceiptRequest.newBuilder().addEntries(commitId.toMessage()).setRequiredCount(1))
            .setHeldCount(1)
            .setSigner(group.founder.identity.getId().bytes())
            .setSignature(member.signHash(commitId.hash()));
    ModifiedPeer peer =
        new ModifiedPeer(group, member, target, ModifiedPeer.createSessionOpening());

    SyncMessage.Builder message =
        insideProof
            ? SyncMessage.newBuilder()
                .setAncestryProof(AncestryProof.newBuilder().setReceipt(receipt))
            : SyncMessage.newBuilder().setStorageReceipt(receipt);
    peer.sendMessage(message.build().toByteString());

    assertThat(peer.receivedMessages)
        .anyMatch(reply -> reply.getRefusal().getMessage().contains("invalid signature"));
  }

  @Test
  void heldTipThatAForwarderAddedIsRefused() throws InvalidProtocolBufferException {
    Entry commit = Entry.parse(group.groupId, signCommit(member, Entry.KIND_COMMIT));
    ByteString tip = Entry.toHeldTip(commit.getId().hash());
    SignedEntry header =
        SignedEntry.parseFrom(commit.toHeader()).toBuilder().addHeldTips(tip).build();
    AncestryProof.Builder proof =
        AncestryProof.newBuilder()
            .setWriterHeader(header.toByteString())
            .addHeaders(commit.toHeader());

    ModifiedPeer peer =
        new ModifiedPeer(group, member, target, ModifiedPeer.createSessionOpening());
    peer.sendMessage(SyncMessage.newBuilder().setAncestryProof(proof).build().toByteString());

    assertThat(peer.receivedMessages)
        .anyMatch(reply -> reply.getRefusal().getMessage().contains("invalid signature"));
    assertRefused(
        header.toBuilder().setPayload(commit.getPayload()).build().toByteString(),
        "PROTOCOL_VIOLATION");
  }

  @Test
  void entryOfAnotherGroupIsRefused() {
    GroupId otherGroup = new GroupId(Bytes.generateRandom(group.random, GroupId.LENGTH));

    assertRefused(
        Entry.sign(
                otherGroup,
                member,
                Entry.KIND_COMMIT,
                List.of(),
                ByteString.EMPTY,
                ByteString.EMPTY)
            .toByteString(),
        "PROTOCOL_VIOLATION");
  }

  @Test
  void commitsOutsideTheAuthorsRoleAreRefused() {
    TestMachine reader =
        group.startJoin(
            group.founder.createInvitation(new InvitationOptions(Role.READER, 60_000, 0, false)));
    group.waitUntilQuiet();

    assertRefused(signCommit(member, Entry.KIND_ADMIN_COMMIT), "PERMISSION_DENIED");
    assertRefused(signCommit(reader.identity, Entry.KIND_COMMIT), "PERMISSION_DENIED");
    assertRefused(
        signCommit(Identity.generate(group.random), Entry.KIND_COMMIT), "PERMISSION_DENIED");
  }

  @Test
  void demotedWritersCommitsAndSnapshotsChangeNothing() {
    ModifiedPeer earlyPeer =
        new ModifiedPeer(group, member, target, ModifiedPeer.createSessionOpening());
    ByteString control =
        new RecordStore(target.disk)
            .readMessages(RecordType.CONTROL, 0, 1, LogRecord.parser())
            .get(0)
            .getEntry();
    earlyPeer.sendMessage(
        SyncMessage.newBuilder()
            .setBatch(Batch.newBuilder().addStagedEntries(control))
            .build()
            .toByteString());
    group.founder.applyEdit(editor -> editor.createRoleChange(memberId, Role.READER));
    group.waitUntilQuiet();
    int itemCount = countLogItems();

    sendSnapshot(earlyPeer);
    sendEntry(signCommit(member, Entry.KIND_COMMIT));
    group.waitUntilQuiet();

    assertThat(countLogItems()).isEqualTo(itemCount);
    assertThat(group.founder.disk.getRows()).containsExactly("catalog");

    group.founder.applyEdit(editor -> editor.createRoleChange(memberId, Role.WRITER));
    sendSnapshot(new ModifiedPeer(group, member, target, ModifiedPeer.createSessionOpening()));
    group.waitUntilQuiet();
    assertThat(group.founder.disk.getRows()).containsExactly("catalog", "injected");
  }

  @Test
  void oversizedControlRecordIsRefused() {
    assertRefused(
        signControl(Bytes.wrap(new byte[Entry.MAX_CONTROL_BYTES + 1])), "PROTOCOL_VIOLATION");
  }

  @Test
  void admissionWithoutTheInvitationsSecretIsRefused() {
    Membership membership = group.founder.replica.getMembership();
    RecordNode admission =
        (RecordNode) membership.getGraph().getGrants(member.getId()).get(0).dependencies.get(0);
    AdmissionRecord.Builder forged =
        admission.content.getAdmission().toBuilder()
            .setDevice(Identity.generate(group.random).getId().bytes());
    Authority authority = membership.getResolution().findAuthority(member.getId());

    ByteString entry =
        signControl(
            membership.createRecordBuilder(authority).setAdmission(forged).build().toByteString());

    assertRefused(entry, "PERMISSION_DENIED");
    assertRefused(Batch.newBuilder().addStagedEntries(entry), "PERMISSION_DENIED");
  }

  @Test
  void entryAfterAGapInItsChainIsRefused() {
    ByteString payload =
        group
            .founder
            .replica
            .getMembership()
            .createAddressRecord(member.getId(), List.of(), FeatureSet.ALL);
    EntryId missing = Entry.parse(group.groupId, signControl(payload)).getId();
    ByteString entry =
        Entry.sign(
                group.groupId,
                member,
                Entry.KIND_CONTROL,
                List.of(missing),
                ByteString.EMPTY,
                payload)
            .toByteString();

    assertRefused(entry, "PROTOCOL_VIOLATION");
    assertRefused(Batch.newBuilder().addStagedEntries(entry), "PROTOCOL_VIOLATION");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinerStoresOnlyTheFoundingRecordOfItsGroup(boolean sameGroup) {
    Invitation invitation = group.founder.createInvitation();
    Founding founding =
        sameGroup
            ? group.founder.replica.getMembership().getFounding()
            : Founding.create(group.founder.identity, List.of(), null, group.random);
    group.founder.powerOff();
    group.hosts.forEach(TestMachine::powerOff);
    ModifiedPeer donor = new ModifiedPeer(group, target);
    TestMachine joiner = group.startJoin(invitation);
    group.assertWithin(10_000, () -> joiner.getStatus().connectedPeerCount() > 0);

    donor.sendMessage(
        SyncMessage.newBuilder()
            .setJoinAccepted(JoinAccepted.newBuilder().setFounding(founding.toByteString()))
            .build()
            .toByteString());

    assertThat(joiner.getStatus().state() == JoinState.FETCHING_HISTORIES).isEqualTo(sameGroup);
  }

  @Test
  void deletionByAFormerAdminHasNoEffect() {
    group.founder.applyEdit(editor -> editor.createRoleChange(memberId, Role.ADMIN));
    ByteString deletion =
        new MembershipEditor(group.founder.replica.getMembership(), member.getId())
            .createDeletion();
    group.founder.applyEdit(editor -> editor.createRoleChange(memberId, Role.WRITER));
    group.waitUntilQuiet();

    sendEntry(signControl(deletion));
    group.waitUntilQuiet();

    assertThat(target.replica.getMembership().isDeleted()).isFalse();
    assertThat(group.founder.isWritable()).isTrue();
    assertThat(group.founder.disk.getRows()).containsExactly("catalog");
  }

  @Test
  void strangerReceivesNothingEvenWithAnotherDevicesJoinProof() {
    Invitation invitation = group.founder.createInvitation();
    group.waitUntilQuiet();
    Identity stranger = Identity.generate(group.random);
    JoinRequest.Builder replayed =
        JoinRequest.newBuilder()
            .setProof(invitation.createJoinProof(Identity.generate(group.random).getId()));

    ModifiedPeer session =
        new ModifiedPeer(group, stranger, target, ModifiedPeer.createSessionOpening());
    ModifiedPeer join =
        new ModifiedPeer(
            group, stranger, target, SyncMessage.newBuilder().setJoinRequest(replayed).build());

    assertThat(session.receivedMessages)
        .containsExactly(
            SyncMessage.newBuilder().setProofRequest(ProofRequest.getDefaultInstance()).build());
    assertThat(join.receivedMessages)
        .extracting(message -> message.getRefusal().getCode())
        .containsExactly("INVALID_INVITATION");
  }

  @Test
  void strangerReceivesNothingFromAGroupThatIsLoadingOrJoining() {
    TestMachine joiner = group.startJoin(group.founder.createInvitation());
    group.partition(List.of(joiner), List.of(target, group.founder));
    group.founder.powerOff();
    // The stranger's stream is the one that loads the group on a host.
    target.restartWith(target.disk.copy());
    List<ModifiedPeer> strangers = new ArrayList<>();
    for (TestMachine machine : List.of(target, joiner)) {
      strangers.add(
          new ModifiedPeer(
              group,
              Identity.generate(group.random),
              machine,
              ModifiedPeer.createSessionOpening()));
    }

    group.founder.restartWith(group.founder.disk.copy());
    group.network.healAllLinks();
    group.assertWithin(10_000, joiner::isWritable);
    group.waitUntilQuiet();

    for (ModifiedPeer stranger : strangers) {
      assertThat(stranger.receivedMessages)
          .containsExactly(
              SyncMessage.newBuilder().setProofRequest(ProofRequest.getDefaultInstance()).build());
    }
  }

  private void assertRefused(ByteString entry, String expectedCode) {
    assertRefused(Batch.newBuilder().addEntries(entry), expectedCode);
  }

  private void assertRefused(Batch.Builder batch, String expectedCode) {
    int itemCount = countLogItems();

    List<SyncMessage> replies = sendBatch(batch).receivedMessages;

    assertThat(replies.get(replies.size() - 1).getRefusal().getCode()).isEqualTo(expectedCode);
    assertThat(countLogItems()).isEqualTo(itemCount);
    assertThat(group.founder.disk.getRows()).containsExactly("catalog");
  }

  private void sendEntry(ByteString entry) {
    sendBatch(Batch.newBuilder().addEntries(entry));
  }

  private ModifiedPeer sendBatch(Batch.Builder batch) {
    ModifiedPeer peer =
        new ModifiedPeer(group, member, target, ModifiedPeer.createSessionOpening());
    peer.sendMessage(SyncMessage.newBuilder().setBatch(batch).build().toByteString());
    return peer;
  }

  private void sendSnapshot(ModifiedPeer peer) {
    ContentKey key = group.founder.replica.getKeyRing().getHeadKeys().get(0);
    ManifestBody.Builder body =
        ManifestBody.newBuilder()
            .setAuthor(member.getId().bytes())
            .setKeyId(key.getId())
            .addFrontier(
                Entry.parse(group.groupId, signCommit(member, Entry.KIND_COMMIT))
                    .getId()
                    .toMessage());
    List<ByteString> chunks = new ArrayList<>();
    for (String text : List.of("valid", "injected")) {
      ByteString chunk =
          key.getKey().encrypt(ByteString.copyFromUtf8(text), group.groupId.bytes(), group.random);
      chunks.add(chunk);
      body.addChunks(
          ManifestBody.Chunk.newBuilder()
              .setHash(Hashes.computeHash("dundb/chunk/1", chunk))
              .setByteCount(chunk.size()));
    }
    SignedManifest.Builder manifest =
        SignedManifest.newBuilder().setBody(body.build().toByteString());
    ByteString id = new Manifest(group.groupId, manifest.build()).getId();
    peer.sendMessage(
        SyncMessage.newBuilder()
            .setSnapshotOffer(
                SnapshotOffer.newBuilder().setManifest(manifest.setSignature(member.signHash(id))))
            .build()
            .toByteString());
    for (ByteString chunk : chunks) {
      peer.sendMessage(
          SyncMessage.newBuilder()
              .setObjectReply(
                  ObjectReply.newBuilder()
                      .setSet(ObjectSetId.newBuilder().setSnapshotId(id))
                      .setIndex(chunks.indexOf(chunk))
                      .setContent(chunk))
              .build()
              .toByteString());
    }
  }

  private ByteString signCommit(Identity author, int kind) {
    ContentKey key = group.founder.replica.getKeyRing().getHeadKeys().get(0);
    ByteString ciphertext =
        key.getKey()
            .encrypt(ByteString.copyFromUtf8("injected"), group.groupId.bytes(), group.random);
    return Entry.sign(group.groupId, author, kind, List.of(), key.getId(), ciphertext)
        .toByteString();
  }

  private ByteString signControl(ByteString payload) {
    return Entry.sign(
            group.groupId, member, Entry.KIND_CONTROL, List.of(), ByteString.EMPTY, payload)
        .toByteString();
  }

  private int countLogItems() {
    return new RecordStore(target.disk)
        .readMessages(RecordType.LOG, 0, Long.MAX_VALUE, LogRecord.parser())
        .size();
  }
}
