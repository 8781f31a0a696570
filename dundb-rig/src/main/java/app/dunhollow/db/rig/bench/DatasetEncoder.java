package app.dunhollow.db.rig.bench;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.files.Directories;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.rig.dataset.Dataset;
import app.dunhollow.db.rig.dataset.RowOperation;
import app.dunhollow.db.tables.GroupDatabase;
import app.dunhollow.db.tables.capture.LocalTransaction;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Writes a dataset's history to a local database in virtual time, and encodes its snapshot. */
final class DatasetEncoder {
  /** The mean time between two commits, unless the clock follows the dataset. */
  private static final int LOAD_INTERVAL_MILLIS = 2;

  /** The mean number of consecutive commits by one author. */
  private static final int COMMITS_PER_TURN = 10;

  private static final GroupId GROUP_ID = new GroupId(Hashes.computeHash("snapshot benchmark"));

  private final VirtualScheduler clock = new VirtualScheduler();
  private final Random random;
  private final List<MachineId> authors = new ArrayList<>();
  private final boolean followsDatasetTime;

  /** Unless {@code followsDatasetTime}, versions are as close as when a benchmark loads a group. */
  DatasetEncoder(long seed, int authorCount, boolean followsDatasetTime) {
    random = new Random(seed);
    this.followsDatasetTime = followsDatasetTime;
    while (authors.size() < authorCount) {
      authors.add(Identity.generate(random).getId());
    }
  }

  /** Returns the size of the snapshot after transactions of {@code batchSize} commits. */
  static long measureByteCount(Dataset dataset, int authorCount, int batchSize) {
    Path directory;
    try {
      directory = Files.createTempDirectory("dundb-snapshot-");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    DatasetEncoder encoder = new DatasetEncoder(0, authorCount, false);
    try (GroupDatabase database = encoder.openDatabase(directory.resolve("rows.db"))) {
      encoder.loadHistory(database, dataset, batchSize);
      return new ChunkList().encodeNext(database.openSnapshot()).countBytes();
    } finally {
      Directories.deleteTree(directory);
    }
  }

  GroupDatabase openDatabase(Path file) {
    return new GroupDatabase(
        file,
        GROUP_ID,
        Identity.generate(random).getId(),
        new Environment(clock, random, clock),
        changes -> {});
  }

  void loadHistory(GroupDatabase database, Dataset dataset, int batchSize) {
    runTransaction(database, transaction -> transaction.ensureSchema(dataset.getSchema()));
    dataset.forEachBatch(batchSize, operations -> applyCommit(database, operations));
    database.commit(new TreeMap<>(Bytes.ORDER));
  }

  /** Runs {@code operations} as one transaction, which the caller commits. */
  void applyCommit(GroupDatabase database, List<RowOperation> operations) {
    long timeMillis = followsDatasetTime ? operations.get(0).timeMillis() : 0;
    clock.advanceTime(
        Math.max(0, timeMillis - clock.getWallMillis())
            + Math.round(LOAD_INTERVAL_MILLIS * random.nextExponential()));
    if (random.nextInt(COMMITS_PER_TURN) == 0) {
      database.setAuthor(authors.get(random.nextInt(authors.size())), authors::contains);
    }
    runTransaction(
        database,
        transaction -> {
          for (RowOperation operation : operations) {
            transaction.execute(database.parseStatement(operation.getSql()), operation.getParams());
          }
        });
  }

  private static void runTransaction(GroupDatabase database, Consumer<LocalTransaction> body) {
    LocalTransaction transaction = database.beginTransaction();
    body.accept(transaction);
    transaction.finish();
    transaction.release();
  }
}
