package app.dunhollow.db.rig.checker;

import app.dunhollow.db.rig.checker.Event.Read;
import app.dunhollow.db.rig.checker.Event.ReadKind;
import app.dunhollow.db.rig.checker.Violation.Promise;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Judges a history against each {@link Promise}. It sees only requests, responses and injected
 * faults, and uses no code of the database.
 */
public final class HistoryChecker {
  /** The promised time from a heal to equal rows. */
  public static final long CONVERGENCE_MICROS = 10_000_000;

  /** Far above a local commit on a busy machine; a slower write has waited for something else. */
  private static final long MAX_WRITE_MICROS = 10_000_000;

  private static final ObjectMapper JSON = new ObjectMapper();

  private final History history;
  private final String groupName;
  private final GroupHistory group;
  private final List<Violation> violations = new ArrayList<>();

  private HistoryChecker(History history, String groupName) {
    this.history = history;
    this.groupName = groupName;
    group = new GroupHistory(history, groupName);
  }

  /** Returns the violations in order of time. */
  static List<Violation> findViolations(History history) {
    List<String> groupNames =
        history.streamEvents(Event.Found.class).map(found -> found.call().group()).toList();
    List<Violation> violations =
        groupNames.parallelStream()
            .flatMap(name -> new HistoryChecker(history, name).checkGroup().stream())
            .collect(Collectors.toCollection(ArrayList::new));
    if (groupNames.isEmpty()) {
      violations.add(new Violation(Promise.COVERAGE, 0, "no group was founded"));
    }
    history
        .streamEvents(Event.Crash.class)
        .map(
            crash ->
                new Violation(
                    Promise.AVAILABILITY,
                    crash.timeMicros(),
                    crash.process() + " exited by itself"))
        .forEach(violations::add);
    violations.sort(Comparator.comparingLong(Violation::timeMicros));
    return violations;
  }

  private List<Violation> checkGroup() {
    group.getWrites().forEach(write -> checkWriteResponse(write.call()));
    group.getReads().forEach(this::checkRead);
    long nextHealMicros = Long.MAX_VALUE;
    for (long healMicros :
        group.getHealTimes().stream().sorted(Comparator.reverseOrder()).toList()) {
      checkHeal(healMicros, nextHealMicros);
      nextHealMicros = healMicros;
    }
    long lastWriteMicros =
        group.getWrites().stream()
            .map(Event.Write::call)
            .filter(Call::hasSucceeded)
            .mapToLong(Call::endMicros)
            .max()
            .orElse(Long.MAX_VALUE);
    if (group.getHealTimes().stream().noneMatch(healMicros -> healMicros >= lastWriteMicros)) {
      violations.add(
          new Violation(
              Promise.COVERAGE,
              0,
              groupName + " has no acknowledged write, or no heal after the last"));
    }
    return violations;
  }

  private void checkWriteResponse(Call call) {
    if (call.wasRefused()) {
      checkRefusal(call);
    } else if ((!call.hasSucceeded() || call.endMicros() - call.startMicros() > MAX_WRITE_MICROS)
        && !history.overlapsOutage(call)) {
      addViolation(
          Promise.AVAILABILITY,
          call,
          "was running but did not answer a write in time " + call.error());
    }
  }

  private void checkRefusal(Call call) {
    if (call.statusCode() == 403 && group.mayBeRemoved(call.device(), call.endMicros())) {
      return;
    }
    if (group.hasSynced(call.device(), call.startMicros())) {
      addViolation(Promise.AVAILABILITY, call, "had synced but refused a write: " + call.error());
    } else if (group.findJoin(call).isPresent() && !isNotYetSynced(call)) {
      addViolation(
          Promise.GATE,
          call,
          "was joining and refused a write with another error: " + call.error());
    }
  }

  private static boolean isNotYetSynced(Call call) {
    try {
      JsonNode error = JSON.readTree(call.error());
      return call.statusCode() == 503
          && error.path("retryable").asBoolean()
          && error.path("message").asText().contains("not yet synced")
          && error.path("status").hasNonNull("state");
    } catch (JsonProcessingException e) {
      return false;
    }
  }

