package app.dunhollow.db.server.compatibility;

import static app.dunhollow.db.server.compatibility.StoredCluster.queryColumn;
import static app.dunhollow.db.server.compatibility.StoredCluster.waitUntil;
import static app.dunhollow.db.server.compatibility.StoredCluster.waitUntilReplicated;
import static app.dunhollow.db.server.compatibility.StoredCluster.waitUntilWritable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import app.dunhollow.db.Commit;
import app.dunhollow.db.Conflict;
import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.GroupState;
import app.dunhollow.db.InvitationInfo;
import app.dunhollow.db.Member;
import app.dunhollow.db.Role;
import app.dunhollow.db.error.NotYetSyncedException;
import app.dunhollow.db.error.PermissionDeniedException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the data directories that {@link StoredDataWriter} wrote with each release. A failure means
 * that an upgrade would lose data: add a migration, and never rewrite the archive.
 */
class StoredDataTest {
  private static final String SELECT_TITLES = "SELECT * FROM titles";
  private static final String INSERT_CHORE =
      "INSERT INTO chores (id, title) VALUES (uuid(), 'New')";

  @TempDir private Path root;
  private StoredCluster cluster;
  private boolean hasMigratedRows;
  private boolean hasPadding;

  static List<Path> listArchives() throws IOException {
    try (Stream<Path> archives = Files.list(StoredCluster.ARCHIVE_DIRECTORY)) {
      return archives.sorted().toList();
    }
  }

