package app.dunhollow.db;

import static app.dunhollow.db.TestDevices.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Groups whose only host never answers. */
class HostedGroupTest {
  @TempDir Path directory;
  @RegisterExtension final TestDevices devices = new TestDevices(() -> directory);

  @Test
  void backendsAuthorizationCoversOnlyItsGroup() throws IOException {
    try (ServerSocket silentHost = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      FleetIssuer issuer = new FleetIssuer(createCredential(silentHost.getLocalPort()));
      List<String> requestedIds = new ArrayList<>();
      FleetAuthorizer authorizeFirstGroup =
          groupId -> {
            requestedIds.add(groupId);
            return issuer.authorizeGroup(requestedIds.get(0), 1_000_000);
          };
      Device device =
          devices.openDevice(
              "founder",
              builder -> builder.fleetAuthorizer(issuer.getHostList(), authorizeFirstGroup));

      Group group = device.createGroup("Home", SCHEMA);

      assertThat(requestedIds).containsExactly(group.getId());
      assertThatThrownBy(() -> device.createGroup("Crew", SCHEMA))
          .isInstanceOf(InvalidRequestException.class)
          .hasMessageContaining("authorization is not valid");
      assertThat(device.getGroups()).containsExactly(group);
    }
  }

  @Test
  void memberCannotForgetAnotherMembersWriteThatTheHostsLack() throws Exception {
    try (ServerSocket silentHost = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      Group founder = devices.foundGroup();
      Group member = devices.joinGroup("member", founder.createInvitation());
      founder.changeFleet(createCredential(silentHost.getLocalPort()));
      founder.execute(TestDevices.INSERT_CHORE, "Sweep");
      TestDevices.waitForTitles(member, "Sweep");

      assertThatThrownBy(() -> member.forget(false)).hasMessageContaining("hosts lack changes");

      assertThat(TestDevices.queryColumn(member, TestDevices.SELECT_TITLES))
          .containsExactly("Sweep");
    }
  }

  private static String createCredential(int hostPort) {
    Random random = new Random(1);
    Identity operator = Identity.generate(random);
    Endpoint host =
        new Endpoint(
            Identity.generate(random).getId(), List.of(Address.parse("127.0.0.1:" + hostPort)));
    HostList hostList =
        HostList.create(operator, 1, List.of(new FleetHost("host-0", host)), List.of());
    return FleetCredential.create(operator, hostList, FleetCredential.DEFAULT_QUOTA_BYTES, random)
        .encode();
  }
}
