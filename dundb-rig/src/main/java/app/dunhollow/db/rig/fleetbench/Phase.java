package app.dunhollow.db.rig.fleetbench;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/**
 * A period of constant load. Rates are per second and for the whole fleet.
 *
 * @param onlineCount the devices that stay connected during this phase, and make its commits
 * @param deadlineMillis if not 0, a device gives up a join or reconnect this long after its
 *     scheduled start, which is then no failure
 * @param event what happens after a fifth of the phase
 */
record Phase(
    int seconds,
    int joinRate,
    int reconnectRate,
    int commitRate,
    int onlineCount,
    int deadlineMillis,
    Event event) {
  /** A fault affects host 0. */
  enum Event {
    NONE,
    /** SIGKILL; the host restarts after the phase. */
    KILL,
    /** SIGSTOP; the host continues after the phase. */
    PAUSE,
    /** SIGKILL and an immediate restart. */
    RESTART,
    /** A restart with an empty disk. The event is the refill, from when the host is ready. */
    ERASE,
    /** 300 devices join one group at once. */
    CLASSROOM,
    ADD,
    DRAIN
  }

  /** Parses {@code NAME=VALUE} pairs that are separated by commas. */
  static Phase parse(String text) {
    Map<String, String> values = new HashMap<>();
    for (String pair : text.split(",", -1)) {
      String[] parts = pair.split("=", 2);
      values.put(parts[0], parts.length == 2 ? parts[1] : "");
    }
    String event = Objects.requireNonNullElse(values.remove("event"), "none");
    Phase phase =
        new Phase(
            removeNumber(values, "seconds"),
            removeNumber(values, "joins"),
            removeNumber(values, "reconnects"),
            removeNumber(values, "commits"),
            removeNumber(values, "online"),
            removeNumber(values, "deadline-ms"),
            Event.valueOf(event.toUpperCase(Locale.ROOT)));
    if (!values.isEmpty()) {
      throw new IllegalArgumentException("Unknown names " + values.keySet());
    }
    if (phase.seconds == 0 || (phase.commitRate > 0 && phase.onlineCount == 0)) {
      throw new IllegalArgumentException("A phase requires seconds, and commits require online");
    }
    return phase;
  }

  static int countEvents(List<Phase> phases, Event event) {
    return (int) phases.stream().filter(phase -> phase.event == event).count();
  }

  private static int removeNumber(Map<String, String> values, String name) {
    return Integer.parseUnsignedInt(Objects.requireNonNullElse(values.remove(name), "0"));
  }
}
