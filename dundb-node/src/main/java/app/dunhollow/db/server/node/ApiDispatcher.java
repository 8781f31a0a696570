package app.dunhollow.db.server.node;

import app.dunhollow.db.Device;
import app.dunhollow.db.core.runtime.Futures;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.NotFoundException;
import app.dunhollow.db.error.NotYetSyncedException;
import app.dunhollow.db.server.node.http.RequestHandler;
import app.dunhollow.db.server.node.http.Response;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Authenticates each request, selects its device and route, and runs it on a worker thread. */
final class ApiDispatcher implements RequestHandler {
  private static final String VERSION_PREFIX = "/v1/";

  private final Router router = Router.createForApi();
  private final InspectorAssets inspector = new InspectorAssets();
  private final Map<String, Device> devicesByPrefix;
  private final ApiToken token;
  private final WorkerPools pools;
  private final CorsPolicy cors;

  ApiDispatcher(
      Map<String, Device> devicesByPrefix, ApiToken token, WorkerPools pools, CorsPolicy cors) {
    this.cors = cors;
    this.devicesByPrefix = Map.copyOf(devicesByPrefix);
    this.token = token;
    this.pools = pools;
  }

  @Override
  public @Nullable Response authenticateRequest(HttpRequest head) {
    Response preflight = cors.answerPreflight(head);
    if (preflight != null) {
      return preflight;
    }
    boolean accepted =
        token.acceptsHeader(head.headers().get(HttpHeaderNames.AUTHORIZATION))
            || findAsset(head) != null;
    return accepted ? null : Responses.createUnauthenticated();
  }

  @Override
  public CompletableFuture<Response> handleRequest(
      HttpRequest head, InputStream body, CompletableFuture<Void> finished) {
    Response asset = findAsset(head);
    if (asset != null) {
      return CompletableFuture.completedFuture(asset);
    }
    try {
      ApiRequest request = parseRequest(head, body, finished);
      return CompletableFuture.completedFuture(request)
          .thenComposeAsync(ApiDispatcher::runRoute, request.executor());
    } catch (IllegalArgumentException e) {
      return CompletableFuture.failedFuture(
          new InvalidRequestException("The URL has an invalid percent escape"));
    } catch (DunDbException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public void addHeaders(HttpRequest head, Response response) {
    cors.addHeaders(head, response);
  }

  @Override
  public boolean streamsBody(HttpRequest head) {
    return AttachmentRoutes.isUpload(head);
  }

  @Override
  public Response createErrorResponse(Throwable failure) {
    return Responses.createError(Futures.unwrapFailure(failure), null);
  }

  /** Only a request without a body qualifies, so that no body is buffered without the token. */
  private @Nullable Response findAsset(HttpRequest head) {
    int slashIndex = head.uri().lastIndexOf('/');
    boolean qualifies =
        head.method().name().equals("GET")
            && slashIndex >= 0
            && devicesByPrefix.containsKey(head.uri().substring(0, slashIndex))
            && HttpUtil.getContentLength(head, 0L) == 0
            && !HttpUtil.isTransferEncodingChunked(head);
    return qualifies ? inspector.findAsset(head.uri().substring(slashIndex + 1)) : null;
  }

  private ApiRequest parseRequest(
      HttpRequest head, InputStream body, CompletableFuture<Void> finished) {
    QueryStringDecoder url = new QueryStringDecoder(head.uri());
    int prefixLength = url.path().indexOf(VERSION_PREFIX);
    Device device =
        prefixLength < 0 ? null : devicesByPrefix.get(url.path().substring(0, prefixLength));
    if (device == null) {
      throw new NotFoundException("Unknown path or device index");
    }
    List<String> path = Router.splitPath(url.path().substring(prefixLength));
    Router.Route route = router.getRoute(head.method().name(), path);
    return new ApiRequest(
        device,
        route,
        path,
        url.parameters(),
        head.headers(),
        body,
        pools.getExecutor(route.pool()),
        pools.getExecutor(WorkerPools.Kind.STREAM),
        finished);
  }

  private static CompletableFuture<Response> runRoute(ApiRequest request) {
    try {
      return request.route().handler().handleRequest(request);
    } catch (NotYetSyncedException e) {
      return CompletableFuture.completedFuture(
          Responses.createError(e, NamedStatus.of(request.getGroup())));
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
