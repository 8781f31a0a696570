package app.dunhollow.db.cli.user;

import static java.nio.charset.StandardCharsets.UTF_8;

import app.dunhollow.db.cli.TerminalText;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Prints the responses to queries and transactions, as tables or as JSON, in bounded memory. */
record ResultPrinter(PrintWriter output, boolean json) {
  void printText(String text) {
    TerminalText.printLines(text, output);
  }

  /** Prints and closes {@code response}. */
  void printResponse(InputStream response) throws IOException {
    try (response) {
      if (json) {
        new InputStreamReader(response, UTF_8).transferTo(output);
        output.println();
      } else {
        printTables(Json.MAPPER.createParser(response));
      }
    }
  }

  /** Prints the results of a transaction of queries like separate responses, and closes it. */
  void printQueryResults(InputStream response) throws IOException {
    if (!json) {
      printResponse(response);
      return;
    }
    try (response) {
      for (JsonNode result : Json.MAPPER.readTree(response).path("results")) {
        output.println(((ObjectNode) result).retain("columns", "rows"));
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
