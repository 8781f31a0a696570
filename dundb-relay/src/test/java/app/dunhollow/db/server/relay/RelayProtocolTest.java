package app.dunhollow.db.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.Protocol;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.relay.RegistrationProofs;
import app.dunhollow.db.transport.relay.RelayPackets;
import app.dunhollow.db.transport.wire.Register;
import app.dunhollow.db.transport.wire.Response;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The relay's proofs, timeouts and limits, against clients that may violate the protocol. */
class RelayProtocolTest extends VirtualRelay {
  private final Identity owner = Identity.generate(random);
  private final ByteString route =
      RelayPackets.createRoute(owner.getId(), ADDRESS.uri(), RelayPackets.ANY_INSTANCE);

  @ParameterizedTest
  @EnumSource
  void refusesAProofSignedWithAnotherKey(Protocol protocol) throws IOException {
    Client client = new Client(protocol);
    Register proof =
        RegistrationProofs.createProof(
            Identity.generate(random), ADDRESS, client.requestTicket(), 1);

    assertThat(
            client
                .sendProof(proof.toBuilder().setMachineId(owner.getId().bytes()).build())
                .getRefusal())
        .contains("proof is invalid");
    assertThat(readGauge("registrations")).isZero();
  }

  @Test
  void ticketReplacesItsRegistrationInOneFlightAndCannotBeReplayed() throws IOException {
    Client stale = new Client(Protocol.STREAM);
    Client renewed = new Client(Protocol.STREAM);
    Register proof = RegistrationProofs.createProof(owner, ADDRESS, stale.register(owner, 1), 1);

    assertThat(new Client(Protocol.DATAGRAM).sendProof(proof).hasRetryTicket()).isTrue();
    assertThat(renewed.sendProof(proof).hasRegistered()).isTrue();
    assertThat(new Client(Protocol.STREAM).sendProof(proof).hasRetryTicket()).isTrue();
    assertThat(List.of(stale.closed, renewed.closed)).containsExactly(true, false);
  }

  @Test
  void replayFromAFormerAddressDoesNotMoveTheRegistrationBack() throws IOException {
    Client former = new Client(Protocol.DATAGRAM);
    Register proof = RegistrationProofs.createProof(owner, ADDRESS, former.requestTicket(), 1);
    assertThat(List.of(former.sendProof(proof), former.sendProof(proof)))
        .allMatch(Response::hasRegistered);
    Client present = registerOwner(Protocol.DATAGRAM, 1);

    former.sendProof(proof);
    dialOwner(Protocol.DATAGRAM, 100);

    assertThat(present.packets).hasSize(1);
  }

  @Test
  void machineThatInheritsTheAddressOfAnotherRegistersItsOwnKey() throws IOException {
    Client client = new Client(Protocol.DATAGRAM);
    client.register(Identity.generate(random), 1);

    client.register(owner, 3);
    dialOwner(Protocol.DATAGRAM, 100);

    assertThat(client.packets).hasSize(1);
    assertThat(readGauge("registrations")).isOne();
  }

  @Test
  void excessRegistrationOfOneKeyDisplacesTheLongestSilent() throws IOException {
    List<Client> clones = new ArrayList<>();
    while (clones.size() <= RoutingTable.MAX_REGISTRATIONS_PER_KEY) {
      clones.add(registerOwner(Protocol.STREAM, clones.size() + 1));
      scheduler.advanceTime(1);
    }

    assertThat(clones).filteredOn(clone -> clone.closed).containsExactly(clones.get(0));
  }

  @Test
  void proofForAnotherRelayReceivesNoDial() throws IOException {
    Client otherRelay = new Client(Protocol.STREAM);
    assertThat(
            otherRelay
                .sendProof(
                    RegistrationProofs.createProof(
                        owner, Address.parse("relay+tcp://other:1"), otherRelay.requestTicket(), 1))
                .hasRegistered())
        .isTrue();

    assertThat(dialOwner(Protocol.STREAM, 100).readResponse().getRefusal())
        .contains("is not registered");
    assertThat(otherRelay.packets).isEmpty();
  }

  @Test
  void onlyTheHolderOfTheTicketUnregisters() throws IOException {
    Client machine = new Client(Protocol.STREAM);
    ByteString ticket = machine.register(owner, 1);

    machine.sendToRelay(
        Requests.createRequest().setUnregister(ticket.substring(1)).build().toByteArray());
    assertThat(readGauge("registrations")).isOne();
    machine.sendToRelay(Requests.createRequest().setUnregister(ticket).build().toByteArray());

    assertThat(readGauge("registrations")).isZero();
    assertThat(machine.closed).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void keepalivesKeepARouteAndSilenceEndsIt(Protocol protocol) throws IOException {
    Client machine = registerOwner(protocol, 1);
    Client dialer = dialOwner(protocol, 100);

    for (int index = 0; index < 3; index++) {
      machine.sendToRelay(RelayPackets.createKeepalive());
      scheduler.advanceTime(RelayPackets.IDLE_TIMEOUT_MILLIS);
      assertThat(readGauge("registrations")).isOne();
    }
    scheduler.advanceTime(1);

    assertThat(readGauge("registrations") + readGauge("streams")).isZero();
    assertThat(List.of(machine, dialer)).allMatch(client -> client.closed);
  }

  @Test
  void dialerCannotReachAnotherDialer() throws IOException {
    Client machine = registerOwner(Protocol.DATAGRAM, 1);
    Client dialer = dialOwner(Protocol.DATAGRAM, 100);

    new Client(Protocol.STREAM).forwardBytes(RelayPackets.readRoute(machine.packets.remove()), 10);

    assertThat(dialer.packets).isEmpty();
  }

  @Test
  void dialerGetsThreeTimesItsBytesUntilItProvesItsAddress() throws IOException {
    Client machine = registerOwner(Protocol.STREAM, 1);
    Client dialer = dialOwner(Protocol.DATAGRAM, 1_000);
    // Whoever forges the address may also own the registration, and then knows its instance.
    dialer.forwardBytes(RelayPackets.createRoute(owner.getId(), ADDRESS.uri(), 1), 1_000);
    ByteString returnRoute = RelayPackets.readRoute(machine.packets.remove());

    Collections.nCopies(100, returnRoute).forEach(target -> machine.forwardBytes(target, 100));
    assertThat(dialer.receivedBytes).isBetween(2_900L, 3 * dialer.sentBytes);

    dialer.forwardBytes(RelayPackets.readRoute(dialer.packets.getLast()), 10);
    dialer.packets.clear();
    Collections.nCopies(100, returnRoute).forEach(target -> machine.forwardBytes(target, 100));
    assertThat(dialer.packets).hasSize(100);
  }

  @Test
  void packetOfAConnectionNeverBecomesAnOversizedDatagram() throws IOException {
    Client machine = registerOwner(Protocol.DATAGRAM, 1);

    dialOwner(Protocol.STREAM, PacketChannel.MAX_DATAGRAM_BYTES + 1);
    dialOwner(Protocol.STREAM, PacketChannel.MAX_DATAGRAM_BYTES);

    assertThat(machine.packets).map(packet -> packet.length).containsExactly(1_232);
  }

  private Client registerOwner(Protocol protocol, int instance) throws IOException {
    Client client = new Client(protocol);
    client.register(owner, instance);
    return client;
  }

  private Client dialOwner(Protocol protocol, int byteCount) {
    Client client = new Client(protocol);
    client.forwardBytes(route, byteCount);
    return client;
  }
}
