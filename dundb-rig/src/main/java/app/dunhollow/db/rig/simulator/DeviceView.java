package app.dunhollow.db.rig.simulator;

import java.util.BitSet;
import java.util.Map;

/**
 * What SQL queries show on one device at one moment.
 *
 * @param writes the numbers in the table {@code writes}
 * @param tables the other tables by name, their rows by {@code id}, and the non-null cells by
 *     column
 */
record DeviceView(BitSet writes, Map<String, Map<Long, Map<String, Long>>> tables) {
  static DeviceView createEmpty() {
    return new DeviceView(new BitSet(), Map.of());
  }

  Map<Long, Map<String, Long>> getRows(String table) {
    return tables.getOrDefault(table, Map.of());
  }
}
