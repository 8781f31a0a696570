package app.dunhollow.db.internal.engine;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.internal.files.PendingImport;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.ReplicaStatus;
import app.dunhollow.db.tables.GroupDatabase;
import app.dunhollow.db.tables.RestoreMark;
import app.dunhollow.db.tables.merge.TableChanges;
import app.dunhollow.db.tables.storage.DamageListener;
import app.dunhollow.db.tables.storage.FileVerifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a group's file is rebuilt. From the moment that damage is proved until the rebuild
 * has ended, no query or transaction starts. Thread-safe.
 */
final class TableRepair implements DamageListener {
  private static final Logger LOG = LoggerFactory.getLogger(TableRepair.class);
  private static final long MIN_RETRY_DELAY_MILLIS = 1_000;
  private static final long MAX_RETRY_DELAY_MILLIS = 60_000;

  private final Machine machine;
  private final GroupFileRebuilder rebuilder;
  private final FileVerifier verifier;
  private final GateBackup gateBackup;
  private final DeliveryMarker deliveryMarker;

  /** One that has failed is absent until its retry, so that it blocks no call. */
  private final List<PendingImport> pendingImports;

  private volatile @Nullable GroupEngine engine;
  private volatile boolean damaged;

  /** This field and the next ones require ownership of the group's executor. */
  private boolean rebuiltForDivergence;

  private @Nullable StorageException lastFailure;
  private long retryDelayMillis;
  private long retryAtMillis;

  TableRepair(Machine machine, GroupId groupId, Path file) {
    this.machine = machine;
    rebuilder = new GroupFileRebuilder(machine, groupId, file);
    gateBackup = new GateBackup(file);
    deliveryMarker = new DeliveryMarker(file);
    pendingImports = new CopyOnWriteArrayList<>(PendingImport.listImports(file));
    verifier = new FileVerifier(file, groupId, machine.environment(), this);
  }

  /** Opens or creates the file, and first rebuilds it if that is due. */
  GroupDatabase openDatabase(Consumer<TableChanges> listener) {
    rebuilder.prepareOpen();
    if (Files.exists(rebuilder.file()) && (rebuilder.isRebuildDue() || isRestoredWithWal())) {
      rebuildFile();
    }
    return callWithRepair(() -> openUnlessDamaged(listener));
  }

  /** Calls {@code action} again if it meets damage. The caller owns the executor. */
  <T> T callWithRepair(Supplier<T> action) {
    try {
      return action.get();
    } catch (StorageException e) {
      if (!e.isDamage()) {
        throw e;
      }
      onDamage(e);
      repairIfDamaged();
      return action.get();
    }
  }

  /** From now on, a rebuild runs on the executor of {@code groupEngine}. */
  void attachEngine(GroupEngine groupEngine) {
    engine = groupEngine;
  }

  FileVerifier getVerifier() {
    return verifier;
  }

  void handleStatus(ReplicaStatus status) {
    GroupEngine attached = requireNonNull(engine);
    gateBackup.saveRecord(attached.getDatabase());
    deliveryMarker.handleStatus(status);
    if (status.replicated()) {
      attached.getDatabase().markReplicated();
    }
    if (findDueImport() != null) {
      attached.getLock().executeIfOpen(this::runDueImports);
    }

    if (ReplicaError.GROUP_DELETED.equals(status.lastError())) {
      rebuilder.deleteDamagedCopies();
    }
  }

  /** Returns whether a rebuild or an import is still to be done. */
  boolean isPending() {
    return damaged || !pendingImports.isEmpty() || rebuilder.isRebuildDue();
  }

  boolean isDamaged() {
    return damaged || findDueImport() != null;
  }

  /**
   * Throws if the file stays damaged. The caller owns the executor, and has no open transaction.
   */
  void repairIfDamaged() {
    if (damaged) {
      rebuildFile();
    }
    runDueImports();
  }

  @Override
  public void onDamage(StorageException failure) {
    if (!damaged) {
      damaged = true;
      requestRebuild(failure.getMessage());
    }
  }

  /**
   * Either device may be the wrong one, so the tables stay in use, and this device rebuilds them
   * only once until a comparison agrees.
   */
  @Override
  public void onComparison(boolean equal) {
    if (!equal && !rebuiltForDivergence) {
      requestRebuild("Another device holds the same commits but different rows");
    }
    rebuiltForDivergence = !equal;
  }

