package app.dunhollow.db.server.node;

import static app.dunhollow.db.server.node.ApiRequest.GROUP_PATH;
import static app.dunhollow.db.server.node.WorkerPools.Kind.WRITE;

import app.dunhollow.db.Group;
import app.dunhollow.db.InvitationOptions;
import app.dunhollow.db.Role;
import app.dunhollow.db.server.node.http.Response;
import app.dunhollow.db.server.node.json.JsonObject;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.Map;

/** Routes for invitations, members, devices and recovery. */
final class MembershipRoutes {
  private MembershipRoutes() {}

  static void addRoutes(Router router) {
    String invitations = GROUP_PATH + "/invitations";
    router.addRoute("POST", invitations, WRITE, MembershipRoutes::createInvitation);
    router.addRoute("GET", invitations, WRITE, MembershipRoutes::listInvitations);
    router.addRoute(
        "DELETE", invitations + "/{invitation_id}", WRITE, MembershipRoutes::revokeInvitation);
    String members = GROUP_PATH + "/members";
    router.addRoute("GET", members, WRITE, MembershipRoutes::listMembers);
    router.addRoute("PATCH", members + "/{member_id}", WRITE, MembershipRoutes::changeRole);
    router.addRoute("DELETE", members + "/{member_id}", WRITE, MembershipRoutes::removeMember);
    router.addRoute(
        "DELETE", GROUP_PATH + "/devices/{device_id}", WRITE, MembershipRoutes::removeDevice);
    router.addRoute("POST", GROUP_PATH + "/leave", WRITE, MembershipRoutes::leaveGroup);
    router.addRoute(
        "POST",
        GROUP_PATH + "/devices/{device_id}/confirmation",
        WRITE,
        MembershipRoutes::confirmDevice);
    router.addRoute("POST", GROUP_PATH + "/key-rotation", WRITE, MembershipRoutes::rotateKey);
    router.addRoute(
        "PUT", GROUP_PATH + "/feature-level", WRITE, MembershipRoutes::requireFeatureLevel);
    router.addRoute("POST", GROUP_PATH + "/recovery", WRITE, MembershipRoutes::recoverAdmin);
    String recoveryKey = GROUP_PATH + "/recovery-key";
    router.addRoute("POST", recoveryKey, WRITE, MembershipRoutes::createRecoveryKey);
    router.addRoute("POST", recoveryKey + "/check", WRITE, MembershipRoutes::checkRecoveryKey);
  }

  private static Response createInvitation(ApiRequest request) {
    Group group = request.getGroup();
    JsonObject body = request.parseBody("role", "expires_in_seconds", "max_uses", "link_device");
    InvitationOptions defaults =
        body.getFlag("link_device") ? InvitationOptions.LINK_DEVICE : InvitationOptions.DEFAULT;
    InvitationOptions options =
        body.hasField("role") ? defaults.withRole(body.getEnum("role", Role.class)) : defaults;
    if (body.hasField("expires_in_seconds")) {
      options =
          options.withExpiresIn(Duration.ofSeconds(body.getPositiveInt("expires_in_seconds")));
    }
    if (body.hasField("max_uses")) {
      options = options.withMaxUses(body.getPositiveInt("max_uses"));
    }
    return Responses.createJson(HttpResponseStatus.CREATED, group.createInvitation(options));
  }

  private static Response listInvitations(ApiRequest request) {
    return Responses.createOk(Map.of("invitations", request.getGroup().getInvitations()));
  }

  private static Response revokeInvitation(ApiRequest request) {
    request.getGroup().revokeInvitation(request.getPathParameter("invitation_id"));
    return Response.ofNoContent();
  }

  private static Response listMembers(ApiRequest request) {
    return Responses.createOk(Map.of("members", request.getGroup().getMembers()));
  }

  private static Response changeRole(ApiRequest request) {
    request
        .getGroup()
        .changeRole(
            request.getPathParameter("member_id"),
            request.parseBody("role").getEnum("role", Role.class));
    return Response.ofNoContent();
  }

  private static Response removeMember(ApiRequest request) {
    request.getGroup().removeMember(request.getPathParameter("member_id"));
    return Response.ofNoContent();
  }

  private static Response removeDevice(ApiRequest request) {
    request.getGroup().removeDevice(request.getPathParameter("device_id"));
    return Response.ofNoContent();
  }

  private static Response leaveGroup(ApiRequest request) {
    request.getGroup().leave();
    return Response.ofNoContent();
  }

  private static Response confirmDevice(ApiRequest request) {
    request.getGroup().confirmDevice(request.getPathParameter("device_id"));
    return Response.ofNoContent();
  }

  private static Response rotateKey(ApiRequest request) {
    request.getGroup().rotateKey();
    return Response.ofNoContent();
  }

  private static Response requireFeatureLevel(ApiRequest request) {
    request.getGroup().requireFeatureLevel(request.parseBody("level").getPositiveInt("level"));
    return Response.ofNoContent();
  }

  private static Response createRecoveryKey(ApiRequest request) {
    Group group = request.getGroup();
    JsonObject body = request.parseBody("recovery_key");
    String key =
        body.hasField("recovery_key")
            ? group.replaceRecoveryKey(body.getString("recovery_key"))
            : group.createRecoveryKey();
    return Responses.createJson(
        HttpResponseStatus.CREATED,
        Map.of("recovery_key", key, "active", group.isRecoveryKeyActive(key)));
  }

  private static Response checkRecoveryKey(ApiRequest request) {
    Group group = request.getGroup();
    String key = request.parseBody("recovery_key").getString("recovery_key");
    return Responses.createOk(Map.of("active", group.isRecoveryKeyActive(key)));
  }

  private static Response recoverAdmin(ApiRequest request) {
    request.getGroup().recoverAdmin(request.parseBody("recovery_key").getString("recovery_key"));
    return Response.ofNoContent();
  }
}
