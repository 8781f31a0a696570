package app.dunhollow.db.core.state;

/** Erases the former values that a device keeps outside its rows, with the next store commit. */
public interface HistoryEraser {
  /** For tables that keep none. */
  HistoryEraser NONE = new HistoryEraser() {};

  /** Erases the lost values that snapshots would carry, and keeps only the fact of each loss. */
  default void eraseLostValues() {}

  /** Erases what the file keeps of deleted and overwritten records, as far as that is quick. */
  default void eraseDeletedRecords() {}

  /**
   * Also erases the conflicts and the results of transactions from before {@code wallMillis}, and
   * what the file keeps of all deleted records.
   *
   * @param thorough whether to rewrite the file even if that takes long and frees little
   */
  default void eraseHistory(long wallMillis, boolean thorough) {}
}
