package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.rig.fleetbench.device.Load;
import java.util.List;

/**
 * A period of constant load on the whole fleet.
 *
 * @param text the option's value
 * @param allowsUnfinished whether unfinished operations are expected, and so are no failure
 */
record Phase(String text, int seconds, Load load, boolean allowsUnfinished) {
  static final int DEFAULT_TIMEOUT_MILLIS = 20_000;

  static Phase parse(String text) {
    Settings settings = new Settings(text);
    int seconds = settings.takeCount("seconds", 0);
    int deadlineMillis = settings.takeCount("deadline-ms", 0);
    Load load =
        new Load(
            settings.takeDecimal("joins", 0),
            settings.takeDecimal("classroom-joins", 0),
            settings.takeDecimal("reconnects", 0),
            settings.takeDecimal("commits", 0),
            settings.takeCount("online", 0),
            deadlineMillis == 0 ? DEFAULT_TIMEOUT_MILLIS : deadlineMillis);
    settings.checkAllTaken();
    if (seconds == 0 || (load.commitRate() > 0 && load.onlineCount() == 0)) {
      throw new IllegalArgumentException("A phase requires seconds, and commits require online");
    }
    return new Phase(text, seconds, load, deadlineMillis > 0);
  }

  static int sumSeconds(List<Phase> phases) {
    return phases.stream().mapToInt(Phase::seconds).sum();
  }
}
