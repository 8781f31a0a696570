package app.dunhollow.db;

import static app.dunhollow.db.TestDevices.INSERT_CHORE;
import static app.dunhollow.db.TestDevices.SELECT_TITLES;
import static app.dunhollow.db.TestDevices.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.files.Directories;
import app.dunhollow.db.error.StorageException;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Starts of a device whose files are incomplete, or whose disk is full. */
class GroupOpeningTest {
  private static final int USER_VERSION_OFFSET = 60;

  @TempDir Path directory;
  @RegisterExtension final TestDevices devices = new TestDevices(() -> directory);

  /** Restarts a device while no file can grow, and prints what its group does then and later. */
  public static void main(String[] arguments) throws Exception {
    DeviceBuilder builder = Device.builder(Path.of("founder"));
    String groupId;
    try (Device device = builder.open()) {
      groupId = device.createGroup("Home", TestDevices.SCHEMA).getId();
    }
    setFileSizeLimit("1024");
    try (Device device = builder.open()) {
      try {
        device.getGroup(groupId).execute(INSERT_CHORE, "Refused");
      } catch (StorageException e) {
        System.out.println(e.getCode());
      }
      setFileSizeLimit("unlimited");
      Instant deadline = Instant.now().plus(TestDevices.TIMEOUT);
      while (device.getGroups().isEmpty() && Instant.now().isBefore(deadline)) {
        Thread.sleep(10);
      }
      Group group = device.getGroups().get(0);
      group.execute(INSERT_CHORE, "Cook");
      System.out.println(queryColumn(group, SELECT_TITLES));
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void startOnAFullDiskReportsItAndResumes() throws Exception {
    Process process = JavaProcesses.startProcess(directory, GroupOpeningTest.class.getName());
    try (BufferedReader output = process.inputReader()) {
      assertThat(output.lines()).containsExactly("STORAGE_FULL", "[Cook]");
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  @ExpectedToFail("RestoreDetector never retries a failed renewal of its marker")
  void limitedInvitationSurvivesARestartAfterARestoreOnAFullDisk() throws Exception {
    String groupId = devices.foundGroup().getId();
    devices.getDevice("founder").close();
    Directories.copyTree(devices.getDirectory("founder"), devices.getDirectory("copy"));
    // A non-empty directory at the temporary path fails the write, as a full disk does.
    Path blockingDirectory =
        Files.createDirectories(devices.getDirectory("copy").resolve("restore-record.tmp/child"));
    Device device = devices.openDevice("copy");
    Files.delete(blockingDirectory);
    IssuedInvitation invitation =
        device.getGroup(groupId).createInvitation(InvitationOptions.DEFAULT.withMaxUses(1));

    devices.restartDevice("copy");

    Group joiner = devices.joinGroup("joiner", invitation);
    assertThat(joiner.getStatus().state())
        .as("state with lastError %s", joiner.getStatus().lastError())
        .isEqualTo(GroupState.WRITABLE);
  }

  @Test
  void groupsOfARestoredDirectoryWaitUntilItsNewKeyIsSaved() throws Exception {
    String groupId = devices.foundGroup().getId();
    devices.getDevice("founder").close();
    Directories.copyTree(devices.getDirectory("founder"), devices.getDirectory("copy"));
    Path blockingDirectory =
        Files.createDirectories(devices.getDirectory("copy").resolve("key-generations.tmp/child"));

    Device device = devices.openDevice("copy");

    assertThatThrownBy(() -> device.getGroup(groupId)).hasMessageContaining("key-generations");
    assertThatThrownBy(() -> device.createGroup("Second", TestDevices.SCHEMA))
        .hasMessageContaining("key-generations");
    Files.delete(blockingDirectory);
    device.getGroup(groupId).execute(INSERT_CHORE, "Cook");
    assertThat(devices.getDirectory("copy").resolve("key-generations")).exists();
    assertThat(queryColumn(devices.restartDevice("copy"), SELECT_TITLES)).containsExactly("Cook");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void walRestoresAGroupWhoseDatabaseFileIsLost(boolean truncated) throws Exception {
    copyRunningDevice();
    Path database = findCopiedFile(".db");
    Files.delete(database);
    if (truncated) {
      Files.createFile(database);
    }

    devices.restartDevice("copy").execute(INSERT_CHORE, "Sweep");

    assertThat(queryColumn(devices.restartDevice("copy"), SELECT_TITLES))
        .containsExactly("Cook", "Sweep");
  }

  @Test
  void groupWithoutItsWalIsListedAndAnInvitationRestoresIt() throws Exception {
    Group founder = devices.foundGroup();
    founder.execute(INSERT_CHORE, "Cook");
    devices.joinGroup("joiner", founder.createInvitation());
    Directories.copyTree(
        devices.getDirectory("joiner").resolve("groups"),
        Files.createDirectory(devices.getDirectory("copy")).resolve("groups"));
    Files.delete(findCopiedFile(".db-wal"));

    assertThat(devices.openDevice("copy").getUnreadableGroupIds()).containsExactly(founder.getId());

    assertThat(queryColumn(devices.joinGroup("copy", founder.createInvitation()), SELECT_TITLES))
        .containsExactly("Cook");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void groupWhoseDatabaseFileIsLostAfterACleanStopIsListed(boolean truncated) throws Exception {
    Group founder = devices.foundGroup();
    founder.execute(INSERT_CHORE, "Cook");
    devices.joinGroup("copy", founder.createInvitation());
    devices.getDevice("copy").close();
    Path database = findCopiedFile(".db");
    Files.delete(database);
    if (truncated) {
      Files.createFile(database);
    }

    assertThat(devices.openDevice("copy").getUnreadableGroupIds()).containsExactly(founder.getId());
    assertThat(devices.openDevice("copy").getUnreadableGroupIds()).containsExactly(founder.getId());

    assertThat(queryColumn(devices.joinGroup("copy", founder.createInvitation()), SELECT_TITLES))
        .containsExactly("Cook");
  }

  @Test
  void rebuildRefusesAFileOfALaterFormat() throws Exception {
    String groupId = devices.foundGroup().getId();
    devices.getDevice("founder").close();
    Directories.copyTree(devices.getDirectory("founder"), devices.getDirectory("copy"));
    Path database = findCopiedFile(".db");
    byte[] content = Files.readAllBytes(database);
    ByteBuffer.wrap(content).putInt(USER_VERSION_OFFSET, 99);
    Files.write(database, content);
    Files.createFile(Path.of(database + "-rebuild-due"));

    assertThatThrownBy(() -> devices.openDevice("copy").getGroup(groupId))
        .hasMessageContaining("format version 99");

    assertThat(database).hasBinaryContent(content);
  }

  @Test
  void walWithAChangedBitIsRecoveredAndKept() throws Exception {
    copyRunningDevice();
    Path wal = findCopiedFile(".db-wal");
    byte[] content = Files.readAllBytes(wal);
    content[100] ^= 1;
    Files.write(wal, content);

    assertThat(queryColumn(devices.restartDevice("copy"), SELECT_TITLES)).containsExactly("Cook");

    assertThat(findCopiedFile(".wal")).hasBinaryContent(content);
  }

  @Test
  void invalidWalIsKept() throws Exception {
    String groupId = copyRunningDevice();
    Path wal = findCopiedFile(".db-wal");
    byte[] content = Files.readAllBytes(wal);
    for (int index = 0; index < content.length; index += 100) {
      content[index] ^= 1;
    }
    Files.write(wal, content);

    assertThat(devices.openDevice("copy").getUnreadableGroupIds()).containsExactly(groupId);
    assertThat(devices.openDevice("copy").getUnreadableGroupIds()).containsExactly(groupId);

    assertThat(findCopiedFile(".wal")).hasBinaryContent(content);
  }

  @Test
  void walThatFollowsACheckpointIsKeptWithoutItsDatabaseFile() throws Exception {
    String groupId = devices.foundGroup().getId();
    devices.restartDevice("founder").execute(INSERT_CHORE, "x".repeat(10_000));
    Directories.copyTree(devices.getDirectory("founder"), devices.getDirectory("copy"));
    Files.delete(findCopiedFile(".db"));
    byte[] content = Files.readAllBytes(findCopiedFile(".db-wal"));

    assertThat(devices.openDevice("copy").getUnreadableGroupIds()).containsExactly(groupId);
    assertThat(devices.openDevice("copy").getUnreadableGroupIds()).containsExactly(groupId);

    assertThat(findCopiedFile(".db-wal")).hasBinaryContent(content);
  }

  @Test
  void fileByFileBackupAcrossACheckpointIsRebuilt() throws Exception {
    devices.foundGroup().execute(INSERT_CHORE, "Cook");
    Group group = devices.restartDevice("founder");
    group.execute("UPDATE chores SET title = 'Sweep'");
    Directories.copyTree(devices.getDirectory("founder"), devices.getDirectory("copy"));
    devices.restartDevice("founder").execute("CREATE TABLE pets (id TEXT PRIMARY KEY)");
    Path wal = findCopiedFile(".db-wal");
    Files.write(
        wal,
        Files.readAllBytes(
            devices.getDirectory("founder").resolve("groups").resolve(wal.getFileName())));
    devices.getDevice("founder").close();

    Group restored = devices.restartDevice("copy");

    assertThat(queryColumn(restored, SELECT_TITLES)).containsExactly("Sweep");
    assertThat(restored.getTableNames()).containsExactly("chores", "pets");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void groupOpensByItselfOnceSqliteCanReadIt(boolean looksDamaged) throws Exception {
    String groupId = devices.foundGroup().getId();
    devices.getDevice("founder").close();
    Directories.copyTree(devices.getDirectory("founder"), devices.getDirectory("copy"));
    Path database = findCopiedFile(".db");
    Path intactFile = Files.move(database, directory.resolve("intact"));
    if (looksDamaged) {
      Files.write(database, new byte[8_192]);
    } else {
      Files.createDirectory(database);
    }
    Device device = devices.openDevice("copy");
    assertThat(device.getUnreadableGroupIds()).containsExactly(groupId);

    if (!looksDamaged) {
      Files.delete(database);
    }
    Files.move(intactFile, database, StandardCopyOption.ATOMIC_MOVE);

    Instant deadline = Instant.now().plus(TestDevices.TIMEOUT);
    while (device.getGroups().isEmpty() && Instant.now().isBefore(deadline)) {
      Thread.sleep(10);
    }
    assertThat(device.getGroups()).hasSize(1);
  }

  @Test
  void listedGroupCanBeDescribedAfterItWasForgotten() {
    devices.foundGroup();
    Group listed = devices.getDevice("founder").getGroups().get(0);

    listed.forget(true);

    assertThat(listed.getStatus().groupId()).isEqualTo(listed.getId());
    assertThat(listed.getName()).isEqualTo("Home");
  }

  /** Gives the device "copy" the files that a kill before the first checkpoint leaves. */
  private String copyRunningDevice() throws IOException {
    Group group = devices.foundGroup();
    group.execute(INSERT_CHORE, "Cook");
    Path groups = directory.resolve("groups");
    Directories.copyTree(devices.getDirectory("founder").resolve("groups"), groups);
    devices.getDevice("founder").close();
    Directories.copyTree(devices.getDirectory("founder"), devices.getDirectory("copy"));
    Directories.copyTree(groups, devices.getDirectory("copy").resolve("groups"));
    assertThat(findCopiedFile(".db")).hasSize(4_096);
    return group.getId();
  }

  private Path findCopiedFile(String suffix) throws IOException {
    try (Stream<Path> files = Files.list(devices.getDirectory("copy").resolve("groups"))) {
      return files.filter(file -> file.toString().endsWith(suffix)).findAny().orElseThrow();
    }
  }

  private static void setFileSizeLimit(String byteCount) throws Exception {
    String processId = "--pid=" + ProcessHandle.current().pid();
    assertThat(
            new ProcessBuilder("prlimit", processId, "--fsize=" + byteCount + ":")
                .start()
                .waitFor())
        .isZero();
  }
}
