package app.dunhollow.db.rig.bench;

import app.dunhollow.db.core.files.Directories;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.state.SnapshotInstaller;
import app.dunhollow.db.rig.dataset.Dataset;
import app.dunhollow.db.rig.dataset.DatasetSummary;
import app.dunhollow.db.rig.dataset.DatasetTable;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code dundb rig bench snapshot}: one snapshot in one process, without network or encryption. */
@Command(
    name = "snapshot",
    showDefaultValues = true,
    sortOptions = false,
    description = "Measures the size of a snapshot, and the time to build and to install it.")
final class SnapshotBenchCommand implements Callable<Integer> {
  @Mixin DatasetOptions datasetOptions = new DatasetOptions();

  @Option(names = "--seed", description = "Seed of the dataset.")
  long seed = 1;

  @Option(names = "--chunk-bytes", description = "Uncompressed values per chunk.")
  int chunkValueBytes = SnapshotEncoder.DEFAULT_CHUNK_VALUE_BYTES;

  @Option(names = "--installs", description = "Installations, each into a new database.")
  int installCount = 10;

  @Override
  public Integer call() throws IOException {
    DatasetEncoder encoder = new DatasetEncoder(seed, datasetOptions.authorCount, true);
    Dataset dataset = datasetOptions.createDataset(seed);
    DatasetSummary expected = DatasetSummary.compute(dataset);
    Path directory = Files.createTempDirectory("dundb-snapshot-");
    try {
      List<ByteString> chunks = buildSnapshot(encoder, dataset, directory.resolve("donor.db"));
      long byteCount = chunks.stream().mapToLong(ByteString::size).sum();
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

  private List<ByteString> buildSnapshot(DatasetEncoder encoder, Dataset dataset, Path file) {
    try (GroupDatabase donor = encoder.openDatabase(file)) {
      encoder.loadHistory(donor, dataset, 1);
      List<ByteString> chunks = new ArrayList<>();
      printDuration(
          "build", () -> chunks.addAll(DatasetEncoder.encodeSnapshot(donor, chunkValueBytes)));
      return chunks;
    }
  }

  /** Commits after every chunk, as a joiner does when its link is the bottleneck. */
  private static void installSnapshot(GroupDatabase joiner, List<ByteString> chunks) {
    SnapshotInstaller installer = joiner.beginSnapshot(chunks.get(0), BigInteger.ZERO);
    for (int index = 1; index < chunks.size(); index++) {
      joiner.commit(new TreeMap<>(Bytes.ORDER));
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
