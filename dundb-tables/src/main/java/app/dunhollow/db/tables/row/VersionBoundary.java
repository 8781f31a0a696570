package app.dunhollow.db.tables.row;

/**
 * A point in the sequence of versions that one process creates. Its salts never decrease, and the
 * timestamps of one salt increase.
 *
 * @param salt without a {@link MigrationStage}
 */
public record VersionBoundary(long salt, long timestamp) {

  /**
   * Returns whether the process has created {@code version} after this, and not after {@code
   * last}'s salt.
   */
  public boolean precedes(Version version, Version last) {
    long otherSalt = MigrationStage.removeFromSalt(version.salt());
    return (otherSalt > salt || (otherSalt == salt && version.timestamp() > timestamp))
        && otherSalt <= MigrationStage.removeFromSalt(last.salt());
  }
}
