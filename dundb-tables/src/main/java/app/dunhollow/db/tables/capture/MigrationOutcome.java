package app.dunhollow.db.tables.capture;

/** What a call of a named migration has done. */
public enum MigrationOutcome {
  /** The group's schema already had it. */
  SKIPPED,
  APPLIED,
  /**
   * It has converted a column in place, which only a release with named migrations hides from older
   * apps.
   */
  CONVERTED_IN_PLACE
}
