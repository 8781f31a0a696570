package app.dunhollow.db.server.node.json;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.LimitExceededException;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A JSON object of a request. Every mismatch throws an {@link InvalidRequestException} that names
 * the field and never quotes its value.
 */
public final class JsonObject {
  /** Bounds the heap of a parsed body, which its size in bytes does not. */
  public static final int MAX_TOKEN_COUNT = 2_000_000;

  /** Holds the largest row in Base64. */
  private static final int MAX_STRING_LENGTH = 12_000_000;

  private static final ObjectMapper MAPPER =
      new ObjectMapper(
              JsonFactory.builder()
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxTokenCount(MAX_TOKEN_COUNT)
                          .maxStringLength(MAX_STRING_LENGTH)
                          .maxNameLength(100)
                          .maxNestingDepth(100)
                          .build())
                  .build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private final String pathPrefix;
  private final Map<?, ?> fields;

  private JsonObject(String pathPrefix, Map<?, ?> fields, List<String> allowedNames) {
    this.pathPrefix = pathPrefix;
    this.fields = fields;
    for (Object name : fields.keySet()) {
      if (!allowedNames.contains(name)) {
        throw new InvalidRequestException(
            "Unknown field " + pathPrefix + name + ", expected one of " + allowedNames);
      }
    }
  }

  /** Parses a request body. An empty body counts as an empty object. */
  public static JsonObject parse(InputStream body, String... allowedNames) {
    try (JsonParser parser = MAPPER.createParser(body)) {
      JsonToken first = parser.nextToken();
      if (first != null && first != JsonToken.START_OBJECT) {
        throw new InvalidRequestException("The request body is not a JSON object");
      }
      Map<?, ?> fields = first == null ? Map.of() : MAPPER.readValue(parser, Map.class);
      return new JsonObject("", fields, List.of(allowedNames));
    } catch (JsonProcessingException e) {
      throw createParseFailure(e);
    } catch (IOException e) {
      throw new InvalidRequestException("The request body is not JSON in UTF-8");
    }
  }

  /** Returns whether the field is present and not null. */
  public boolean hasField(String name) {
    return fields.get(name) != null;
  }

  public String getString(String name) {
    return castValue(name, fields.get(name), String.class, "a string");
  }

  /** Returns a boolean field, or false if it is absent. */
  public boolean getFlag(String name) {
    return hasField(name) && castValue(name, fields.get(name), Boolean.class, "true or false");
  }

  public int getPositiveInt(String name) {
    if (fields.get(name) instanceof Integer value && value > 0) {
      return value;
    }
    throw createFieldFailure(name, fields.get(name), "an integer from 1 to " + Integer.MAX_VALUE);
  }

  /** Returns the constant of {@code type} that the field names, in any letter case. */
  public <E extends Enum<E>> E getEnum(String name, Class<E> type) {
    for (E constant : type.getEnumConstants()) {
      if (fields.get(name) instanceof String text && constant.name().equalsIgnoreCase(text)) {
        return constant;
      }
    }
    String choices = Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT);
    throw createFieldFailure(name, fields.get(name), "one of " + choices);
  }

  public List<String> getStrings(String name) {
    return mapArray(name, (path, element) -> castValue(path, element, String.class, "a string"));
  }

  /** Returns an array of SQL values. */
  public List<@Nullable Object> getValues(String name) {
    return this.<@Nullable Object>mapArray(name, this::toSqlValue);
  }

  /** Returns the statement in the fields {@code sql} and {@code params}. */
  public SqlStatement toStatement() {
    return new SqlStatement(getString("sql"), hasField("params") ? getValues("params") : List.of());
  }

  public List<SqlStatement> getStatements(String name) {
    return mapArray(
        name, (path, element) -> toObject(path, element, "sql", "params").toStatement());
  }

  private interface ElementMapper<T extends @Nullable Object> {
    @Nullable T mapElement(String path, @Nullable Object element);
  }

  private <T extends @Nullable Object> List<T> mapArray(String name, ElementMapper<T> mapper) {
    List<?> elements = castValue(name, fields.get(name), List.class, "an array");
    List<T> results = new ArrayList<>(elements.size());
    for (Object element : elements) {
      results.add(mapper.mapElement(name + "[" + results.size() + "]", element));
    }
    return results;
  }

  private JsonObject toObject(String path, @Nullable Object value, String... allowedNames) {
    return new JsonObject(
        pathPrefix + path + ".",
        castValue(path, value, Map.class, "an object"),
        List.of(allowedNames));
  }

  private @Nullable Object toSqlValue(String path, @Nullable Object value) {
    if (value instanceof Map) {
      try {
        return Base64.getDecoder().decode(toObject(path, value, "base64").getString("base64"));
      } catch (IllegalArgumentException e) {
        throw createFieldFailure(path + ".base64", value, "standard Base64");
      }
    }
    if (value instanceof List || value instanceof BigInteger) {
      throw createFieldFailure(
          path,
          value,
          "null, a 64-bit integer, a floating-point number, a boolean, a string or {\"base64\": ...}");
    }
    return value instanceof Integer number ? (Object) number.longValue() : value;
  }

  private <T> T castValue(String path, @Nullable Object value, Class<T> type, String expected) {
    if (!type.isInstance(value)) {
      throw createFieldFailure(path, value, expected);
    }
    return requireNonNull(type.cast(value));
  }

  private InvalidRequestException createFieldFailure(
      String path, @Nullable Object value, String expected) {
    return new InvalidRequestException(
        "Field %s%s is %s, expected %s"
            .formatted(pathPrefix, path, value == null ? "missing" : "invalid", expected));
  }

  /** Omits Jackson's message for a syntax error, because it can quote a row value or a secret. */
  private static DunDbException createParseFailure(JsonProcessingException failure) {
    if (failure.getCause() instanceof JsonProcessingException cause) {
      return createParseFailure(cause);
    }
    String detail = failure.getOriginalMessage();
    if (failure instanceof StreamConstraintsException) {
      return new LimitExceededException("Request body: " + detail.replaceFirst(", from `.*`", ""));
    }
    JsonLocation location = Objects.requireNonNullElse(failure.getLocation(), JsonLocation.NA);
    return new InvalidRequestException(
        "Malformed JSON at line %d, column %d; expected one object in UTF-8, with no duplicate field, comment or trailing comma"
            .formatted(location.getLineNr(), location.getColumnNr()));
  }
}
