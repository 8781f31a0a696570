package app.dunhollow.db.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.transport.noise.NoiseHandshaker;
import app.dunhollow.db.transport.noise.TicketStore;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.wire.FirstFlight;
import app.dunhollow.db.transport.wire.Request;
import app.dunhollow.db.transport.wire.Ticket;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Resumed handshakes, between a device and a host that are 100 ms apart. */
class TicketTest extends SessionFixture {
  private static final long DAY_MILLIS = 86_400_000;
  private static final long ROUND_TRIP_MILLIS = 200;

  private final TicketStore store = new TicketStore(scheduler, List.of(), () -> {});
  private final List<FirstFlight> flights = new ArrayList<>();

  TicketTest() {
    super(1);
    virtualNetwork.setDefaultDelayMillis(ROUND_TRIP_MILLIS / 2);
    serve(ByteString.copyFromUtf8("reply"));
    client.handshakerSetup = (handshaker, clock) -> handshaker.useTickets(store);
    server.handshakerSetup = NoiseHandshaker::issueTickets;
    server.packets.interceptor =
        (packet, delivery) -> {
          recordFlight(packet);
          delivery.accept(packet);
        };
    restartProcess(server);
    reconnect();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumesAfterRestartsAndANewAddressWithAFreshTicketEachTime(boolean usesTcp) {
    if (usesTcp) {
      virtualNetwork.blockDatagrams();
    }
    Set<ByteString> tickets = new HashSet<>();

    for (int index = 0; index < 3; index++) {
      restartProcess(server);
      client.transport.setPublicHost("network " + index);
      assertThat(reconnect()).isLessThan(usesTcp ? 800 : ROUND_TRIP_MILLIS + 10);
      assertThat(flights).hasSize(1);
      tickets.add(flights.get(0).getTicket());
    }

    assertThat(tickets).hasSize(3).doesNotContain(ByteString.EMPTY);
    assertThat(server.accepted)
        .hasSize(4)
        .allMatch(accepted -> accepted.stream.getPeer().equals(client.identity.getId()));
  }

  @Test
  void abandonedDialsKeepTheTicket() {
    server.transport.powerOff();
    for (int count = 0; count < 3; count++) {
      restartProcess(client);
      client.open(server);
      scheduler.advanceTime(5_000);
    }
    server.start();

    reconnect();

    assertThat(listResumptions()).containsExactly(true);
  }

  @Test
  void resumptionsDoNotExtendTheLifetime() {
    List<Boolean> resumptions = new ArrayList<>();
    for (int count = 0; count < 4; count++) {
      scheduler.advanceTime(5 * DAY_MILLIS);
      reconnect();
      resumptions.addAll(listResumptions());
    }

    assertThat(resumptions).containsExactly(true, true, false, true);
  }

  @ParameterizedTest
  @CsvSource({"true, 15, false", "true, -30, false", "false, 0, false", "false, 0, true"})
  void refusedTicketCostsOneAttemptAndNoDialFailure(
      boolean issuesTickets, int clockOffsetDays, boolean usesTcp) {
    if (!issuesTickets) {
      server.handshakerSetup = (handshaker, clock) -> {};
    }
    if (usesTcp) {
      virtualNetwork.blockDatagrams();
    }
    server.clockOffsetMillis = clockOffsetDays * DAY_MILLIS;
    restartProcess(server);

    assertThat(reconnect()).isLessThan(usesTcp ? 1_600 : 2 * ROUND_TRIP_MILLIS + 10);

    assertThat(listResumptions()).containsExactly(true, false);
    assertThat(server.accepted).hasSize(2);
  }

  @Test
  void eavesdropperCannotUseATicketWithoutItsSecret() {
    Ticket stolen =
        store.listTickets().get(0).toBuilder().setSecret(Bytes.generateRandom(random, 32)).build();
    TestPeer eavesdropper = addPeer();
    eavesdropper.handshakerSetup =
        (handshaker, clock) ->
            handshaker.useTickets(new TicketStore(clock, List.of(stolen), () -> {}));
    restartProcess(eavesdropper);
    flights.clear();

    waitUntil(eavesdropper.open(server)::isAnswered, 1_000);

    assertThat(listResumptions()).containsExactly(true, false);
    assertThat(server.accepted.get(1).stream.getPeer()).isEqualTo(eavesdropper.identity.getId());
  }

  /** Starts the client again, and returns the milliseconds until its first answer. */
  private long reconnect() {
    restartProcess(client);
    scheduler.advanceTime(1_000);
    flights.clear();
    RecordedStream stream = client.open(server);
    long millis = waitUntil(stream::isAnswered, 5_000);
    scheduler.advanceTime(1_000);
    assertThat(stream.dialFailures).isEmpty();
    client.network.close();
    return millis;
  }

  private void restartProcess(TestPeer peer) {
    peer.network.close();
    peer.transport.killProcess();
    peer.start();
  }

  private List<Boolean> listResumptions() {
    return flights.stream().map(flight -> !flight.getTicket().isEmpty()).toList();
  }

  private void recordFlight(byte[] packet) {
    try {
      if (Requests.isRequest(packet)) {
        FirstFlight flight =
            FirstFlight.parseFrom(Request.parseFrom(packet).getInitiation().getPart());
        if (!flights.contains(flight)) {
          flights.add(flight);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
