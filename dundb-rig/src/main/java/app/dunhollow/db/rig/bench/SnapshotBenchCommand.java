package app.dunhollow.db.rig.bench;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.files.Directories;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.state.SnapshotInstaller;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.rig.dataset.Dataset;
import app.dunhollow.db.rig.dataset.DatasetSummary;
import app.dunhollow.db.rig.dataset.DatasetTable;
import app.dunhollow.db.rig.dataset.GeneratedDataset;
import app.dunhollow.db.rig.dataset.OrganizerModel;
import app.dunhollow.db.rig.dataset.RowDigest;
import app.dunhollow.db.tables.GroupDatabase;
import app.dunhollow.db.tables.snapshot.SnapshotEncoder;
import app.dunhollow.db.tables.storage.RowCursor;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code dundb rig bench snapshot}: one snapshot in one process, without network or encryption. */
@Command(
    name = "snapshot",
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Measures the size of a snapshot, the time to build and to install it, and the upload after edits.")
final class SnapshotBenchCommand implements Callable<Integer> {
  /** What a link of 20 Mbit/s delivers in 25 ms. */
  private static final int COMMIT_INTERVAL_BYTES = 64 * 1024;

  @Mixin DatasetOptions datasetOptions = new DatasetOptions();

  @Option(names = "--seed", description = "Seed of the dataset.")
  long seed = 1;

  @Option(
      names = "--chunk-bytes",
      description = "Uncompressed values per chunk of level 1; a reusable chunk has a fifth.")
  int chunkValueBytes = SnapshotEncoder.DEFAULT_CHUNK_VALUE_BYTES;

  @Option(
      names = "--level-1",
      description = "Uses the format of feature level 1, which reuses no chunk.")
  boolean level1;

  @Option(names = "--rebuilds", description = "Further snapshots, each after --edits operations.")
  int rebuildCount = 5;

  @Option(names = "--edits", description = "Operations before each further snapshot.")
  int editCount = 10;

  @Option(names = "--updates-only", description = "Those operations include no insert or delete.")
  boolean updatesOnly;

  @Option(names = "--installs", description = "Installations, each into a new database.")
  int installCount = 10;

  @Override
  public Integer call() throws IOException {
    DatasetEncoder encoder = new DatasetEncoder(seed, datasetOptions.authorCount, true);
    Dataset dataset = datasetOptions.createDataset(seed);
    DatasetSummary expected = DatasetSummary.compute(dataset);
    Path directory = Files.createTempDirectory("dundb-snapshot-");
    try {
      ChunkList snapshot = buildSnapshots(encoder, dataset, directory.resolve("donor.db"));
      List<ByteString> chunks = snapshot.getChunks();
      long byteCount = snapshot.countBytes();
      System.out.printf(
          "size: %d bytes in %d chunks, header %d bytes; %.1f bytes per row, floor %.1f%n",
          byteCount,
          chunks.size(),
          chunks.get(0).size(),
          (double) byteCount / expected.rowCount(),
          (double) expected.floorByteCount() / expected.rowCount());
      for (int index = 0; index < installCount; index++) {
        Path file = directory.resolve("joiner.db");
        try (GroupDatabase joiner = encoder.openDatabase(file)) {
          printDuration("install", () -> installSnapshot(joiner, chunks));
          if (!computeDigest(joiner, dataset).equals(expected.digest())) {
            throw new IllegalStateException("Installation " + index + " has wrong rows");
          }
        }
        Files.delete(file);
      }
    } finally {
      Directories.deleteTree(directory);
    }
    return 0;
  }

  /** Returns the first snapshot, and prints the cost of the further ones. */
  private ChunkList buildSnapshots(DatasetEncoder encoder, Dataset dataset, Path file) {
    try (GroupDatabase donor = encoder.openDatabase(file)) {
      encoder.loadHistory(donor, dataset, 1);
      ChunkList first = buildSnapshot(donor, new ChunkList());
      if (dataset instanceof GeneratedDataset generated) {
        OrganizerModel model = generated.createFinalModel();
        ChunkList snapshot = first;
        for (int index = 0; index < rebuildCount; index++) {
          for (int count = 0; count < editCount; count++) {
            encoder.applyCommit(
                donor,
                List.of(
                    updatesOnly
                        ? model.updateRow(datasetOptions.editPattern).get()
                        : generated.drawOperation(model)));
          }
          donor.commit(new TreeMap<>(Bytes.ORDER));
          snapshot = buildSnapshot(donor, snapshot);
        }
      }
      return first;
    }
  }

  private ChunkList buildSnapshot(GroupDatabase donor, ChunkList base) {
    AtomicReference<ChunkList> result = new AtomicReference<>(base);
    printDuration(
        "build",
        () -> {
          SnapshotSource source = donor.openSnapshot(chunkValueBytes);
          result.set(level1 ? ChunkList.encodeWhole(source) : base.encodeNext(source));
        });
    ChunkList snapshot = requireNonNull(result.get());
    System.out.printf(
        "upload: %d of %d bytes, %d chunks%n",
        snapshot.countNewBytes(), snapshot.countBytes(), snapshot.getChunks().size());
    return snapshot;
  }

  /** Commits often, as a joiner does when its link is the bottleneck. */
  private static void installSnapshot(GroupDatabase joiner, List<ByteString> chunks) {
    SnapshotInstaller installer = joiner.beginSnapshot(chunks.get(0), BigInteger.ZERO);
    long byteCount = 0;
    for (int index = 1; index < chunks.size(); index++) {
      byteCount += chunks.get(index).size();
      if (byteCount >= COMMIT_INTERVAL_BYTES) {
        byteCount = 0;
        joiner.commit(new TreeMap<>(Bytes.ORDER));
      }
      installer.installChunk(index, chunks.get(index));
    }
    if (!installer.finish()) {
      throw new IllegalStateException("The snapshot is incomplete");
    }
    joiner.commit(new TreeMap<>(Bytes.ORDER));
  }

  private static String computeDigest(GroupDatabase database, Dataset dataset) {
    RowDigest digest = new RowDigest();
    for (DatasetTable table : dataset.getTables()) {
      try (RowCursor cursor = database.openCursor(table.getSelectSql(), List.of())) {
        for (@Nullable Object[] row = cursor.readRow(); row != null; row = cursor.readRow()) {
          digest.addRow(table.name(), Arrays.asList(row));
        }
      }
    }
    return digest.toHex();
  }

  private static void printDuration(String name, Runnable action) {
    long startCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long startNanos = System.nanoTime();
    action.run();
    System.out.printf(
        "%s: %.1f ms, %.1f ms of CPU%n",
        name,
        (System.nanoTime() - startNanos) / 1e6,
        (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNanos) / 1e6);
  }
}
