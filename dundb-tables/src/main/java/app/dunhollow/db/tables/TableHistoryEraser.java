package app.dunhollow.db.tables;

import app.dunhollow.db.core.state.HistoryEraser;
import app.dunhollow.db.tables.merge.LostWrites;

/** The {@link HistoryEraser} of a {@link GroupDatabase}. Its caller makes a store commit next. */
record TableHistoryEraser(GroupDatabase database) implements HistoryEraser {
  @Override
  public void eraseLostValues() {
    new LostWrites(database.getTableStore().getConnection()).eraseSealedValues();
  }

  @Override
  public void eraseDeletedRecords() {
    database.getEraser().requestRewrite(/* always= */ false);
  }

  @Override
  public void eraseHistory(long wallMillis, boolean thorough) {
    eraseLostValues();
    database.getMerger().eraseConflicts(wallMillis);
    database.getIdempotencyStore().eraseResults(wallMillis);
    database.getEraser().requestRewrite(thorough);
  }
}
