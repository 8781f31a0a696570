package app.dunhollow.db.replication.state;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.state.ReplicatedState;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.objects.CommitParts;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the unsent entries of this device from the records of a damaged store. It trusts only
 * signatures and ciphertexts there. See journal/bugs/unreadable-file-strands-writes.md.
 */
final class OwnEntryRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(OwnEntryRecovery.class);

  /** Limits the memory of one store commit. */
  private static final long MAX_STEP_BYTES = 4 * 1024 * 1024;

  private final ReplicaState state;
  private final ReplicatedState tables;
  private final RecordStore source;
  private final CommitParts sourceParts;
  private List<EntryId> ownTips = List.of();
  private long lastPosition;
  private long stepBytes;
  private boolean hasCommitOutsideLog;

  OwnEntryRecovery(ReplicaState state, ReplicatedState tables, GroupStore damagedStore) {
    this.state = state;
    this.tables = tables;
    source = new RecordStore(damagedStore);
    sourceParts = new CommitParts(state.getGroupId(), source);
  }

  /** Returns whether the tables have got a commit that the log cannot take. */
  boolean recoverEntries() {
    source.scanBytes(
        RecordType.LOG,
        0,
        (key, value) -> {
          try {
            Entry entry =
                Entry.parse(
                    state.getGroupId(),
                    RefusedInputException.parseInput(LogRecord.parser(), value).getEntry());
            if (state.getMachine().hasKey(entry.getAuthor())) {
              if (!entry.isControl() && entry.getAuthor().equals(state.getSelf())) {
                ownTips = List.of(entry.getId());
                lastPosition = RecordType.readNumber(key);
              }
              recoverEntry(entry);
            }
          } catch (RefusedInputException e) {
            LOG.trace("Skipping a log item without an entry: groupId={}", state.getGroupId());
          }
          return true;
        });
    source.scanBytes(
        RecordType.UNSIGNED,
        0,
        (key, record) -> {
          if (UnsignedCommits.readPosition(record) > lastPosition) {
            Entry entry = state.getUnsignedCommits().signRecord(record, ownTips);
            ownTips = List.of(entry.getId());
            lastPosition = UnsignedCommits.readPosition(record);
            recoverEntry(entry);
          }
          return true;
        });
    return hasCommitOutsideLog;
  }

  private void recoverEntry(Entry entry) {
    if (state.getAncestry().mayContainEntry(entry.getId()) || !entry.hasValidSignature()) {
      return;
    }
    boolean holdsParents = state.getAncestry().holdsParents(entry);
    if (entry.isControl()) {
      if (holdsParents
          && state.getMembership().acceptsRecord(entry.getAuthor(), entry.getPayload())) {
        state.appendReceivedEntry(entry);
      }
      return;
    }
    if (entry.isNotice() && holdsParents && !hasCommitOutsideLog) {
      state.appendReceivedEntry(entry);
    }
    ByteString payload = decryptPayload(entry);
    if (payload == null) {
      return;
    }
    if (holdsParents && !entry.isSplit() && !hasCommitOutsideLog) {
      state.appendReceivedEntry(entry);
      stepBytes += entry.toByteString().size();
      if (stepBytes > MAX_STEP_BYTES) {
        state.getLog().commit();
        stepBytes = 0;
      }
    } else {
      tables.applyCommit(entry.getAuthor(), payload, entry.needsAdmin());
      hasCommitOutsideLog = true;
    }
  }

  /** Returns null if the key or a part of {@code commit} is missing. */
  private @Nullable ByteString decryptPayload(Entry commit) {
    SymmetricKey key = state.getKeyRing().findKey(commit.getKeyId());
    try {
      return key == null ? null : sourceParts.decryptPayload(commit, key);
    } catch (CorruptRecordException e) {
      return null;
    }
  }
}
