package app.dunhollow.db.server.node;

import static app.dunhollow.db.server.node.WorkerPools.Kind.STATUS;
import static app.dunhollow.db.server.node.WorkerPools.Kind.WRITE;

import app.dunhollow.db.Account;
import app.dunhollow.db.AccountStatus;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.server.node.http.Response;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Routes of the device's account. */
final class AccountRoutes {
  private static final String PATH = "/v1/account";

  private AccountRoutes() {}

  static void addRoutes(Router router) {
    router.addAsyncRoute("GET", PATH, STATUS, AccountRoutes::awaitStatus);
    router.addRoute("POST", PATH, WRITE, AccountRoutes::createAccount);
    router.addRoute("DELETE", PATH, WRITE, AccountRoutes::detachDevice);
    router.addRoute("POST", PATH + "/restore", WRITE, AccountRoutes::restoreAccount);
    router.addRoute("POST", PATH + "/link-codes", WRITE, AccountRoutes::createLinkCode);
    router.addRoute("POST", PATH + "/link", WRITE, AccountRoutes::linkDevice);
    router.addRoute("PUT", PATH + "/key", WRITE, AccountRoutes::replaceKey);
    router.addRoute("DELETE", PATH + "/devices/{device_id}", WRITE, AccountRoutes::removeDevice);
  }

  private static CompletableFuture<Response> awaitStatus(ApiRequest request) {
    Account account = request.device().getAccount();
    String condition = request.getQueryParameter("wait");
    long timeoutMillis = request.getWaitTimeoutMillis();
    if (condition == null) {
      return CompletableFuture.completedFuture(Responses.createOk(account.getStatus()));
    }
    if (!condition.equals("synced")) {
      throw new InvalidRequestException("Parameter wait is invalid, expected synced");
    }
    CompletableFuture<AccountStatus> outcome = account.whenSynced();
    request.runWhenFinished(() -> outcome.complete(null));
    return outcome
        .completeOnTimeout(null, timeoutMillis, TimeUnit.MILLISECONDS)
        .thenApplyAsync(
            status -> Responses.createOk(status != null ? status : account.getStatus()),
            request.executor());
  }

  private static Response createAccount(ApiRequest request) {
    Account account = request.device().getAccount();
    return Responses.createJson(
        HttpResponseStatus.CREATED,
        Map.of("account_key", account.create(), "hosted", account.getStatus().hosted()));
  }

  private static Response detachDevice(ApiRequest request) {
    request.device().getAccount().detach();
    return Response.ofNoContent();
  }

  private static Response restoreAccount(ApiRequest request) {
    Account account = request.device().getAccount();
    account.restore(request.parseBody("account_key").getString("account_key"));
    return Responses.createJson(HttpResponseStatus.ACCEPTED, account.getStatus());
  }

  private static Response createLinkCode(ApiRequest request) {
    return Responses.createJson(
        HttpResponseStatus.CREATED,
        Map.of("link_code", request.device().getAccount().createLinkCode()));
  }

  private static Response linkDevice(ApiRequest request) {
    Account account = request.device().getAccount();
    account.link(request.parseBody("link_code").getString("link_code"));
    return Responses.createJson(HttpResponseStatus.ACCEPTED, account.getStatus());
  }

  private static Response replaceKey(ApiRequest request) {
    String presentKey = request.parseBody("account_key").getString("account_key");
    return Responses.createOk(
        Map.of("account_key", request.device().getAccount().replaceKey(presentKey)));
  }

  private static Response removeDevice(ApiRequest request) {
    return Responses.createOk(
        Map.of(
            "removed_device_ids",
            request.device().getAccount().removeDevice(request.getPathParameter("device_id"))));
  }
}
