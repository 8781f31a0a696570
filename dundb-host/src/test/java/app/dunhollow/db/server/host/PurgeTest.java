package app.dunhollow.db.server.host;

import static app.dunhollow.db.server.host.DormantGroupsTest.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.snapshot.SnapshotStore;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import app.dunhollow.db.server.fleet.FleetDirectory;
import app.dunhollow.db.server.fleet.FleetFiles;
import app.dunhollow.db.tables.GroupDatabase;
import app.dunhollow.db.tables.row.Compression;
import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Searches every file of three hosts and three devices after a purge, with all content keys. */
@Timeout(300)
class PurgeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final ByteString ZSTD_MAGIC = ByteString.fromHex("28b52ffd");
  private static final int CIPHERTEXT_SAMPLE_BYTES = 16;
  private static final String INSERT = "INSERT INTO notes VALUES (?, ?)";
  private static final String UPDATE = "UPDATE notes SET body = ? WHERE id = ?";

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final List<Host> hosts = new ArrayList<>();
  private final List<Device> devices = new ArrayList<>();
  private final Map<String, String> erasedValues = new LinkedHashMap<>();
  private FleetDirectory fleet;
  private HostList hostList;
  private GroupId groupId;

  @BeforeEach
  void startFleet() throws IOException {
    fleet = new FleetDirectory(directory.resolve("fleet"));
    hostList =
        fleet.createFleet(
            Stream.generate(DormantGroupsTest::findFreeAddress).distinct().limit(3).toList(),
            List.of(),
            FleetCredential.DEFAULT_QUOTA_BYTES,
            new Random());
    startHosts();
  }

  @AfterEach
  void stopAll() {
    devices.forEach(Device::close);
    devices.clear();
    hosts.forEach(Host::close);
    hosts.clear();
  }

  @Test
  void leavesNoDeletedValueInAnyFile() throws Exception {
    String keptValue = generateValue();
    writeHistory(keptValue);
    stopAll();
    List<String> ciphertexts = sampleCiphertexts();
    Map<String, String> filesBefore = readFiles();
    assertThat(ciphertexts)
        .hasSizeGreaterThan(10)
        .allMatch(sample -> !findFiles(filesBefore, sample).isEmpty());
    assertThat(erasedValues.values())
        .filteredOn(value -> !findFiles(filesBefore, value).isEmpty())
        .hasSizeGreaterThan(2);

    purgeGroup();

    // The machines still run, so no shutdown has cleaned their files.
    Map<String, String> files = readFiles();
    assertThat(ciphertexts).allSatisfy(sample -> assertThat(findFiles(files, sample)).isEmpty());
    assertThat(filesBefore).containsEntry("host-0/format", "dundb-host 1\n");
    assertThat(files).containsEntry("host-0/format", "dundb-host 2\n");
    stopAll();
    Map<String, String> plaintexts = decryptSnapshots();
    assertThat(findFiles(plaintexts, keptValue))
        .hasSize(plaintexts.size())
        .hasSizeGreaterThanOrEqualTo(6);
    erasedValues.forEach(
        (label, value) -> {
          assertThat(findFiles(files, value)).as(label).isEmpty();
          assertThat(findFiles(plaintexts, value)).as(label).isEmpty();
        });
  }

  @Test
  void leavesNoKeyOfADeletedRowInAnyFile() throws Exception {
    Group group = foundGroup();
    String key = generateValue();
    group.execute(INSERT, key, "");
    group.execute("DELETE FROM notes");
    purgeAndWait(group);

    assertThat(findFiles(readFiles(), key)).isEmpty();
  }

  @Test
  void deletesTheRowOfAnErasedKeyOnAReturningWriter() throws Exception {
    Group founder = foundGroup();
    String key = generateValue();
    founder.execute(INSERT, key, "old");
    founder.execute(INSERT, "inserted again", "old");
    Group member = openDevice("device-1").joinGroup(founder.createInvitation().text());
    member.awaitWritable(TIMEOUT);
    hosts.forEach(Host::close);
    hosts.clear();
    member.execute(UPDATE, "edited", key);
    devices.remove(1).close();
    startHosts();
    founder.execute("DELETE FROM notes");
    purgeAndWait(founder);
    founder.execute("INSERT OR IGNORE INTO notes VALUES ('inserted again', 'new')");

    Group returned = openDevice("device-1").getGroup(groupId.toString());
    waitUntil(() -> returned.query("SELECT * FROM notes WHERE body = 'new'").rows().size() == 1);
    returned.awaitReplicated(TIMEOUT);
    founder.awaitCaughtUp(TIMEOUT);

    assertThat(returned.getConflicts()).hasSize(1);
    for (Group group : List.of(founder, returned)) {
      assertThat(group.query("SELECT * FROM notes").rows()).hasSize(1);
    }
    Instant purgedAt = purgeAndWait(founder);
    waitUntilErased(returned, purgedAt);
    assertThat(findFiles(readFiles(), key)).isEmpty();
  }

  @Test
  void erasesTheKeyOfADeletedRowWithoutAPurge() throws Exception {
    Group group = foundGroup();
    String key = generateValue();
    group.execute(INSERT, key, "");
    group.execute("DELETE FROM notes");

    group.setRetention(Duration.ofSeconds(1));

    while (!findFiles(readFiles(), key).isEmpty()) {
      Thread.sleep(200);
    }
  }

  @Test
  @ExpectedToFail("A deleted row keeps a later, concurrent update, which a merge can still need")
  void leavesNoValueThatWasWrittenConcurrentlyWithTheDeletion() throws Exception {
    assertConcurrentUpdateIsErased(/* deletesAgain= */ false);
  }

  @Test
  void leavesNoConcurrentValueAfterTheRowIsInsertedAndDeletedAgain() throws Exception {
    assertConcurrentUpdateIsErased(/* deletesAgain= */ true);
  }

  @Test
  void keepsAnOfflineInsertOfARowThatWasUpdatedConcurrentlyWithItsDeletion() throws Exception {
    Group founder = foundGroup();
    founder.execute(INSERT, "row", "");
    openDevice("device-1").joinGroup(founder.createInvitation().text()).awaitWritable(TIMEOUT);
    devices.remove(1).close();
    Group inserter = openDevice("device-2").joinGroup(founder.createInvitation().text());
    inserter.awaitWritable(TIMEOUT);
    founder.execute("DELETE FROM notes");
    waitUntil(() -> inserter.query("SELECT * FROM notes").rows().isEmpty());
    hosts.forEach(Host::close);
    hosts.clear();
    Group editor = openDevice("device-1").getGroup(groupId.toString());
    editor.execute(UPDATE, "edited", "row");
    inserter.execute("INSERT OR IGNORE INTO notes VALUES ('row', 'inserted again')");
    devices.remove(1).close();
    startHosts();
    waitUntil(() -> editor.getStatus().replicated() && !editor.getConflicts().isEmpty());
    founder.awaitCaughtUp(TIMEOUT);
    purgeAndWait(founder);

    Group returned = openDevice("device-2").getGroup(groupId.toString());
    returned.awaitReplicated(TIMEOUT);
    returned.awaitCaughtUp(TIMEOUT);
    founder.awaitCaughtUp(TIMEOUT);

    for (Group group : List.of(founder, returned)) {
      assertThat(group.query("SELECT body FROM notes").rows())
          .map(row -> row.getString("body"))
          .containsExactly("edited");
    }
  }

  @Test
  void keepsARowOfAMigrationsDeleteForTheEditOfAnAbsentWriter() throws Exception {
    Group founder = foundGroup();
    founder.execute(INSERT, "row", "done");
    Group member = openDevice("device-1").joinGroup(founder.createInvitation().text());
    member.awaitWritable(TIMEOUT);
    hosts.forEach(Host::close);
    hosts.clear();
    member.execute(UPDATE, "open", "row");
    devices.remove(1).close();
    startHosts();
    founder.migrate("delete-done", "DELETE FROM notes WHERE body = 'done'");
    purgeAndWait(founder);

    Group returned = openDevice("device-1").getGroup(groupId.toString());
    returned.awaitReplicated(TIMEOUT);
    returned.awaitCaughtUp(TIMEOUT);

    for (Group group : List.of(founder, returned)) {
      waitUntil(() -> group.query("SELECT * FROM notes WHERE body = 'open'").rows().size() == 1);
    }
  }

  @Test
  void erasesTheRowsOfAMigrationsDeleteIfNoOtherDeviceWrites() throws Exception {
    Group group = foundGroup();
    String value = generateValue();
    group.execute(INSERT, "row", value);
    group.migrate("delete-all", "DELETE FROM notes");
    purgeAndWait(group);

    assertThat(findFiles(readFiles(), value)).isEmpty();
  }

  private void assertConcurrentUpdateIsErased(boolean deletesAgain) throws Exception {
    Group founder = foundGroup();
    founder.execute(INSERT, "row", "");
    Group member = openDevice("device-1").joinGroup(founder.createInvitation().text());
    member.awaitWritable(TIMEOUT);
    hosts.forEach(Host::close);
    hosts.clear();
    String value = generateValue();
    founder.execute("DELETE FROM notes");
    Thread.sleep(10);
    member.execute(UPDATE, value, "row");
    startHosts();
    waitUntil(() -> member.getStatus().replicated() && !member.getConflicts().isEmpty());
    if (deletesAgain) {
      member.execute(INSERT, "row", "");
      member.execute("DELETE FROM notes");
      member.awaitReplicated(TIMEOUT);
    }
    member.execute(INSERT, "marker", "");
    waitUntil(() -> !founder.query("SELECT * FROM notes WHERE id = 'marker'").rows().isEmpty());
    Instant purgedAt = Instant.now();
    founder.purge();
    waitUntilErased(founder, purgedAt);
    waitUntilErased(member, purgedAt);

    assertThat(findFiles(readFiles(), value)).isEmpty();
  }

  private Group foundGroup() throws InterruptedException {
    Group group =
        openDevice("device-0")
            .createGroup(
                "Notes",
                List.of(
                    "CREATE TABLE notes (id TEXT PRIMARY KEY NOT NULL, body TEXT)",
                    "CREATE TABLE drafts (id TEXT PRIMARY KEY NOT NULL, body TEXT)"));
    groupId = GroupId.parse(group.getId());
    // The level rises only while the hosts run.
    waitUntil(() -> Objects.equals(group.getStatus().featureLevel(), 2));
    return group;
  }

  /** Puts a value in every kind of record that can outlive its row. */
  private void writeHistory(String keptValue) throws InterruptedException {
    Group founder = foundGroup();
    founder.execute(INSERT, addErasedValue("key of a deleted row"), addErasedValue("deleted row"));
    founder.execute(INSERT, "updated", addErasedValue("overwritten value"));
    String contendedKey = addErasedValue("key of a row with a conflict");
    founder.execute(INSERT, contendedKey, "");
    founder.execute(
        INSERT,
        "large",
        addErasedValue("large row")
            + Stream.generate(this::generateValue).limit(20_000).collect(Collectors.joining()));
    founder.execute(
        "INSERT INTO drafts VALUES (?, ?)",
        addErasedValue("key in a dropped table"),
        addErasedValue("dropped table"));
    founder.executeBatch(
        "request",
        List.of(
            SqlStatement.of(
                INSERT + " RETURNING body", "returned", addErasedValue("idempotency result"))));
    String invitation = founder.createInvitation().text();
    List<Group> groups =
        List.of(
            founder,
            openDevice("device-1").joinGroup(invitation),
            openDevice("device-2").joinGroup(invitation));
    groups.forEach(group -> group.awaitWritable(TIMEOUT));
    groups.forEach(group -> group.awaitReplicated(TIMEOUT));
    hosts.forEach(Host::close);
    hosts.clear();
    groups.get(1).execute(UPDATE, addErasedValue("first concurrent value"), contendedKey);
    groups.get(2).execute(UPDATE, addErasedValue("second concurrent value"), contendedKey);
    startHosts();
    waitUntil(() -> groups.stream().anyMatch(group -> !group.getConflicts().isEmpty()));
    groups.forEach(group -> group.awaitReplicated(TIMEOUT));
    founder.awaitCaughtUp(TIMEOUT);
    founder.rotateKey();
    founder.execute(UPDATE, keptValue, "updated");
    founder.execute("DELETE FROM notes WHERE id <> 'updated'");
    founder.execute("DROP TABLE drafts");
    assertThat(founder.awaitReplicated(TIMEOUT).replicated()).isTrue();
    waitUntil(() -> groups.stream().allMatch(group -> group.getTableNames().size() == 1));
  }

  private void purgeGroup() throws InterruptedException {
    startHosts();
    List<Group> groups =
        IntStream.range(0, 3)
            .mapToObj(index -> openDevice("device-" + index).getGroup(groupId.toString()))
            .toList();
    groups.forEach(group -> group.awaitCaughtUp(TIMEOUT));
    Instant purgedAt = Instant.now();
    groups.get(0).purge();
    for (Group group : groups) {
      waitUntilErased(group, purgedAt);
    }
  }

  /** Returns a part of each stored commit and snapshot, which no later encryption reproduces. */
  private List<String> sampleCiphertexts() {
    List<ByteString> ciphertexts = new ArrayList<>();
    forEachStore(
        (name, store) -> {
          readCommits(store).forEach(entry -> ciphertexts.add(entry.getPayload()));
          new SnapshotStore(groupId, store)
              .getAll().stream()
                  .filter(snapshot -> snapshot.getState().getComplete())
                  .forEach(snapshot -> ciphertexts.add(snapshot.readChunk(0)));
        });
    return ciphertexts.stream()
        .filter(bytes -> bytes.size() >= CIPHERTEXT_SAMPLE_BYTES)
        .map(bytes -> bytes.substring(bytes.size() - CIPHERTEXT_SAMPLE_BYTES).toString(ISO_8859_1))
        .distinct()
        .toList();
  }

  /** Returns the decrypted and decompressed content of each snapshot; no commit may be left. */
  private Map<String, String> decryptSnapshots() throws IOException {
    Identity identity = readIdentity("device-0");
    KeyRing keys;
    try (GroupDatabase database = openDatabase("device-0")) {
      keys =
          new ReplicaState(
                  new Machine(identity, createEnvironment(), null), groupId, database, database)
              .getKeyRing();
    }
    Map<String, String> plaintexts = new LinkedHashMap<>();
    forEachStore(
        (name, store) -> {
          assertThat(readCommits(store)).as(name).isEmpty();
          for (StoredSnapshot snapshot : new SnapshotStore(groupId, store).getAll()) {
            StringBuilder text = new StringBuilder();
            snapshot
                .readPlaintext(requireNonNull(keys.findKey(snapshot.getManifest().getKeyId())))
                .forEachRemaining(chunk -> text.append(expandFrames(chunk)));
            plaintexts.put(name + "/" + snapshot.getSlot(), text.toString());
          }
        });
    return plaintexts;
  }

  /** Returns {@code chunk}, followed by the content of each Zstandard frame in it. */
  private static String expandFrames(ByteString chunk) {
    StringBuilder text = new StringBuilder(chunk.toString(ISO_8859_1));
    for (int offset = 0; offset < chunk.size(); offset++) {
      ByteString rest = chunk.substring(offset);
      if (rest.startsWith(ZSTD_MAGIC)) {
        ByteString frame =
            rest.substring(0, (int) Zstd.findFrameCompressedSize(rest.toByteArray()));
        text.append(
            new String(Compression.decompressBytes(frame, Entry.MAX_COMMIT_BYTES), ISO_8859_1));
      }
    }
    return text.toString();
  }

  private List<Entry> readCommits(RecordStore store) {
    return store.readMessages(RecordType.LOG, 0, Long.MAX_VALUE, LogRecord.parser()).stream()
        .filter(item -> !item.getEntry().isEmpty())
        .map(item -> Entry.parse(groupId, item.getEntry()))
        .filter(Entry::isKnownCommit)
        .toList();
  }

  private void forEachStore(BiConsumer<String, RecordStore> action) {
    for (int index = 0; index < 3; index++) {
      String hostName = hostList.getHosts().get(index).stableId();
      try (StorageEngine engine = new RocksDbEngine(directory.resolve(hostName).resolve("groups"));
          GroupDatabase database = openDatabase("device-" + index)) {
        action.accept(hostName, new RecordStore(engine.getStore(groupId)));
        action.accept("device-" + index, new RecordStore(database));
      }
    }
  }

  private GroupDatabase openDatabase(String name) {
    Path file = directory.resolve(name + "/groups/" + Bytes.encodeHex(groupId.bytes()) + ".db");
    return new GroupDatabase(
        file, groupId, readIdentity(name).getId(), createEnvironment(), changes -> {});
  }

  private Identity readIdentity(String name) {
    try {
      return new Identity(Bytes.wrap(Files.readAllBytes(directory.resolve(name + "/device.key"))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Environment createEnvironment() {
    VirtualScheduler scheduler = new VirtualScheduler();
    return new Environment(scheduler, random, scheduler);
  }

  /** Reads all files; if a running machine deletes one meanwhile, it starts again. */
  private Map<String, String> readFiles() throws IOException {
    Map<String, String> contents = new LinkedHashMap<>();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        contents.put(directory.relativize(file).toString(), Files.readString(file, ISO_8859_1));
      }
    } catch (NoSuchFileException e) {
      return readFiles();
    }
    return contents;
  }

  private static List<String> findFiles(Map<String, String> contents, String text) {
    return contents.keySet().stream().filter(name -> contents.get(name).contains(text)).toList();
  }

  private String addErasedValue(String label) {
    return erasedValues.computeIfAbsent(label, unused -> generateValue());
  }

  private String generateValue() {
    return random.ints(24, 'g', 'z').mapToObj(Character::toString).collect(Collectors.joining());
  }

  private Device openDevice(String name) {
    String credential = FleetFiles.readCredential(fleet.getCredentialFile()).encode();
    Device device = Device.builder(directory.resolve(name)).fleetCredential(credential).open();
    devices.add(device);
    return device;
  }

  private void startHosts() {
    hostList
        .getHosts()
        .forEach(
            host ->
                hosts.add(
                    new Host(
                        new HostOptions(
                            FleetFiles.readKey(fleet.getHostKeyFile(host.stableId())),
                            hostList,
                            directory.resolve(host.stableId()),
                            null,
                            null,
                            FeatureSet.ALL))));
  }

  private static Instant purgeAndWait(Group group) throws InterruptedException {
    Instant purgedAt = Instant.now();
    group.purge();
    waitUntilErased(group, purgedAt);
    return purgedAt;
  }

  private static void waitUntilErased(Group group, Instant time) throws InterruptedException {
    waitUntil(
        () -> {
          Instant erasedBefore = group.getStorage().erasedBefore();
          return erasedBefore != null && erasedBefore.toEpochMilli() >= time.toEpochMilli();
        });
  }
}
