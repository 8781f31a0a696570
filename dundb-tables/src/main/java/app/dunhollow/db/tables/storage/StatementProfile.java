package app.dunhollow.db.tables.storage;

/**
 * What {@link StatementProfiler} finds in a compiled statement.
 *
 * @param valueCount the values of full size that it can hold in native memory at once
 * @param hasManyRows whether it can return more than one row
 * @param repeatable whether it returns the same rows whenever it runs on the same state
 * @param formatsText whether it calls printf, which returns NULL past the length limit instead of
 *     failing
 */
record StatementProfile(
    int valueCount, boolean hasManyRows, boolean repeatable, boolean formatsText) {
  static final StatementProfile SINGLE_VALUE = new StatementProfile(1, true, true, false);
}
