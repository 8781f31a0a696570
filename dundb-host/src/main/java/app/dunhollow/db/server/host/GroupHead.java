package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.replication.log.Ancestry;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.log.LogItem;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.OrdinaryAdmissions;
import app.dunhollow.db.replication.proto.HeadRecord;
import app.dunhollow.db.replication.quota.QuotaUsage;
import app.dunhollow.db.replication.state.EntryValidator;
import app.dunhollow.db.replication.state.SnapshotRequirement;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A group's valid {@link HeadRecord} and its log. Confined to the group's executor. */
record GroupHead(GroupId groupId, HeadRecord record, EntryLog log) {
  /** Far below the limit for control records, which only the engine enforces. */
  private static final long MAX_CONTROL_BYTES = 16L << 20;

  /** Authenticated entries, and the head record with the members that they admit. */
  record Additions(List<Entry> entries, HeadRecord record) {}

  /** Returns null unless {@code groupStore}, which {@code store} wraps, has a valid record. */
  static @Nullable GroupHead load(GroupId groupId, RecordStore store, HostedStore groupStore) {
    groupStore.prefetchRecords(RecordType.HEAD, RecordType.CONTROL);
    try {
      return read(groupId, store, groupStore);
    } finally {
      groupStore.discardPrefetches();
    }
  }

  /** Like {@link #load}, on any thread. A concurrent commit can make the result null. */
  static @Nullable GroupHead read(GroupId groupId, RecordStore store, GroupStore groupStore) {
    try {
      HeadRecord record = store.getMessageOrEmpty(RecordType.HEAD.createKey(), HeadRecord.parser());
      if (record.getNextSequence() == 0) {
        return null;
      }
      GroupHead head = new GroupHead(groupId, record, new EntryLog(store));
      return head.matchesLog()
              && head.computeDigest().equals(groupStore.get(HostStorage.DIGEST_KEY))
          ? head
          : null;
    } catch (CorruptRecordException e) {
      return null;
    }
  }

  ByteString computeDigest() {
    return HostStorage.createDigest(
        log.getAncestry().computeFrontierDigest(), record.getSnapshotWeight());
  }

  boolean isWriter(MachineId device) {
    return isWriter(record, device);
  }

  boolean isMember(MachineId device) {
    return isMember(record, device);
  }

  QuotaUsage measureUsage() {
    return new QuotaUsage(
        record.getUsedBytesOffset() + log.getCommitBytes() + log.getControlBytes(),
        record.getAuthorizedQuotaBytes());
  }

  long getRemainingQuotaBytes() {
    return record.getMaxLogBytes() - log.getCommitBytes() - log.getControlBytes();
  }

  /** Returns null if an entry is malformed. */
  @Nullable List<Entry> parseEntries(List<ByteString> serializedEntries) {
    List<Entry> entries = new ArrayList<>(serializedEntries.size());
    try {
      serializedEntries.forEach(bytes -> entries.add(Entry.parse(groupId, bytes)));
      return entries;
    } catch (RefusedInputException e) {
      return null;
    }
  }

  /**
   * Returns the authenticated entries, or null unless each is in the log or is an ordinary commit:
   * unsplit, by a present writer, within the quota, and directly after the only tip of its chain.
   * So may be one of the {@link OrdinaryAdmissions} by {@code admitter}, a present host, or a
   * present device's registration of an account key. The engine decides all other cases, and
   * reports invalid input.
   */
  @Nullable Additions validateEntries(
      List<Entry> entries, boolean fromHost, @Nullable MachineId admitter, Scheduler scheduler) {
    Ancestry ancestry = log.getAncestry();
    Map<ChainId, List<EntryId>> tips = new HashMap<>();
    HeadRecord newRecord = record;
    long remainingBytes = getRemainingQuotaBytes();
    try {
      for (Entry entry : entries) {
        if (!ancestry.containsEntry(entry.getId())) {
          ChainId chain = entry.getId().chain();
          List<EntryId> parents = tips.computeIfAbsent(chain, ancestry::getTips);
          remainingBytes -= entry.toByteString().size();
          OrdinaryAdmissions.NewMember admitted =
              entry.isControl() && entry.getAuthor().equals(admitter)
                  ? OrdinaryAdmissions.findNewMember(groupId, entry.getPayload(), newRecord)
                  : null;
          boolean ordinaryCommit =
              entry.getKind() == Entry.KIND_COMMIT && isWriter(newRecord, entry.getAuthor());
          boolean registration = admitted == null && isRegistration(entry, newRecord);
          if ((admitted == null && !ordinaryCommit && !registration)
              || parents.size() > 1
              || !parents.equals(entry.getParents())
              || (remainingBytes < 0 && !fromHost)) {
            return null;
          }
          tips.put(chain, List.of(entry.getId()));
          if (admitted != null) {
            newRecord = OrdinaryAdmissions.addMember(newRecord, admitted);
          } else if (registration) {
            newRecord =
                newRecord.toBuilder().setNextSequence(newRecord.getNextSequence() + 1).build();
          }
        }
      }
      EntryValidator.verifySignatures(entries, ancestry, fromHost, scheduler);
      return new Additions(entries, newRecord);
    } catch (RefusedInputException e) {
      return null;
    }
  }

  /**
   * Appends {@code additions}, and returns the head after them, which it saves in {@code store}.
   */
  GroupHead appendEntries(Additions additions, RecordStore store) {
    appendNewEntries(additions.entries());
    if (additions.record().getNextSequence() == record.getNextSequence()) {
      return this;
    }
    HeadRecord newRecord =
        additions.record().toBuilder()
            .setLogEnd(log.getEnd())
            .setControlBytes(log.getControlBytes())
            .build();
    store.putMessage(RecordType.HEAD.createKey(), newRecord);
    return new GroupHead(groupId, newRecord, log);
  }

  /** Appends those of the validated {@code entries} that the log lacks. */
  private void appendNewEntries(List<Entry> entries) {
    for (Entry entry : entries) {
      if (!log.getAncestry().containsEntry(entry.getId())) {
        log.appendEntry(entry, /* staged= */ false);
      }
    }
  }

  /** Returns whether any device may receive {@code item} in a batch. */
  boolean isSendable(LogItem item) {
    return item instanceof EntryItem entry
        && !entry.isStaged()
        && entry.getPartBytes() == 0
        && !SnapshotRequirement.excludesEntry(
            record.getRequirement(),
            log.getAncestry().getLastId(entry.getBranch()).chain(),
            entry.getSequence());
  }

  private boolean isRegistration(Entry entry, HeadRecord newRecord) {
    return entry.isControl()
        && log.getControlBytes() < MAX_CONTROL_BYTES
        && isMember(newRecord, entry.getAuthor())
        && OrdinaryAdmissions.isRegistration(entry.getPayload());
  }

  private static boolean isMember(HeadRecord record, MachineId device) {
    return isWriter(record, device)
        || Collections.binarySearch(record.getReadersList(), device.bytes(), Bytes.ORDER) >= 0;
  }

  private static boolean isWriter(HeadRecord record, MachineId device) {
    return Collections.binarySearch(record.getWritersList(), device.bytes(), Bytes.ORDER) >= 0;
  }

  private boolean matchesLog() {
    return log.getControlBytes() == record.getControlBytes()
        && log.getEnd() >= record.getLogEnd()
        && !log.getAncestry().hasSnapshotAfter(record.getLogEnd());
  }
}
