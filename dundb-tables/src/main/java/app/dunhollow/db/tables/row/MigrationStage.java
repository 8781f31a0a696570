package app.dunhollow.db.tables.row;

import java.math.BigInteger;

/**
 * Orders a write relative to the named migrations. The stage is in the high bits of its version's
 * salt, so commits and snapshots carry it; see docs/format-tables.md.
 *
 * <p>Each data statement of a migration has a stage, which its results carry. An app's write has
 * the stage after the last migration that the app knows, and stage 0 if it knows none.
 */
public final class MigrationStage {

  public static final int MAX_ORDINAL = (1 << 15) - 1;
  public static final int MAX_STEP = 254;

  private static final int SALT_SHIFT = 40;
  private static final int STEP_BITS = 8;
  private static final int APP_STEP = MAX_STEP + 1;

  /** A correction of a result raises its timestamp by 1 ms, and must stay below a later edit. */
  private static final long EDIT_MARGIN_MILLIS = 1_000;

  private MigrationStage() {}

  /** Returns the stage of the data statement {@code step}, from 0, of a migration. */
  public static int forStep(int ordinal, int step) {
    return (ordinal << STEP_BITS) | step;
  }

  /** Returns the stage of an app that knows the migrations up to {@code ordinal}. */
  public static int forApp(int ordinal) {
    return ordinal == 0 ? 0 : forStep(ordinal, APP_STEP);
  }

  public static int getStage(Version version) {
    return (int) (version.salt() >>> SALT_SHIFT);
  }

  public static long addToSalt(int stage, long salt) {
    return ((long) stage << SALT_SHIFT) | salt;
  }

  static long removeFromSalt(long salt) {
    return salt & ((1L << SALT_SHIFT) - 1);
  }

  /** Returns whether {@code stage} belongs to a migration's statement, and not to an app. */
  public static boolean isStep(int stage) {
    return stage != 0 && (stage & APP_STEP) != APP_STEP;
  }

  /** Returns whether a migration has computed the change with {@code version}. */
  public static boolean isResult(Version version) {
    return isStep(getStage(version));
  }

  /** Returns a fingerprint that is equal for the results of all devices' runs. */
  public static int computeRunFingerprint(Version version) {
    return (isResult(version)
            ? new Version(
                version.timestamp(), version.overflow(), Version.ZERO.author(), version.salt())
            : version)
        .computeFingerprint();
  }

  /** Returns the version that a write of {@code stage} must exceed to replace {@code held}. */
  public static Version addEditMargin(Version held, int stage) {
    if (!isResult(held) || isStep(stage) || stage <= getStage(held)) {
      return held;
    }
    return held.timestamp() < Long.MAX_VALUE - EDIT_MARGIN_MILLIS
        ? held.createNext(held.timestamp() + EDIT_MARGIN_MILLIS, held.author(), held.salt())
        : new Version(
            Long.MAX_VALUE,
            held.overflow().add(BigInteger.valueOf(EDIT_MARGIN_MILLIS)),
            held.author(),
            held.salt());
  }
}
