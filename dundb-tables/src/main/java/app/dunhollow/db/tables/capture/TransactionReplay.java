package app.dunhollow.db.tables.capture;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.tables.query.StatementResult;
import app.dunhollow.db.tables.row.RowKeys;
import app.dunhollow.db.tables.storage.GeneratedValues;
import app.dunhollow.db.tables.storage.MemoryBudget;
import app.dunhollow.db.tables.storage.SqlConnection;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Records the calls of a transaction while a later statement can still change their {@link
 * StatementChoices}, and runs them again if one does. See
 * journal/bugs/rebuild-stores-temporary-keys.md.
 */
final class TransactionReplay {
  private static final int MAX_RECORDED_BYTES = 64 * 1024 * 1024;

  /** About what a call, and a value in it, cost on the heap. */
  private static final int CALL_BYTES = 256;

  private static final int VALUE_BYTES = 64;

  /** One successful call of the application. */
  private static final class Call {
    final Function<MemoryBudget.Reservation, StatementResult> action;
    final GeneratedValues<Long> keys = new GeneratedValues<>();
    final GeneratedValues<String> uuids = new GeneratedValues<>();
    final StatementChoices choice = new StatementChoices();
    ByteString resultHash = ByteString.EMPTY;
    List<ByteString> insertedKeys = List.of();

    Call(Function<MemoryBudget.Reservation, StatementResult> action) {
      this.action = action;
    }
  }

  private final SqlConnection connection;
  private final SavepointStack savepoints;
  private final PendingCopies copies;
  private final BooleanSupplier hasOpenChoices;
  private final Supplier<List<ByteString>> getInsertedKeys;
  private final List<Call> calls = new ArrayList<>();
  private final Set<ByteString> readKeys = new HashSet<>();
  private @Nullable Long initialInsertKey;
  private long recordedBytes;
  private boolean hasExceededLimit;
  private boolean isRunning;

  TransactionReplay(
      SqlConnection connection,
      SavepointStack savepoints,
      PendingCopies copies,
      BooleanSupplier hasOpenChoices,
      Supplier<List<ByteString>> getInsertedKeys) {
    this.connection = connection;
    this.savepoints = savepoints;
    this.copies = copies;
    this.hasOpenChoices = hasOpenChoices;
    this.getInsertedKeys = getInsertedKeys;
  }

  boolean isRecording() {
    return savepoints.hasReplayStart();
  }

  /** Call before a statement that can have open choices. */
  void startRecording() {
    if (!isRecording() && !hasExceededLimit) {
      clearCalls();
      initialInsertKey = connection.getLastInsert().getKey();
      savepoints.addReplayStart(
          action -> {
            if (!isRunning) {
              addCall(new Call(toFunction(action)), 0);
            }
          });
    }
  }

  /** Records that the application has read the inserted {@code key}. */
  void markKeyRead(long key) {
    if (isRecording()) {
      readKeys.add(RowKeys.encodeKey(List.of(key)));
    }
  }

  /** Returns {@code parameters}, while recording as a copy that the application cannot modify. */
  @SuppressWarnings("JavaUtilDate") // The superclass of the java.sql parameter types.
  List<? extends @Nullable Object> retainParameters(List<? extends @Nullable Object> parameters) {
    if (!isRecording()) {
      return parameters;
    }
    List<@Nullable Object> values = new ArrayList<>();
    for (Object value : parameters) {
      if (value instanceof java.util.Date date) {
        values.add(date.clone());
      } else {
        values.add(value instanceof byte[] bytes ? bytes.clone() : value);
      }
    }
    return values;
  }

  /** Like {@link #runStatement}, for an {@code action} without a result. */
  void runAction(long argumentBytes, Runnable action) {
    try (MemoryBudget.Reservation memory = MemoryBudget.RESULTS.createReservation()) {
      runStatement(argumentBytes, memory, toFunction(action));
    }
  }

