package app.dunhollow.db.server.node;

import static app.dunhollow.db.server.node.WorkerPools.Kind.QUERY;
import static app.dunhollow.db.server.node.WorkerPools.Kind.STATUS;
import static app.dunhollow.db.server.node.WorkerPools.Kind.WRITE;

import app.dunhollow.db.server.node.http.Response;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Routes that concern no single group. */
final class DeviceRoutes {
  record DeviceBody(String deviceId, List<String> addresses) {}

  private DeviceRoutes() {}

  static void addRoutes(Router router) {
    router.addRoute("GET", "/v1/device", STATUS, DeviceRoutes::describeDevice);
    router.addRoute("PUT", "/v1/device/mode", STATUS, DeviceRoutes::setMode);
    router.addAsyncRoute("POST", "/v1/device/sync", STATUS, DeviceRoutes::syncOnce);
    router.addRoute("POST", "/v1/device/network-change", STATUS, DeviceRoutes::reportNetworkChange);
    router.addRoute("PUT", "/v1/push-token", WRITE, DeviceRoutes::setPushToken);
    router.addRoute("DELETE", "/v1/push-token", WRITE, DeviceRoutes::deletePushToken);
    router.addRoute("POST", "/v1/qr-code", QUERY, DeviceRoutes::encodeQrCode);
  }

  private static Response describeDevice(ApiRequest request) {
    return Responses.createOk(
        new DeviceBody(request.device().getId(), request.device().getAddresses()));
  }

  private static Response setMode(ApiRequest request) {
    request.device().setForeground(!request.parseBody("background").getFlag("background"));
    return Response.ofNoContent();
  }

  private static CompletableFuture<Response> syncOnce(ApiRequest request) {
    return request
        .device()
        .syncOnceAsync(
            Duration.ofMillis(request.parseBody("timeout_ms").getPositiveInt("timeout_ms")))
        .thenApply(synced -> Responses.createOk(Map.of("synced", synced)));
  }

  private static Response reportNetworkChange(ApiRequest request) {
    request.device().notifyNetworkChanged();
    return Response.ofNoContent();
  }

  private static Response setPushToken(ApiRequest request) {
    request.device().setPushToken(request.parseBody("token").getString("token"));
    return Response.ofNoContent();
  }

  private static Response deletePushToken(ApiRequest request) {
    request.device().deletePushToken();
    return Response.ofNoContent();
  }

  private static Response encodeQrCode(ApiRequest request) {
    return Responses.createOk(
        Map.of("rows", QrCodes.encodeRows(request.parseBody("text").getString("text"))));
  }
}
