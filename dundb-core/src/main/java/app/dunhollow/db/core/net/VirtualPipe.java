package app.dunhollow.db.core.net;

import app.dunhollow.db.core.runtime.VirtualScheduler;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * One direction of one virtual connection. It offers one frame at a time to the link and to the
 * sender's uplink, so connections share their bandwidth round-robin.
 */
final class VirtualPipe {
  private static final int SEND_BUFFER_BYTES = 64 * 1024;

  private record Packet(int byteCount, Runnable delivery) {}

  private final VirtualScheduler scheduler;
  private final VirtualLink link;
  private final VirtualBandwidth uplink;
  private final Runnable writableHandler;
  private final Queue<Packet> sendBuffer = new ArrayDeque<>(2);
  private long bufferedBytes;
  private long lastArrivalMillis;
  private boolean writable = true;
  private boolean transmitting;
  private boolean broken;

  VirtualPipe(
      VirtualScheduler scheduler,
      VirtualLink link,
      VirtualBandwidth uplink,
      Runnable writableHandler) {
    this.scheduler = scheduler;
    this.link = link;
    this.uplink = uplink;
    this.writableHandler = writableHandler;
  }

  boolean hasUnsentData() {
    return !sendBuffer.isEmpty();
  }

  boolean isWritable() {
    return writable;
  }

  /** Runs {@code delivery} when {@code byteCount} bytes have arrived, unless they are lost. */
  void sendPacket(int byteCount, Runnable delivery) {
    sendBuffer.add(new Packet(byteCount, delivery));
    bufferedBytes += byteCount;
    if (!transmitting) {
      transmitPackets();
    }
    writable &= bufferedBytes < SEND_BUFFER_BYTES;
  }

  private void transmitPackets() {
    transmitting = true;
    while (!sendBuffer.isEmpty()) {
      int byteCount = sendBuffer.element().byteCount();
      if (!link.admitFrame(byteCount, this::transmitPackets)) {
        return;
      }
      long nowMillis = scheduler.getMonotonicMillis();
      long durationMillis =
          Math.max(
              link.getBandwidth().reserveBytes(nowMillis, byteCount),
              uplink.reserveBytes(nowMillis, byteCount));
      if (durationMillis > 0) {
        scheduler.schedule(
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

  private void propagatePacket() {
    Packet packet = sendBuffer.remove();
    bufferedBytes -= packet.byteCount();
    if (!writable && bufferedBytes < SEND_BUFFER_BYTES / 2) {
      writable = true;
      scheduler.execute(writableHandler);
    }
    boolean cutAtDeparture = link.isCut();
    long nowMillis = scheduler.getMonotonicMillis();
    lastArrivalMillis = Math.max(lastArrivalMillis, nowMillis + link.getDelayMillis());
    scheduler.schedule(
        lastArrivalMillis - nowMillis,
        () -> {
          broken |= cutAtDeparture || link.isCut();
          if (!broken) {
            packet.delivery().run();
          }
        });
  }
}
