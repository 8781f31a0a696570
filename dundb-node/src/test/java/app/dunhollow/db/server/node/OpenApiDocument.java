package app.dunhollow.db.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks exchanges against {@code docs/openapi.yaml}. An undocumented field is an error. */
final class OpenApiDocument {
  private static final SchemaRegistry REGISTRY =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
  private static final String JSON_SCHEMA = "/content/application~1json/schema";

  private final Map<String, JsonNode> operations = new TreeMap<>();
  private final JsonNode components;

  OpenApiDocument() throws IOException {
    String text = Files.readString(Path.of("../docs/openapi.yaml"));
    JsonNode document =
        new YAMLMapper().readTree(text.replace("#/components/schemas/", "#/$defs/"));
    document
        .findParents("properties")
        .forEach(schema -> ((ObjectNode) schema).put("additionalProperties", false));
    components = document.path("components");
    for (Map.Entry<String, JsonNode> path : document.path("paths").properties()) {
      for (Map.Entry<String, JsonNode> method : path.getValue().properties()) {
        if (method.getValue().has("operationId")) {
          operations.put(
              method.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey(), method.getValue());
        }
      }
    }
  }

  /** Returns each operation as "METHOD /path". */
  Set<String> getOperationNames() {
    return operations.keySet();
  }

  void checkSuccess(
      String operationName, @Nullable JsonNode request, int statusCode, JsonNode response) {
    JsonNode operation = operations.get(operationName);
    JsonNode documented = operation.at("/responses/" + statusCode);
    assertThat(documented.isObject())
        .as("%s documents %d: %s", operationName, statusCode, response)
        .isTrue();
    checkBody(operation.at("/requestBody" + JSON_SCHEMA), request);
    checkBody(documented.at(JSON_SCHEMA), response.isMissingNode() ? null : response);
  }

  void checkError(JsonNode response) {
    checkBody(components.at("/responses/Error" + JSON_SCHEMA), response);
  }

  private void checkBody(JsonNode schema, @Nullable JsonNode body) {
    assertThat(body == null)
        .as("absence of body %s for schema %s", body, schema)
        .isEqualTo(schema.isMissingNode());
    if (body != null) {
      ObjectNode root = schema.deepCopy();
      root.set("$defs", components.path("schemas"));
      assertThat(REGISTRY.getSchema(root).validate(body)).as("violations in %s", body).isEmpty();
    }
  }
}
