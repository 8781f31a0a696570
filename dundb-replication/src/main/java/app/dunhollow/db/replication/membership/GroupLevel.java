package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.feature.FeatureSet;
import java.util.ArrayList;
import java.util.List;

/**
 * The level records of a group. The level is the greatest that any of them names. It never falls,
 * not even if a removal makes the record void, because items of that level may exist.
 */
final class GroupLevel {
  private final int readableLevel;
  private final List<MachineId> authors = new ArrayList<>(0);
  private int level = FeatureSet.BASE_LEVEL;

  GroupLevel(int readableLevel) {
    this.readableLevel = readableLevel;
  }

  int getLevel() {
    return level;
  }

  int getReadableLevel() {
    return readableLevel;
  }

  /** Returns the authors of the records that name the present level. */
  List<MachineId> getAuthors() {
    return authors;
  }

  /** Returns whether {@code record} names a level that only a later release can read. */
  boolean isUnreadable(RecordNode record) {
    return Integer.toUnsignedLong(record.content.getFeatureLevel().getLevel()) > readableLevel;
  }

  void addRecord(RecordNode record) {
    int recordLevel = record.content.getFeatureLevel().getLevel();
    RecordLinker.checkRule(
        recordLevel > FeatureSet.BASE_LEVEL && !isUnreadable(record), "level out of range");
    if (recordLevel > level) {
      level = recordLevel;
      authors.clear();
    }
    if (recordLevel == level) {
      authors.add(record.author);
    }
  }
}
