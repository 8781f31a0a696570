package app.dunhollow.db.rig.checker;

import static app.dunhollow.db.rig.checker.Violation.Promise.AVAILABILITY;
import static app.dunhollow.db.rig.checker.Violation.Promise.CONVERGENCE;
import static app.dunhollow.db.rig.checker.Violation.Promise.COVERAGE;
import static app.dunhollow.db.rig.checker.Violation.Promise.DURABILITY;
import static app.dunhollow.db.rig.checker.Violation.Promise.GATE;
import static app.dunhollow.db.rig.checker.Violation.Promise.OWN_WRITES;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.rig.checker.Event.ReadKind;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each history begins with founder {@code a}, which wrote {@code seed=1}, and synced joiner {@code
 * b}.
 */
class HistoryCheckerTest {
  private static final Map<String, String> SEED = Map.of("seed", "1");
  private static final String NOT_YET_SYNCED =
      "{\"message\":\"not yet synced\",\"retryable\":true,\"status\":{\"state\":\"CONNECTING\"}}";

  private final List<Event> events = new ArrayList<>();
  private long nowMicros;

  @BeforeEach
  void createGroup() {
    events.add(new Event.Found(createCall("a", 201, "")));
    events.add(new Event.Write(createCall("a", 200, ""), SEED));
    addJoin("b");
    addWrite("b", 503, NOT_YET_SYNCED, "refused");
    events.add(new Event.Write(createCall("b", 200, ""), Map.of()));
  }

  @Test
  void eitherConcurrentWriteMayWin() {
    addWrite("a", "1");
    addWrite("b", "2");
    addHeal("1", "1");
    assertViolations();
  }

  @Test
  void writeWithoutResponseMayOrMayNotAppear() {
    long startMicros = nowMicros;
    addWrite("a", Call.NO_RESPONSE, "", "1");
    events.add(new Event.Fault("KILL", List.of("a"), true, startMicros, nowMicros));
    addHeal(Event.ABSENT, Event.ABSENT);
    addHeal("1", "1");
    assertViolations();
  }

  @Test
  void detectsWriteThatEveryMemberLost() {
    addWrite("a", "1");
    addHeal(Event.ABSENT, Event.ABSENT);
    assertViolations(DURABILITY, OWN_WRITES);
  }

  @Test
  void distinguishesLateWriteFromLostWrite() {
    addWrite("a", "1");
    addHeal("1", Event.ABSENT);
    assertViolations(CONVERGENCE, DURABILITY);
    addRead("b", ReadKind.SETTLED, "1");
    assertViolations(CONVERGENCE);
  }

  @Test
  void detectsDifferentWinners() {
    addWrite("a", "1");
    addWrite("b", "2");
    addHeal("1", "2");
    assertViolations(CONVERGENCE);
  }

  @Test
  void detectsRefusedWriteThatAppears() {
    addHeal("refused", "refused");
    assertViolations(DURABILITY);
  }

  @Test
  void detectsDeletedRowThatReturns() {
    addWrite("a", "1");
    addWrite("a", Event.ABSENT);
    addHeal(Event.ABSENT, Event.ABSENT);
    assertViolations();
    addHeal("1", "1");
    assertViolations(DURABILITY, OWN_WRITES);
  }

  @Test
  void detectsStaleReadOfOwnWrite() {
    addWrite("a", "1");
    addWrite("a", "2");
    addRead("a", ReadKind.POINT, "1");
    addHeal("2", "2");
    assertViolations(OWN_WRITES);
  }

  @Test
  void partialReadIsAllowedOnlyBeforeTheFirstAcknowledgement() {
    addJoin("c");
    events.add(new Event.Read(createCall("c", 200, ""), ReadKind.FULL, Map.of()));
    addHeal(Event.ABSENT, Event.ABSENT);
    assertViolations();
    events.add(new Event.Read(createCall("b", 200, ""), ReadKind.FULL, Map.of()));
    assertViolations(GATE);
  }

  @Test
  void detectsRefusalThatIsNotRetryable() {
    addJoin("c");
    addWrite("c", 503, NOT_YET_SYNCED.replace("true", "false"), "1");
    addHeal(Event.ABSENT, Event.ABSENT);
    assertViolations(GATE);
  }

  @Test
  void detectsRefusalBySyncedDevice() {
    addWrite("b", 503, NOT_YET_SYNCED, "1");
    addHeal(Event.ABSENT, Event.ABSENT);
    assertViolations(AVAILABILITY);
  }

