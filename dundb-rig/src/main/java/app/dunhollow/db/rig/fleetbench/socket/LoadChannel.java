package app.dunhollow.db.rig.fleetbench.socket;

import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** A channel from a load device to a host, across the link of {@link LinkConditions}. */
final class LoadChannel implements PacketChannel, TcpFlow.Listener {
  /** The kernel retransmits about this often after a short outage. */
  private static final int MAX_RETRANSMISSION_MILLIS = 2_000;

  private final ShardSockets sockets;
  private final Server server;
  private final boolean reliable;
  private final PacketListener listener;
  private @Nullable Flow flow;

  /** The events of a TCP connection whose link is cut, in both directions. */
  private @Nullable List<Runnable> stalledEvents;

  private boolean closed;

  LoadChannel(
      ShardSockets sockets,
      int sourceAddress,
      Server server,
      boolean reliable,
      PacketListener listener) {
    this.sockets = sockets;
    this.server = server;
    this.reliable = reliable;
    this.listener = listener;
    if (reliable) {
      transmitEvent(() -> openConnection(sourceAddress));
    } else {
      flow = sockets.datagrams.openFlow(sourceAddress, server, this::onPacket);
      sockets.loop.execute(() -> listener.onOpen(this));
    }
  }

  @Override
  public void sendPacket(byte[] packet) {
    sockets.counts.sentPacketCount++;
    sockets.counts.sentBytes += packet.length;
    if (!closed && !drawLoss()) {
      transmitEvent(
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
        () -> {
          if (flow != null) {
            flow.close();
          }
        });
  }

  @Override
  public void onConnect() {
    receiveEvent(
        () -> {
          listener.onConnect(this);
          listener.onOpen(this);
        });
  }

  @Override
  public void onPacket(byte[] packet) {
    sockets.counts.receivedPacketCount++;
    sockets.counts.receivedBytes += packet.length;
    if (!drawLoss()) {
      receiveEvent(() -> listener.onPacket(this, packet));
    }
  }

  @Override
  public void onClose(String reason) {
    receiveEvent(() -> listener.onClose(this, reason));
  }

  private void openConnection(int sourceAddress) {
    if (ShardLoop.canOpenSocket()) {
      flow = new TcpFlow(sockets.loop, sockets.tcpBuffers, sourceAddress, server, this);
    } else {
      sockets.counts.omittedConnectionCount++;
      sockets.loop.execute(() -> onClose("The generator has no descriptor left"));
    }
  }

  private boolean drawLoss() {
    double loss = reliable ? 0 : sockets.conditions.getLoss(server.address());
    return loss > 0 && ThreadLocalRandom.current().nextDouble() < loss;
  }

  private void receiveEvent(Runnable event) {
    transmitEvent(
        () -> {
          if (!closed) {
            event.run();
          }
        });
  }

  private void transmitEvent(Runnable event) {
    int delayMillis = sockets.conditions.getDelayMillis();
    if (delayMillis == 0) {
      deliverEvent(event);
    } else {
      // The timer rounds up.
      sockets.loop.schedule(delayMillis - 1L, () -> deliverEvent(event));
    }
  }

  private void deliverEvent(Runnable event) {
    if (stalledEvents != null) {
      stalledEvents.add(event);
    } else if (reliable && sockets.conditions.getLoss(server.address()) >= 1) {
      List<Runnable> events = new ArrayList<>(List.of(event));
      stalledEvents = events;
      sockets.loop.schedule(
          ThreadLocalRandom.current().nextInt(MAX_RETRANSMISSION_MILLIS),
          () -> {
            stalledEvents = null;
            events.forEach(this::deliverEvent);
          });
    } else {
      event.run();
    }
  }
}
