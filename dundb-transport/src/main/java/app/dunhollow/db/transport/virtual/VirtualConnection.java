package app.dunhollow.db.transport.virtual;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.transport.packet.PacketListener;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One end of a TCP connection without packet loss, and with slow start only on request. It opens in
 * one round trip.
 */
final class VirtualConnection extends VirtualChannel {
  private static final int SEND_BUFFER_BYTES = 64 * 1024;

  private record Transmission(int byteCount, Runnable delivery) {}

  private final VirtualLink link;
  private final Queue<Transmission> sendBuffer = new ArrayDeque<>(2);
  private final Set<Runnable> waitingSenders = new LinkedHashSet<>(2);
  private @Nullable VirtualConnection remote;
  private long bufferedBytes;
  private long lastArrivalMillis;
  private long lastDeliveryMillis = Long.MIN_VALUE;
  private boolean transmitting;
  private boolean broken;

  /** What the congestion window allows now. */
  private long freeWindowBytes;

  VirtualConnection(
      VirtualTransport owner, VirtualTransport target, Address address, PacketListener listener) {
    super(owner, target, address, listener);
    link = network.selectLink(owner, target, address);
    freeWindowBytes = network.getInitialWindowBytes();
  }

  /** A relay answers the first round trip itself, whatever the state of the link. */
  void connect(boolean resolved) {
    VirtualLink reverse = network.selectLink(target, owner, address);
    boolean direct = !address.isRelayed();
    if (direct && (link.isCut() || (resolved && !target.isDirectlyReachable()))) {
      return;
    }
    network
        .getScheduler()
        .schedule(
            link.getDelayMillis() + reverse.getDelayMillis(),
            () -> passReceiveQueue(() -> completeHandshake(resolved)));
  }

  private void completeHandshake(boolean resolved) {
    if (isClosed()
        || target.isPoweredOff()
        || (!address.isRelayed()
            && (link.isCut() || network.selectLink(target, owner, address).isCut()))) {
      return;
    }
    if (resolved && target.acceptsAt(address)) {
      target.getReceiveQueue().reservePacket(); // The third packet of the handshake
      remote =
          new VirtualConnection(
              /* owner= */ target, /* target= */ owner, address, target.getListener());
      remote.remote = this;
      target.addChannel(remote);
      notifyOpen();
    } else {
      terminate("Connection refused");
    }
  }

  @Override
  public void sendPacket(byte[] packet) {
    if (!isClosed()) {
      VirtualConnection receiver = requireNonNull(remote);
      transmit(packet.length, () -> receiver.deliverPacket(packet));
    }
  }

  @Override
  public boolean isReliable() {
    return true;
  }

  @Override
  public boolean hasSlowStart() {
    return network.getInitialWindowBytes() > 0;
  }

  @Override
  public boolean isWritable(Runnable onWritable) {
    if (bufferedBytes >= SEND_BUFFER_BYTES) {
      waitingSenders.add(onWritable);
    }
    return bufferedBytes < SEND_BUFFER_BYTES;
  }

  @Override
  public void close() {
    VirtualConnection receiver = remote;
    if (!isClosed() && receiver != null) {
      transmit(0, () -> receiver.terminate("Connection closed"));
    }
    super.close();
  }

  @Override
  void reset() {
    terminate("Connection reset");
    if (remote != null) {
      remote.terminate("Connection reset");
    }
  }

  private void transmit(int byteCount, Runnable delivery) {
    sendBuffer.add(new Transmission(byteCount, delivery));
    bufferedBytes += byteCount;
    if (!transmitting) {
      transmitPackets();
    }
  }

  /** Offers one packet at a time to the link, so connections share its rate in turn. */
  private void transmitPackets() {
    transmitting = true;
    while (!sendBuffer.isEmpty()) {
      int byteCount = sendBuffer.element().byteCount();
      if (hasSlowStart() && byteCount > freeWindowBytes) {
        break;
      }
      if (!link.admitPacket(byteCount)) {
        link.runAfterStall(this::transmitPackets);
        return;
      }
      freeWindowBytes -= byteCount;
      long durationMillis =
          link.reserveBytes(byteCount) - network.getScheduler().getMonotonicMillis();
      if (durationMillis > 0) {
        network
            .getScheduler()
            .schedule(
                durationMillis,
                () -> {
                  propagatePacket();
                  transmitPackets();
                });
        return;
      }
      propagatePacket();
    }
    transmitting = false;
  }

  /** Runs {@code delivery} after the target's queue, and after all earlier segments. */
  private void passReceiveQueue(Runnable delivery) {
    long nowMillis = network.getScheduler().getMonotonicMillis();
    long delayMillis = target.getReceiveQueue().reserveSegment();
    if (delayMillis == 0 && lastDeliveryMillis < nowMillis) {
      delivery.run();
    } else {
      lastDeliveryMillis = Math.max(lastDeliveryMillis, nowMillis + delayMillis);
      network.getScheduler().schedule(lastDeliveryMillis - nowMillis, delivery);
    }
  }

  private void growWindow(int acknowledgedBytes) {
    freeWindowBytes += 2L * acknowledgedBytes;
    if (!transmitting) {
      transmitPackets();
    }
  }

  private void propagatePacket() {
    VirtualScheduler scheduler = network.getScheduler();
    Transmission packet = sendBuffer.remove();
    bufferedBytes -= packet.byteCount();
    if (bufferedBytes < SEND_BUFFER_BYTES / 2 && !isClosed()) {
      waitingSenders.forEach(sender -> scheduler.execute(() -> owner.runEvent(sender)));
      waitingSenders.clear();
    }
    boolean cutAtDeparture = link.isCut();
    long nowMillis = scheduler.getMonotonicMillis();
    lastArrivalMillis = Math.max(lastArrivalMillis, nowMillis + link.getDelayMillis());
    scheduler.schedule(
        lastArrivalMillis - nowMillis,
        () -> {
          broken |= cutAtDeparture || link.isCut();
          if (!broken) {
            owner.getReceiveQueue().reservePacket(); // The acknowledgement
            passReceiveQueue(packet.delivery());
            if (hasSlowStart()) {
              scheduler.schedule(link.getDelayMillis(), () -> growWindow(packet.byteCount()));
            }
          }
        });
  }
}
