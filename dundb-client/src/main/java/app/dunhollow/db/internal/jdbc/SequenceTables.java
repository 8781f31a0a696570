package app.dunhollow.db.internal.jdbc;

import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.error.UnsupportedSchemaException;
import java.util.regex.Pattern;

/** Recognizes the tables with which Hibernate emulates a sequence. */
final class SequenceTables {
  private static final Pattern ALLOCATION =
      Pattern.compile("(?i)\\bset next_val ?= ?\\? +where next_val ?= ?\\?");

  private SequenceTables() {}

  /** Throws if {@code statement} takes ids from such a table, as another device could at once. */
  static void refuseAllocation(SqlStatement statement) {
    if (statement.parameters().size() >= 2 && ALLOCATION.matcher(statement.sql()).find()) {
      throw new UnsupportedSchemaException(
          "A next_val table gives concurrent devices the same ids, so one's rows would replace the other's; use @GeneratedValue(strategy = GenerationType.IDENTITY) or GenerationType.UUID");
    }
  }
}
