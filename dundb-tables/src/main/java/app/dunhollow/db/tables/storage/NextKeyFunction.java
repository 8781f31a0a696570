package app.dunhollow.db.tables.storage;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** The SQL function that assigns integer keys. */
final class NextKeyFunction extends org.sqlite.Function {
  private final KeyGenerator generator;
  private @Nullable GeneratedValues<Long> recorded;

  NextKeyFunction(KeyGenerator generator) {
    this.generator = generator;
  }

  void setRecordedValues(@Nullable GeneratedValues<Long> values) {
    recorded = values;
  }

  @Override
  protected void xFunc() throws SQLException {
    result(recorded == null ? generator.generateKey() : recorded.takeValue(generator::generateKey));
  }
}