  private void checkRead(Read read) {
    Call call = read.call();
    boolean synced = group.hasSynced(call.device(), call.startMicros());
    if (!call.hasSucceeded()) {
      if (synced
          && !group.mayBeRemoved(call.device(), call.endMicros())
          && (call.wasRefused() || !history.overlapsOutage(call))) {
        addViolation(Promise.OWN_WRITES, call, "had synced but failed a read: " + call.error());
      }
      return;
    }
    List<String> unexplained = new ArrayList<>();
    read.cells()
        .forEach(
            (cell, value) -> {
              if (!value.equals(Event.ABSENT) && group.findSources(read, cell, value).isEmpty()) {
                unexplained.add(cell + " is '" + value + "'");
              }
            });
    reportCells(
        Promise.DURABILITY, call, "shows values that were refused or never written", unexplained);
    reportCells(
        Promise.OWN_WRITES,
        call,
        "lacks its own writes",
        findMissingWritesOf(read, call.device(), call.startMicros()));
    if (synced) {
      group
          .findJoin(call)
          .ifPresent(
              join ->
                  reportCells(
                      Promise.GATE,
                      call,
                      "acknowledged a write but lacks writes that preceded its invitation",
                      findMissingWritesOf(read, join.inviter(), join.invitedMicros())));
    }
  }

  private List<String> findMissingWritesOf(Read read, String author, long timeMicros) {
    return group.findMissingWrites(
        read, write -> write.device().equals(author) && history.isOnDisk(write, timeMicros));
  }

  /** Rows that differ at the deadline are late; a write missing from the last read is lost. */
  private void checkHeal(long healMicros, long nextHealMicros) {
    Map<String, Read> deadlineReads = new TreeMap<>();
    Map<String, Read> lastReads = new TreeMap<>();
    for (Read read : group.getReads()) {
      long startMicros = read.call().startMicros();
      if (healMicros <= startMicros && startMicros < nextHealMicros) {
        if (read.kind() == ReadKind.DEADLINE) {
          deadlineReads.put(read.call().device(), read);
          lastReads.putIfAbsent(read.call().device(), read);
        } else if (read.kind() == ReadKind.SETTLED) {
          lastReads.put(read.call().device(), read);
        }
      }
    }
    checkEqualRows(healMicros, deadlineReads);
    for (Read read : lastReads.values()) {
      if (read.call().hasSucceeded()) {
        reportCells(
            Promise.DURABILITY,
            read.call(),
            "lacks acknowledged writes",
            group.findMissingWrites(read, group::mustReplicate));
      } else {
        addViolation(
            Promise.DURABILITY,
            read.call(),
            "is connected but has no rows: " + read.call().error());
      }
    }
  }

  private void checkEqualRows(long healMicros, Map<String, Read> deadlineReads) {
    String heal =
        String.format(Locale.ROOT, "%s after the heal at %.3f s", groupName, healMicros / 1e6);
    Map<Map<String, String>, List<String>> membersByCells = new LinkedHashMap<>();
    for (String member : group.getMembers(healMicros)) {
      Read read = deadlineReads.get(member);
      if (read == null) {
        violations.add(
            new Violation(Promise.COVERAGE, healMicros, member + " was not read in " + heal));
      } else {
        membersByCells.computeIfAbsent(read.cells(), cells -> new ArrayList<>()).add(member);
      }
    }
    if (membersByCells.size() > 1) {
      String variants =
          membersByCells.entrySet().stream()
              .map(entry -> entry.getKey().size() + " cells on " + entry.getValue())
              .collect(Collectors.joining(", "));
      violations.add(
          new Violation(
              Promise.CONVERGENCE,
              healMicros + CONVERGENCE_MICROS,
              "rows differ in " + heal + ": " + variants));
    }
  }

  private void reportCells(Promise promise, Call call, String problem, List<String> cells) {
    if (!cells.isEmpty()) {
      addViolation(
          promise, call, "%s in %d cells: %s".formatted(problem, cells.size(), cells.get(0)));
    }
  }

  private void addViolation(Promise promise, Call call, String problem) {
    violations.add(new Violation(promise, call.startMicros(), call + " " + problem));
  }
}
