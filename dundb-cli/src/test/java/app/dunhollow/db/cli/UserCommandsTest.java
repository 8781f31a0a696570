package app.dunhollow.db.cli;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.InvitationOptions;
import app.dunhollow.db.Role;
import com.google.zxing.common.BitMatrix;
import com.google.zxing.qrcode.decoder.Decoder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class UserCommandsTest {
  private static final String DUMP =
      """
      PRAGMA foreign_keys=OFF;
      BEGIN TRANSACTION;
      CREATE TABLE android_metadata(locale);
      INSERT INTO android_metadata VALUES('en');
      CREATE TABLE notes(id integer primary key autoincrement, body text, saves);
      INSERT INTO notes VALUES(7,replace('Äpfel;\\nBirnen','\\n',char(10)),0);
      PRAGMA writable_schema=ON;
      INSERT INTO sqlite_schema(type,name,tbl_name,rootpage,sql)VALUES('table','search','search',0,'CREATE VIRTUAL TABLE search using fts5(body,content=notes)');
      CREATE TABLE IF NOT EXISTS 'search_data'(id INTEGER PRIMARY KEY, block BLOB);
      INSERT INTO search_data VALUES(1,X'0102');
      DELETE FROM sqlite_sequence;
      INSERT INTO sqlite_sequence VALUES('notes',7);
      CREATE TRIGGER saved after insert on notes begin
        update notes set saves = saves + 1;
      end;
      PRAGMA writable_schema=OFF;
      COMMIT;
      """;

  @TempDir Path directory;

  @BeforeEach
  void createGroup() throws IOException {
    Path schema =
        Files.writeString(
            directory.resolve("schema.sql"),
            "\uFEFF-- Chores; as Notepad saves them\r\ncreate Table chores (\r\n  id text primary key not null, /* it's; */\r\n  title text default 'a;b'\r\n);\r\n\r\n-- End\r\n");
    runOn("founder", "create", "Home", "--schema=" + schema).requireSuccess();
  }

  @Test
  void migrateRunsEachFileOnce() throws IOException {
    runOn("founder", "sql", "INSERT INTO chores VALUES ('a', 'Cook')").requireSuccess();
    String first =
        Files.writeString(
                directory.resolve("1-shout.SQL"),
                "\uFEFFBEGIN;\r\nUPDATE chores SET title = title || '!';\r\nCOMMIT;\r\n")
            .toString();
    String second =
        Files.writeString(
                directory.resolve("2-time.sql"), "-- Fails\nUPDATE chores SET title = date();")
            .toString();

    assertThat(runOn("founder", "migrate", first).requireSuccess().lines())
        .containsExactly("1-shout: applied");
    CommandResult repeated = runOn("founder", "migrate", first, second);
    repeated.assertFailure(ExitCode.INVALID_INPUT, "2-time: line 2");
    assertThat(repeated.output().lines()).containsExactly("1-shout: already applied");
    assertThat(runOn("founder", "migrate").requireSuccess().lines()).containsExactly("1-shout");
    assertThat(runOn("founder", "sql", "--json", "SELECT title FROM chores").requireSuccess())
        .contains("\"Cook!\"");
  }

  @Test
  void attachmentIsAddedAndRead() throws IOException {
    Path photo = Files.writeString(directory.resolve("photo.jpg"), "pixels");
    String reference =
        runOn("founder", "attachment", "add", photo.toString()).requireSuccess().strip();
    Path copy = directory.resolve("copy.jpg");
    runOn("founder", "attachment", "get", reference, copy.toString()).requireSuccess();

    assertThat(copy).hasContent("pixels");
    assertThat(runOn("founder", "attachment", "status", reference).requireSuccess())
        .contains("local_bytes: 6");
    assertThat(runOn("founder", "attachment", "prefetch", reference).requireSuccess())
        .contains("6 bytes");
    runOn("founder", "attachment", "get", reference, copy.toString())
        .assertFailure(ExitCode.INVALID_INPUT, "already exists");
    runOn("founder", "attachment", "status", "../status")
        .assertFailure(ExitCode.INVALID_INPUT, "REFERENCE");
    runOn("founder", "attachment", "add", directory.toString())
        .assertFailure(ExitCode.INVALID_INPUT, "cannot be read");
  }

  @Test
  void scriptIsOneTransaction() {
    runOn(
            "founder",
            "sql",
            "INSERT INTO chores (id) VALUES ('a'); INSERT INTO chores (id) VALUES ('a')")
        .assertFailure(ExitCode.CONSTRAINT_VIOLATION, "chores");
    runOn("founder", "sql", "BEGIN; INSERT INTO chores (id) VALUES ('b')")
        .assertFailure(ExitCode.INVALID_INPUT, "BEGIN without COMMIT");
    runOn(
            "founder",
            "sql",
            "begin; INSERT INTO chores (id) VALUES ('c'); rollback; WITH new(id) AS (VALUES ('d')) INSERT INTO chores (id) SELECT id FROM new")
        .requireSuccess();

    assertThat(runOn("founder", "sql", "--json", "select * from chores").requireSuccess())
        .isEqualTo("{\"columns\":[\"id\",\"title\"],\"rows\":[[\"d\",\"a;b\"]]}");
  }

  @Test
  void dumpLoadsByImportAndAsAScript() throws IOException {
    String dump = Files.writeString(directory.resolve("dump.sql"), DUMP).toString();
    runOn("importer", "import", dump).requireSuccess();
    runOn("founder", "sql", "--file", dump).requireSuccess();

    for (String device : List.of("importer", "founder")) {
      assertThat(
              runOn(
                      device,
                      "sql",
                      "--json",
                      "SELECT notes.* FROM notes JOIN search('äpfel') ON id = search.rowid")
                  .requireSuccess())
          .endsWith("[[7,\"Äpfel;\\nBirnen\",0]]}");
      assertThat(runOn(device, "sql", ".tables").requireSuccess())
          .doesNotContain("android", "search_");
    }
  }

  @Test
  void importRefusesATruncatedDumpAndNamesTheLineOfAnInvalidOne() throws IOException {
    Map<String, String> messagesByEnd =
        Map.of(
            "", "lacks its COMMIT",
            "ROLLBACK;", "line 17",
            "ATTACH ':memory:' AS other;", "line 17",
            "INSERT INTO notes VALUES(8,upper('a'),0);", "line 17: the INSERT has an expression",
            "INSERT INTO notes VALUES(7,'',0);", "line 17: UNIQUE",
            "CREATE TABLE t(a REAL PRIMARY KEY);\nINSERT INTO t VALUES(1);\nCOMMIT;", "line 17");
    for (Map.Entry<String, String> entry : messagesByEnd.entrySet()) {
      Path dump =
          Files.writeString(directory.resolve("dump.sql"), DUMP.replace("COMMIT;", entry.getKey()));
      runOn("importer", "import", dump.toString())
          .assertFailure(ExitCode.INVALID_INPUT, entry.getValue());
    }
    assertThat(directory.resolve("importer/groups")).isEmptyDirectory();
  }

  @Test
  void errorInAFileNamesItsLine() throws IOException {
    String file =
        Files.writeString(
                directory.resolve("invalid.sql"),
                "-- CREATE INDEX i ON t (b);\r\nCREATE TABLE t (\r\n  a);\r\n\r\nCREATE INDEX i ON t (b);\r\nCREATE TABLE u (a);")
            .toString();
    runOn("founder", "sql", "--file", file)
        .assertFailure(ExitCode.INVALID_INPUT, "line 5: INVALID_SQL: no such column");
    runOn("founder", "create", "Other", "--schema", file)
        .assertFailure(ExitCode.INVALID_INPUT, "line 5: INVALID_SQL: no such column");
    runOn("founder", "sql", "SELECT 1;\nSELECT b").assertFailure(ExitCode.INVALID_INPUT, "line 2");
  }

  @Test
  void tableOutputIsAlignedAndEscapesControlCharacters() {
    String sql =
        "SELECT '漢' AS a, char(27) || '[2J' AS b UNION ALL VALUES (9223372036854775807, x'00ff'), (1.0, NULL)";

    assertThat(runOn("founder", "sql", sql).requireSuccess().lines())
        .containsExactly(
            "a                    b",
            "-------------------  ---------",
            "漢                   \\u001b[2J",
            "9223372036854775807  x'00ff'",
            "1.0                  NULL");
  }

  @Test
  void joinAcceptsAWrappedInvitationAndReportsARejection() {
    try (Device founder =
        Device.builder(directory.resolve("founder")).listen("127.0.0.1:0").open()) {
      Group group = founder.getGroups().get(0);
      String invitation = group.createInvitation(InvitationOptions.DEFAULT.withMaxUses(1)).text();

      String wrapped = " " + invitation.replaceAll(".{40}", "$0\r\n");

      CommandResult join = runOn("joiner", "join", "Join", "our", "household:", wrapped + ".");

      assertThat(join.requireSuccess()).isEqualTo(group.getId());
      assertThat(join.errors()).contains("WRITABLE");
      runOn("joiner", "sql", "INSERT INTO chores (id) VALUES ('a')").requireSuccess();
      runOn("joiner", "sync").requireSuccess();
      assertThat(group.query("SELECT * FROM chores").rows()).hasSize(1);
      assertThat(runOn("joiner", "members").requireSuccess())
          .contains("admin", "writer", founder.getId());
      runOn("joiner", "invite").assertFailure(ExitCode.PERMISSION_DENIED, "PERMISSION_DENIED");
      runOn("late", "join", invitation)
          .assertFailure(ExitCode.PERMISSION_DENIED, "INVITATION_EXHAUSTED");
      runOn("late", "join", invitation.substring(0, 50))
          .assertFailure(ExitCode.INVALID_INPUT, "INVALID_INVITATION");
    }
  }

  @Test
  void recoveryKeyIsAddedReplacedAndUsed() {
    String firstKey = runOn("founder", "recovery", "add").requireSuccess();
    runOn("founder", "recovery", "add").assertFailure(ExitCode.PERMISSION_DENIED, "needs that key");

    String secondKey = runRecovery("replace", firstKey).requireSuccess();

    assertThat(runRecovery("check", firstKey).requireSuccess()).isEqualTo("not active");
    assertThat(runRecovery("check", secondKey).requireSuccess()).isEqualTo("active");
    runRecovery("use", firstKey).assertFailure(ExitCode.PERMISSION_DENIED, "not the recovery key");
    runRecovery("use", secondKey).requireSuccess();
  }

  @Test
  void linkedDeviceRemovesTheFoundersFirstDevice() {
    try (Device founder =
        Device.builder(directory.resolve("founder")).listen("127.0.0.1:0").open()) {
      String link =
          founder.getGroups().get(0).createInvitation(InvitationOptions.LINK_DEVICE).text();
      runOn("tablet", "join", link).requireSuccess();

      assertThat(runOn("tablet", "members", "--remove-device=" + founder.getId()).requireSuccess())
          .contains("admin")
          .doesNotContain(founder.getId());
    }
  }

  @Test
  void proxyFileKeepsThePasswordOutOfTheArguments() throws IOException {
    try (RecordingProxy proxy = new RecordingProxy();
        Device founder =
            Device.builder(directory.resolve("founder")).listen("127.0.0.1:0").open()) {
      String uri = proxy.getProxyOption().replace("--proxy=http://", "http://user:secret@");
      Path file = Files.writeString(directory.resolve("proxy.txt"), uri + "\n");
      String invitation = founder.getGroups().get(0).createInvitation().text();

      runOn("joiner", "join", "--proxy-file=" + file, invitation).requireSuccess();

      assertThat(proxy.getRecordings()).isNotEmpty();
      runOn("joiner", "sync", "--proxy-file=" + file + ".missing")
          .assertFailure(ExitCode.INVALID_INPUT, "--proxy-file");
    }
  }

  @Test
  void offlineJoinStaysPendingAndRefusesWrites() {
    String invitation = runOn("founder", "invite", "--listen=127.0.0.1:0").requireSuccess();

    runOn("joiner", "join", "--timeout=0", invitation)
        .assertFailure(ExitCode.RETRYABLE, "not yet synced");

    assertThat(runOn("joiner", "status").requireSuccess()).contains("CONNECTING");
    runOn("joiner", "sql", "DELETE FROM chores")
        .assertFailure(ExitCode.RETRYABLE, "not yet synced");
  }

  @Test
  void stalledJoinAndSyncSayWhatTheyWaitFor() {
    String invitation = runOn("founder", "invite", "--listen=127.0.0.1:0").requireSuccess();
    runOn("second", "join", "--timeout=0", invitation);
    CompletableFuture<CommandResult> sync =
        CompletableFuture.supplyAsync(() -> runOn("second", "sync", "--timeout=10"));

    CommandResult join = runOn("joiner", "join", "--timeout=10", invitation);

    assertThat(join.errors().lines())
        .anyMatch(line -> line.matches("JOIN_STALLED: .*127.0.0.1:.* is unreachable.*"));
    sync.join().assertFailure(ExitCode.RETRYABLE, "JOIN_STALLED");
  }

  @Test
  void terminalQrCodeDecodesToTheInvitation() throws Exception {
    int quietZone = 4;
    CommandResult invite = runOn("founder", "invite", "--qr", "--listen=127.0.0.1:0");

    List<String> lines = invite.errors().replaceAll("\033\\[[\\d;]+m", "").lines().toList();
    BitMatrix modules = new BitMatrix(lines.get(0).length() - 2 * quietZone);
    for (int y = 0; y < modules.getHeight(); y++) {
      for (int x = 0; x < modules.getWidth(); x++) {
        char block = lines.get((y + quietZone) / 2).charAt(x + quietZone);
        if (block == '█' || block == (y % 2 == 0 ? '▀' : '▄')) {
          modules.set(x, y);
        }
      }
    }
    assertThat(new Decoder().decode(modules).getText()).isEqualTo(invite.requireSuccess());
  }

  @Test
  void storageSetsTheRetentionPeriodAndWaitsForAPurge() {
    runOn("founder", "sql", "INSERT INTO chores VALUES ('a', 'b')").requireSuccess();

    assertThat(runOn("founder", "storage").requireSuccess())
        .containsPattern("retention_seconds +2592000")
        .containsPattern("erased_before +-");
    assertThat(runOn("founder", "storage", "--retention=3600", "--purge").requireSuccess())
        .containsPattern("retention_seconds +3600")
        .containsPattern("erased_before +20");
    runOn("founder", "storage", "--retention=0")
        .assertFailure(ExitCode.INVALID_INPUT, "retention_seconds");
  }

  @Test
  void exportedFileImportsAsANewGroup() {
    String file = directory.resolve("home.sqlite").toString();
    runOn("founder", "sql", "INSERT INTO chores VALUES ('a', 'é')").requireSuccess();

    runOn("founder", "export", file).requireSuccess();
    runOn("founder", "export", file).assertFailure(ExitCode.INVALID_INPUT, "already exists");
    runOn("founder", "import", file, "--name=Copy").requireSuccess();

    assertThat(runOn("founder", "sql", "--group=Copy", "SELECT * FROM chores").requireSuccess())
        .endsWith("a   é");
    runOn("founder", "members").assertFailure(ExitCode.INVALID_INPUT, "--group");
    runOn("founder", "members", "--group", "-dAbsent")
        .assertFailure(ExitCode.NOT_FOUND, "-dAbsent");
  }

  @Test
  void importReportsEveryUnsupportedDefinitionAndCreatesNothing() throws SQLException {
    Path file = directory.resolve("old.sqlite");
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + file);
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE measured (a REAL PRIMARY KEY)");
      statement.execute("CREATE TABLE people (id TEXT PRIMARY KEY COLLATE NOCASE)");
    }

    runOn("importer", "import", file.toString())
        .assertFailure(ExitCode.INVALID_INPUT, "measured", "people");

    assertThat(runOn("importer", "status", "--json").requireSuccess()).isEqualTo("{\"groups\":[]}");
  }

  @Test
  void unusableScriptFilesAreRefused() throws IOException {
    Path file = directory.resolve("script.sql");
    runOn("founder", "sql", "--file=" + file)
        .assertFailure(ExitCode.INVALID_INPUT, "does not exist");
    Files.writeString(file, "");
    runOn("founder", "create", "Empty", "--schema=" + file)
        .assertFailure(ExitCode.INVALID_INPUT, "no statement");
    Files.writeString(file, "-- CR line ends\rSELECT 1;\r");
    runOn("founder", "sql", "--file=" + file).assertFailure(ExitCode.INVALID_INPUT, "CR line end");
    Files.writeString(file, "SELECT 1", StandardCharsets.UTF_16);
    runOn("founder", "sql", "--file=" + file)
        .assertFailure(ExitCode.INVALID_INPUT, "expected UTF-8");
  }

  @Test
  void statusDoesNotTurnAnotherDirectoryIntoADevice() throws IOException {
    Path unrelated = Files.createDirectory(directory.resolve("unrelated"));

    runOn("unrelated", "status").assertFailure(ExitCode.NOT_FOUND, "holds no device");

    assertThat(unrelated).isEmptyDirectory();
  }

  @Test
  void unwritableOutputFailsTheCommandAndPreservesTheRecoveryKey() {
    runWithClosedOutput("sql", "SELECT 1").assertFailure(ExitCode.FAILURE, "standard output");
    CommandResult added = runWithClosedOutput("recovery", "add");
    added.assertFailure(ExitCode.FAILURE, "standard output");
    String key = added.errors().lines().toList().get(1);
    assertThat(runRecovery("check", key).requireSuccess()).isEqualTo("active");
    runWithClosedOutput("create", "Other", "--recoverable")
        .assertFailure(ExitCode.FAILURE, key.substring(0, 6));
  }

  @Test
  void argumentThatTheJvmCouldNotDecodeIsRefused() {
    runOn("founder", "sql", "INSERT INTO chores (id) VALUES ('\uFFFDpfel')")
        .assertFailure(ExitCode.INVALID_INPUT, "U+FFFD");
    assertThat(runOn("founder", "sql", "SELECT count(*) FROM chores").requireSuccess())
        .endsWith("0");
  }

  @Test
  void rollbackToASavepointIsRefusedBeforeAnyStatementRuns() {
    for (String rollback : List.of("ROLLBACK TO a", "rollback transaction /**/ to savepoint a")) {
      runOn("founder", "sql", "BEGIN; " + rollback + "; INSERT INTO chores (id) VALUES ('a')")
          .assertFailure(ExitCode.INVALID_INPUT, "Savepoints");
    }
    assertThat(runOn("founder", "sql", "SELECT count(*) FROM chores").requireSuccess())
        .endsWith("0");
  }

  @Test
  void unreadableGroupIsReportedAndIsNotReplacedByAnother() throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("founder/groups"))) {
      Files.writeString(
          files.filter(file -> file.toString().endsWith(".db")).findFirst().orElseThrow(),
          "x".repeat(8192));
    }
    runOn("founder", "sql", "SELECT 1").assertFailure(ExitCode.FAILURE, "STORAGE_FAILURE");
    runOn("founder", "sync", "--timeout=1").assertFailure(ExitCode.RETRYABLE, "STORAGE_FAILURE");
    runOn("founder", "create", "Other").requireSuccess();

    runOn("founder", "sql", "CREATE TABLE t (a)").assertFailure(ExitCode.INVALID_INPUT, "--group");
    runOn("founder", "sql", "--group=Home", "SELECT 1")
        .assertFailure(ExitCode.FAILURE, "STORAGE_FAILURE");
    runOn("founder", "sql", "--group=Other", "SELECT 1").requireSuccess();
    CommandResult status = runOn("founder", "status");
    status.assertFailure(ExitCode.FAILURE, "STORAGE_FAILURE");
    assertThat(status.output()).contains("Other");
  }

  @Test
  void exportSyncsItsFileAndDirectory() throws IOException {
    Path outputDirectory = Files.createDirectory(directory.resolve("output"));
    Path eventFile = directory.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      runOn("founder", "export", outputDirectory.resolve("home.db").toString()).requireSuccess();
      recording.dump(eventFile);
    }
    assertThat(RecordingFile.readAllEvents(eventFile))
        .map(event -> event.getString("path"))
        .anyMatch(path -> path.endsWith(".partial"))
        .contains(outputDirectory.toString());
  }

  @Test
  void scriptOfQueriesIsOneTransactionAlsoOnAReader() {
    try (Device founder =
        Device.builder(directory.resolve("founder")).listen("127.0.0.1:0").open()) {
      InvitationOptions options = InvitationOptions.DEFAULT.withRole(Role.READER);
      runOn("reader", "join", founder.getGroups().get(0).createInvitation(options).text())
          .requireSuccess();
    }
    assertThat(
            runOn("reader", "sql", "--json", "SELECT 1 AS a; SELECT 2.0 AS b")
                .requireSuccess()
                .lines())
        .containsExactly(
            "{\"columns\":[\"a\"],\"rows\":[[1]]}", "{\"columns\":[\"b\"],\"rows\":[[2.0]]}");
    CommandResult failed = runOn("reader", "sql", "SELECT 1;\nSELECT missing");
    failed.assertFailure(ExitCode.INVALID_INPUT, "line 2");
    assertThat(failed.output()).isEmpty();
  }

  private CommandResult runWithClosedOutput(String... arguments) {
    PrintWriter output = new PrintWriter(new StringWriter());
    output.close();
    StringWriter errors = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(output)
            .setErr(new PrintWriter(errors))
            .execute(addDeviceOptions("founder", arguments));
    return new CommandResult(exitCode, "", errors.toString());
  }

  private CommandResult runRecovery(String action, String key) {
    InputStream originalInput = System.in;
    System.setIn(new ByteArrayInputStream((key + "\n").getBytes(StandardCharsets.UTF_8)));
    try {
      return runOn("founder", "recovery", action);
    } finally {
      System.setIn(originalInput);
    }
  }

  private CommandResult runOn(String device, String... arguments) {
    return CommandResult.runCommand(addDeviceOptions(device, arguments));
  }

  private String[] addDeviceOptions(String device, String... arguments) {
    Stream<String> options =
        Stream.of("--data-dir=" + directory.resolve(device), "--replication-timeout=0");
    return Stream.concat(Arrays.stream(arguments), options).toArray(String[]::new);
  }
}
