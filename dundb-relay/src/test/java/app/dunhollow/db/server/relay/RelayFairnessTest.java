package app.dunhollow.db.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.transport.packet.Protocol;
import app.dunhollow.db.transport.relay.RelayPackets;
import app.dunhollow.db.transport.socket.NativeDatagramSocket;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A loop that reads and forwards in virtual time, in front of a socket buffer of 3,000 packets. */
class RelayFairnessTest extends VirtualRelay {
  private static final int READ_MICROS = 1;
  private static final int SEND_MICROS = 4;
  private static final int CAPACITY_PER_MILLI = 1_000 / (READ_MICROS + SEND_MICROS);
  private static final int DURATION_MILLIS = 1_000;

  private final class User {
    final Identity identity = Identity.generate(random);
    final Client machine = new Client(Protocol.DATAGRAM);
    final List<Client> dialers = new ArrayList<>();
    final byte[] packet =
        RelayPackets.wrapPacket(
            RelayPackets.createRoute(identity.getId(), ADDRESS.uri(), 0), new byte[1]);

    User(int dialerCount) throws IOException {
      machine.register(identity, 1);
      while (dialers.size() < dialerCount) {
        dialers.add(new Client(Protocol.DATAGRAM));
      }
    }

    Runnable createArrival() {
      Client dialer = dialers.get(random.nextInt(dialers.size()));
      return () -> dialer.sendThroughFilter(packet);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 1", "1, 500, 1", "40, 1, 1", "2000, 1, 20"})
  void lightUserLosesNothingAtTwiceTheCapacity(
      int heavyCount, int dialerCount, int lightIntervalMillis) throws IOException {
    User light = new User(1);
    List<User> heavy = new ArrayList<>();
    while (heavy.size() < heavyCount) {
      heavy.add(new User(dialerCount));
    }
    Deque<Runnable> socket = new ArrayDeque<>();
    long busyMicros = 0;
    int lightCount = 0;

    for (int millis = 0; millis < DURATION_MILLIS + 100; millis++) {
      int lightIndex =
          millis % lightIntervalMillis == 0 ? random.nextInt(2 * CAPACITY_PER_MILLI) : -1;
      for (int index = 0; index < 2 * CAPACITY_PER_MILLI && millis < DURATION_MILLIS; index++) {
        lightCount += index == lightIndex ? 1 : 0;
        if (socket.size() < 3_000) {
          socket.add(
              (index == lightIndex ? light : heavy.get(random.nextInt(heavyCount)))
                  .createArrival());
        }
      }
      busyMicros = Math.max(busyMicros, millis * 1_000L);
      while (busyMicros < (millis + 1) * 1_000L && !(socket.isEmpty() && turns.isEmpty())) {
        busyMicros += runTurn(socket);
      }
      scheduler.advanceTime(1);
    }

    assertThat(light.machine.packets).hasSize(lightCount);
    IntSummaryStatistics counts =
        heavy.stream().mapToInt(user -> user.machine.packets.size()).summaryStatistics();
    assertThat(counts.getSum()).isGreaterThan(CAPACITY_PER_MILLI * DURATION_MILLIS * 7L / 10);
    // One turn is 8 packets.
    assertThat(counts.getMin() + 16).isGreaterThan(counts.getMax() * 9 / 10);
  }

  /** The round then takes seconds, so a quantum per round would not cover the light user. */
  @Test
  void lightUserLosesNothingWhileSinglePacketsTakeMostOfTheLoop() throws IOException {
    User light = new User(1);
    List<User> others = new ArrayList<>();
    while (others.size() < 3_000) {
      others.add(new User(1));
    }
    int heavyCount = 300;
    Deque<Runnable> socket = new ArrayDeque<>();
    int lightCount = 0;
    int singleIndex = 0;

    // Each millisecond has one turn, of whose 8 sends the occasional users need 7.
    for (int millis = 0; millis < 3 * DURATION_MILLIS; millis++) {
      // By then the heavy users have spent their first quantum.
      boolean started = millis >= DURATION_MILLIS;
      if (started && millis % 20 == 0) {
        socket.add(light.createArrival());
        lightCount++;
      }
      for (int count = 0; started && count < 7; count++) {
        singleIndex = (singleIndex + 1) % (others.size() - heavyCount);
        socket.add(others.get(heavyCount + singleIndex).createArrival());
      }
      while (socket.size() < NativeDatagramSocket.MAX_RECEIVE_COUNT) {
        socket.add(others.get(random.nextInt(heavyCount)).createArrival());
      }
      runTurn(socket);
      scheduler.advanceTime(1);
    }
    while (!turns.isEmpty()) {
      turns.remove().run();
    }

    assertThat(light.machine.packets).hasSize(lightCount);
  }

  @Test
  void heavyUsersSendInBatches() throws IOException {
    List<User> heavy = new ArrayList<>();
    while (heavy.size() < 1_000) {
      heavy.add(new User(1));
    }
    Deque<Runnable> socket = new ArrayDeque<>();
    for (int turn = 0; turn < 10_000; turn++) {
      if (turn == 5_000) {
        deliveredCount = 0;
        batchCount = 0;
      }
      while (socket.size() < NativeDatagramSocket.MAX_RECEIVE_COUNT) {
        socket.add(heavy.get(random.nextInt(heavy.size())).createArrival());
      }
      runTurn(socket);
    }

    // Each share may queue a turn of 8 packets.
    assertThat((double) deliveredCount / batchCount).isGreaterThan(7);
  }

  @ParameterizedTest
  @EnumSource(Protocol.class)
  void reusedArraysChangeNoPacket(Protocol machineProtocol) throws IOException {
    Identity identity = Identity.generate(random);
    Client machine = new Client(machineProtocol);
    machine.register(identity, 1);
    Client dialer = new Client(Protocol.DATAGRAM);
    ByteString route = RelayPackets.createRoute(identity.getId(), ADDRESS.uri(), 0);
    List<ByteString> expected = new ArrayList<>();

    for (int index = 0; index < 1_000; index++) {
      ByteString payload = Bytes.generateRandom(random, 500 + random.nextInt(3));
      expected.add(payload);
      dialer.sendThroughFilter(RelayPackets.wrapPacket(route, payload.toByteArray()));
      while ((index == 999 || random.nextInt(10) == 0) && !turns.isEmpty()) {
        turns.remove().run();
      }
    }

    assertThat(machine.packets)
        .extracting(packet -> ByteString.copyFrom(packet).substring(1 + RelayPackets.ROUTE_BYTES))
        .isEqualTo(expected);
  }

  /** Returns the microseconds that the turn takes. */
  private long runTurn(Deque<Runnable> socket) {
    long startCount = deliveredCount;
    int readCount = Math.min(socket.size(), NativeDatagramSocket.MAX_RECEIVE_COUNT);
    for (int count = 0; count < readCount; count++) {
      socket.remove().run();
    }
    if (!turns.isEmpty()) {
      turns.remove().run();
    }
    return (long) readCount * READ_MICROS + (deliveredCount - startCount) * SEND_MICROS;
  }
}
