package app.dunhollow.db.tables.sql;

import org.jspecify.annotations.Nullable;

/** Tells the semicolon that ends a statement from those inside the body of a trigger. */
final class StatementBoundary {
  private int tokenCount;
  private boolean inTrigger;
  private @Nullable Token previous;

  /** Takes the next token of a script, and returns whether it ends a statement. */
  boolean addToken(Token token) {
    if (((tokenCount == 1 && follows("CREATE")) || (tokenCount == 2 && follows("LOCAL")))
        && token.matches("TRIGGER")) {
      inTrigger = true;
    } else if (inTrigger && follows(";") && token.matches("END")) {
      inTrigger = false;
    }
    boolean ends = !inTrigger && token.matches(";");
    tokenCount = ends ? 0 : tokenCount + 1;
    previous = token;
    return ends;
  }

  private boolean follows(String text) {
    return previous != null && previous.matches(text);
  }
}
