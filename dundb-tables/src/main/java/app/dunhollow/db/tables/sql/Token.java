package app.dunhollow.db.tables.sql;

/**
 * One token of SQL text.
 *
 * @param value the text without quotes
 * @param start the offset of the first character in the source
 * @param end the offset after the last character
 */
public record Token(Type type, String value, int start, int end) {
  /** The lexical classes that DunDB has to tell apart. */
  public enum Type {
    WORD,
    QUOTED_NAME,
    STRING,
    LITERAL,
    PARAMETER,
    SYMBOL,
    UNTERMINATED,
    END
  }

  /** Returns whether this is the upper-case keyword or the symbol {@code text}. */
  public boolean matches(String text) {
    return (type == Type.WORD || type == Type.SYMBOL)
        && value.equalsIgnoreCase(text)
        && Names.normalize(value).equals(Names.normalize(text));
  }

  public boolean matchesAny(String... texts) {
    for (String text : texts) {
      if (matches(text)) {
        return true;
      }
    }
    return false;
  }

  public boolean isIdentifier() {
    return type == Type.WORD || type == Type.QUOTED_NAME;
  }
}
