package app.dunhollow.db;

import static app.dunhollow.db.TestDevices.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.files.Directories;
import app.dunhollow.db.error.ConstraintViolationException;
import app.dunhollow.db.error.ErrorCode;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.error.UnsupportedSchemaException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Attachments in a group without hosts. */
@Timeout(180)
class AttachmentsTest {
  private static final List<String> SCHEMA =
      List.of("CREATE TABLE photos (id TEXT PRIMARY KEY, photo TEXT ATTACHMENT)");
  private static final byte[] PHOTO = createContent(300_000);

  @TempDir Path directory;
  @RegisterExtension final TestDevices devices = new TestDevices(() -> directory);
  private Group founder;

  @BeforeEach
  void foundGroup() {
    founder =
        devices
            .openDevice("founder", builder -> builder.attachmentCacheBytes(0))
            .createGroup("Home", SCHEMA);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 65_535, 65_536, 65_537, 131_072})
  void everySizeAndRangeReadsBack(int size) throws IOException {
    byte[] content = createContent(size);
    String reference = addPhoto(founder, content);
    Group joiner = devices.joinGroup("joiner", founder.createInvitation());

    Random random = new Random(size);
    for (Group group : List.of(founder, joiner)) {
      for (int count = 0; count < 10; count++) {
        int start = random.nextInt(size + 1);
        int length = random.nextInt(size + 2);
        try (InputStream range =
            group.getAttachments().openAttachment(reference, start, length, TIMEOUT)) {
          assertThat(range.readAllBytes())
              .isEqualTo(Arrays.copyOfRange(content, start, Math.min(size, start + length)));
        }
      }
      assertThat(readAll(group, reference)).isEqualTo(content);
    }
  }

  @Test
  void replicatedMeansThatAnotherWriterHasTheBytes() throws IOException {
    String reference = addPhoto(founder, PHOTO);
    Group reader =
        devices.joinGroup(
            "reader", founder.createInvitation(InvitationOptions.DEFAULT.withRole(Role.READER)));
    assertThat(readAll(reader, reference)).isEqualTo(PHOTO);
    assertThatThrownBy(() -> addPhoto(reader, PHOTO)).isInstanceOf(PermissionDeniedException.class);
    assertThat(founder.getAttachments().getUsage().unreplicatedCount()).isEqualTo(1);

    Group writer = devices.joinGroup("writer", founder.createInvitation());
    assertThat(founder.whenReplicated()).succeedsWithin(TIMEOUT);
    assertThat(writer.getAttachments().getStatus(reference).localBytes()).isEqualTo(PHOTO.length);
    assertThat(founder.getAttachments().getStatus(reference).localBytes()).isEqualTo(PHOTO.length);
  }

  @Test
  void lastHolderHandsOverBeforeItLeaves() throws Exception {
    Group author = devices.joinGroup("author", founder.createInvitation());
    String reference = addPhoto(author, PHOTO);
    assertThat(author.whenReplicated()).succeedsWithin(TIMEOUT);
    Group heir = devices.joinGroup("heir", founder.createInvitation());
    founder.changeRole(heir.getStatus().memberId(), Role.ADMIN);
    devices.getDevice("author").close();

    founder.leave();
    founder.forget(false);
    devices.getDevice("founder").close();
    assertThat(readAll(heir, reference)).isEqualTo(PHOTO);
  }

  @Test
  void demotedHoldersHandOverBeforeTheyForgetTheGroup() throws Exception {
    List<Group> holders = storeOnTwoMembers();
    Group admin = devices.restartDevice("founder");
    for (Group holder : holders) {
      admin.changeRole(holder.getStatus().memberId(), Role.READER);
      TestDevices.waitUntil(holder, () -> holder.getStatus().state() == GroupState.READ_ONLY);
    }

    holders.forEach(holder -> holder.forget(false));

    assertThat(readAll(admin, readReference(admin))).isEqualTo(PHOTO);
  }

  @Test
  void removedHolderKeepsItsCopyUnlessItIsDiscarded() throws Exception {
    Group holder = storeOnTwoMembers().get(0);
    Group admin = devices.restartDevice("founder");
    TestDevices.waitUntil(admin, () -> !admin.query("SELECT * FROM photos").rows().isEmpty());
    admin.removeMember(holder.getStatus().memberId());
    TestDevices.waitUntil(holder, () -> holder.getStatus().state() == GroupState.REMOVED);

    assertThatThrownBy(() -> holder.forget(false))
        .hasMessageContaining("last copy of 1 attachments");
    assertThatThrownBy(() -> devices.restartDevice("author").forget(false))
        .hasMessageContaining("last copy of 1 attachments");
    devices.restartDevice("author").forget(true);
  }

  @Test
  void removalOfTheHolderCausesAnotherCopy() throws Exception {
    Group holder = devices.joinGroup("holder", founder.createInvitation());
    String reference = addPhoto(founder, PHOTO);
    assertThat(founder.whenReplicated()).succeedsWithin(TIMEOUT);
    Group next = devices.joinGroup("next", founder.createInvitation());

    founder.removeMember(holder.getStatus().memberId());
    assertThat(founder.whenReplicated()).succeedsWithin(TIMEOUT);
    assertThat(next.getAttachments().getStatus(reference).localBytes()).isEqualTo(PHOTO.length);
  }

  @ParameterizedTest
  @ValueSource(strings = {"founder", "holder"})
  void deviceThatHasLostItsFilesGetsAnotherCopy(String name) throws Exception {
    devices.joinGroup("holder", founder.createInvitation());
    String reference = addPhoto(founder, PHOTO);
    assertThat(founder.whenReplicated()).succeedsWithin(TIMEOUT);
    devices.getDevice(name).close();
    Directories.deleteTree(devices.getDirectory(name).resolve("attachments"));

    waitUntilStored(devices.restartDevice(name), reference);
  }

  @Test
  void holderThatIsAbsentForAMonthIsReplaced() throws Exception {
    devices.joinGroup("holder", founder.createInvitation());
    String reference = addPhoto(founder, PHOTO);
    assertThat(founder.whenReplicated()).succeedsWithin(TIMEOUT);
    devices.getDevice("holder").close();
    for (Path file : listFiles()) {
      Files.setLastModifiedTime(file, FileTime.from(Instant.now().minus(Duration.ofDays(31))));
    }

    waitUntilStored(devices.joinGroup("next", founder.createInvitation()), reference);
  }

  @Test
  void deviceThatOnlyCopiesAReferenceIsNoHolder() throws Exception {
    String holderId =
        devices.joinGroup("holder", founder.createInvitation()).getStatus().memberId();
    String reference = addPhoto(founder, PHOTO);
    assertThat(founder.whenReplicated()).succeedsWithin(TIMEOUT);
    devices.getDevice("holder").close();
    Group copier = devices.joinGroup("copier", founder.createInvitation());
    assertThat(copier.execute("INSERT INTO photos VALUES ('copy', ?)", reference).whenReplicated())
        .succeedsWithin(TIMEOUT);

    founder.removeMember(holderId);

    waitUntilStored(copier, reference);
  }

  @Test
  void copyOfAPurgedReferenceIsReplicatedOnceEveryWriterHasAnswered() throws Exception {
    Group second = devices.joinGroup("second", founder.createInvitation());
    Group third = devices.joinGroup("third", founder.createInvitation());
    String reference = addPhoto(founder, PHOTO);
    assertThat(founder.whenReplicated()).succeedsWithin(TIMEOUT);
    founder.execute("DELETE FROM photos");
    Instant start = Instant.now();
    founder.purge();
    for (Group group : List.of(founder, second, third)) {
      Instant erasedBefore;
      do {
        Thread.sleep(20);
        erasedBefore = group.getStorage().erasedBefore();
      } while (erasedBefore == null || !erasedBefore.isAfter(start));
    }

    third.execute("INSERT INTO photos VALUES ('late', ?)", reference);

    assertThat(third.whenReplicated()).succeedsWithin(TIMEOUT);
    assertThatThrownBy(() -> readAll(third, reference))
        .hasFieldOrPropertyWithValue("code", ErrorCode.ATTACHMENT_ERASED);
  }

  @Test
  void readIsRetryableWhileNoPeerHasTheBytes() throws Exception {
    String reference = addPhoto(founder, PHOTO);
    Group reader =
        devices.joinGroup(
            "reader", founder.createInvitation(InvitationOptions.DEFAULT.withRole(Role.READER)));
    devices.getDevice("founder").close();

    assertThatThrownBy(
            () -> reader.getAttachments().openAttachment(reference, 0, 1, Duration.ofMillis(300)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.ATTACHMENT_UNAVAILABLE)
        .hasFieldOrPropertyWithValue("retryable", true);
    CompletableFuture<Void> prefetch = reader.getAttachments().prefetchAttachment(reference);
    devices.restartDevice("founder");
    assertThat(prefetch).succeedsWithin(TIMEOUT);
    devices.getDevice("founder").close();
    assertThat(readAll(reader, reference)).isEqualTo(PHOTO);
  }

  @Test
  void closeOfTheDeviceEndsAWaitingRead() throws Exception {
    String reference = addPhoto(founder, PHOTO);
    Group reader =
        devices.joinGroup(
            "reader", founder.createInvitation(InvitationOptions.DEFAULT.withRole(Role.READER)));
    devices.getDevice("founder").close();
    CompletableFuture<Void> prefetch = reader.getAttachments().prefetchAttachment(reference);
    CompletableFuture<InputStream> read =
        CompletableFuture.supplyAsync(
            () -> reader.getAttachments().openAttachment(reference, 0, 1, Duration.ofDays(1)));

    devices.getDevice("reader").close();
    assertThat(read).failsWithin(TIMEOUT).withThrowableOfType(ExecutionException.class);
    assertThat(prefetch).failsWithin(TIMEOUT).withThrowableOfType(ExecutionException.class);
  }

  @Test
  void columnRefusesAllButReferencesOfItsGroup() throws IOException {
    String reference = addPhoto(founder, PHOTO);
    Group other = devices.getDevice("founder").createGroup("Other", SCHEMA);

    for (Object value : List.of("photo.jpg", 5, reference, reference.substring(1))) {
      assertThatThrownBy(() -> other.execute("INSERT INTO photos VALUES ('a', ?)", value))
          .isInstanceOf(ConstraintViolationException.class)
          .hasMessageContaining("photos.photo");
    }
    assertThatThrownBy(() -> readAll(other, reference)).isInstanceOf(InvalidRequestException.class);
    for (String definition :
        List.of("id TEXT ATTACHMENT PRIMARY KEY", "id TEXT PRIMARY KEY, a BLOB ATTACHMENT")) {
      assertThatThrownBy(() -> other.execute("CREATE TABLE t (" + definition + ")"))
          .isInstanceOf(UnsupportedSchemaException.class);
    }
    assertThatThrownBy(
            () -> other.execute("CREATE LOCAL TABLE t (id TEXT PRIMARY KEY, a TEXT ATTACHMENT)"))
        .isInstanceOf(UnsupportedSchemaException.class)
        .hasMessageContaining("Local table t");
  }

  @Test
  void failedOrForgottenContentLeavesNoFile() throws IOException {
    InputStream failing =
        new SequenceInputStream(
            new ByteArrayInputStream(PHOTO),
            new InputStream() {
              @Override
              public int read() throws IOException {
                throw new IOException("camera unplugged");
              }

              @Override
              public int read(byte[] target, int offset, int length) throws IOException {
                return read();
              }
            });
    assertThatThrownBy(() -> founder.getAttachments().addAttachment(failing))
        .hasMessage("camera unplugged");
    assertThat(listFiles()).isEmpty();

    addPhoto(founder, PHOTO);
    assertThat(listFiles().stream().mapToLong(file -> file.toFile().length()).sum())
        .isBetween(300_000L, 301_000L);
    founder.forget(true);
    assertThat(listFiles()).isEmpty();
  }

  @Test
  void attachmentCanBeAddedInsideATransaction() throws IOException {
    founder.runTransaction(
        transaction -> {
          try {
            transaction.execute(
                "INSERT INTO photos VALUES ('a', ?)",
                founder.getAttachments().addAttachment(new ByteArrayInputStream(PHOTO)));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });

    Group restarted = devices.restartDevice("founder");
    assertThat(restarted.getStatus().featureLevel()).isEqualTo(2);
    assertThat(readAll(restarted, readReference(restarted))).isEqualTo(PHOTO);
  }

  @Test
  void referenceInAPrimaryKeyCountsUntilItsRowIsDeleted() throws Exception {
    founder.execute("CREATE TABLE albums (name TEXT, photo TEXT, PRIMARY KEY (name, photo))");
    String copied = addPhoto(founder, PHOTO);
    String added = founder.getAttachments().addAttachment(new ByteArrayInputStream(PHOTO));
    founder.execute("INSERT INTO albums VALUES ('a', ?), ('b', ?)", copied, added);
    founder.execute("DELETE FROM photos");

    purgeAndWait(founder);

    assertThat(readAll(founder, copied)).isEqualTo(PHOTO);
    founder.exportDatabase(directory.resolve("export.sqlite"));
    Group copy =
        devices.openDevice("importer").importGroup("Copy", directory.resolve("export.sqlite"));
    List<Object> imported = TestDevices.queryColumn(copy, "SELECT photo FROM albums");
    assertThat(imported).hasSize(2);
    for (Object reference : imported) {
      assertThat(readAll(copy, (String) reference)).isEqualTo(PHOTO);
    }

    founder.execute("DELETE FROM albums");
    purgeAndWait(founder);

    assertThat(founder.getAttachments().getStatus(copied).localBytes()).isZero();
    assertThat(founder.getAttachments().getStatus(added).localBytes()).isZero();
  }

  @Test
  void importOfAnExportHasTheBytesUnderNewReferences() throws IOException {
    List<byte[]> contents =
        List.of(createContent(0), createContent(1 << 20), createContent(2_500_000));
    for (byte[] content : contents) {
      String reference = founder.getAttachments().addAttachment(new ByteArrayInputStream(content));
      founder.execute(
          "INSERT INTO photos VALUES (?, ?), (?, ?)",
          "a" + content.length,
          reference,
          "b" + content.length,
          reference);
    }
    Group reader =
        devices.joinGroup(
            "reader", founder.createInvitation(InvitationOptions.DEFAULT.withRole(Role.READER)));
    reader.exportDatabase(directory.resolve("export.sqlite"));

    Group copy =
        devices.openDevice("importer").importGroup("Copy", directory.resolve("export.sqlite"));
    assertThat(copy.getTableNames()).containsExactly("photos");
    List<Object> references =
        TestDevices.queryColumn(copy, "SELECT photo FROM photos GROUP BY photo ORDER BY min(id)");
    assertThat(references).hasSameSizeAs(contents);
    for (int index = 0; index < contents.size(); index++) {
      assertThat(readAll(copy, (String) references.get(index))).isEqualTo(contents.get(index));
    }
  }

  @Test
  void exportFailsWithoutTheBytesUnlessItOmitsThem() throws IOException {
    addPhoto(founder, PHOTO);
    Group reader =
        devices.joinGroup(
            "reader", founder.createInvitation(InvitationOptions.DEFAULT.withRole(Role.READER)));
    devices.getDevice("founder").close();
    Path file = directory.resolve("export.sqlite");

    assertThatThrownBy(() -> reader.exportDatabase(file))
        .hasFieldOrPropertyWithValue("code", ErrorCode.ATTACHMENT_UNAVAILABLE);
    assertThat(file).doesNotExist();
    reader.exportDatabase(file, false);
    assertThat(file).isNotEmptyFile();
  }

  private static void purgeAndWait(Group group) throws InterruptedException {
    Instant start = Instant.now();
    group.purge();
    Instant erasedBefore;
    do {
      Thread.sleep(20);
      erasedBefore = group.getStorage().erasedBefore();
    } while (erasedBefore == null || !erasedBefore.isAfter(start));
  }

  /** Returns the two holders of a new attachment, which the stopped founder lacks. */
  private List<Group> storeOnTwoMembers() throws Exception {
    Group author = devices.joinGroup("author", founder.createInvitation());
    Group holder = devices.joinGroup("holder", founder.createInvitation());
    TestDevices.waitUntil(author, () -> author.getMembers().size() == 3);
    devices.getDevice("founder").close();
    addPhoto(author, PHOTO);
    assertThat(author.whenReplicated()).succeedsWithin(TIMEOUT);
    return List.of(author, holder);
  }

  private static String readReference(Group group) {
    return (String) TestDevices.queryColumn(group, "SELECT photo FROM photos").get(0);
  }

  private static void waitUntilStored(Group group, String reference) throws InterruptedException {
    Instant deadline = Instant.now().plus(TIMEOUT);
    while (group.getAttachments().getStatus(reference).localBytes() < PHOTO.length) {
      assertThat(Instant.now()).isBefore(deadline);
      Thread.sleep(20);
    }
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.walk(devices.getDirectory("founder").resolve("attachments"))) {
      return files.filter(Files::isRegularFile).toList();
    }
  }

  private static byte[] createContent(int size) {
    byte[] content = new byte[size];
    new Random(size).nextBytes(content);
    return content;
  }

  private static String addPhoto(Group group, byte[] content) throws IOException {
    String reference = group.getAttachments().addAttachment(new ByteArrayInputStream(content));
    group.execute("INSERT INTO photos VALUES (uuid(), ?)", reference);
    return reference;
  }

  private static byte[] readAll(Group group, String reference) throws IOException {
    try (InputStream content =
        group.getAttachments().openAttachment(reference, 0, Long.MAX_VALUE, TIMEOUT)) {
      return content.readAllBytes();
    }
  }
}