  @Test
  void partitionDoesNotExcuseAMissingResponse() {
    addWrite("b", Call.NO_RESPONSE, "", "1");
    events.add(new Event.Fault("PARTITION", List.of("b"), false, 0, nowMicros));
    addHeal(Event.ABSENT, Event.ABSENT);
    assertViolations(AVAILABILITY);
  }

  @Test
  void detectsCrash() {
    events.add(new Event.Crash("host-0", nowMicros));
    addHeal(Event.ABSENT, Event.ABSENT);
    assertViolations(AVAILABILITY);
  }

  @Test
  void restoreExcusesOnlyWritesAfterTheBackup() {
    addWrite("b", "1");
    long backupMicros = ++nowMicros;
    addWrite("b", "2");
    events.add(new Event.DiskLoss("b", ++nowMicros, backupMicros));
    addHeal("1", "1");
    assertViolations();
    addHeal(Event.ABSENT, Event.ABSENT);
    assertViolations(DURABILITY, OWN_WRITES);
  }

  @Test
  void erasedDeviceIsAJoinerButItsReplicatedWriteMustSurvive() {
    addWrite("b", "1");
    events.add(new Event.Status(createCall("b", 200, ""), true));
    events.add(new Event.DiskLoss("b", ++nowMicros, 0));
    addJoin("b");
    addWrite("b", 503, NOT_YET_SYNCED, "2");
    addHeal(Event.ABSENT, Event.ABSENT);
    assertViolations(DURABILITY);
  }

  @Test
  void removalExcusesOnlyWritesSinceTheLastHeal() {
    addWrite("b", "1");
    addHeal("1", "1");
    addWrite("b", "2");
    events.add(new Event.Removal(createCall("a", 204, ""), "b"));
    addWrite("b", 403, "{}", "3");
    events.add(new Event.Heal(nowMicros, List.of("group")));
    addRead("a", ReadKind.DEADLINE, "1");
    assertViolations();
    addRead("a", ReadKind.SETTLED, Event.ABSENT);
    assertViolations(DURABILITY);
  }

  @Test
  void historyWithoutFinalReadsIsInconclusive() {
    assertViolations(COVERAGE);
    events.add(new Event.Heal(nowMicros, List.of("group")));
    addRead("a", ReadKind.DEADLINE, Event.ABSENT);
    assertViolations(COVERAGE);
    events.clear();
    assertViolations(COVERAGE);
  }

  @Test
  void checksAndPlotsAHistoryFile(@TempDir Path directory) throws Exception {
    addWrite("a", "1");
    addHeal("1", Event.ABSENT);
    Path file = directory.resolve("history.jsonl.zst");
    try (HistoryFile history = new HistoryFile(file)) {
      events.forEach(history::appendEvent);
    }
    assertThat(HistoryFile.readEvents(file)).isEqualTo(events);
    assertThat(HistoryReport.checkHistory(file).violationCounts())
        .isEqualTo(Map.of("CONVERGENCE", 1L, "DURABILITY", 1L));
    var plot =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(directory.resolve("timeline.svg").toFile());
    assertThat(plot.getDocumentElement().getTextContent()).contains("violations: 2");
  }

  private void assertViolations(Violation.Promise... expected) {
    List<Violation> violations = HistoryChecker.findViolations(new History(events));
    assertThat(violations.stream().map(Violation::promise).distinct())
        .as("%s", violations)
        .containsExactlyInAnyOrder(expected);
  }

  private void addJoin(String device) {
    long invitedMicros = nowMicros;
    events.add(new Event.Join(createCall(device, 202, ""), "a", invitedMicros));
  }

  private void addWrite(String device, String value) {
    addWrite(device, 200, "", value);
  }

  private void addWrite(String device, int statusCode, String error, String value) {
    events.add(new Event.Write(createCall(device, statusCode, error), Map.of("cell", value)));
  }

  private void addRead(String device, ReadKind kind, String value) {
    Map<String, String> cells =
        value.equals(Event.ABSENT) ? SEED : Map.of("seed", "1", "cell", value);
    events.add(new Event.Read(createCall(device, 200, ""), kind, cells));
  }

  private void addHeal(String valueOnA, String valueOnB) {
    events.add(new Event.Heal(nowMicros, List.of("group")));
    nowMicros += HistoryChecker.CONVERGENCE_MICROS;
    addRead("a", ReadKind.DEADLINE, valueOnA);
    addRead("b", ReadKind.DEADLINE, valueOnB);
  }

  private Call createCall(String device, int statusCode, String error) {
    nowMicros += 3_000;
    return new Call(device, "group", nowMicros - 2_000, nowMicros - 1_000, statusCode, error);
  }
}
