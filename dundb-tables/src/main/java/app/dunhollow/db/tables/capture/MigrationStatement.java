package app.dunhollow.db.tables.capture;

import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogLookup;
import app.dunhollow.db.tables.schema.SchemaStatement;
import app.dunhollow.db.tables.sql.DecimalPlaceholders;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.Parameters;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.sql.Placeholders;
import app.dunhollow.db.tables.sql.Tokenizer;
import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One statement of a named migration, with a value for each of its placeholders. */
public record MigrationStatement(String sql, List<? extends @Nullable Object> parameters) {

  /** Returns the statement with literals in place of the placeholders, as a rule stores it. */
  ParsedStatement bindParameters(Catalog catalog) {
    String castSql = DecimalPlaceholders.addCasts(sql, parameters, new CatalogLookup(catalog));
    Placeholders placeholders = new Placeholders(castSql);
    Placeholders.checkCount(placeholders.countParameters(castSql.length()), parameters.size());
    return ParsedStatement.parse(
        placeholders.replaceAll(
            number -> toLiteral(Parameters.toValue(parameters.get(number - 1)))));
  }

  /**
   * Returns null for a statement of another kind, and for an invalid one, which fails in its turn.
   */
  @Nullable SchemaStatement findSchemaStatement() {
    try {
      return new Tokenizer(sql).readToken().matchesAny("ALTER", "DROP")
          ? SchemaStatement.parse(sql)
          : null;
    } catch (DunDbException e) {
      return null;
    }
  }

  private static String toLiteral(@Nullable Object value) {
    if (value instanceof String text) {
      return text.indexOf(0) < 0
          ? Names.quoteText(text)
          : "(CAST(" + toLiteral(ByteString.copyFromUtf8(text)) + " AS TEXT) || '')";
    }
    if (value instanceof ByteString bytes) {
      StringBuilder literal = new StringBuilder("x'");
      for (byte next : bytes.toByteArray()) {
        literal
            .append(Character.forDigit((next >> 4) & 0xF, 16))
            .append(Character.forDigit(next & 0xF, 16));
      }
      return literal.append('\'').toString();
    }
    return value == null ? "NULL" : "(" + value.toString().replace("Infinity", "9e999") + ")";
  }
}
