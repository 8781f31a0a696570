package app.dunhollow.db.rig.fleetbench;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * A fault or an operator's action. Events are independent of the phases, and may overlap.
 *
 * @param text the option's value
 * @param atSecond its start, from that of the first phase
 * @param hostIndexes the hosts that it affects; empty for all
 */
record Event(
    String text,
    Kind kind,
    int atSecond,
    int seconds,
    List<Integer> hostIndexes,
    double cores,
    double lossPercent,
    int fsyncMillis) {
  /** See {@link EventRunner} for what each does. */
  enum Kind {
    KILL,
    PAUSE,
    SLOW,
    FSYNC,
    ERASE,
    UPGRADE,
    ADD,
    DRAIN,
    HEAP,
    CUT,
    EXTERNAL
  }

  static Event parse(String text) {
    Settings settings = new Settings(text);
    String kindName = settings.takeText("kind", "");
    Kind kind =
        Arrays.stream(Kind.values())
            .filter(value -> value.name().equalsIgnoreCase(kindName))
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "kind is \""
                            + kindName
                            + "\", expected one of "
                            + Arrays.toString(Kind.values()).toLowerCase(Locale.ROOT)));
    String hosts = settings.takeText("hosts", kind == Kind.CUT || kind == Kind.HEAP ? "all" : "0");
    if (!hosts.matches("all|[0-9]{1,4}(\\+[0-9]{1,4})*")) {
      throw new IllegalArgumentException(
          "hosts is \"" + hosts + "\", expected all, or indexes such as 0+3+6");
    }
    Event event =
        new Event(
            text,
            kind,
            settings.takeCount("at", 0),
            settings.takeCount("seconds", 0),
            hosts.equals("all")
                ? List.of()
                : Arrays.stream(hosts.split("\\+", -1)).map(Integer::valueOf).toList(),
            kind == Kind.SLOW ? settings.takeDecimal("cores", 0) : 0,
            kind == Kind.CUT ? settings.takeDecimal("loss-percent", 100) : 0,
            kind == Kind.FSYNC ? settings.takeCount("delay-ms", 500) : 0);
    settings.checkAllTaken();
    if (kind == Kind.SLOW && event.cores == 0) {
      throw new IllegalArgumentException("kind=slow requires cores above 0");
    }
    return event;
  }

  static int countEvents(List<Event> events, Kind kind) {
    return (int) events.stream().filter(event -> event.kind == kind).count();
  }

  /** Returns the affected hosts among {@code hostCount}. */
  List<Integer> selectHosts(int hostCount) {
    return hostIndexes.isEmpty() ? IntStream.range(0, hostCount).boxed().toList() : hostIndexes;
  }
}
