package app.dunhollow.db.server.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.server.relay.EmbeddedRelay.Client;
import app.dunhollow.db.transport.relay.RegistrationProofs;
import app.dunhollow.db.transport.wire.Register;
import app.dunhollow.db.transport.wire.SessionPacket;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The relay's proofs, timeouts and limits, against clients that may violate the protocol. */
class RelayProtocolTest {
  private static final ByteString LARGE_PACKET = Bytes.wrap(new byte[60_000]);

  private final EmbeddedRelay relay = new EmbeddedRelay();
  private final Identity owner = Identity.generate(new Random(1));

  @AfterEach
  void closeRelay() {
    relay.close();
  }

  @Test
  void refusesAProofSignedWithAnotherKey() throws Exception {
    Client client = relay.connectClient();
    Register proof =
        RegistrationProofs.createProof(
            Identity.generate(new Random(2)), EmbeddedRelay.ADDRESS, client.requestTicket());

    client.sendProof(proof.toBuilder().setMachineId(owner.getId().bytes()).build());

    assertThat(client.readResponse().getRefusal()).contains("proof is invalid");
    assertThat(relay.state.routes().getRegistrationCount()).isZero();
  }

  @Test
  void ticketReplacesItsRegistrationInOneFlightAndCannotBeReplayed() throws Exception {
    Client stale = relay.registerMachine(owner);
    Register proof = RegistrationProofs.createProof(owner, EmbeddedRelay.ADDRESS, stale.nextTicket);
    Client renewed = relay.connectClient();
    Client replayed = relay.connectClient();

    renewed.sendProof(proof);
    replayed.sendProof(proof);

    assertThat(renewed.readResponse().hasRegistered()).isTrue();
    assertThat(replayed.readResponse().hasRetryTicket()).isTrue();
    assertThat(stale.isOpen()).isFalse();
    assertThat(renewed.isOpen()).isTrue();
  }

  @Test
  void refusesExcessRegistrationsOfOneKeyWithoutEvictingAny() throws Exception {
    List<Client> clones = new ArrayList<>();
    while (clones.size() < RoutingTable.MAX_REGISTRATIONS_PER_ADDRESS) {
      clones.add(relay.registerMachine(owner));
    }

    assertThatThrownBy(() -> relay.registerMachine(owner))
        .hasMessageContaining("too many registrations");
    assertThat(clones).allMatch(Client::isOpen);
  }

  @Test
  void proofForAnotherRelayReceivesNoDial() throws Exception {
    Client otherRelay = relay.connectClient();
    otherRelay.sendProof(
        RegistrationProofs.createProof(
            owner, Address.parse("relay+tcp://other.example:7400"), otherRelay.requestTicket()));
    assertThat(otherRelay.readResponse().hasRegistered()).isTrue();
    int heartbeatCount = otherRelay.countUnreadPackets();

    relay.dialMachine(owner.getId());
    Client machine = relay.registerMachine(owner);
    relay.dialMachine(owner.getId());
    relay.dialMachine(owner.getId());

    assertThat(otherRelay.countUnreadPackets()).isEqualTo(heartbeatCount);
    assertThat(machine.countUnreadPackets()).isEqualTo(heartbeatCount + 3);
  }

  @Test
  void refusesAParkedDialAfterItsTimeout() throws Exception {
    Client dialer = relay.dialMachine(owner.getId());

    assertClosesAfter(dialer, Circuit.PARK_MILLIS);
    assertThat(dialer.readResponse().getRefusal()).contains("is not registered");
  }

  @Test
  void anyByteKeepsARegistrationAliveAndSilenceEndsIt() throws Exception {
    Client machine = relay.registerMachine(owner);
    machine.sendBytes(new byte[] {0, 0, 1, 0});
    for (int index = 0; index < 10; index++) {
      relay.advanceTime(2_000);
      machine.sendBytes(new byte[1]);
    }

    assertClosesAfter(machine, 2_500);
    assertThat(machine.countUnreadPackets()).isEqualTo(22_500 / 750);
  }

  @Test
  void backgroundRegistrationGetsFewHeartbeatsAndALongTimeout() throws Exception {
    Client machine = relay.registerMachine(owner);
    machine.sendSessionPacket(SessionPacket.newBuilder().setHeartbeat(true));

    assertClosesAfter(machine, 60_250);
    assertThat(machine.countUnreadPackets()).isEqualTo(4);
  }

  @Test
  void unauthenticatedSocketsShareBoundedMemoryAndTime() throws Exception {
    List<Client> clients = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      clients.add(relay.connectClient());
      clients.get(index).sendBytes(ByteBuffer.allocate(60_000).putInt(65_000).array());
    }

    assertThat(clients.stream().filter(Client::isOpen).count() * 60_000)
        .isLessThan(EmbeddedRelay.UNAUTHENTICATED_LIMIT_BYTES);
    assertThat(relay.registerMachine(owner).isOpen()).isTrue();
    assertClosesAfter(clients.get(39), 15_000);
  }

  @Test
  void closesAtTheHeaderOfAnOversizedPacket() {
    Client client = relay.connectClient();
    client.sendBytes(new byte[] {0, 1, 0, 0});

    assertThat(client.isOpen()).isFalse();
  }

  @Test
  void targetThatExceedsAWindowLosesOnlyThatStream() throws Exception {
    Client machine = relay.registerMachine(owner);
    relay.dialMachine(owner.getId()).stopReading();

    sendData(machine, 1, 130);

    assertThat(relay.state.budget().getTotalBytes()).isBetween(5L << 20, 6L << 20);
    assertThat(machine.isOpen()).isTrue();
  }

  @Test
  void bufferLimitEvictsTheStreamThatStalledFirst() throws Exception {
    Client machine = relay.registerMachine(owner);
    List<Client> dialers =
        List.of(relay.dialMachine(owner.getId()), relay.dialMachine(owner.getId()));
    dialers.forEach(Client::stopReading);

    sendData(machine, 1, 80);
    sendData(machine, 2, 80);

    assertThat(dialers).extracting(Client::isOpen).containsExactly(false, true);
  }

  @Test
  void closesAMachineThatPingsAndNeverReads() throws Exception {
    Client machine = relay.registerMachine(owner);
    machine.stopReading();

    for (int index = 0; index < 25_000; index++) {
      machine.sendSessionPacket(SessionPacket.newBuilder().setPing(true));
    }

    assertThat(machine.isOpen()).isFalse();
  }

  private static void sendData(Client machine, long streamId, int packetCount) {
    for (int index = 0; index < packetCount; index++) {
      machine.sendSessionPacket(
          SessionPacket.newBuilder().setStreamId(streamId).setData(LARGE_PACKET));
    }
  }

  private void assertClosesAfter(Client client, long millis) {
    relay.advanceTime(millis - 50);
    assertThat(client.isOpen()).isTrue();
    relay.advanceTime(50);
    assertThat(client.isOpen()).isFalse();
  }
}
