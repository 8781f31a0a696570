package app.dunhollow.db.internal.transfer;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.guard.SqlGuard;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.SchemaStatement;
import app.dunhollow.db.tables.sql.DumpFilter;
import app.dunhollow.db.tables.sql.Token;
import app.dunhollow.db.tables.sql.Tokenizer;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.SqlErrors;
import com.google.protobuf.ByteString;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Loads the rows of a sqlite3 .dump into an empty database, and collects its definitions. It runs
 * only INSERTs of constants, because the file can be an upload.
 */
final class DumpLoader {
  /** A BLOB takes two characters per byte. */
  private static final int MAX_STATEMENT_BYTES = 3 * Limits.MAX_ROW_BYTES;

  private static final String[] CONSTANT_WORDS = {
    "NULL", "TRUE", "FALSE", "CHAR", "REPLACE", "UNISTR"
  };

  private final SqlConnection target;
  private final DumpFilter filter = new DumpFilter();
  private final Map<String, String> definitions = new LinkedHashMap<>();
  private boolean inTransaction;

  /** If set, the rows are skipped, and the importer lists all such definitions. */
  private boolean hasUnsupportedDefinition;

  DumpLoader(SqlConnection target) {
    this.target = target;
  }

  /** Returns the CREATE statements of {@code file}, each by a description of its position. */
  Map<String, String> loadFile(Path file) throws IOException {
    target.setLengthLimit(MAX_STATEMENT_BYTES);
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      ByteArrayOutputStream pending = new ByteArrayOutputStream();
      int lineCount = 0;
      int loadedLineCount = 0;
      int lastVisible = 0;
      for (int next = input.read(); next >= 0; next = input.read()) {
        pending.write(next);
        if (pending.size() > MAX_STATEMENT_BYTES) {
          throw createRefusal(
              loadedLineCount + 1, "the statement has over " + MAX_STATEMENT_BYTES + " bytes");
        }
        lineCount += next == '\n' ? 1 : 0;
        if (next == '\n'
            && lastVisible == ';'
            && Tokenizer.isCompleteScript(Bytes.wrap(pending.toByteArray()).toStringUtf8())) {
          loadLines(pending, loadedLineCount);
          pending.reset();
          loadedLineCount = lineCount;
        }
        lastVisible = next == '\r' || next == ' ' ? lastVisible : next;
      }
      loadLines(pending, loadedLineCount);
    }
    if (inTransaction || definitions.isEmpty()) {
      throw new InvalidRequestException(
          "Nothing was imported, because the dump is incomplete: it lacks "
              + (inTransaction ? "its COMMIT" : "a definition"));
    }
    return definitions;
  }

  private void loadLines(ByteArrayOutputStream lines, int precedingLineCount) {
    ByteString bytes = Bytes.wrap(lines.toByteArray());
    if (!bytes.isValidUtf8()) {
      throw createRefusal(
          precedingLineCount + 1, "the file is not a database, and not valid UTF-8");
    }
    Tokenizer.splitScript(
        bytes.toStringUtf8(),
        (sql, lineNumber) -> {
          try {
            Optional.ofNullable(filter.filterStatement(sql))
                .ifPresent(kept -> loadStatement(kept, precedingLineCount + lineNumber));
          } catch (DunDbException e) {
            DunDbException failure =
                e.getCause() instanceof SQLException cause ? SqlErrors.translate(cause) : e;
            throw failure instanceof StorageException
                ? failure
                : createRefusal(precedingLineCount + lineNumber, failure.getMessage());
          }
        });
  }

  private void loadStatement(String sql, int lineNumber) {
    Tokenizer tokenizer = new Tokenizer(sql);
    Token keyword = tokenizer.readToken();
    if (keyword.matches("INSERT")) {
      checkConstantInsert(tokenizer);
      if (!hasUnsupportedDefinition) {
        target.execute(sql);
      }
    } else if (keyword.matches("CREATE")) {
      definitions.put("line " + lineNumber + ", definition " + (definitions.size() + 1), sql);
      createTable(sql);
    } else if (keyword.matchesAny("BEGIN", "COMMIT", "END")) {
      inTransaction = keyword.matches("BEGIN");
    } else {
      throw new InvalidSqlException(
          "the file is not a database or a complete dump, expected CREATE or INSERT");
    }
  }

  private void createTable(String sql) {
    Definition definition;
    try {
      definition = SchemaStatement.parseMergedDefinition(sql);
    } catch (DunDbException e) {
      hasUnsupportedDefinition = true;
      return;
    }
    if (definition instanceof Definition.Table table) {
      // As for a database file, only the primary key is checked.
      List<Column> columns = table.listOrdinaryColumns();
      for (Column column : columns) {
        SqlGuard.checkIsolatedExpression(column.toDefaultSql());
      }
      columns.replaceAll(Column::withoutConstraints);
      target.execute(
          new Definition.Table(table.name(), columns, table.keyIds(), List.of(), List.of())
              .toSql());
    }
  }

  private static void checkConstantInsert(Tokenizer tokenizer) {
    boolean inValues = false;
    for (Token token = tokenizer.readToken();
        token.type() != Token.Type.END;
        token = tokenizer.readToken()) {
      if (inValues
          ? token.isIdentifier() && !token.matchesAny(CONSTANT_WORDS)
          : token.matchesAny("SELECT", "WITH")) {
        throw new InvalidSqlException(
            "the INSERT has an expression or a clause, expected constant VALUES");
      }
      inValues |= token.matches("VALUES");
    }
  }

  private static InvalidRequestException createRefusal(int lineNumber, String reason) {
    return new InvalidRequestException(
        "Nothing was imported, because of line " + lineNumber + ": " + reason);
  }
}
