package app.dunhollow.db.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.fleet.RelayAuthorizations;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.Protocol;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.relay.Listings;
import app.dunhollow.db.transport.relay.RegistrationProofs;
import app.dunhollow.db.transport.relay.RelayPackets;
import app.dunhollow.db.transport.wire.Listing;
import app.dunhollow.db.transport.wire.Register;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A relay of a fleet, and machines with, without and with another fleet's authorization. */
class RelayAuthorizationTest extends VirtualRelay {
  private static final int MESSAGE_BYTES = 400_000;

  private final Identity operator = Identity.generate(random);
  private final Machine machine = new Machine(Identity.generate(random));
  private final List<ByteString> shownAuthorizations = new ArrayList<>();

  @ParameterizedTest
  @EnumSource
  void authorizationLiftsTheRateLimitOfARunningRegistration(Protocol protocol) {
    startFleetRelay(false);
    machine.selectProtocol(protocol);
    machine.registerAtRelay(ADDRESS);
    waitUntil(() -> readGauge("unauthorized.registrations") == 1, 2_000);

    machine.registrations.addAuthorization(ADDRESS, createAuthorization(operator));

    waitUntil(() -> readGauge("unauthorized.registrations") == 0, 6_000);
    assertThat(readGauge("registrations")).isOne();
  }

  @Test
  void unauthorizedMachineGetsALowRateThatANewRegistrationDoesNotRefill() throws IOException {
    startFleetRelay(false);
    Identity identity = Identity.generate(random);
    ByteString route =
        RelayPackets.createRoute(identity.getId(), ADDRESS.uri(), RelayPackets.ANY_INSTANCE);
    Client dialer = new Client(Protocol.DATAGRAM);
    long receivedBytes = 0;

    for (int second = 0; second <= 10; second++) {
      Client target = new Client(Protocol.DATAGRAM);
      target.register(identity, 1);
      scheduler.advanceTime(1_000);
      for (int count = 0; count < MESSAGE_BYTES / 1_000; count++) {
        dialer.forwardBytes(route, 1_000);
      }
      receivedBytes += target.receivedBytes;
    }

    assertThat(receivedBytes)
        .isCloseTo(
            Registration.UNAUTHORIZED_BURST_BYTES
                + 10L * Registration.UNAUTHORIZED_BYTES_PER_SECOND,
            Offset.offset(5_000L));
  }

  @Test
  void strictRelayRegistersAMachineOnlyWithAValidAuthorization() {
    startFleetRelay(true);
    machine.registerAtRelay(ADDRESS);
    ByteString foreign = createAuthorization(Identity.generate(random));
    Cancellable forgery =
        machine.registrations.addAuthorization(
            ADDRESS, operator.getId().bytes().concat(foreign.substring(MachineId.LENGTH)));
    scheduler.advanceTime(10_000);
    assertThat(shownAuthorizations).isNotEmpty();
    assertThat(readGauge("registrations")).isZero();

    forgery.cancel();
    machine.registrations.addAuthorization(ADDRESS, createAuthorization(operator));

    waitUntil(() -> readGauge("registrations") == 1, 3_000);
  }

  @Test
  void relaySeesNoAuthorizationOfAnotherFleet() {
    startFleetRelay(false);
    machine.registerAtRelay(ADDRESS);
    machine.registrations.addAuthorization(ADDRESS, createAuthorization(Identity.generate(random)));

    scheduler.advanceTime(30_000);

    assertThat(readGauge("registrations")).isOne();
    assertThat(shownAuthorizations).isEmpty();
  }

  @Test
  void largestRegistrationFitsADatagram() {
    Address address = Address.parse("relay+wss://relay/" + "x".repeat(282));
    Register.Builder register =
        RegistrationProofs.createProof(operator, address, Bytes.generateRandom(random, 16), 1)
            .toBuilder()
            .setListingRevision(-1)
            .setAuthorization(createAuthorization(operator));
    while (register.getListingsCount() < Listings.MAX_AUTHORIZED_LISTING_COUNT) {
      register.addListings(Listing.newBuilder().setToken(1).setTag(1));
    }

    assertThat(Requests.createRequest().setRegister(register).build().getSerializedSize())
        .isLessThanOrEqualTo(PacketChannel.MAX_DATAGRAM_BYTES);
  }

  private void startFleetRelay(boolean refusesOthers) {
    authorizer =
        new RelayAuthorizer(
            operator.getId(),
            bytes -> {
              shownAuthorizations.add(bytes);
              return RelayAuthorizations.verifyAuthorization(bytes, operator.getId());
            },
            refusesOthers);
    startRelay();
  }

  private ByteString createAuthorization(Identity fleetOperator) {
    FleetHost host =
        new FleetHost(
            "host-0",
            new Endpoint(Identity.generate(random).getId(), List.of(Address.parse("host:1"))));
    HostList hosts = HostList.create(fleetOperator, 1, List.of(host), List.of());
    GroupId groupId = new GroupId(Bytes.generateRandom(random, 32));
    return RelayAuthorizations.createAuthorization(
        groupId,
        FleetCredential.create(fleetOperator, hosts, Long.MAX_VALUE, random)
            .createHosting(groupId));
  }
}
