package app.dunhollow.db.cli.user;

import static java.nio.charset.StandardCharsets.UTF_8;

import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.cli.TerminalText;
import app.dunhollow.db.error.ErrorCode;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.server.command.TextInput;
import app.dunhollow.db.server.node.ApiClient;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs SQL scripts on one group and prints their results. The statements between BEGIN and COMMIT
 * are sent together at the COMMIT, so an open transaction never blocks the group's sync.
 */
final class SqlRunner {
  private final DeviceSession session;
  private final String groupId;
  private final PrintWriter output;
  private final boolean json;
  private @Nullable List<String> openTransaction;
  private boolean committed;

  SqlRunner(DeviceSession session, String groupId, PrintWriter output, boolean json) {
    this.session = session;
    this.groupId = groupId;
    this.output = output;
    this.json = json;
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
      (element.asText() + suffix)
          .lines()
          .map(TerminalText::escapeControls)
          .forEach(output::println);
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
    printResponse(result);
  }

  private void executeTransaction(List<String> statements) throws IOException {
    Object body = Map.of("statements", statements.stream().map(sql -> Map.of("sql", sql)).toList());
    InputStream acknowledgement =
        session.openResponse("POST", ApiClient.getGroupPath(groupId, "execute"), body);
    committed = true;
    printResponse(acknowledgement);
  }

  private void printResponse(InputStream response) throws IOException {
    try (response) {
      if (json) {
        new InputStreamReader(response, UTF_8).transferTo(output);
        output.println();
      } else {
        printTables(DeviceSession.JSON.createParser(response));
      }
    }
  }

  /** Prints every result in a response to a query or a transaction, one row at a time. */
  private void printTables(JsonParser parser) throws IOException {
    List<String> columns = List.of();
    while (parser.nextToken() != null) {
      String field = parser.currentToken().isStructStart() ? parser.currentName() : null;
      if ("columns".equals(field)) {
        columns = readValues(parser);
      } else if ("rows".equals(field) && !columns.isEmpty()) {
        TablePrinter table = new TablePrinter(output, columns);
        while (parser.nextToken() == JsonToken.START_ARRAY) {
          table.addRow(readValues(parser));
        }
        table.flushRows();
      } else if ("error".equals(field)) {
        throw new ApiException(parser.readValueAs(JsonNode.class));
      }
    }
  }

  private static List<String> readValues(JsonParser parser) throws IOException {
    List<String> values = new ArrayList<>();
    for (JsonNode value : parser.readValueAs(JsonNode.class)) {
      values.add(
          value.isObject()
              ? "x'" + HexFormat.of().formatHex(value.path("base64").binaryValue()) + "'"
              : value.asText("NULL"));
    }
    return values;
  }
}
