package app.dunhollow.db.rig.checker;

import app.dunhollow.db.rig.checker.Event.Read;
import app.dunhollow.db.rig.checker.Event.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The requests of one group, and what follows from them about its members and cells. */
final class GroupHistory {
  private final History history;
  private final String group;
  private final List<Write> writes;
  private final List<Read> reads;
  private final List<Event.Join> joins;
  private final List<Event.Status> statuses;
  private final List<Event.Removal> removals;
  private final List<Long> healTimes;
  private final Map<String, List<Call>> acknowledgementsByDevice;
  private final Map<String, List<Write>> writesByCell = new HashMap<>();
  private final Map<Map.Entry<String, String>, List<Write>> writesByCellValue = new HashMap<>();

  GroupHistory(History history, String group) {
    this.history = history;
    this.group = group;
    writes = selectEvents(Write.class, Write::call);
    reads = selectEvents(Read.class, Read::call);
    joins = selectEvents(Event.Join.class, Event.Join::call);
    statuses = selectEvents(Event.Status.class, Event.Status::call);
    removals = selectEvents(Event.Removal.class, Event.Removal::call);
    healTimes =
        history
            .streamEvents(Event.Heal.class)
            .filter(heal -> heal.groups().contains(group))
            .map(Event.Heal::timeMicros)
            .sorted()
            .toList();
    acknowledgementsByDevice =
        Stream.concat(
                selectEvents(Event.Found.class, Event.Found::call).stream().map(Event.Found::call),
                writes.stream().map(Write::call))
            .filter(Call::hasSucceeded)
            .collect(Collectors.groupingBy(Call::device));
    writes.stream().filter(write -> !write.call().wasRefused()).forEach(this::indexWrite);
  }

  List<Write> getWrites() {
    return writes;
  }

  List<Read> getReads() {
    return reads;
  }

  List<Long> getHealTimes() {
    return healTimes;
  }

  /** Returns whether the device's present disk has founded the group or acknowledged a write. */
  boolean hasSynced(String device, long timeMicros) {
    return acknowledgementsByDevice.getOrDefault(device, List.of()).stream()
        .anyMatch(call -> history.isOnDisk(call, timeMicros));
  }

  /** Returns the devices that have synced and that nobody has tried to remove. */
  List<String> getMembers(long timeMicros) {
    return acknowledgementsByDevice.keySet().stream()
        .filter(device -> hasSynced(device, timeMicros) && !mayBeRemoved(device, timeMicros))
        .sorted()
        .toList();
  }

  boolean mayBeRemoved(String device, long timeMicros) {
    return streamRemovalTimes(device).anyMatch(removalMicros -> removalMicros <= timeMicros);
  }

  /** Returns the first join that the device of {@code call} had on its disk. */
  Optional<Event.Join> findJoin(Call call) {
    return joins.stream()
        .filter(
            join ->
                join.call().device().equals(call.device())
                    && history.isOnDisk(join.call(), call.startMicros()))
        .findFirst();
  }

  /**
   * Returns whether every member must receive the write. An acknowledged write is exempt only if
   * its device lost it with its disk, or was removed, before it was known to be replicated.
   */
  boolean mustReplicate(Call write) {
    Stream<Long> lossTimes =
        history.getDiskLosses(write.device()).stream()
            .filter(
                loss ->
                    loss.backupMicros() < write.endMicros()
                        && write.endMicros() < loss.timeMicros())
            .map(Event.DiskLoss::timeMicros);
    return write.hasSucceeded()
        && Stream.concat(lossTimes, streamRemovalTimes(write.device()))
            .allMatch(timeMicros -> isReplicatedBy(write, timeMicros));
  }

  /**
   * Describes the {@code required} writes that {@code read} neither shows nor shows overwritten.
   */
  List<String> findMissingWrites(Read read, Predicate<Call> required) {
    boolean point = read.kind() == Event.ReadKind.POINT;
    List<String> missing = new ArrayList<>();
    for (String cell : point ? read.cells().keySet() : writesByCell.keySet()) {
      String value = read.cells().getOrDefault(cell, Event.ABSENT);
      List<Call> sources = findSources(read, cell, value);
      for (Write write : writesByCell.getOrDefault(cell, List.of())) {
        Call call = write.call();
        if (call.endMicros() <= read.call().startMicros()
            && sources.stream().allMatch(source -> isOverwrittenBy(source, call))
            && required.test(call)) {
          missing.add(
              "%s is '%s', but %s wrote '%s'"
                  .formatted(cell, value, call, write.cells().get(cell)));
        }
      }
    }
    return missing;
  }

  /** Returns the writes that can have given {@code cell} the {@code value} in {@code read}. */
  List<Call> findSources(Read read, String cell, String value) {
    return writesByCellValue.getOrDefault(Map.entry(cell, value), List.of()).stream()
        .map(Write::call)
        .filter(call -> call.startMicros() <= read.call().endMicros())
        .toList();
  }

  /** Writes of different devices may be concurrent, so either one may win. */
  private boolean isOverwrittenBy(Call earlier, Call later) {
    return earlier.device().equals(later.device())
        && history.isOnDisk(earlier, later.startMicros());
  }

  private boolean isReplicatedBy(Call write, long timeMicros) {
    return healTimes.stream()
            .anyMatch(
                healMicros ->
                    write.endMicros() <= healMicros
                        && healMicros + HistoryChecker.CONVERGENCE_MICROS <= timeMicros)
        || statuses.stream()
            .filter(Event.Status::replicated)
            .map(Event.Status::call)
            .anyMatch(
                status ->
                    status.device().equals(write.device())
                        && write.endMicros() <= status.startMicros()
                        && status.endMicros() <= timeMicros);
  }

  private Stream<Long> streamRemovalTimes(String device) {
    return removals.stream()
        .filter(removal -> removal.removedDevice().equals(device) && !removal.call().wasRefused())
        .map(removal -> removal.call().startMicros());
  }

  private void indexWrite(Write write) {
    for (Map.Entry<String, String> entry : write.cells().entrySet()) {
      writesByCell.computeIfAbsent(entry.getKey(), key -> new ArrayList<>()).add(write);
      writesByCellValue
          .computeIfAbsent(Map.Entry.copyOf(entry), key -> new ArrayList<>())
          .add(write);
    }
  }

  private <T extends Event> List<T> selectEvents(Class<T> type, Function<T, Call> getCall) {
    return history
        .streamEvents(type)
        .filter(event -> getCall.apply(event).group().equals(group))
        .toList();
  }
}
