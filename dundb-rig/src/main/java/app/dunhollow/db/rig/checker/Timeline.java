package app.dunhollow.db.rig.checker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The latencies in a history, as points in time. */
record Timeline(List<Point> writes, List<Point> joins, List<Point> heals) {
  /** Something that began at {@code timeMicros} and took {@code seconds}. */
  record Point(long timeMicros, double seconds) {
    static Point between(long startMicros, long endMicros) {
      return new Point(startMicros, (endMicros - startMicros) / 1e6);
    }
  }

  private record Member(String device, String group) {
    static Member of(Call call) {
      return new Member(call.device(), call.group());
    }
  }

  static Timeline of(History history) {
    List<Call> acknowledgements =
        history
            .streamEvents(Event.Write.class)
            .map(Event.Write::call)
            .filter(Call::hasSucceeded)
            .toList();
    Map<Member, List<Call>> callsByMember =
        Stream.concat(
                history.streamEvents(Event.Found.class).map(Event.Found::call),
                acknowledgements.stream())
            .collect(Collectors.groupingBy(Member::of));
    return new Timeline(
        acknowledgements.stream()
            .map(call -> Point.between(call.startMicros(), call.endMicros()))
            .toList(),
        measureJoins(history, callsByMember),
        measureHeals(history, callsByMember));
  }

  /** Times each join until its first acknowledgement, which may follow a pause of the load. */
  private static List<Point> measureJoins(History history, Map<Member, List<Call>> callsByMember) {
    return history
        .streamEvents(Event.Join.class)
        .map(Event.Join::call)
        .filter(Call::hasSucceeded)
        .flatMap(
            join ->
                callsByMember.getOrDefault(Member.of(join), List.of()).stream()
                    .filter(write -> history.isOnDisk(join, write.startMicros()))
                    .limit(1)
                    .map(write -> Point.between(join.startMicros(), write.endMicros())))
        .toList();
  }

  /**
   * Times each heal until the last probe that saw a member's commit count change. As in the
   * checker, a device that is still joining at the heal is not a member.
   */
  private static List<Point> measureHeals(History history, Map<Member, List<Call>> callsByMember) {
    NavigableMap<Long, Long> endByHeal = new TreeMap<>();
    history
        .streamEvents(Event.Heal.class)
        .forEach(heal -> endByHeal.put(heal.timeMicros(), heal.timeMicros()));
    Map<Member, Event.Probe> previousProbes = new HashMap<>();
    for (Event.Probe probe : history.streamEvents(Event.Probe.class).toList()) {
      Event.Probe previous = previousProbes.put(Member.of(probe.call()), probe);
      Long healMicros = endByHeal.floorKey(probe.call().startMicros());
      if (healMicros != null
          && (previous == null || previous.commitCount() != probe.commitCount())
          && callsByMember.getOrDefault(Member.of(probe.call()), List.of()).stream()
              .anyMatch(write -> history.isOnDisk(write, healMicros))) {
        endByHeal.merge(healMicros, probe.call().endMicros(), Math::max);
      }
    }
    return endByHeal.entrySet().stream()
        .map(entry -> Point.between(entry.getKey(), entry.getValue()))
        .toList();
  }
}
