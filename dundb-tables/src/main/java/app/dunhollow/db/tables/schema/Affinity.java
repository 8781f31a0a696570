package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.sql.Names;
import com.google.protobuf.ByteString;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** SQLite's type affinities, which convert values as they are stored. */
public enum Affinity {
  INTEGER,
  TEXT,
  BLOB,
  REAL,
  NUMERIC;

  /** The text that SQLite converts to a number. */
  private static final Pattern NUMBER =
      Pattern.compile(
          "[\\t-\\r ]*+[+-]?([0-9]++\\.?[0-9]*+|\\.[0-9]++)([eE][+-]?[0-9]++)?[\\t-\\r ]*+");

  /** Applies SQLite's rules for the affinity of a declared type. */
  public static Affinity fromType(String declaredType) {
    String type = Names.normalize(declaredType);
    if (type.contains("int")) {
      return INTEGER;
    }
    if (type.contains("char") || type.contains("clob") || type.contains("text")) {
      return TEXT;
    }
    if (type.contains("blob") || type.isEmpty()) {
      return BLOB;
    }
    return type.contains("real") || type.contains("floa") || type.contains("doub") ? REAL : NUMERIC;
  }

  /** Returns true only if a column of this affinity returns {@code value} unchanged. */
  public boolean preservesValue(@Nullable Object value) {
    if (value instanceof String text) {
      return this == TEXT || this == BLOB || !canBeNumber(text);
    }
    if (value instanceof Double number) {
      return this == BLOB
          || (this == REAL ? !number.equals(-0.0) : this != TEXT && number != Math.rint(number));
    }
    return !(value instanceof Long) || (this != TEXT && this != REAL);
  }

  /** Returns whether a key column of this affinity can hold {@code value}, and keeps its type. */
  boolean acceptsKey(@Nullable Object value) {
    return switch (this) {
      case INTEGER -> value instanceof Long;
      case TEXT -> value instanceof String;
      case BLOB -> value instanceof ByteString;
      case REAL -> false;
      case NUMERIC ->
          value instanceof String text
              ? text.indexOf(0) < 0 && !NUMBER.matcher(text).matches()
              : value instanceof Long || value instanceof ByteString;
    };
  }

  /** Returns what a column of this affinity stores for {@code valueSql}, which has no affinity. */
  public String toConversionSql(String valueSql) {
    // The comparison with a CAST converts its other operand as a column does.
    String format =
        switch (this) {
          case BLOB -> "%1$s";
          case TEXT -> "iif(%1$s = CAST(%1$s AS TEXT), CAST(%1$s AS TEXT), %1$s)";
          case REAL -> "iif(%1$s = CAST(%1$s AS NUMERIC), CAST(%1$s AS REAL), %1$s)";
          case INTEGER, NUMERIC ->
              "CASE WHEN %1$s = CAST(%1$s + 0 AS INTEGER) THEN CAST(%1$s + 0 AS INTEGER)"
                  + " WHEN %1$s = CAST(%1$s AS REAL) THEN CAST(%1$s AS REAL) ELSE %1$s END";
        };
    return String.format(format, valueSql);
  }

  private static boolean canBeNumber(String text) {
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character > ' ' && "0123456789+-.eE".indexOf(character) < 0) {
        return text.indexOf(0) >= 0;
      }
    }
    return true;
  }
}