  /** Calls {@code action}, whose arguments must not change afterward. */
  StatementResult runStatement(
      long argumentBytes,
      MemoryBudget.Reservation memory,
      Function<MemoryBudget.Reservation, StatementResult> action) {
    if (!isRecording()) {
      copies.setChoices(new StatementChoices());
      try {
        return action.apply(memory);
      } catch (ReplayRequest request) {
        throw createRefusal(request);
      }
    }
    Call call = new Call(action);
    StatementResult result;
    isRunning = true;
    try {
      result = runWithReplays(call, memory);
    } finally {
      isRunning = false;
    }
    call.resultHash = hashRows(result);
    call.insertedKeys = getInsertedKeys.get();
    long valueCount =
        (long) call.keys.getCount() + call.uuids.getCount() + call.insertedKeys.size();
    addCall(call, argumentBytes + valueCount * VALUE_BYTES);
    return result;
  }

  private void addCall(Call call, long byteCount) {
    calls.add(call);
    recordedBytes += CALL_BYTES + byteCount;
    hasExceededLimit = recordedBytes > MAX_RECORDED_BYTES;
    if (!hasOpenChoices.getAsBoolean() || hasExceededLimit) {
      savepoints.releaseReplayStart();
      clearCalls();
    }
  }

  private void clearCalls() {
    calls.clear();
    readKeys.clear();
    recordedBytes = 0;
  }

  private StatementResult runWithReplays(Call call, MemoryBudget.Reservation memory) {
    try {
      return runCall(call, memory);
    } catch (ReplayRequest request) {
      Set<StatementChoices> unrecorded = new HashSet<>(request.getChoices());
      calls.forEach(earlier -> unrecorded.remove(earlier.choice));
      unrecorded.remove(call.choice);
      if (!unrecorded.isEmpty()) {
        throw createRefusal(request);
      }
      request.setApplied(true);
      try {
        replayCalls(request);
        return runWithReplays(call, memory);
      } catch (DunDbException e) {
        request.setApplied(false);
        undoReplay(request, e);
        throw e;
      }
    }
  }

  /**
   * A failed statement has no effect. If the earlier results cannot be restored, nothing commits.
   */
  private void undoReplay(ReplayRequest request, DunDbException failure) {
    try {
      if (!connection.isAborted()) {
        replayCalls(request);
      }
    } catch (DunDbException e) {
      if (!e.equals(failure)) {
        failure.addSuppressed(e);
      }
      connection.markAborted();
    }
  }

  private void replayCalls(ReplayRequest request) {
    savepoints.rollBackToReplayStart();
    connection.getLastInsert().setKey(initialInsertKey);
    for (Call call : calls) {
      try (MemoryBudget.Reservation memory = MemoryBudget.RESULTS.createReservation()) {
        StatementResult result = runCall(call, memory);
        boolean isCompared = request.changesRows() || result.changedRowCount() > 0;
        if ((isCompared && !hashRows(result).equals(call.resultHash)) || changesReadKey(call)) {
          throw request.getRefusal();
        }
      }
    }
  }

  private boolean changesReadKey(Call call) {
    Set<ByteString> changedKeys = new HashSet<>(call.insertedKeys);
    getInsertedKeys.get().forEach(changedKeys::remove);
    return !Collections.disjoint(readKeys, changedKeys);
  }

  private StatementResult runCall(Call call, MemoryBudget.Reservation memory) {
    copies.setChoices(call.choice);
    return connection.callWithValues(call.keys, call.uuids, () -> call.action.apply(memory));
  }

  private DunDbException createRefusal(ReplayRequest request) {
    return hasExceededLimit
        ? new LimitExceededException(
            "The statements that the migration must run again exceed "
                + MAX_RECORDED_BYTES
                + " bytes; copy the key in a rebuild, and first call ensureSchema with no statements")
        : request.getRefusal();
  }

  private static ByteString hashRows(StatementResult result) {
    ByteString hash = ByteString.EMPTY;
    for (@Nullable Object[] row : result.rows()) {
      hash =
          Hashes.computeHash(
              "dundb/result/1", hash, ByteString.copyFromUtf8(Arrays.deepToString(row)));
    }
    return hash;
  }

  private static Function<MemoryBudget.Reservation, StatementResult> toFunction(Runnable action) {
    return memory -> {
      action.run();
      return StatementResult.EMPTY;
    };
  }
}
