package app.dunhollow.db.rig.dataset;

import app.dunhollow.db.rig.dataset.DatasetTable.Column;
import app.dunhollow.db.rig.dataset.RowOperation.Kind;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A history in a JSON Lines file, so that DunDB and other systems can be measured on the same data.
 *
 * <pre>
 * {"type":"schema","tables":[{"name":"tasks","columns":[{"name":"title","type":"text"}]}]}
 * {"type":"insert","table":"tasks","id":"1","values":{"title":"Sweep"}}
 * {"type":"update","table":"tasks","id":"1","values":{"title":"Mop"}}
 * {"type":"delete","table":"tasks","id":"1"}
 * </pre>
 *
 * <p>Column types are the names of {@link ColumnType} in lower case. A commit is a run of
 * consecutive operations of one table. A malformed line causes an {@link IllegalArgumentException}.
 */
public final class JsonLinesDataset implements Dataset {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final Path file;
  private final Map<String, DatasetTable> tablesByName = new LinkedHashMap<>();

  /** Reads the schema from the first line of {@code file}. */
  public JsonLinesDataset(Path file) throws IOException {
    this.file = file;
    try (BufferedReader reader = Files.newBufferedReader(file)) {
      String line = Objects.requireNonNullElse(reader.readLine(), "");
      parseLine(line, 1, JsonLinesDataset::parseTables)
          .forEach(table -> tablesByName.put(table.name(), table));
    }
  }

  @Override
  public List<DatasetTable> getTables() {
    return List.copyOf(tablesByName.values());
  }

  @Override
  public void forEachCommit(Consumer<List<RowOperation>> visitor) {
    Map<String, List<RowOperation>> openCommits = new LinkedHashMap<>();
    forEachOperation(
        operation -> {
          String tableName = operation.table().name();
          List<RowOperation> commit =
              openCommits.computeIfAbsent(tableName, key -> new ArrayList<>());
          commit.add(operation);
          if (commit.size() == MAX_OPERATIONS_PER_COMMIT) {
            openCommits.remove(tableName);
            visitor.accept(commit);
          }
        });
    openCommits.values().forEach(visitor);
  }

  /** Holds all live rows in memory. */
  @Override
  public void forEachLiveRow(BiConsumer<DatasetTable, List<@Nullable Object>> visitor) {
    Map<DatasetTable, Map<String, RowOperation>> rowsByTable = new LinkedHashMap<>();
    forEachOperation(
        operation -> {
          Map<String, RowOperation> rows =
              rowsByTable.computeIfAbsent(operation.table(), key -> new LinkedHashMap<>());
          switch (operation.kind()) {
            case INSERT -> rows.put(operation.id(), operation);
            case DELETE -> rows.remove(operation.id());
            case UPDATE -> {
              RowOperation row = rows.get(operation.id());
              if (row != null) {
                row.values().putAll(operation.values());
              }
            }
          }
        });
    rowsByTable.forEach(
        (table, rows) -> rows.values().forEach(row -> visitor.accept(table, row.getParams())));
  }

  private void forEachOperation(Consumer<RowOperation> visitor) {
    try (BufferedReader reader = Files.newBufferedReader(file)) {
      long lineNumber = 0;
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        if (++lineNumber > 1 && !line.isBlank()) {
          visitor.accept(parseLine(line, lineNumber, this::parseOperation));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read dataset " + file, e);
    }
  }

  private <T> T parseLine(String line, long lineNumber, Function<JsonNode, T> parser) {
    try {
      return parser.apply(MAPPER.readTree(line));
    } catch (JsonProcessingException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "Invalid dataset " + file + ", line " + lineNumber + ": " + e.getMessage(), e);
    }
  }

  private static List<DatasetTable> parseTables(JsonNode schema) {
    List<DatasetTable> tables = new ArrayList<>();
    for (JsonNode table : schema.required("tables")) {
      List<Column> columns = new ArrayList<>();
      for (JsonNode column : table.required("columns")) {
        columns.add(
            new Column(column.required("name").asText(), parseType(ColumnType.class, column)));
      }
      tables.add(new DatasetTable(table.required("name").asText(), columns));
    }
    return tables;
  }

  private RowOperation parseOperation(JsonNode operation) {
    Kind kind = parseType(Kind.class, operation);
    DatasetTable table = tablesByName.get(operation.required("table").asText());
    if (table == null) {
      throw new IllegalArgumentException("Unknown table " + operation.get("table"));
    }
    Map<Column, @Nullable Object> values = new LinkedHashMap<>();
    for (Column column : table.columns()) {
      if (kind == Kind.INSERT || operation.path("values").has(column.name())) {
        JsonNode value = operation.path("values").required(column.name());
        values.put(column, parseValue(column, value));
      }
    }
    return new RowOperation(kind, table, operation.required("id").asText(), values, 0);
  }

  private static Object parseValue(Column column, JsonNode value) {
    Object parsed =
        switch (column.type()) {
          case TEXT -> value.textValue();
          case REAL -> value.isNumber() ? value.doubleValue() : null;
          case BOOLEAN -> value.isBoolean() ? value.asLong() : null;
          case INTEGER, TIMESTAMP -> value.isInt() || value.isLong() ? value.asLong() : null;
        };
    if (parsed == null) {
      throw new IllegalArgumentException(
          "Column %s has a %s value, expected %s"
              .formatted(column.name(), value.getNodeType(), column.type()));
    }
    return parsed;
  }

  private static <T extends Enum<T>> T parseType(Class<T> type, JsonNode node) {
    return Enum.valueOf(type, node.required("type").asText().toUpperCase(Locale.ROOT));
  }
}
