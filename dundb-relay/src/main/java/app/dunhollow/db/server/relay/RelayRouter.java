package app.dunhollow.db.server.relay;

import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.relay.RelayPackets;
import app.dunhollow.db.transport.socket.DatagramFilter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Classifies a relay's packets, and forwards them in a fair order. It does no I/O of its own.
 * Thread-safe.
 */
final class RelayRouter implements PacketListener, DatagramFilter {
  /** Sources without a registration have this many shares, by their hash codes. */
  private static final int ANONYMOUS_SHARE_COUNT = 64;

  /** The cost of a request, which may need signature checks, in sends. */
  private static final int REQUEST_COST = 8;

  private final Clock clock;
  private final RoutingTable routes;
  private final RelayMetrics metrics;
  private final Registrar registrar;
  private final FairQueue.Action answer = this::answerPackets;

  @SuppressWarnings("ThreadLocalUsage") // A process has one relay, apart from tests.
  private final ThreadLocal<FairQueue> queues;

  /** {@code getTurnExecutor} returns that of the calling thread's {@link FairQueue}. */
  RelayRouter(
      Clock clock,
      Random random,
      MeterRegistry registry,
      @Nullable RelayAuthorizer authorizer,
      Supplier<Executor> getTurnExecutor) {
    this.clock = clock;
    routes = new RoutingTable(random);
    metrics = new RelayMetrics(registry, routes, clock);
    registrar = new Registrar(routes, random, metrics, authorizer);
    IntConsumer onDiscard = metrics::countDiscardedPackets;
    queues = ThreadLocal.withInitial(() -> new FairQueue(getTurnExecutor.get(), clock, onDiscard));
  }

  @Override
  public byte @Nullable [] selectBuffer(PacketChannel channel, byte firstByte, int byteCount) {
    if (firstByte != RelayPackets.getForwardedType(/* fromStream= */ false)) {
      return new byte[byteCount];
    }
    FairQueue queue = queues.get();
    return queue.tryDiscardEarly(channel) ? null : queue.getPool().acquireArray(byteCount);
  }

  /** Modifies {@code packet}, and may keep it. */
  @Override
  public void onPacket(PacketChannel channel, byte[] packet) {
    if (RelayPackets.isForwarded(packet)
        && !channel.isReliable()
        && !queues.get().tryAccept(channel, packet)) {
      return;
    }
    long nowMillis = clock.getMonotonicMillis();
    Registration registration = routes.refreshRegistration(channel, nowMillis);
    if (RelayPackets.isForwarded(packet)) {
      List<RoutingTable.Hop> hops =
          registration == null
              ? routes.routeToRegistrations(channel, packet, nowMillis)
              : routes.routeToDialer(registration, packet, nowMillis);
      for (int index = 0; index < hops.size(); index++) {
        forwardPacket(
            channel, hops.get(index), hops.size() == 1 ? packet : packet.clone(), nowMillis);
      }
      if (!hops.isEmpty() || registration != null) {
        return;
      }
    } else if (!RelayPackets.isKeepalive(packet) && !Requests.isRequest(packet)) {
      return;
    }
    if (channel.isReliable()) {
      // A connection's packets and its close must stay in order, and the loop reads each in turn.
      answerPackets(channel, List.of(packet));
    } else {
      Object share =
          registration == null
              ? Math.floorMod(channel.hashCode(), ANONYMOUS_SHARE_COUNT)
              : registration.route.toKey();
      queues
          .get()
          .addRequest(
              share,
              answer,
              channel,
              packet,
              Requests.isRequest(packet) ? REQUEST_COST : 1,
              nowMillis);
    }
  }

  @Override
  public void onClose(PacketChannel channel, String reason) {
    routes.removeChannel(channel);
  }

  private void forwardPacket(
      PacketChannel source, RoutingTable.Hop hop, byte[] packet, long nowMillis) {
    PacketChannel destination = hop.destination();
    if (!destination.isReliable() && packet.length > RelayPackets.MAX_DATAGRAM_BYTES) {
      return;
    }
    if (!hop.registration().tryCharge(packet.length, nowMillis)) {
      metrics.countRefusal(RelayMetrics.Refusal.RATE_LIMITED);
      return;
    }
    metrics.countForwardedBytes(packet.length);
    hop.returnRoute().writeHeader(packet, source.isReliable());
    destination.markAuthenticated();
    if (source.isReliable() && destination.isReliable()) {
      // Such a session expects no loss, and TCP holds back its sender.
      destination.sendPacket(packet);
    } else {
      queues
          .get()
          .addForwarded(hop.registration().getShare(), source, destination, packet, nowMillis);
    }
  }

  private void answerPackets(PacketChannel channel, List<byte[]> packets) {
    for (byte[] packet : packets) {
      if (RelayPackets.isForwarded(packet)) {
        metrics.countRefusal(RelayMetrics.Refusal.TARGET_NOT_REGISTERED);
        Requests.refuseRequest(channel, packet, "The machine is not registered");
      } else {
        registrar.handlePacket(channel, packet, clock.getMonotonicMillis());
      }
    }
  }
}
