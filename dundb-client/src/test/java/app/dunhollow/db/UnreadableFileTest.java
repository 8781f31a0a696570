package app.dunhollow.db;

import static app.dunhollow.db.TestDevices.INSERT_CHORE;
import static app.dunhollow.db.TestDevices.SELECT_TITLES;
import static app.dunhollow.db.TestDevices.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Damage to the start of a file that holds unsent writes and a local table. */
class UnreadableFileTest {
  private static final int PAGE_BYTES = 4_096;

  @TempDir Path directory;
  @RegisterExtension final TestDevices devices = new TestDevices(() -> directory);

  @BeforeEach
  void writeOffline() throws Exception {
    Group founder = devices.foundGroup();
    founder.execute("CREATE TABLE notes (id TEXT PRIMARY KEY, body)");
    devices.joinGroup("joiner", founder.createInvitation()).execute(INSERT_CHORE, "Cook");
    TestDevices.waitForTitles(founder, "Cook");
    devices.getDevice("founder").close();
    Group joiner = devices.restartDevice("joiner");
    joiner.execute("CREATE LOCAL TABLE drafts (id TEXT PRIMARY KEY)");
    joiner.execute("INSERT INTO drafts VALUES ('draft')");
    joiner.execute("UPDATE chores SET title = 'Bake'");
    joiner.execute("INSERT INTO notes VALUES ('large', randomblob(200000))");
    insertWithKey(joiner);
    devices.getDevice("joiner").close();
  }

  /** The ranges are the header, the format version, a sector, a definition and the first page. */
  @ParameterizedTest
  @CsvSource({"0, 100", "60, 64", "0, 512", "4000, 4096", "0, 4096"})
  void fileWithoutItsHeaderOrSchemaIsRebuilt(int startOffset, int endOffset) throws Exception {
    zeroRange(startOffset, endOffset);

    Group joiner = devices.restartDevice("joiner");

    assertLocalContent(joiner);
    assertDelivered(devices.restartDevice("founder"));
  }

  @Test
  void fileWithoutItsLastPageIsRebuilt() throws Exception {
    devices.restartDevice("joiner").execute("CREATE LOCAL INDEX by_title ON chores (title)");
    devices.getDevice("joiner").close();
    try (FileChannel channel = FileChannel.open(findDatabaseFile(), StandardOpenOption.WRITE)) {
      channel.truncate(channel.size() - PAGE_BYTES);
    }

    assertLocalContent(devices.restartDevice("joiner"));
    assertDelivered(devices.restartDevice("founder"));
  }

  @Test
  void newJoinImportsTheIntactContent() throws Exception {
    zeroLogRoot();

    Group founder = devices.restartDevice("founder");
    Group joiner = joinAgain(founder, Role.WRITER);

    assertLocalContent(joiner);
    assertThat(joiner.getConflicts()).isEmpty();
    assertDelivered(founder);
  }

  @Test
  void newJoinDeliversCommitsThatNoRootPageReaches() throws Exception {
    zeroRange(0, 5 * PAGE_BYTES);

    Group founder = devices.restartDevice("founder");
    joinAgain(founder, Role.WRITER);

    assertDelivered(founder);
  }

  @Test
  void importedValueThatLosesIsListedOnce() throws Exception {
    zeroLogRoot();
    Group founder = devices.restartDevice("founder");
    founder.execute("UPDATE chores SET title = 'Fry'");

    joinAgain(founder, Role.WRITER);

    TestDevices.waitForTitles(founder, "Fry", "Sweep");
    assertThat(devices.restartDevice("joiner").getConflicts())
        .singleElement()
        .asString()
        .contains("OVERWRITTEN");
  }

  @Test
  void readerDeliversTheWritesAfterItsPromotion() throws Exception {
    zeroLogRoot();
    Group founder = devices.restartDevice("founder");
    String memberId =
        founder.getMembers().stream()
            .filter(member -> member.role() == Role.WRITER)
            .findAny()
            .orElseThrow()
            .id();
    founder.changeRole(memberId, Role.READER);

    Group joiner = joinAgain(founder, Role.READER);
    assertThat(queryColumn(joiner, SELECT_TITLES)).containsExactly("Cook");
    assertThat(queryColumn(joiner, "SELECT id FROM drafts")).containsExactly("draft");
    founder.changeRole(memberId, Role.WRITER);

    assertDelivered(founder);
  }

  private Group joinAgain(Group founder, Role role) throws Exception {
    Device device = devices.openDevice("joiner");
    assertThat(device.getUnreadableGroupIds()).hasSize(1);
    Group group =
        device.joinGroup(founder.createInvitation(InvitationOptions.DEFAULT.withRole(role)).text());
    group.awaitCaughtUp(TestDevices.TIMEOUT);
    return group;
  }

  private static void insertWithKey(Group group) {
    group.executeBatch("key", List.of(SqlStatement.of(INSERT_CHORE, "Sweep")));
  }

  private static void assertLocalContent(Group joiner) {
    assertThat(queryColumn(joiner, "SELECT id FROM drafts")).containsExactly("draft");
    insertWithKey(joiner);
    assertThat(queryColumn(joiner, SELECT_TITLES)).containsExactly("Bake", "Sweep");
  }

  private static void assertDelivered(Group founder) throws Exception {
    TestDevices.waitForTitles(founder, "Bake", "Sweep");
    assertThat(queryColumn(founder, "SELECT length(body) FROM notes")).containsExactly(200_000L);
  }

  private void zeroLogRoot() throws IOException {
    zeroRange(PAGE_BYTES, 2 * PAGE_BYTES);
  }

  private void zeroRange(int startOffset, int endOffset) throws IOException {
    byte[] content = Files.readAllBytes(findDatabaseFile());
    Arrays.fill(content, startOffset, endOffset, (byte) 0);
    Files.write(findDatabaseFile(), content);
  }

  private Path findDatabaseFile() throws IOException {
    try (Stream<Path> files = Files.list(devices.getDirectory("joiner").resolve("groups"))) {
      return files.filter(path -> path.toString().endsWith(".db")).findAny().orElseThrow();
    }
  }
}
