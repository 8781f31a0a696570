package app.dunhollow.db.tables.position;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.tables.storage.SqlConnection;
import java.sql.SQLException;
import java.util.Random;
import org.sqlite.Function;
import org.sqlite.core.Codes;

/** The SQL function {@code position_between(lower, upper)} of one connection. */
public final class PositionFunction extends Function {

  private static final String FAILURE = PositionGenerator.FUNCTION_NAME + "(lower, upper): ";

  private final PositionGenerator generator;

  private PositionFunction(PositionGenerator generator) {
    this.generator = generator;
  }

  /** Adds the function to {@code connection}, with the positions of {@code device}. */
  public static void register(SqlConnection connection, MachineId device, Random random) {
    connection.createFunction(
        PositionGenerator.FUNCTION_NAME,
        new PositionFunction(new PositionGenerator(device, random)));
  }

  @Override
  protected void xFunc() throws SQLException {
    if (args() != 2) {
      error(FAILURE + "the argument count is " + args() + ", expected 2");
      return;
    }
    for (int index = 0; index < 2; index++) {
      if (value_type(index) != Codes.SQLITE_TEXT && value_type(index) != Codes.SQLITE_NULL) {
        error(FAILURE + (index == 0 ? "lower" : "upper") + " is neither TEXT nor NULL");
        return;
      }
    }
    try {
      result(generator.createBetween(value_text(0), value_text(1)));
    } catch (IllegalArgumentException e) {
      error(FAILURE + e.getMessage());
    }
  }
}
