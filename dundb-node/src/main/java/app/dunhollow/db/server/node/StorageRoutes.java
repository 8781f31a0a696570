package app.dunhollow.db.server.node;

import static app.dunhollow.db.server.node.ApiRequest.GROUP_PATH;
import static app.dunhollow.db.server.node.WorkerPools.Kind.WRITE;

import app.dunhollow.db.server.node.http.Response;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;

/** Routes for the size of a group, and the erasure of its deleted values. */
final class StorageRoutes {
  private StorageRoutes() {}

  static void addRoutes(Router router) {
    router.addRoute("GET", GROUP_PATH + "/storage", WRITE, StorageRoutes::getStorage);
    router.addRoute("PUT", GROUP_PATH + "/retention", WRITE, StorageRoutes::setRetention);
    router.addRoute("POST", GROUP_PATH + "/purge", WRITE, StorageRoutes::purgeGroup);
  }

  private static Response getStorage(ApiRequest request) {
    return Responses.createOk(request.getGroup().getStorage());
  }

  private static Response setRetention(ApiRequest request) {
    int seconds = request.parseBody("retention_seconds").getPositiveInt("retention_seconds");
    request.getGroup().setRetention(Duration.ofSeconds(seconds));
    return Responses.createOk(Map.of("retention_seconds", seconds));
  }

  private static Response purgeGroup(ApiRequest request) {
    Instant requestedAt = Instant.ofEpochMilli(System.currentTimeMillis());
    request.getGroup().purge();
    return Responses.createJson(HttpResponseStatus.ACCEPTED, Map.of("requested_at", requestedAt));
  }
}
