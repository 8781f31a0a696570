package app.dunhollow.db.replication.state;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.runtime.SpeculativeTask;
import app.dunhollow.db.replication.LocalCommit;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.proto.CheckpointNotice;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/**
 * Small local commits that are signed and appended to the log on another thread, while the store
 * syncs their rows. See journal/sql-benchmark.md.
 *
 * <p>That store commit holds their ciphertexts and log positions, and the next one their log
 * records. Ed25519 is deterministic, so after a crash in between, {@link #recoverEntries} derives
 * the very entries that were acknowledged or sent.
 */
public final class UnsignedCommits {
  /** For a larger payload, storing it twice costs more than its signature. */
  private static final int MAX_PAYLOAD_BYTES = 2 * 1024;

  private static final int PLACEHOLDER_BYTES = 16;

  /** Signing a whole batch would outlast its fsync, so each run of this length starts early. */
  private static final int EARLY_SIGNATURE_COUNT = 4;

  private final ReplicaState state;
  private final Machine machine;
  private final ChainId ownChain;
  private final List<StagedCommit> stagedCommits = new ArrayList<>(0);

  /** The entries of each complete run of staged commits. */
  private final List<SpeculativeTask<List<Entry>>> signedRuns = new ArrayList<>(0);

  private record StagedCommit(
      ByteString keyId, ByteString ciphertext, AtomicReference<LocalCommit> result) {}

  UnsignedCommits(ReplicaState state, Machine machine) {
    this.state = state;
    this.machine = machine;
    ownChain = new ChainId(machine.identity().getId(), false);
  }

  /**
   * Takes a commit that needs no admin, and returns its result, which is available after the next
   * {@link #commitLog} or {@link #appendEntries}.
   */
  public Supplier<LocalCommit> stageCommit(ByteString payload) {
    ByteString keyId = state.getKeyRing().getEncryptionKeyId();

    if (keyId == null
        || payload.size() > MAX_PAYLOAD_BYTES
        || !state.getHeldTips().listTips().isEmpty()
        || requireNonNull(state.getApplier()).isWaitingForCommits()) {
      appendEntries();
      LocalCommit commit = state.appendCommit(payload, false);
      return () -> commit;
    }
    AtomicReference<LocalCommit> result = new AtomicReference<>();
    stagedCommits.add(new StagedCommit(keyId, state.encryptPayload(keyId, payload), result));
    if (stagedCommits.size() % EARLY_SIGNATURE_COUNT == 0) {
      startSigningRun();
    }
    return () -> requireNonNull(result.get());
  }

  /** Appends the staged commits now. Call it before anything else uses the log. */
  public void appendEntries() {
    for (int index = 0; index < stagedCommits.size(); index++) {
      stagedCommits.get(index).result().set(state.appendOwnEntry(getSignedEntry(index)));
    }
    stagedCommits.clear();
    signedRuns.clear();
  }

  public boolean isEmpty() {
    return stagedCommits.isEmpty();
  }

  /** Makes the log and the staged commits durable, and appends those. */
  public void commitLog() {
    EntryLog log = state.getLog();
    // An append to a forked chain reads the store, which the other thread must not do.
    if (isEmpty() || state.getAncestry().getBranchEnds(ownChain).size() > 1) {
      appendEntries();
      log.commit();
      return;
    }
    for (int index = 0; index < stagedCommits.size(); index++) {
      StagedCommit commit = stagedCommits.get(index);
      ByteBuffer record =
          ByteBuffer.allocate(Long.BYTES + 1 + commit.keyId().size() + commit.ciphertext().size());
      commit
          .keyId()
          .copyTo(record.putLong(log.getEnd() + 1 + index).put((byte) commit.keyId().size()));
      commit.ciphertext().copyTo(record);
      state.getStore().putBytes(RecordType.UNSIGNED.createKey(index), Bytes.wrap(record.array()));
    }
    log.commitWhileAppending(machine.environment().scheduler(), this::appendEntries);
  }

