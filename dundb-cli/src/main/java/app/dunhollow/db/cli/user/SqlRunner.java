package app.dunhollow.db.cli.user;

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
  private @Nullable List<String> openTransaction;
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
    List<String> statements = SqlStatement.splitScript(script);
    List<StatementType> types = statements.stream().map(StatementType::classify).toList();
    boolean controlsTransactions =
        !Collections.disjoint(
            Set.of(StatementType.BEGIN, StatementType.COMMIT, StatementType.ROLLBACK), types);
    boolean mayWrite = types.stream().anyMatch(type -> type != StatementType.QUERY);
    if (statements.size() > 1 && mayWrite && !controlsTransactions && openTransaction == null) {
      executeTransaction(statements);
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

  private void runStatement(String sql, StatementType type) throws IOException {
    List<String> transaction = openTransaction;
    if (type == StatementType.BEGIN) {
      if (transaction != null) {
        throw new InvalidSqlException("BEGIN inside a transaction");
      }
      openTransaction = new ArrayList<>();
    } else if (type == StatementType.COMMIT || type == StatementType.ROLLBACK) {
      if (transaction == null) {
        throw new InvalidSqlException(type + " without BEGIN");
      }
      openTransaction = null;
      if (type == StatementType.COMMIT && !transaction.isEmpty()) {
        executeTransaction(transaction);
      }
    } else if (transaction != null) {
      transaction.add(sql);
    } else if (type == StatementType.WRITE) {
      executeTransaction(List.of(sql));
    } else {
      runQuery(sql, type);
    }
  }

  private void runQuery(String sql, StatementType type) throws IOException {
    InputStream result;
    try {
      result =
          session.openResponse(
              "POST", ApiClient.getGroupPath(groupId, "query"), Map.of("sql", sql));
    } catch (ApiException e) {
      if (type == StatementType.QUERY || !e.hasCode(ErrorCode.INVALID_SQL)) {
        throw e;
      }
      executeTransaction(List.of(sql));
      return;
    }
    printer.printResponse(result);
  }

  private void executeTransaction(List<String> statements) throws IOException {
    Object body = Map.of("statements", statements.stream().map(sql -> Map.of("sql", sql)).toList());
    InputStream acknowledgement =
        session.openResponse("POST", ApiClient.getGroupPath(groupId, "execute"), body);
    committed = true;
    printer.printResponse(acknowledgement);
  }
}
