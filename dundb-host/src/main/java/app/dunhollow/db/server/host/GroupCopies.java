package app.dunhollow.db.server.host;

import static app.dunhollow.db.replication.log.RefusedInputException.checkInput;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.engine.HeadBuilder;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.proto.GateRecord;
import app.dunhollow.db.replication.proto.HeadRecord;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.proto.SignedManifest;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.snapshot.SnapshotStore;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.EntryValidator;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import app.dunhollow.db.server.proto.GroupCopy;
import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Converts between a group's store and a {@link GroupCopy}. A copy has only signed data, from which
 * the receiver derives its own records. It covers the common case; sessions cover all others.
 */
final class GroupCopies {
  private GroupCopies() {}

  /**
   * Returns an empty copy if the group exceeds {@code maxBytes}, is corrupt, or has a snapshot in
   * its log. The group's replica may be committing meanwhile.
   */
  static GroupCopy readCopy(GroupId groupId, GroupStore groupStore, int maxBytes) {
    RecordStore store = new RecordStore(groupStore);
    GroupCopy.Builder copy = GroupCopy.newBuilder();
    try {
      // The snapshot is read first, so that the log contains its frontier.
      StoredSnapshot snapshot = new SnapshotStore(groupId, store).getCurrent();
      long remainingBytes =
          maxBytes - (snapshot == null ? 0 : snapshot.getManifest().getByteCount());
      // One scan sees only whole commits.
      for (LogRecord item :
          store.readMessages(RecordType.LOG, 1, remainingBytes, LogRecord.parser())) {
        remainingBytes -= item.getSerializedSize();
        copy.addEntries(item.getEntry());
        if (remainingBytes <= 0
            || item.getEntry().isEmpty()
            || item.getPartBytes() > 0
            || item.getPosition().getPosition() != copy.getEntriesCount()) {
          return GroupCopy.getDefaultInstance();
        }
      }
      if (snapshot != null) {
        copy.setManifest(snapshot.getManifest().toMessage().toByteString());
        for (int index = 0; index < snapshot.getObjects().getObjectCount(); index++) {
          copy.addChunks(snapshot.getObjects().readObject(index));
        }
      }
      return copy.setFounding(
              store.getMessage(RecordType.GATE.createKey(), GateRecord.parser()).getFounding())
          .build();
    } catch (CorruptRecordException e) {
      return GroupCopy.getDefaultInstance();
    }
  }

  /**
   * Validates the {@code copy} from {@code source}, and returns the records of the group's store.
   *
   * @throws RefusedInputException if the copy is invalid, or if the group needs a session
   */
  static SortedMap<ByteString, ByteString> buildRecords(
      Machine machine, HostPolicy policy, MachineId source, GroupId groupId, GroupCopy copy) {
    CapturingStore store = new CapturingStore();
    ReplicaState state = new ReplicaState(machine, groupId, store, null);
    Founding founding = state.verifyFounding(copy.getFounding());
    checkInput(policy.acceptsGroup(founding), "The fleet has not authorized the group");
    state.storeFounding(founding);
    appendEntries(state, source, copy);
    Membership membership = state.getMembership();
    checkInput(membership.hasBeenHost(source), "The source is not a host of the group");
    checkInput(
        membership.listReplacedFleets().isEmpty() && !membership.isDeleted(),
        "The group has changed its fleet or is deleted");
    if (!copy.getManifest().isEmpty()) {
      storeSnapshot(state, source, copy);
    }
    state.getLog().commit();
    // It reads the committed control records.
    HeadRecord head = HeadBuilder.buildHeadOfCopy(state, policy);
    if (head != null) {
      state.getStore().putMessage(RecordType.HEAD.createKey(), head);
      state.getStore().commit();
    }

    store.records.put(
        HostStorage.DIGEST_KEY,
        HostStorage.createDigest(
            state.getAncestry().computeFrontierDigest(), state.getSnapshots().getCurrentWeight()));
    return store.records;
  }

  private static void appendEntries(ReplicaState state, MachineId source, GroupCopy copy) {
    EntryValidator validator = new EntryValidator(state, source);
    for (Entry entry : validator.authenticateEntries(copy.getEntriesList())) {
      checkInput(!state.getAncestry().containsEntry(entry.getId()), "Entry is repeated");
      validator.checkCopiedEntry(entry);
      state.appendReceivedEntry(entry);
    }
  }

  private static void storeSnapshot(ReplicaState state, MachineId source, GroupCopy copy) {
    Manifest manifest =
        new Manifest(
            state.getGroupId(),
            RefusedInputException.parseInput(SignedManifest.parser(), copy.getManifest()));
    checkInput(manifest.hasValidSignature(), "Snapshot has an invalid signature");
    EntryValidator.checkAccepted(
        state.getMembership().acceptsCommit(manifest.getAuthor(), false, source),
        manifest.getAuthor());
    checkInput(state.getAncestry().containsAll(manifest.getFrontier()), "Snapshot lacks entries");
    StoredSnapshot snapshot = state.getSnapshots().openSnapshot(manifest, /* forLog= */ false);
    for (int index = 0; index < copy.getChunksCount(); index++) {
      snapshot.getObjects().storeObject(index, copy.getChunks(index));
    }
    checkInput(snapshot.isIntact(), "Snapshot lacks chunks");
    state.getSnapshots().markComplete(snapshot, state.getLog());
  }

  /** An empty store that keeps the changes of its commits. */
  private static final class CapturingStore implements GroupStore {
    final SortedMap<ByteString, ByteString> records = new TreeMap<>(Bytes.ORDER);

    @Override
    public @Nullable ByteString get(ByteString key) {
      return records.get(key);
    }

    @Override
    public void scan(
        ByteString startKey, ByteString endKey, BiPredicate<ByteString, ByteString> visitor) {
      for (Map.Entry<ByteString, ByteString> record : records.subMap(startKey, endKey).entrySet()) {
        if (!record.getValue().isEmpty() && !visitor.test(record.getKey(), record.getValue())) {
          return;
        }
      }
    }

    @Override
    public void commit(SortedMap<ByteString, ByteString> changes) {
      records.putAll(changes);
    }
  }
}
