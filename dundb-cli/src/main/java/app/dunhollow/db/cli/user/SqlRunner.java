package app.dunhollow.db.cli.user;

import app.dunhollow.db.ScriptStatement;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.error.ErrorCode;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.server.command.TextInput;
import app.dunhollow.db.server.node.ApiClient;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs SQL scripts on one group. The statements between BEGIN and COMMIT are sent together at the
 * COMMIT, so an open transaction never blocks the group's sync.
 */
final class SqlRunner {
  private final DeviceSession session;
  private final String groupId;
  private final ResultPrinter printer;
  private @Nullable List<ScriptStatement> openTransaction;
  private boolean committed;

  SqlRunner(DeviceSession session, String groupId, ResultPrinter printer) {
    this.session = session;
    this.groupId = groupId;
    this.printer = printer;
  }

  /** Reads a SQL file. An empty one is an error, because a failed export leaves such a file. */
  static String readScript(Path file) throws IOException {
    String script = TextInput.readFile(file);
    if (SqlStatement.splitScript(script).isEmpty()) {
      throw new InvalidSqlException("File " + file + " has no statement outside of comments");
    }
    return script;
  }

  boolean hasCommitted() {
    return committed;
  }

  boolean hasOpenTransaction() {
    return openTransaction != null;
  }

  /** Runs {@code script}, as one transaction unless it has its own transaction statements. */
  void runScript(String script) throws IOException {
    List<ScriptStatement> statements = ScriptStatement.parseScript(script);
    List<StatementType> types = statements.stream().map(StatementType::classify).toList();
    boolean controlsTransactions =
        !Collections.disjoint(
            Set.of(StatementType.BEGIN, StatementType.COMMIT, StatementType.ROLLBACK), types);
    boolean mayWrite = types.stream().anyMatch(type -> type != StatementType.QUERY);
    if (statements.size() > 1 && !controlsTransactions && openTransaction == null) {
      if (mayWrite) {
        executeTransaction(statements);
      } else {
        printer.printQueryResults(sendTransaction(statements));
      }
      return;
    }
    for (int index = 0; index < statements.size(); index++) {
      runStatement(statements.get(index), types.get(index));
    }
  }

  /** Prints the group's {@code tables} or its {@code schema}, with {@code suffix} after each. */
  void printCatalog(String resource, String suffix) throws IOException {
    for (JsonNode element :
        session
            .sendRequest("GET", ApiClient.getGroupPath(groupId, resource), null)
            .path(resource)) {
      printer.printText(element.asText() + suffix);
    }
  }

  private void runStatement(ScriptStatement statement, StatementType type) throws IOException {
    List<ScriptStatement> transaction = openTransaction;
    if (type == StatementType.BEGIN) {
      if (transaction != null) {
        throw new InvalidSqlException(
            "line " + statement.lineNumber() + ": BEGIN inside a transaction");
      }
      openTransaction = new ArrayList<>();
    } else if (type == StatementType.COMMIT || type == StatementType.ROLLBACK) {
      if (transaction == null) {
        throw new InvalidSqlException(
            "line " + statement.lineNumber() + ": " + type + " without BEGIN");
      }
      openTransaction = null;
      if (type == StatementType.COMMIT && !transaction.isEmpty()) {
        executeTransaction(transaction);
      }
    } else if (transaction != null) {
      transaction.add(statement);
    } else if (type == StatementType.WRITE) {
      executeTransaction(List.of(statement));
    } else {
      runQuery(statement, type);
    }
  }

  private void runQuery(ScriptStatement statement, StatementType type) throws IOException {
    InputStream result;
    try {
      result =
          session.openResponse(
              "POST", ApiClient.getGroupPath(groupId, "query"), Map.of("sql", statement.sql()));
    } catch (ApiException e) {
      if (type == StatementType.QUERY || !e.hasCode(ErrorCode.INVALID_SQL)) {
        throw e.withLineNumber(List.of(statement));
      }
      executeTransaction(List.of(statement));
      return;
    }
    printer.printResponse(result);
  }

  private void executeTransaction(List<ScriptStatement> statements) throws IOException {
    InputStream acknowledgement = sendTransaction(statements);
    committed = true;
    printer.printResponse(acknowledgement);
  }

  private InputStream sendTransaction(List<ScriptStatement> statements) throws IOException {
    Object body =
        Map.of(
            "statements",
            statements.stream().map(statement -> Map.of("sql", statement.sql())).toList());
    try {
      return session.openResponse("POST", ApiClient.getGroupPath(groupId, "execute"), body);
    } catch (ApiException e) {
      throw e.withLineNumber(statements);
    }
  }
}
