package app.dunhollow.db.tables.capture;

/** What a call of a named migration has done. */
public enum MigrationOutcome {
  /** The group's schema already had it. */
  SKIPPED,
  APPLIED,
  /**
   * It has converted a column in place, which only a release with named migrations hides from older
   * apps, or has a DELETE, whose changes only such a release accepts.
   */
  APPLIED_AT_LEVEL_2
}