  static List<Path> listArchivesWithAccount() throws IOException {
    List<Path> archives = new ArrayList<>();
    for (Path archive : listArchives()) {
      try (ZipFile zip = new ZipFile(archive.toFile())) {
        if (zip.getEntry(StoredAccount.DIRECTORY_NAME + "/" + StoredAccount.KEY_FILE_NAME)
            != null) {
          archives.add(archive);
        }
      }
    }
    return archives;
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void devicesKeepTheirStateOffline(Path archive) throws IOException {
    extractArchive(archive);

    Group founder = cluster.openGroup("founder");
    assertStoredRows(founder);
    assertThat(founder.getMembers())
        .extracting(Member::role)
        .containsExactly(Role.ADMIN, Role.WRITER, Role.WRITER);
    assertThat(founder.getInvitations())
        .extracting(InvitationInfo::maxUses, InvitationInfo::useCount, InvitationInfo::revoked)
        .containsExactlyInAnyOrder(tuple(1, 1, true), tuple(null, 1, true), tuple(null, 1, false));
    assertThat(founder.execute(INSERT_CHORE).getId()).isNotNull();

    Group member = cluster.openGroup("member");
    assertStoredRows(member);
    assertThat(member.getStatus().unreplicatedCommitCount()).isOne();
    assertThat(member.getConflicts())
        .extracting(Conflict::kind, Conflict::primaryKey, Conflict::lostValues)
        .containsExactly(tuple("OVERWRITTEN", List.of("a"), Map.of("title", "Loser")));
    Commit retry = member.executeBatch(StoredRows.IDEMPOTENCY_KEY, StoredRows.UNSENT_WRITE);
    assertThat(retry.isDuplicate()).isTrue();
    assertThat(retry.getResults().get(0).rows().get(0).getValues()).containsExactly("d");

    Group removed = cluster.openGroup("removed");
    assertThat(queryColumn(removed, SELECT_TITLES))
        .containsExactly("By the removed member", "Winner");
    assertThatThrownBy(() -> removed.execute(INSERT_CHORE))
        .isInstanceOf(PermissionDeniedException.class);

    Group joiner = cluster.openGroup("joiner");
    assertThat(joiner.getStatus().state()).isEqualTo(GroupState.FETCHING_HISTORIES);
    assertThatThrownBy(() -> joiner.execute(INSERT_CHORE))
        .isInstanceOf(NotYetSyncedException.class);
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void hostAloneServesJoinsAndThenForwardsTheUnsentWrite(Path archive) throws Exception {
    extractArchive(archive);
    cluster.startHost("host");

    Group joiner = waitUntilWritable(cluster.openGroup("joiner"));
    assertStoredRows(joiner);
    assertStoredRows(joinNewDevice());

    joiner.execute(INSERT_CHORE);
    for (Group group : List.of(joiner, cluster.openGroup("member"), cluster.openGroup("founder"))) {
      waitUntil(() -> queryColumn(group, SELECT_TITLES).containsAll(List.of("New", "Unsent")));
      assertStoredRows(group);
    }
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void logOfCommitsRefillsAnEmptyHost(Path archive) throws IOException {
    extractArchive(archive);

    assertStoredRows(joinThroughEmptyHost("founder"));
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void logThatStartsWithASnapshotRefillsAnEmptyHost(Path archive) throws IOException {
    extractArchive(archive);

    Group joined = joinThroughEmptyHost("member");

    assertStoredRows(joined);
    assertThat(queryColumn(joined, SELECT_TITLES)).contains("Unsent");
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void upgradeEncryptsTheRedeemedInvitation(Path archive) throws IOException {
    extractArchive(archive);
    String invitation = Files.readString(cluster.getInvitationFile()).strip();

    cluster.openDevice("joiner").close();

    try (Stream<Path> files = Files.walk(root.resolve("joiner"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        String content = Files.readString(file, StandardCharsets.ISO_8859_1);
        assertThat(content.contains(invitation.substring(40, 80))).as("%s", file).isFalse();
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void purgeCompactsTheLogsAndThenTheHostAloneServesAJoin(Path archive) throws Exception {
    extractArchive(archive);
    cluster.startHost("host");
    Group founder = cluster.openGroup("founder");
    waitUntilReplicated(founder);
    founder.requireFeatureLevel(2);
    founder.purge();
    waitUntil(() -> founder.getStorage().erasedBefore() != null);
    assertStoredRows(founder);
    founder.forget(true);

    Group joined = joinNewDevice();
    Group member = cluster.openGroup("member");

    assertStoredRows(joined);
    waitUntil(
        () ->
            queryColumn(joined, SELECT_TITLES).contains("Unsent")
                && member.getStorage().erasedBefore() != null);
    assertStoredRows(member);
  }

  @ParameterizedTest
  @MethodSource("listArchivesWithAccount")
  void deviceKeepsItsCheckpointAndAttachmentOffline(Path archive) throws IOException {
    extractAccount(archive);

    Group group = cluster.openGroup("phone");

    StoredAccount.assertData(group);
    assertThat(group.getStorage().erasedBefore()).isNotNull();
  }

  @ParameterizedTest
  @MethodSource("listArchivesWithAccount")
  void hostAloneRestoresTheAccount(Path archive) throws Exception {
    String accountKey = extractAccount(archive);
    cluster.startHost("host");

    Device device = cluster.openDevice("new-phone");
    device.getAccount().restore(accountKey);

    waitUntil(() -> !device.getGroups().isEmpty());
    StoredAccount.assertData(waitUntilWritable(device.getGroups().get(0)));
  }

  private Group joinThroughEmptyHost(String sourceDeviceName) throws IOException {
    cluster.startHost("empty-host");
    Group source = cluster.openGroup(sourceDeviceName);
    source.execute(INSERT_CHORE);
    waitUntilReplicated(source);
    return joinNewDevice();
  }

  private Group joinNewDevice() throws IOException {
    String invitation = Files.readString(cluster.getInvitationFile());
    return waitUntilWritable(cluster.openDevice("new-device").joinGroup(invitation));
  }

  private void assertStoredRows(Group group) {
    // Neither call may restore the dropped table or the deleted default row.
    assertThat(group.ensureSchema(StoredRows.SCHEMA).getId()).isNull();
    assertThat(group.seed(StoredRows.DEFAULT_LISTS).getId()).isNull();

    assertThat(group.getName()).isEqualTo("Home");
    List<String> expectedTables = new ArrayList<>(List.of("chores", "lists", "samples"));
    if (hasMigratedRows) {
      expectedTables.addAll(MigratedRows.TABLE_NAMES);
      MigratedRows.assertRows(group);
    }
    if (hasPadding) {
      expectedTables.add("padding");
      assertThat(queryColumn(group, "SELECT length(value) FROM padding"))
          .hasSize(StoredRows.PADDING_ROW_COUNT)
          .containsOnly(10_000L);
    }
    assertThat(group.getTableNames()).containsExactlyInAnyOrderElementsOf(expectedTables);
    assertThat(queryColumn(group, "SELECT title FROM lists")).containsExactly("Kept");
    assertThat(
            queryColumn(
                group, "SELECT title || ': ' || points FROM chores WHERE list = 1 ORDER BY id"))
        .containsExactly("Winner: 1", "By the removed member: 1", "After the rotation: 5");
    assertThat(queryColumn(group, "SELECT value FROM samples ORDER BY number"))
        .containsExactlyElementsOf(StoredRows.generateSamples());
    assertThat(group.getLastChange("chores", "a").orElseThrow().memberId())
        .isEqualTo(group.getMembers().get(0).id());
  }

  private void extractArchive(Path archive) throws IOException {
    cluster = new StoredCluster(root);
    hasMigratedRows = !archive.endsWith("0.1.0.zip");
    hasPadding = listArchivesWithAccount().contains(archive);
    extractFiles(archive);
  }

  /** Returns the account's key. */
  private String extractAccount(Path archive) throws IOException {
    Path accountRoot = root.resolve(StoredAccount.DIRECTORY_NAME);
    cluster = new StoredCluster(accountRoot);
    extractFiles(archive);
    return Files.readString(accountRoot.resolve(StoredAccount.KEY_FILE_NAME));
  }

  private void extractFiles(Path archive) throws IOException {
    try (ZipInputStream input = new ZipInputStream(Files.newInputStream(archive))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        Path file = root.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(input, file);
      }
    }
  }
}
