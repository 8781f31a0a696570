package app.dunhollow.db.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.RelayDirectory;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.transport.packet.Protocol;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.relay.Listings;
import app.dunhollow.db.transport.relay.RegistrationProofs;
import app.dunhollow.db.transport.relay.RelayPackets;
import app.dunhollow.db.transport.wire.Listing;
import app.dunhollow.db.transport.wire.LookupResult;
import app.dunhollow.db.transport.wire.Register;
import app.dunhollow.db.transport.wire.Response;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Listings and lookups, with the production relay and its clients. */
class RelayDirectoryTest extends VirtualRelay {
  private static final ByteString SECRET = ByteString.copyFromUtf8("secret");

  private final Machine writer = new Machine(Identity.generate(random));
  private final Machine joiner = new Machine(Identity.generate(random));

  @ParameterizedTest
  @EnumSource
  void listingSurvivesLossAndARestartOfTheRelayUntilItIsCancelled(Protocol protocol) {
    writer.selectProtocol(protocol);
    joiner.selectProtocol(protocol);
    writer.registerAtRelay(ADDRESS);
    scheduler.advanceTime(2_000);
    network.isolateMachine(writer.sockets);
    Cancellable listing = writer.registrations.addListing(ADDRESS, SECRET);
    scheduler.advanceTime(6_000);
    network.healAllLinks();
    assertThat(findMachines(SECRET)).containsExactly(writer.identity.getId());
    assertThat(findMachines(ByteString.EMPTY)).isEmpty();

    transport.powerOff();
    startRelay();
    assertThat(findMachines(SECRET)).containsExactly(writer.identity.getId());

    listing.cancel();
    assertThat(findMachines(SECRET)).isEmpty();
    assertThat(readGauge("registrations")).isOne();
  }

  @Test
  void listingCostsNoPacketAndNoIdleBytes() {
    List<Machine> machines = List.of(writer, joiner);
    machines.forEach(machine -> machine.registerAtRelay(ADDRESS));
    scheduler.advanceTime(2_000);
    writer.registrations.addListing(ADDRESS, SECRET);
    scheduler.advanceTime(600_000);

    var listed = network.getLink(writer.sockets, transport);
    var unlisted = network.getLink(joiner.sockets, transport);
    assertThat(listed.getPacketCount()).isEqualTo(unlisted.getPacketCount());
    assertThat(listed.getByteCount() - unlisted.getByteCount()).isBetween(1L, 120L);
  }

  @Test
  void lookupsRotateThroughTheMachinesThatAreStillRegistered() {
    List<Machine> machines =
        Stream.generate(() -> new Machine(Identity.generate(random))).limit(12).toList();
    machines.forEach(machine -> machine.registrations.addListing(ADDRESS, SECRET));
    scheduler.advanceTime(1_000);
    network.isolateMachine(machines.get(0).sockets);
    scheduler.advanceTime(RelayPackets.IDLE_TIMEOUT_MILLIS);

    List<MachineId> found = new ArrayList<>(findMachines(SECRET));
    assertThat(found).hasSize(RelayDirectory.MAX_RESULT_COUNT);
    found.addAll(findMachines(SECRET));

    assertThat(found)
        .hasSameElementsAs(
            machines.stream().skip(1).map(machine -> machine.identity.getId()).toList());
  }

  @Test
  void newestListingsAreKeptPastTheLimitOfARegistration() {
    for (int index = 0; index < 100; index++) {
      writer.registrations.addListing(ADDRESS, ByteString.copyFromUtf8("secret " + index));
    }

    int oldestIndex = 100 - Listings.MAX_LISTING_COUNT;
    assertThat(findMachines(ByteString.copyFromUtf8("secret " + oldestIndex))).hasSize(1);
    assertThat(findMachines(ByteString.copyFromUtf8("secret " + (oldestIndex - 1)))).isEmpty();
  }

  @Test
  void resultWithoutAValidTagIsDiscarded() {
    List<List<MachineId>> results = new ArrayList<>();
    joiner.registrations.findMachines(ADDRESS, SECRET, results::add);
    scheduler.advanceTime(1);
    LookupResult.Builder result =
        LookupResult.newBuilder()
            .addMachines(
                LookupResult.Machine.newBuilder().setMachineId(writer.identity.getId().bytes()))
            .addMachines(LookupResult.Machine.getDefaultInstance());

    joiner
        .deliveries
        .get(0)
        .accept(Response.newBuilder().setLookupResult(result).build().toByteArray());

    assertThat(results).containsExactly(List.of());
  }

  @Test
  void changeOfListingsNeedsTheTicketAndAnswersDoNotAmplify() throws IOException {
    Client machine = new Client(Protocol.DATAGRAM);
    ByteString ticket = machine.register(writer.identity, 1);
    machine.sendProof(createRegister(ticket, 7));
    machine.sendProof(createRegister(ticket.substring(1), 8));

    assertThat(countResults(7, 100)).isOne();
    assertThat(countResults(8, 100)).isZero();
    assertThat(countResults(7, 0)).isZero();
  }

  @Test
  void fullIndexKeepsOneListingOfEachFurtherRegistration() {
    ListingIndex index = new ListingIndex(3);
    Client first = new Client(Protocol.DATAGRAM);
    index.replaceListings(first, createRegister(ByteString.EMPTY, 1, 2, 2));
    index.replaceListings(new Client(Protocol.DATAGRAM), createRegister(ByteString.EMPTY, 3, 4));
    index.removeListings(first);
    index.replaceListings(first, createRegister(ByteString.EMPTY, 5, 6, 7));

    assertThat(List.of(1, 2, 3, 4, 5, 6, 7))
        .filteredOn(token -> !index.findMachines(token, 1, channel -> true).isEmpty())
        .containsExactly(3, 5, 6);
  }

  private Register createRegister(ByteString ticket, long... tokens) {
    Register.Builder register =
        RegistrationProofs.createProof(writer.identity, ADDRESS, ticket, 1).toBuilder();
    for (long token : tokens) {
      register.addListings(Listing.newBuilder().setToken(token).setTag(1));
    }
    return register.build();
  }

  private int countResults(long token, int paddingBytes) throws IOException {
    Client client = new Client(Protocol.DATAGRAM);
    client.sendToRelay(
        Requests.createRequest()
            .setLookup(token)
            .setPadding(ByteString.copyFrom(new byte[paddingBytes]))
            .build()
            .toByteArray());
    assertThat(client.receivedBytes).isLessThanOrEqualTo(3 * client.sentBytes);
    return client.readResponse().getLookupResult().getMachinesCount();
  }

  /** First waits for the next keepalive of each machine. */
  private List<MachineId> findMachines(ByteString secret) {
    scheduler.advanceTime(8_000);
    List<List<MachineId>> results = new ArrayList<>();
    joiner.registrations.findMachines(ADDRESS, secret, results::add);
    waitUntil(() -> !results.isEmpty(), 1_000);
    assertThat(joiner.sockets.getSocketCount()).isZero();
    return results.get(0);
  }
}
