package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.runtime.Futures;
import app.dunhollow.db.error.NotYetSyncedException;
import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.internal.engine.CommitReceipt;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.tables.schema.CatalogTable;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;

/** Runs one write at a time, and checks its acknowledgement or refusal. */
final class RowWorkload {
  private static final int ENVELOPE_BYTES = 400;

  private final World world;

  private final Random paddingRandom;
  private final MembershipChecker membershipChecker = new MembershipChecker();

  RowWorkload(World world) {
    this.world = world;
    paddingRandom = world.choices.createRandom();
  }

  void writeOnAnyDevice(SimulatedGroup group) {
    group
        .choices
        .pickMatching(group.getDevices(), device -> device.machine.isResponsive())
        .ifPresent(this::attemptWrite);
  }

  /** Attempts a write in each group of {@code device}, until one of them crashes it. */
  void writeInEachGroup(SimulatedDevice device) {
    for (DeviceReplica replica : device.getReplicas()) {
      if (device.isResponsive()) {
        attemptWrite(replica);
      }
    }
  }

  /** Attempts a write on a responsive {@code device}, whatever its state. */
  void attemptWrite(DeviceReplica device) {
    Choices choices = device.group.choices;
    DeviceView view = device.observe();
    Write write = generateWrite(device, view);
    int paddingBytes = choices.drawInt(0, world.scenario.paddingBytes());
    Choices sizeChoices = world.features.get(Feature.LARGE_COMMITS);
    if (sizeChoices != null && sizeChoices.drawPercent(4)) {
      paddingBytes = sizeChoices.drawInt(70_000, 200_000);
    }
    boolean addsColumn =
        write.kind() == Write.Kind.UPDATE_ITEM
            && !device.hasErasedRows()
            && !device.getDatabase().hasItemColumn(write.column());
    List<String> statements = new ArrayList<>(Schema.formatChange(write, addsColumn));
    device
        .getDatabase()
        .findMigratedTable()
        .ifPresent(table -> addMigratedChanges(table, write, statements));
    byte[] padding = Bytes.generateRandom(paddingRandom, paddingBytes).toByteArray();
    statements.add(
        "INSERT INTO writes VALUES (%d, X'%s')"
            .formatted(write.number(), HexFormat.of().formatHex(padding)));
    device.group.recordAttempt(write, paddingBytes + ENVELOPE_BYTES);

    JoinState state = device.getState();
    boolean crashesAfterCommit =
        device.machine.getCommitFault() == SimulatedMachine.CommitFault.CRASH_AFTER_FSYNC;
    List<ByteString> earlierHashes =
        crashesAfterCommit ? device.getDatabase().readOwnCommitTips() : List.of();
    AtomicBoolean answered = new AtomicBoolean();
    BiConsumer<CommitReceipt, Throwable> outcomeHandler =
        (receipt, failure) -> {
          // An answer counts only if the process was alive to give it.
          if (device.machine.isRunning()) {
            answered.set(true);
            world.scheduler.execute(
                failure == null
                    ? () -> checkAcknowledgement(device, write, receipt, addsColumn)
                    : () -> checkRefusal(device, state, Futures.unwrapFailure(failure)));
          }
        };
    device
        .machine
        .getRuntime()
        .runTask(() -> device.getDatabase().runWrite(statements, outcomeHandler));
    world.scheduler.advanceTime(0);
    Invariant.WRITABLE_ONCE_SYNCED.check(
        answered.get() || !device.machine.isRunning(),
        () -> device + " did not answer " + write + " at once");
    if (crashesAfterCommit) {
      // No receipt names this entry, but a host can hold it as the tip of a snapshot.
      device.getDatabase().readOwnCommitTips().stream()
          .filter(hash -> !earlierHashes.contains(hash))
          .forEach(hash -> device.group.ledger.recordEntry(write, hash));
    }
  }

  private void addMigratedChanges(CatalogTable table, Write write, List<String> statements) {
    List<String> migration =
        MigratedTable.generateMigration(table, world.findChoices(Feature.MIGRATIONS).orElseThrow());
    if (!migration.isEmpty()) {
      world.trace.logEvent(write + " includes " + migration);
      world.trace.countState(RareState.MIGRATION_ATTEMPTED);
    }
    statements.addAll(MigratedTable.formatChanges(table, write));
    statements.addAll(migration);
  }

