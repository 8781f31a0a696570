package app.dunhollow.db.rig.sqlbench;

import app.dunhollow.db.rig.cluster.DeviceClient;
import app.dunhollow.db.server.node.ApiServer;
import app.dunhollow.db.server.node.ApiToken;
import com.fasterxml.jackson.databind.JsonNode;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A group behind the HTTP API on loopback. Its times include the client and its JSON. */
final class HttpTarget extends JavaTarget {
  private final ApiServer server;
  private final DeviceClient client;

  HttpTarget(Path directory) {
    super(directory);
    ApiToken token = ApiToken.generate();
    server =
        new ApiServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            token,
            Map.of("", getDevice()));
    client = new DeviceClient("http://" + server.getAddress(), token.getSecret());
  }

  @Override
  public void writeRows(String sql, List<Object[]> parameterRows) {
    client
        .execute(
            getGroup().getId(),
            parameterRows.stream().map(row -> DeviceClient.Statement.of(sql, row)).toList())
        .requireSuccess();
  }

  @Override
  public List<Object> queryValues(String sql, Object... parameters) {
    List<Object> values = new ArrayList<>();
    for (JsonNode row : client.queryRows(getGroup().getId(), sql, parameters)) {
      row.forEach(value -> values.add(value.isNumber() ? value.asLong() : value.asText()));
    }
    return values;
  }

  @Override
  public void close() {
    server.close();
    super.close();
  }
}
