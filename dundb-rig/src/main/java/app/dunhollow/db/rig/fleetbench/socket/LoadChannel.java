package app.dunhollow.db.rig.fleetbench.socket;

import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A channel from a load device to a host, across the link of {@link LinkConditions}. */
final class LoadChannel implements PacketChannel, TcpFlow.Listener {
  /** The kernel retransmits about this often after a short outage. */
  private static final int MAX_RETRANSMISSION_MILLIS = 2_000;

  private static final long FIRST_SYN_TIMEOUT_MILLIS = 1_000;

  private final ShardSockets sockets;
  private final Server server;
  private final boolean reliable;
  private final LinkQueue uplink;
  private final LinkQueue downlink;
  private final PacketListener listener;
  private @Nullable Flow flow;

  /** The events of a TCP connection whose link is cut, in both directions. */
  private @Nullable List<Runnable> stalledEvents;

  private int synRetryCount;
  private boolean closed;

  LoadChannel(
      ShardSockets sockets,
      int sourceAddress,
      Server server,
      boolean reliable,
      LinkQueue uplink,
      LinkQueue downlink,
      PacketListener listener) {
    this.sockets = sockets;
    this.server = server;
    this.reliable = reliable;
    this.uplink = uplink;
    this.downlink = downlink;
    this.listener = listener;
    if (reliable) {
      transmitEvent(uplink, 0, () -> openConnection(sourceAddress));
    } else {
      flow = sockets.datagrams.openFlow(sourceAddress, server, this::onPacket);
      if (flow == null) {
        reportMissingDescriptor();
      } else {
        sockets.loop.execute(() -> listener.onOpen(this));
      }
    }
  }

  @Override
  public void sendPacket(byte[] packet) {
    sockets.counts.sentPacketCount++;
    sockets.counts.sentBytes += packet.length;
    if (!closed) {
      transmitEvent(
          uplink,
          packet.length,
          () -> {
            if (flow != null) {
              flow.sendPacket(packet);
            }
          });
    }
  }

  @Override
  public boolean isReliable() {
    return reliable;
  }

  @Override
  public boolean hasSlowStart() {
    return reliable;
  }

  @Override
  public Object getRemoteHost() {
    return server.ipAddress();
  }

  @Override
  public String getName() {
    return (reliable ? "connection to " : "datagrams to ") + server.address();
  }

  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    if (flow == null && stalledEvents != null) {
      // No SYN has arrived.
      stalledEvents.clear();
    }
    transmitEvent(
        uplink,
        0,
        () -> {
          if (flow != null) {
            flow.close();
          }
        });
  }

  @Override
  public void onConnect() {
    receiveEvent(
        0,
        () -> {
          listener.onConnect(this);
          listener.onOpen(this);
        });
  }

  @Override
  public void onPacket(byte[] packet) {
    sockets.counts.receivedPacketCount++;
    sockets.counts.receivedBytes += packet.length;
    receiveEvent(packet.length, () -> listener.onPacket(this, packet));
  }

  @Override
  public void onClose(String reason) {
    receiveEvent(0, () -> listener.onClose(this, reason));
  }

  private void openConnection(int sourceAddress) {
    if (ShardLoop.canOpenSocket()) {
      flow = new TcpFlow(sockets.loop, sockets.tcpBuffers, sourceAddress, server, this);
    } else {
      reportMissingDescriptor();
    }
  }

  private void reportMissingDescriptor() {
    sockets.counts.omittedConnectionCount++;
    sockets.loop.execute(() -> onClose("The generator has no descriptor left"));
  }

  private void receiveEvent(int byteCount, Runnable event) {
    transmitEvent(
        downlink,
        byteCount,
        () -> {
          if (!closed) {
            event.run();
          }
        });
  }

  /** Runs {@code event} at the other end of the link, unless it is a datagram that is lost. */
  private void transmitEvent(LinkQueue queue, int byteCount, Runnable event) {
    boolean lossless = reliable || byteCount == 0;
    double loss = lossless ? 0 : sockets.conditions.getLoss(server.address());
    long nowNanos = System.nanoTime();
    long queueNanos = queue.queuePacket(nowNanos, byteCount, lossless);
    if (queueNanos < 0 || (loss > 0 && ThreadLocalRandom.current().nextDouble() < loss)) {
      return;
    }
    long delayNanos =
        queueNanos + TimeUnit.MILLISECONDS.toNanos(sockets.conditions.getDelayMillis());
    if (delayNanos == 0) {
      deliverEvent(event);
    } else {
      sockets.loop.scheduleAt(nowNanos + delayNanos, () -> deliverEvent(event));
    }
  }

  private void deliverEvent(Runnable event) {
    if (stalledEvents != null) {
      stalledEvents.add(event);
    } else if (reliable && sockets.conditions.getLoss(server.address()) >= 1) {
      List<Runnable> events = new ArrayList<>(List.of(event));
      stalledEvents = events;
      sockets.loop.schedule(
          flow == null
              ? FIRST_SYN_TIMEOUT_MILLIS << synRetryCount++
              : ThreadLocalRandom.current().nextInt(MAX_RETRANSMISSION_MILLIS),
          () -> {
            stalledEvents = null;
            events.forEach(this::deliverEvent);
          });
    } else {
      event.run();
    }
  }
}
