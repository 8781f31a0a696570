package app.dunhollow.db.server.relay;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.server.relay.RelayMetrics.Refusal;
import app.dunhollow.db.transport.packet.EventLoops;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.relay.RelaySession;
import app.dunhollow.db.transport.relay.RelayStream;
import app.dunhollow.db.transport.socket.BufferBudget;
import app.dunhollow.db.transport.socket.PacketSocket;
import com.google.protobuf.ByteString;
import java.net.ProtocolException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies packets between a dialer's socket and a stream on its target's registration. The two ends
 * run on different event loops.
 *
 * <p>Backpressure is end to end. The target regains credit only for packets that have left for the
 * dialer, and the dialer's socket is not read while its packets wait for the target.
 */
final class Circuit implements PacketChannel.Listener {
  /** Covers a target's next attempt and its registration, at a round-trip time of 1.8 s. */
  static final long PARK_MILLIS = 5_000;

  private static final int MAX_QUEUED_BYTES = 256 * 1024;

  private final PacketSocket dialer;
  private final RoutingTable.Key target;
  private final RelayState state;
  private final BufferBudget.Account account;
  private final AtomicInteger queuedBytes = new AtomicInteger();
  private Cancellable parkTimer = () -> {};
  private ByteString firstPacket = ByteString.EMPTY;
  private volatile @Nullable RelayStream stream;
  private volatile boolean dialerClosed;

  Circuit(PacketSocket dialer, RoutingTable.Key target, RelayState state) {
    this.dialer = dialer;
    this.target = target;
    this.state = state;
    account = state.budget().openAccount(this::evict);
  }

  /** Routes the dial. Runs on the dialer's event loop. */
  void start(ByteString packet) {
    firstPacket = packet;
    state.metrics().countDial();
    dialer.setListener(this);
    parkTimer =
        EventLoops.scheduleTask(
            dialer.getEventLoop(),
            PARK_MILLIS,
            () -> {
              if (state.routes().unparkCircuit(target, this)) {
                refuseDial(Refusal.TARGET_NOT_REGISTERED, "is not registered at this relay");
              }
            });
    state.routes().routeCircuit(target, this);
  }

  /** Sends the first packet to the target. Runs on the event loop of {@code session}. */
  void openStream(RelaySession session) {
    RelayStream opened = session.openStream();
    if (opened == null) {
      runAtDialer(
          () -> refuseDial(Refusal.TARGET_UNAVAILABLE, "has disconnected or has too many streams"));
      return;
    }
    state.metrics().addStreams(1);
    opened.setListener(new TargetListener());
    stream = opened;
    if (dialerClosed) {
      opened.abort("The dialer closed");
      return;
    }
    reserveQueueSpace(firstPacket);
    sendToTarget(opened, firstPacket);
    firstPacket = ByteString.EMPTY;
  }

  @Override
  public void onPacket(ByteString packet) throws ProtocolException {
    if (stream == null) {
      throw new ProtocolException("The dialer sent a second packet before the target's response");
    }
    reserveQueueSpace(packet);
    updateReading();
    runAtTarget(opened -> sendToTarget(opened, packet));
  }

  @Override
  public void onClose(String reason) {
    dialerClosed = true;
    parkTimer.cancel();
    state.routes().unparkCircuit(target, this);
    runAtTarget(opened -> opened.close(reason));
  }

  private int chargePacket(ByteString packet) {
    int cost = RelayStream.computeCost(packet.size());
    account.addBytes(cost);
    state.metrics().countForwardedBytes(packet.size());
    return cost;
  }

  private void reserveQueueSpace(ByteString packet) {
    queuedBytes.addAndGet(chargePacket(packet));
  }

  private void sendToTarget(RelayStream opened, ByteString packet) {
    int cost = RelayStream.computeCost(packet.size());
    opened.sendPacket(
        packet,
        () -> {
          account.releaseBytes(cost);
          int remainingBytes = queuedBytes.addAndGet(-cost);
          if (remainingBytes < MAX_QUEUED_BYTES && remainingBytes + cost >= MAX_QUEUED_BYTES) {
            runAtDialer(this::updateReading);
          }
        });
  }

  private void updateReading() {
    dialer.setReading(queuedBytes.get() < MAX_QUEUED_BYTES);
  }

  private void refuseDial(Refusal refusal, String targetCondition) {
    state.metrics().countRefusal(refusal);
    Requests.refuseRequest(dialer, "Machine " + target.machine() + " " + targetCondition);
  }

  private void evict() {
    String reason = "The relay reached its buffer limit";
    state.metrics().countRefusal(Refusal.BUFFER_LIMIT);
    runAtDialer(() -> dialer.abort(reason));
    runAtTarget(opened -> opened.abort(reason));
  }

  private void runAtDialer(Runnable task) {
    EventLoops.submitTask(dialer.getEventLoop(), task);
  }

  private void runAtTarget(Consumer<RelayStream> task) {
    RelayStream opened = stream;
    if (opened != null) {
      EventLoops.submitTask(opened.getEventLoop(), () -> task.accept(opened));
    }
  }

  private final class TargetListener implements PacketChannel.Listener {
    private boolean responded;

    @Override
    public void onPacket(ByteString packet) {
      if (!responded) {
        responded = true;
        runAtDialer(dialer::markEstablished);
      }
      int cost = chargePacket(packet);
      int packetBytes = packet.size();
      Runnable onSent =
          () -> {
            account.releaseBytes(cost);
            runAtTarget(opened -> opened.releasePacket(packetBytes));
          };
      runAtDialer(() -> dialer.sendPacket(packet, onSent));
    }

    @Override
    public void onClose(String reason) {
      state.metrics().addStreams(-1);
      runAtDialer(() -> dialer.close(reason));
    }
  }
}