  private Write generateWrite(DeviceReplica device, DeviceView view) {
    Choices choices = device.group.choices;
    int itemKey = choices.drawInt(0, choices.drawInt(0, Schema.ITEM_COUNT - 1));
    Write.Kind kind = chooseKind(device, view, itemKey);
    return new Write(
        device.group.ledger.getNextNumber(),
        device.getId(),
        kind,
        kind == Write.Kind.INSERT_NOTE ? choices.drawInt(0, Schema.NOTES_TABLE_COUNT - 1) : itemKey,
        choices.drawPercent(25) ? Schema.ADDED_COLUMN : choices.pickOne(Schema.INITIAL_COLUMNS),
        view.writes());
  }

  private Write.Kind chooseKind(DeviceReplica device, DeviceView view, long itemKey) {
    Choices choices = device.group.choices;
    if (choices.drawPercent(25)) {
      return Write.Kind.INSERT_NOTE;
    }
    if (choices.drawPercent(12)) {
      boolean canDrop = view.tables().containsKey(Schema.SCRATCH) && device.isAdmin();
      return canDrop && choices.drawPercent(50)
          ? Write.Kind.DROP_SCRATCH
          : Write.Kind.INSERT_SCRATCH;
    }
    if (view.getRows(Schema.ITEMS).containsKey(itemKey)) {
      return choices.drawPercent(25) ? Write.Kind.DELETE_ITEM : Write.Kind.UPDATE_ITEM;
    }
    return choices.drawPercent(50) ? Write.Kind.INSERT_ITEM : Write.Kind.INSERT_ITEM_IF_ABSENT;
  }

  private void checkAcknowledgement(
      DeviceReplica device, Write write, CommitReceipt receipt, boolean addsColumn) {
    world.trace.logEvent(device + " acknowledges " + write);
    Invariant.NO_EARLY_ACKNOWLEDGEMENT.check(
        device.isSynced(), () -> device + " acknowledged " + write + " before it had synced");
    countConcurrentWrites(device.group.ledger, write);
    world.trace.countState(RareState.WRITE_ACKNOWLEDGED);
    world.trace.countStateIf(addsColumn, RareState.COLUMN_ADDED);
    world.trace.countStateIf(write.kind() == Write.Kind.DROP_SCRATCH, RareState.TABLE_DROPPED);
    device.group.ledger.recordAcknowledgement(write, receipt.hash());
    device.recordAcknowledgement(write, receipt.position());
    if (device.machine.isRunning()) {
      Invariant.READ_OWN_WRITES.check(
          device.observe().writes().get(write.number()),
          () -> device + " cannot read its " + write);
      membershipChecker.checkEncryptionKey(device, receipt.position());
    } else {
      device.expectWrite(write);
    }
  }

  private void checkRefusal(DeviceReplica device, JoinState state, Throwable failure) {
    world.trace.logEvent(device + " refuses a write: " + failure.getClass().getSimpleName());
    boolean diskFull = device.machine.getCommitFault() == SimulatedMachine.CommitFault.DISK_FULL;
    boolean expected =
        switch (state) {
          case WRITABLE -> diskFull && failure instanceof StorageException;
          case READ_ONLY, REJECTED, REMOVED -> failure instanceof PermissionDeniedException;
          case CONNECTING, AWAITING_FOUNDING_RECORD, FETCHING_HISTORIES ->
              failure instanceof NotYetSyncedException;
        };
    Invariant.WRITABLE_ONCE_SYNCED.check(
        expected, () -> device + " is " + state + " and refused a write with " + failure);
    world.trace.countState(
        switch (state) {
          case WRITABLE -> RareState.WRITE_REFUSED_BY_FULL_DISK;
          case READ_ONLY, REJECTED, REMOVED -> RareState.WRITE_REFUSED_BY_ROLE;
          case CONNECTING, AWAITING_FOUNDING_RECORD ->
              RareState.WRITE_REFUSED_BEFORE_FOUNDING_RECORD;
          case FETCHING_HISTORIES -> RareState.WRITE_REFUSED_AFTER_FOUNDING_RECORD;
        });
  }

  private void countConcurrentWrites(WriteLedger ledger, Write write) {
    List<Write> earlier = ledger.getRequiredWrites().stream().mapToObj(ledger::getWrite).toList();
    world.trace.countStateIf(
        write.changesItem(write.key())
            && earlier.stream()
                .anyMatch(other -> other.changesItem(write.key()) && !write.hasSeen(other)),
        RareState.CONCURRENT_ROW_EDIT);
    List<Write> sameTable =
        earlier.stream()
            .filter(other -> other.kind() == write.kind() && other.key() == write.key())
            .toList();
    world.trace.countStateIf(
        write.kind() == Write.Kind.INSERT_NOTE
            && write.key() > 0
            && !sameTable.isEmpty()
            && sameTable.stream().noneMatch(write::hasSeen),
        RareState.CONCURRENT_TABLE_CREATION);
  }
}