  /**
   * A backup of a running device can pair a database with a WAL from another point in time. The
   * checkpoint at the open would overwrite pages that the rebuild needs, so the rebuild comes
   * first.
   */
  private boolean isRestoredWithWal() {
    try {
      return machine.diskCreatedAtMillis() > 0
          && rebuilder.hasWal()
          && !RestoreMark.hasRecordedRestore(
              rebuilder.file(), machine.diskCreatedAtMillis(), machine.environment());
    } catch (StorageException e) {
      if (!e.isDamage()) {
        throw e;
      }
      return true;
    }
  }

  private GroupDatabase openUnlessDamaged(Consumer<TableChanges> listener) {
    GroupDatabase database =
        new GroupDatabase(
            rebuilder.file(),
            rebuilder.groupId(),
            machine.identity().getId(),
            machine.environment(),
            listener,
            this);
    try {
      if (machine.diskCreatedAtMillis() > 0) {
        RestoreMark.recordRestore(database.getTableStore(), machine.diskCreatedAtMillis());
      }
      return database;
    } catch (RuntimeException e) {
      database.close();
      throw e;
    }
  }

  private void requestRebuild(String reason) {
    LOG.warn(
        "Rebuilding the tables from the log: groupId={}, reason={}", rebuilder.groupId(), reason);
    rebuilder.markRebuildDue();
    queueRebuild();
  }

  private void queueRebuild() {
    GroupEngine attached = engine;
    if (attached != null) {
      attached.getLock().executeIfOpen(this::runQueuedRebuild);
    }
  }

  private void runQueuedRebuild() {
    try {
      if (damaged || rebuilder.isRebuildDue()) {
        rebuildFile();
      }
    } catch (StorageException e) {
      LOG.warn(
          "Cannot rebuild the tables: groupId={}, cause={}", rebuilder.groupId(), e.getMessage());
      machine
          .environment()
          .scheduler()
          .schedule(Math.max(0, retryAtMillis - getNowMillis()), this::queueRebuild);
    }
  }

  private void rebuildFile() {
    if (lastFailure != null && getNowMillis() < retryAtMillis) {
      throw lastFailure;
    }
    Runnable rebuild =
        () -> {
          rebuilder.rebuildFile();
          damaged = false;
        };
    try {
      GroupEngine attached = engine;
      if (attached == null) {
        rebuild.run();
      } else {
        attached.replaceFile(rebuild);
      }
      lastFailure = null;
      retryDelayMillis = 0;
    } catch (StorageException e) {
      lastFailure = e;
      retryDelayMillis =
          Math.min(MAX_RETRY_DELAY_MILLIS, Math.max(MIN_RETRY_DELAY_MILLIS, 2 * retryDelayMillis));
      retryAtMillis = getNowMillis() + retryDelayMillis;
      throw e;
    }
  }

  @Nullable PendingImport findDueImport() {
    GroupEngine attached = engine;
    for (PendingImport pending : pendingImports) {
      JoinState state = attached == null ? null : attached.getReplica().getStatus().state();
      if (state == JoinState.WRITABLE
          || (state == JoinState.READ_ONLY && pending.content() == PendingImport.Content.LOCAL)) {
        return pending;
      }
    }
    return null;
  }

  private void runDueImports() {
    for (PendingImport due = findDueImport(); due != null && !damaged; due = findDueImport()) {
      runImport(due, requireNonNull(engine));
    }
  }

  private void runImport(PendingImport pending, GroupEngine attached) {
    try {
      attached.replaceFile(() -> rebuilder.importContent(pending, attached.getDatabase()));
    } catch (StorageException e) {
      LOG.warn("Cannot import from {}: {}", pending.source(), e.getMessage());
      Runnable retry =
          () -> {
            pendingImports.add(pending);
            runDueImports();
          };
      machine
          .environment()
          .scheduler()
          .schedule(MAX_RETRY_DELAY_MILLIS, () -> attached.getLock().executeIfOpen(retry));
    } finally {
      pendingImports.remove(pending);
    }
  }

  private long getNowMillis() {
    return machine.environment().clock().getMonotonicMillis();
  }
}
