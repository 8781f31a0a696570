package app.dunhollow.db.server.host;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.server.fleet.FleetDirectory;
import app.dunhollow.db.server.fleet.FleetFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The size of a group after its retention period. The property {@code dundb.commitCount} sets the
 * history.
 */
class CompactedSizeTest {
  private static final int COMMIT_COUNT = Integer.getInteger("dundb.commitCount", 20_000);
  private static final int ROW_COUNT = COMMIT_COUNT / 50;
  private static final int WRITER_COUNT = 32;
  private static final long BYTES_PER_COMMIT = 40;

  /** The empty tables of a device, and RocksDB's own files. */
  private static final long FIXED_BYTES = 256 * 1024;

  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  @TempDir Path directory;

  @Test
  void dependsOnTheRowsAndOnlyByFortyBytesOnEachCommit() throws Exception {
    FleetDirectory fleet = new FleetDirectory(directory.resolve("fleet"));
    HostList hostList =
        fleet.createFleet(
            List.of(DormantGroupsTest.findFreeAddress()),
            List.of(),
            FleetCredential.DEFAULT_QUOTA_BYTES,
            new Random());
    HostOptions options =
        new HostOptions(
            FleetFiles.readKey(fleet.getHostKeyFile("host-0")),
            hostList,
            directory.resolve("host"),
            null,
            null);
    String credential = FleetFiles.readCredential(fleet.getCredentialFile()).encode();
    long snapshotBytes;
    try (Host unused = new Host(options);
        Device founder =
            Device.builder(directory.resolve("founder")).fleetCredential(credential).open();
        Device member = Device.builder(directory.resolve("member")).open()) {
      Group group =
          founder.createGroup(
              "Notes",
              List.of(
                  "CREATE TABLE notes (id TEXT PRIMARY KEY NOT NULL, body TEXT, revision INTEGER)"));
      Group joined = member.joinGroup(group.createInvitation().text());
      joined.awaitWritable(TIMEOUT);
      writeCommits(group);
      assertThat(group.awaitReplicated(TIMEOUT).replicated()).isTrue();
      assertThat(joined.awaitCaughtUp(TIMEOUT).caughtUp()).isTrue();
      printSizes("Before");

      Instant writtenAt = Instant.now();
      group.setRetention(Duration.ofSeconds(1));
      waitUntilErased(group, writtenAt);
      waitUntilErased(joined, writtenAt);
      snapshotBytes = requireNonNull(group.getStorage().hostedBytes());
      joined.exportDatabase(directory.resolve("plain.db"));
      printSizes(
          "After "
              + Duration.between(writtenAt, Instant.now())
              + ", snapshotBytes="
              + snapshotBytes);
    }

    long overheadBytes = FIXED_BYTES + BYTES_PER_COMMIT * COMMIT_COUNT;
    assertThat(List.of(countBytes("founder/groups"), countBytes("member/groups")))
        .allSatisfy(
            byteCount ->
                assertThat(byteCount).isLessThan(3 * countBytes("plain.db") + overheadBytes));
    assertThat(countBytes("host/groups")).isLessThan(2 * snapshotBytes + overheadBytes);
  }

  /** Concurrent writers share their fsyncs, but each write is a commit of its own. */
  private static void writeCommits(Group group) throws Exception {
    ForkJoinPool writers = new ForkJoinPool(WRITER_COUNT);
    try {
      writers
          .submit(
              () ->
                  IntStream.range(0, COMMIT_COUNT)
                      .parallel()
                      .forEach(index -> writeCommit(group, index)))
          .get();
    } finally {
      writers.shutdown();
    }
  }

  private static void writeCommit(Group group, int index) {
    SplittableRandom random = new SplittableRandom(index);
    // A few rows get most of the updates.
    int row = index < ROW_COUNT ? index : (int) (ROW_COUNT * Math.pow(random.nextDouble(), 3));
    String body =
        random.ints(100, 'a', 'q').mapToObj(Character::toString).collect(Collectors.joining());
    group.execute(
        "INSERT INTO notes VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET body = excluded.body, revision = excluded.revision",
        UUID.nameUUIDFromBytes(ByteBuffer.allocate(Integer.BYTES).putInt(row).array()).toString(),
        body,
        index);
  }

  private static void waitUntilErased(Group group, Instant time) throws InterruptedException {
    Instant erasedBefore = null;
    while (erasedBefore == null || erasedBefore.isBefore(time)) {
      assertThat(Instant.now()).isBefore(time.plus(TIMEOUT));
      Thread.sleep(100);
      erasedBefore = group.getStorage().erasedBefore();
    }
  }

  private void printSizes(String label) throws IOException {
    System.out.printf(
        "%s: founderBytes=%d, memberBytes=%d, hostBytes=%d, plainBytes=%d%n",
        label,
        countBytes("founder/groups"),
        countBytes("member/groups"),
        countBytes("host/groups"),
        directory.resolve("plain.db").toFile().length());
  }

  /** Omits RocksDB's native library. */
  private long countBytes(String name) throws IOException {
    try (Stream<Path> files = Files.walk(directory.resolve(name))) {
      return files
          .filter(file -> Files.isRegularFile(file) && !file.toString().contains("librocksdb"))
          .mapToLong(file -> file.toFile().length())
          .sum();
    }
  }
}
