package app.dunhollow.db.server.node.json;

import app.dunhollow.db.Conflict;
import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.InvitationInfo;
import app.dunhollow.db.IssuedInvitation;
import app.dunhollow.db.Member;
import app.dunhollow.db.Peer;
import app.dunhollow.db.QueryResult;
import app.dunhollow.db.Role;
import app.dunhollow.db.Row;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import java.util.Locale;

/**
 * The JSON form of the Java API's values. A record becomes an object with its components in snake
 * case; the mix-in interfaces below rename the exceptions.
 */
public final class JsonOutput {
  public static final String CONTENT_TYPE = "application/json";

  private static final ObjectMapper MAPPER = createMapper();

  private JsonOutput() {}

  public static byte[] toBytes(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns a generator whose {@code writeObject} accepts the values of the Java API. */
  static JsonGenerator createGenerator(OutputStream output) {
    try {
      return MAPPER.createGenerator(output).disable(JsonGenerator.Feature.AUTO_CLOSE_JSON_CONTENT);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ObjectMapper createMapper() {
    SimpleModule module = new SimpleModule();
    addWriter(module, byte[].class, JsonOutput::writeBlob);
    addWriter(module, Double.class, JsonOutput::writeReal);
    addWriter(module, Instant.class, (json, instant) -> json.writeString(instant.toString()));
    addWriter(
        module, Role.class, (json, role) -> json.writeString(role.name().toLowerCase(Locale.ROOT)));
    return new ObjectMapper()
        .registerModule(module)
        .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
        .addMixIn(Row.class, RowMixIn.class)
        .addMixIn(GroupStatus.class, StatusMixIn.class)
        .addMixIn(QueryResult.class, ResultMixIn.class)
        .addMixIn(Member.class, MemberMixIn.class)
        .addMixIn(Peer.class, PeerMixIn.class)
        .addMixIn(Conflict.class, ConflictMixIn.class)
        .addMixIn(InvitationInfo.class, InvitationMixIn.class)
        .addMixIn(IssuedInvitation.class, InvitationMixIn.class);
  }

  private static void writeBlob(JsonGenerator json, byte[] blob) throws IOException {
    json.writeStartObject();
    json.writeBinaryField("base64", blob);
    json.writeEndObject();
  }

  /** JSON has no infinity; like SQLite, write a number that overflows to it. */
  private static void writeReal(JsonGenerator json, double real) throws IOException {
    if (Double.isInfinite(real)) {
      json.writeNumber(real > 0 ? "9e999" : "-9e999");
    } else {
      json.writeNumber(real);
    }
  }

  private static <T> void addWriter(SimpleModule module, Class<T> type, ValueWriter<T> writer) {
    module.addSerializer(
        type,
        new JsonSerializer<T>() {
          @Override
          public void serialize(T value, JsonGenerator json, SerializerProvider provider)
              throws IOException {
            writer.writeValue(json, value);
          }
        });
  }

  private interface ValueWriter<T> {
    void writeValue(JsonGenerator json, T value) throws IOException;
  }

  interface RowMixIn {
    @JsonValue
    List<Object> getValues();
  }

  interface StatusMixIn {
    @JsonProperty("connected_peers")
    int connectedPeerCount();

    @JsonProperty("unreplicated_commits")
    long unreplicatedCommitCount();
  }

  interface ResultMixIn {
    @JsonProperty("changed_rows")
    long changedRowCount();
  }

  interface MemberMixIn {
    @JsonProperty("member_id")
    String id();
  }

  interface PeerMixIn {
    @JsonProperty("machine_id")
    String id();
  }

  interface ConflictMixIn {
    @JsonProperty("conflict_id")
    long id();
  }

  interface InvitationMixIn {
    @JsonProperty("invitation_id")
    String id();

    @JsonProperty("invitation")
    String text();
  }
}
