package app.dunhollow.db.server.node;

import static app.dunhollow.db.server.node.ApiRequest.GROUP_PATH;
import static app.dunhollow.db.server.node.WorkerPools.Kind.STATUS;
import static app.dunhollow.db.server.node.WorkerPools.Kind.WRITE;

import app.dunhollow.db.Group;
import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.RecoverableGroup;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.server.node.http.Response;
import app.dunhollow.db.server.node.json.JsonObject;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Routes that create, join, observe and erase groups. */
final class GroupRoutes {
  record RecoverableStatus(@JsonUnwrapped NamedStatus status, String recoveryKey) {
    /** Omits the key. */
    @Override
    public String toString() {
      return status.toString();
    }
  }

  private GroupRoutes() {}

  static void addRoutes(Router router) {
    router.addAsyncRoute("GET", GROUP_PATH + "/status", STATUS, GroupRoutes::awaitStatus);
    router.addRoute("GET", GROUP_PATH + "/peers", WRITE, GroupRoutes::listPeers);
    router.addRoute("POST", "/v1/joins", WRITE, GroupRoutes::joinGroup);
    router.addRoute("POST", "/v1/groups", WRITE, GroupRoutes::createGroup);
    router.addRoute("GET", "/v1/groups", STATUS, GroupRoutes::listGroups);
    router.addRoute("DELETE", GROUP_PATH, WRITE, GroupRoutes::forgetGroup);
    router.addRoute("POST", GROUP_PATH + "/deletion", WRITE, GroupRoutes::deleteGroup);
    router.addRoute("PUT", GROUP_PATH + "/fleet", WRITE, GroupRoutes::changeFleet);
  }

  private static Response createGroup(ApiRequest request) {
    JsonObject body = request.parseBody("name", "schema", "recoverable");
    List<String> schema = body.hasField("schema") ? body.getStrings("schema") : List.of();
    if (body.getFlag("recoverable")) {
      RecoverableGroup created =
          request.device().createRecoverableGroup(body.getString("name"), schema);
      return Responses.createJson(
          HttpResponseStatus.CREATED,
          new RecoverableStatus(NamedStatus.of(created.group()), created.recoveryKey()));
    }
    Group group = request.device().createGroup(body.getString("name"), schema);
    return Responses.createJson(HttpResponseStatus.CREATED, NamedStatus.of(group));
  }

  private static Response joinGroup(ApiRequest request) {
    Group group =
        request.device().joinGroup(request.parseBody("invitation").getString("invitation"));
    return Responses.createJson(HttpResponseStatus.ACCEPTED, NamedStatus.of(group));
  }

  private static Response listGroups(ApiRequest request) {
    return Responses.createOk(
        Map.of(
            "groups",
            request.device().getGroups().stream().map(NamedStatus::of).toList(),
            "unreadable_group_ids",
            request.device().getUnreadableGroupIds()));
  }

  private static CompletableFuture<Response> awaitStatus(ApiRequest request) {
    Group group = request.getGroup();
    String condition = request.getQueryParameter("wait");
    long timeoutMillis = request.getWaitTimeoutMillis();
    if (condition == null) {
      return CompletableFuture.completedFuture(Responses.createOk(NamedStatus.of(group)));
    }
    CompletableFuture<GroupStatus> outcome =
        switch (condition) {
          case "writable" -> group.whenWritable();
          case "replicated" -> group.whenReplicated();
          case "caught_up" -> group.whenCaughtUp();
          default ->
              throw new InvalidRequestException(
                  "Parameter wait is invalid, expected writable, replicated or caught_up");
        };
    // Unlike cancel, complete also removes the timer on every JDK.
    request.runWhenFinished(() -> outcome.complete(null));
    return outcome
        .completeOnTimeout(null, timeoutMillis, TimeUnit.MILLISECONDS)
        .thenApplyAsync(
            status ->
                Responses.createOk(
                    new NamedStatus(
                        group.getName(),
                        status != null ? status : getStatusAtTimeout(group, condition))),
            request.executor());
  }

  /** The group may be caught up by an exchange that began before the wait, which does not count. */
  private static GroupStatus getStatusAtTimeout(Group group, String condition) {
    GroupStatus status = group.getStatus();
    return new GroupStatus(
        status.groupId(),
        status.deviceId(),
        status.memberId(),
        status.state(),
        status.tablesTotal(),
        status.tablesSynced(),
        status.bytesReceived(),
        status.bytesTotal(),
        status.connectedPeerCount(),
        status.caughtUp() && !condition.equals("caught_up"),
        status.lastSyncedAt(),
        status.unreplicatedCommitCount(),
        status.replicated(),
        status.lastError(),
        status.featureLevel(),
        status.outdatedDeviceIds(),
        status.outdatedHostIds());
  }

  private static Response listPeers(ApiRequest request) {
    return Responses.createOk(Map.of("peers", request.getGroup().getPeers()));
  }

  private static Response forgetGroup(ApiRequest request) {
    boolean discards = "true".equals(request.getQueryParameter("discard_unreplicated"));
    String groupId = request.getPathParameter("group_id");
    if (discards && request.device().getUnreadableGroupIds().contains(groupId)) {
      request.device().forgetUnreadableGroup(groupId);
    } else {
      request.getGroup().forget(discards);
    }
    return Response.ofNoContent();
  }

  private static Response deleteGroup(ApiRequest request) {
    request.getGroup().delete();
    return Response.ofNoContent();
  }

  private static Response changeFleet(ApiRequest request) {
    JsonObject body = request.parseBody("credential");
    request
        .getGroup()
        .changeFleet(body.hasField("credential") ? body.getString("credential") : null);
    return Response.ofNoContent();
  }
}
