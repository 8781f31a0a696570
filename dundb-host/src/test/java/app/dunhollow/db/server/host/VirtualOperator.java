package app.dunhollow.db.server.host;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.server.fleet.FleetCall;
import app.dunhollow.db.server.fleet.GroupAdministration;
import app.dunhollow.db.server.fleet.GroupReport;
import app.dunhollow.db.server.proto.FleetRequest;
import app.dunhollow.db.server.proto.FleetResponse;
import app.dunhollow.db.server.proto.GroupAccess;
import app.dunhollow.db.server.proto.GroupRequest;
import app.dunhollow.db.transport.virtual.VirtualTransport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Does what {@code dundb fleet group} does, in a new process for each call. */
record VirtualOperator(VirtualFleet fleet) {
  <T> T callFleet(Function<GroupAdministration, T> action) {
    return callAs(
        fleet.operator,
        machine ->
            action.apply(
                new GroupAdministration(
                    machine, fleet.hostList, future -> fleet.waitUntil(future::isDone))));
  }

  GroupAdministration.Result setAccess(GroupId groupId, GroupAccess access) {
    return callFleet(administration -> administration.setAccess(groupId, access));
  }

  GroupAdministration.Result setQuota(GroupId groupId, long quotaBytes) {
    return callFleet(administration -> administration.setQuota(groupId, quotaBytes));
  }

  GroupReport showGroup(GroupId groupId) {
    return callFleet(administration -> administration.showGroup(groupId)).report();
  }

  FleetResponse sendRequest(
      Identity caller, VirtualFleet.VirtualHost host, FleetRequest.Builder request) {
    return callAs(
        caller,
        machine -> {
          CompletableFuture<FleetResponse> response =
              FleetCall.callHost(machine, host.entry.endpoint(), request.build());
          fleet.waitUntil(response::isDone);
          return response.join();
        });
  }

  FleetResponse sendRequest(VirtualFleet.VirtualHost host, GroupRequest.Builder request) {
    return sendRequest(fleet.operator, host, FleetRequest.newBuilder().setGroups(request));
  }

  private <T> T callAs(Identity caller, Function<Machine, T> action) {
    VirtualTransport transport = fleet.network.attach(caller.getId(), List.of());
    try {
      return action.apply(fleet.createMachine(caller, transport));
    } finally {
      transport.killProcess();
    }
  }
}
