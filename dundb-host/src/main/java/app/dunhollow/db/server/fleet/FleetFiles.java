package app.dunhollow.db.server.fleet;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;

/**
 * Reads and writes the JSON files of a fleet, which only their owner can access. A missing or
 * invalid file causes an {@link InvalidRequestException} that quotes no secret.
 */
public final class FleetFiles {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final String KEY_FORMAT = "dundb-key 1";
  private static final String HOST_LIST_FORMAT = "dundb-fleet 1";
  private static final String CREDENTIAL_FORMAT = "dundb-client 1";

  private FleetFiles() {}

  /** Reads {@code operator.key} or a host's key. */
  public static Identity readKey(Path file) {
    return readDocument(
        file,
        KEY_FORMAT,
        document -> new Identity(Bytes.decodeText(document.required("secret_key").asText())),
        FleetFiles::encodeKey);
  }

  public static void writeKey(Path file, Identity key) throws IOException {
    writeDocument(file, encodeKey(key));
  }

  /** Reads {@code fleet.json} and verifies its signature. */
  public static HostList readHostList(Path file) {
    return readDocument(
        file,
        HOST_LIST_FORMAT,
        document -> HostList.parse(Bytes.decodeText(document.required("host_list").asText())),
        FleetFiles::encodeHostList);
  }

  public static void writeHostList(Path file, HostList hostList) throws IOException {
    writeDocument(file, encodeHostList(hostList));
  }

  /** Reads {@code client.json} and verifies its signatures. */
  public static FleetCredential readCredential(Path file) {
    return readDocument(
        file,
        CREDENTIAL_FORMAT,
        document -> FleetCredential.parse(document.required("credential").asText()),
        FleetFiles::encodeCredential);
  }

  public static void writeCredential(Path file, FleetCredential credential) throws IOException {
    writeDocument(file, encodeCredential(credential));
  }

  private static ObjectNode encodeKey(Identity key) {
    return MAPPER
        .createObjectNode()
        .put("format", KEY_FORMAT)
        .put("machine_id", key.getId().toString())
        .put("secret_key", Bytes.encodeText(key.getSeed()));
  }

  private static ObjectNode encodeHostList(HostList hostList) {
    return describeHostList(HOST_LIST_FORMAT, hostList)
        .put("host_list", Bytes.encodeText(hostList.toByteString()));
  }

  /** Describes the list without its zones, which is what nodes of the previous release expect. */
  private static ObjectNode encodeCredential(FleetCredential credential) {
    return describeHostList(
            CREDENTIAL_FORMAT, HostList.fromTrustedDocument(credential.getHostList().toDocument()))
        .put("credential", credential.encode());
  }

  /** Returns a readable copy of the signed content. */
  private static ObjectNode describeHostList(String format, HostList hostList) {
    ObjectNode document =
        MAPPER
            .createObjectNode()
            .put("format", format)
            .put("operator", hostList.getOperator().toString())
            .put("version", hostList.getVersion());
    ObjectNode hosts = document.putObject("hosts");
    for (FleetHost host : hostList.getHosts()) {
      ObjectNode entry =
          hosts.putObject(host.stableId()).put("machine_id", host.endpoint().id().toString());
      entry.set("addresses", encodeAddresses(host.endpoint().addresses()));
      if (hostList.hasZones()) {
        entry.put("zone", host.zone());
      }
    }
    return document.set("relays", encodeAddresses(hostList.getRelays()));
  }

  private static JsonNode encodeAddresses(List<Address> addresses) {
    return MAPPER.valueToTree(addresses.stream().map(Address::uri).toList());
  }

  private static void writeDocument(Path file, JsonNode document) throws IOException {
    PrivateFiles.writeAtomically(
        file, (document.toPrettyString() + "\n").getBytes(StandardCharsets.UTF_8));
  }

  private static <T> T readDocument(
      Path file,
      String expectedFormat,
      Function<JsonNode, T> decoder,
      Function<T, JsonNode> encoder) {
    try {
      JsonNode document = MAPPER.readTree(file.toFile());
      String format = document.path("format").asText();
      if (!format.equals(expectedFormat)) {
        throw new IllegalArgumentException(
            "format is \"" + format + "\", expected \"" + expectedFormat + "\"");
      }
      T value = decoder.apply(document);
      if (!MAPPER.readTree(encoder.apply(value).toString()).equals(document)) {
        throw new IllegalArgumentException(
            "its readable fields differ from its encoded content; only `dundb fleet` may change it");
      }
      return value;
    } catch (JsonProcessingException e) {
      // The parser's message may quote a secret key.
      throw new InvalidRequestException("Invalid file " + file + ": malformed JSON");
    } catch (IOException e) {
      throw new InvalidRequestException("Cannot read " + file + ": " + e.getMessage(), e);
    } catch (IllegalArgumentException e) {
      throw new InvalidRequestException("Invalid file " + file + ": " + e.getMessage(), e);
    }
  }
}