  /**
   * Appends the stored commits that the stored log lacks. Other records are from earlier batches.
   */
  void recoverEntries() {
    for (int index = 0; ; index++) {
      ByteString record;
      try {
        record = state.getStore().findBytes(RecordType.UNSIGNED.createKey(index));
      } catch (CorruptRecordException e) {
        appendPlaceholder();
        return;
      }
      if (record == null || readPosition(record) != state.getLog().getEnd() + 1) {
        return;
      }
      state.appendOwnEntry(signRecord(record, state.getAncestry().getTips(ownChain)));
    }
  }

  /** Returns the log position in a {@link RecordType#UNSIGNED} record, or 0 if it is malformed. */
  static long readPosition(ByteString record) {
    return record.size() > Long.BYTES && findKeyEnd(record) <= record.size()
        ? record.asReadOnlyByteBuffer().getLong()
        : 0;
  }

  /** Returns the entry of a {@link RecordType#UNSIGNED} record. */
  Entry signRecord(ByteString record, List<EntryId> parents) {
    int keyEnd = findKeyEnd(record);
    return signCommit(
        new StagedCommit(
            record.substring(Long.BYTES + 1, keyEnd),
            record.substring(keyEnd),
            new AtomicReference<>()),
        parents);
  }

  private static int findKeyEnd(ByteString record) {
    return Long.BYTES + 1 + Byte.toUnsignedInt(record.byteAt(Long.BYTES));
  }

  /**
   * The rows may hold commits that the log lacks. A unique entry without a record stands for them,
   * so that the peers get a snapshot at its position.
   */
  void appendPlaceholder() {
    state.appendOwnEntry(
        Entry.KIND_COMMIT,
        ByteString.EMPTY,
        Bytes.generateRandom(machine.environment().random(), PLACEHOLDER_BYTES));
    state.getLog().deleteLastRecord();
    state.getStore().deleteRecords(RecordType.UNSIGNED);
  }

  private void startSigningRun() {
    List<StagedCommit> run =
        List.copyOf(
            stagedCommits.subList(
                stagedCommits.size() - EARLY_SIGNATURE_COUNT, stagedCommits.size()));
    List<EntryId> tips = state.getAncestry().getTips(ownChain);
    SpeculativeTask<List<Entry>> previous =
        signedRuns.isEmpty() ? null : signedRuns.get(signedRuns.size() - 1);
    signedRuns.add(
        SpeculativeTask.submit(
            machine.environment().scheduler(),
            () ->
                signRun(
                    run,
                    previous == null
                        ? tips
                        : List.of(previous.getResult().get(EARLY_SIGNATURE_COUNT - 1).getId()))));
  }

  private List<Entry> signRun(List<StagedCommit> run, List<EntryId> firstParents) {
    List<Entry> entries = new ArrayList<>();
    List<EntryId> parents = firstParents;
    for (StagedCommit commit : run) {
      Entry entry = signCommit(commit, parents);
      entries.add(entry);
      parents = List.of(entry.getId());
    }
    return entries;
  }

  /** An early signature is void if the chain has gained another entry since. */
  private Entry getSignedEntry(int index) {
    List<EntryId> tips = state.getAncestry().getTips(ownChain);
    if (index / EARLY_SIGNATURE_COUNT < signedRuns.size()) {
      Entry entry =
          signedRuns
              .get(index / EARLY_SIGNATURE_COUNT)
              .getResult()
              .get(index % EARLY_SIGNATURE_COUNT);
      if (entry.getParents().equals(tips)) {
        return entry;
      }
    }
    return signCommit(stagedCommits.get(index), tips);
  }

  private Entry signCommit(StagedCommit commit, List<EntryId> parents) {
    return Entry.sign(
        state.getGroupId(),
        machine.identity(),
        Entry.KIND_COMMIT,
        parents,
        commit.keyId(),
        commit.ciphertext());
  }

  /** Appends {@code notice} to this device's chain of commits. */
  public void appendNotice(CheckpointNotice notice) {
    appendEntries();
    state.appendOwnEntry(Entry.KIND_NOTICE, ByteString.EMPTY, notice.toByteString());
  }
}
