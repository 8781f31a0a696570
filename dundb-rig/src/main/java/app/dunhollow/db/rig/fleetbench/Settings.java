package app.dunhollow.db.rig.fleetbench;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** The value of an option that consists of {@code NAME=VALUE} pairs, separated by commas. */
final class Settings {
  private final Map<String, String> values = new HashMap<>();

  Settings(String text) {
    for (String pair : text.split(",", -1)) {
      String[] parts = pair.split("=", 2);
      if (values.put(parts[0], parts.length == 2 ? parts[1] : "") != null) {
        throw new IllegalArgumentException("The name " + parts[0] + " is repeated");
      }
    }
  }

  String takeText(String name, String defaultValue) {
    return Objects.requireNonNullElse(values.remove(name), defaultValue);
  }

  int takeCount(String name, int defaultValue) {
    String text = takeText(name, String.valueOf(defaultValue));
    if (!text.matches("[0-9]{1,9}")) {
      throw new IllegalArgumentException(name + " is \"" + text + "\", expected a whole number");
    }
    return Integer.parseInt(text);
  }

  double takeDecimal(String name, double defaultValue) {
    String text = takeText(name, String.valueOf(defaultValue));
    if (!text.matches("[0-9]{1,9}(\\.[0-9]+)?")) {
      throw new IllegalArgumentException(name + " is \"" + text + "\", expected a number");
    }
    return Double.parseDouble(text);
  }

  void checkAllTaken() {
    if (!values.isEmpty()) {
      throw new IllegalArgumentException("Unknown names " + values.keySet());
    }
  }
}
