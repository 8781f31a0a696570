package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.Device;
import app.dunhollow.db.GroupState;
import app.dunhollow.db.InvitationOptions;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An app's credential names a host that has since been replaced. */
class StaleHostListTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Address EPHEMERAL_ADDRESS = Address.parse("127.0.0.1:0");

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final Identity operator = Identity.generate(random);

  @Test
  void linkFromANewGroupAdmitsExactlyOneDevice() {
    Identity formerKey = Identity.generate(random);
    Identity presentKey = Identity.generate(random);
    try (Host present = startHost(presentKey, createList(2, presentKey, EPHEMERAL_ADDRESS));
        Host former = startHost(formerKey, createList(3, presentKey, present.getListenAddress()));
        Device phone = openFounder(createList(1, formerKey, former.getListenAddress()));
        Device tablet = Device.builder(directory.resolve("tablet")).open();
        Device third = Device.builder(directory.resolve("third")).open()) {
      String link =
          phone
              .createGroup("notes", List.of("CREATE TABLE notes (id TEXT PRIMARY KEY)"))
              .createInvitation(InvitationOptions.LINK_DEVICE)
              .text();

      assertThat(tablet.joinGroup(link).awaitWritable(TIMEOUT).state())
          .isEqualTo(GroupState.WRITABLE);
      assertThat(third.joinGroup(link).awaitWritable(TIMEOUT).state())
          .isEqualTo(GroupState.REJECTED);
    }
  }

  private Device openFounder(HostList list) {
    FleetCredential credential =
        FleetCredential.create(operator, list, FleetCredential.DEFAULT_QUOTA_BYTES, random);
    return Device.builder(directory.resolve("phone")).fleetCredential(credential.encode()).open();
  }

  private HostList createList(long version, Identity key, Address address) {
    Endpoint endpoint = new Endpoint(key.getId(), List.of(address));
    return HostList.create(
        operator, version, List.of(new FleetHost("host-0", endpoint)), List.of());
  }

  private Host startHost(Identity key, HostList list) {
    return new Host(
        new HostOptions(
            key, list, directory.resolve(key.getId().toString()), EPHEMERAL_ADDRESS, null));
  }
}
