package app.dunhollow.db.server.node;

import app.dunhollow.db.error.NotFoundException;
import app.dunhollow.db.server.node.http.Response;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Maps a method and a path to its route. A path segment in braces matches any one segment. */
final class Router {
  /** Serves a request on a worker thread. */
  interface Handler {
    Response handleRequest(ApiRequest request) throws IOException;
  }

  /** Starts to serve a request on a worker thread, and finishes later. */
  interface AsyncHandler {
    CompletableFuture<Response> handleRequest(ApiRequest request) throws IOException;
  }

  record Route(String method, List<String> segments, WorkerPools.Kind pool, AsyncHandler handler) {
    boolean matchesPath(List<String> path) {
      return path.size() == segments.size()
          && IntStream.range(0, path.size())
              .allMatch(
                  index ->
                      segments.get(index).startsWith("{")
                          || segments.get(index).equals(path.get(index)));
    }

    @Override
    public String toString() {
      return method + " /" + String.join("/", segments);
    }
  }

  private final List<Route> routes = new ArrayList<>();

  /** Returns the router of the whole HTTP API. */
  static Router createForApi() {
    Router router = new Router();
    SqlRoutes.addRoutes(router);
    GroupRoutes.addRoutes(router);
    StorageRoutes.addRoutes(router);
    MembershipRoutes.addRoutes(router);
    EventRoutes.addRoutes(router);
    DatabaseFileRoutes.addRoutes(router);
    AttachmentRoutes.addRoutes(router);
    DeviceRoutes.addRoutes(router);
    AccountRoutes.addRoutes(router);
    return router;
  }

  static List<String> splitPath(String path) {
    List<String> segments = List.of(path.split("/", -1));
    return segments.subList(1, segments.size());
  }

  void addRoute(String method, String path, WorkerPools.Kind pool, Handler handler) {
    addAsyncRoute(
        method,
        path,
        pool,
        request -> CompletableFuture.completedFuture(handler.handleRequest(request)));
  }

  void addAsyncRoute(String method, String path, WorkerPools.Kind pool, AsyncHandler handler) {
    routes.add(new Route(method, splitPath(path), pool, handler));
  }

  List<Route> getRoutes() {
    return List.copyOf(routes);
  }

  Route getRoute(String method, List<String> path) {
    for (Route route : routes) {
      if (route.method().equals(method) && route.matchesPath(path)) {
        return route;
      }
    }
    List<Route> similar = routes.stream().filter(route -> route.matchesPath(path)).toList();
    throw new NotFoundException(
        similar.isEmpty()
            ? "Unknown path"
            : "Unknown method " + method + " for this path, expected one of " + similar);
  }
}
