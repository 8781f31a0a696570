package app.dunhollow.db.transport.relay;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.transport.packet.EventLoops;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.socket.PacketSocket;
import app.dunhollow.db.transport.wire.SessionPacket;
import com.google.protobuf.ByteString;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One end of a registration: the socket between a machine and its relay, which carries a stream for
 * each peer that dials the machine. Streams take turns packet by packet. Confined to the socket's
 * event loop.
 */
public final class RelaySession implements PacketChannel.Listener {
  /** Ten overlapping attempts by each of 1,000 members. */
  public static final int MAX_STREAM_COUNT = 10_000;

  /** Only a peer that provokes replies and never reads them reaches this limit. */
  private static final int MAX_UNSENT_CONTROL_COUNT = 2 * MAX_STREAM_COUNT;

  /**
   * With this many streams, a relay lets their heartbeats wait for other packets. Waking a machine
   * for each one is most of what an idle connection costs it; see journal/classroom-cpu.md.
   */
  private static final int MIN_COALESCING_STREAMS = 50;

  private static final long COALESCING_MILLIS = 100;

  private final PacketSocket socket;
  private final @Nullable Consumer<PacketChannel> streamAcceptor;
  private final Consumer<String> closeHandler;
  private final SessionLiveness liveness;
  private final CongestionWindow window = new CongestionWindow();
  private final Map<Long, RelayStream> streams = new HashMap<>();
  private final Set<RelayStream> readyStreams = new LinkedHashSet<>();
  private Cancellable tickTimer = () -> {};
  private long lastStreamId;
  private int unsentControlCount;
  private boolean sending;
  private boolean coalescing;

  private RelaySession(
      PacketSocket socket,
      @Nullable Consumer<PacketChannel> streamAcceptor,
      Consumer<String> closeHandler) {
    this.socket = socket;
    this.streamAcceptor = streamAcceptor;
    this.closeHandler = closeHandler;
    liveness = new SessionLiveness(socket.getReceivedBytes());
    socket.setListener(this);
    probePeer();
  }

  /** Starts the end that opens streams. {@code closeHandler} receives the reason for its end. */
  public static RelaySession startAtRelay(PacketSocket socket, Consumer<String> closeHandler) {
    return new RelaySession(socket, null, closeHandler);
  }

  static RelaySession startAtMachine(
      PacketSocket socket, Consumer<PacketChannel> streamAcceptor, Consumer<String> closeHandler) {
    return new RelaySession(socket, streamAcceptor, closeHandler);
  }

  /** May be called on any thread. */
  public EventLoop getEventLoop() {
    return socket.getEventLoop();
  }

  /**
   * Opens a stream, or returns null if the session is closed or full. In the same task the caller
   * must set its listener and send its first packet. It must {@link RelayStream#releasePacket} each
   * packet that it receives.
   */
  public @Nullable RelayStream openStream() {
    return socket.isOpen() && streams.size() < MAX_STREAM_COUNT
        ? addStream(lastStreamId + 1)
        : null;
  }

  public void close(String reason) {
    socket.close(reason);
  }

  @Override
  public void onPacket(ByteString bytes) throws IOException {
    SessionPacket packet = SessionPacket.parseFrom(bytes);
    RelayStream stream = streams.get(packet.getStreamId());
    switch (packet.getKindCase()) {
      case DATA ->
          receiveData(
              stream == null ? acceptStream(packet.getStreamId()) : stream, packet.getData());
      case CREDIT -> {
        if (stream != null) {
          stream.addCredit(Integer.toUnsignedLong(packet.getCredit()));
        }
      }
      case CLOSE -> {
        if (stream != null) {
          stream.terminate("Connection closed");
        }
      }
      case HEARTBEAT -> {
        liveness.setPeerBackground(packet.getHeartbeat());
        if (isAtRelay()) {
          setBackground(packet.getHeartbeat());
        }
      }
      case PING -> sendControl(SessionPacket.newBuilder().setPong(true));
      case PONG -> {
        window.recordPong(EventLoops.getNowMillis(getEventLoop()));
        sendReadyPackets();
      }
      case KIND_NOT_SET -> {}
    }
  }

  @Override
  public void onClose(String reason) {
    tickTimer.cancel();
    new ArrayList<>(streams.values())
        .forEach(stream -> stream.terminate("Relay registration ended: " + reason));
    closeHandler.accept(reason);
  }

  /** Selects the heartbeat interval of this end. The relay follows the machine's choice. */
  void setBackground(boolean background) {
    if (liveness.isBackground() != background) {
      liveness.setBackground(background);
      sendHeartbeat();
      scheduleTick();
    }
  }

  /** Ends the session unless the peer responds soon, in the background too. */
  void probePeer() {
    liveness.expectResponse(socket.getReceivedBytes());
    sendPing();
    scheduleTick();
  }

  /** Gives {@code stream}, which has a packet and credit for it, a turn. */
  void scheduleStream(RelayStream stream) {
    readyStreams.add(stream);
    if (!isAtRelay() || streams.size() < MIN_COALESCING_STREAMS || !stream.hasOnlyHeartbeat()) {
      sendReadyPackets();
    } else if (!coalescing) {
      coalescing = true;
      EventLoops.scheduleTask(
          getEventLoop(),
          COALESCING_MILLIS,
          () -> {
            coalescing = false;
            sendReadyPackets();
          });
    }
  }

  void removeStream(RelayStream stream) {
    streams.remove(stream.getId());
    readyStreams.remove(stream);
  }

  void sendData(long streamId, ByteString data, Runnable onSent) {
    ByteString packet =
        SessionPacket.newBuilder().setStreamId(streamId).setData(data).build().toByteString();
    liveness.recordSend();
    socket.sendPacket(packet, onSent);
    if (window.recordData(packet.size())) {
      sendPing();
    }
  }

  void sendControl(SessionPacket.Builder packet) {
    if (++unsentControlCount > MAX_UNSENT_CONTROL_COUNT) {
      socket.abort("The peer left more than " + MAX_UNSENT_CONTROL_COUNT + " packets unread");
    }
    liveness.recordSend();
    socket.sendPacket(packet.build().toByteString(), () -> unsentControlCount--);
  }

  private boolean isAtRelay() {
    return streamAcceptor == null;
  }

  private RelayStream addStream(long streamId) {
    lastStreamId = streamId;
    RelayStream stream = new RelayStream(this, streamId);
    streams.put(streamId, stream);
    return stream;
  }

  /** Returns null for late data of a stream that has been closed. */
  private @Nullable RelayStream acceptStream(long streamId) throws ProtocolException {
    if (streamAcceptor == null || streamId <= lastStreamId) {
      return null;
    }
    if (streams.size() >= MAX_STREAM_COUNT) {
      throw new ProtocolException("The relay opened more than " + MAX_STREAM_COUNT + " streams");
    }
    RelayStream stream = addStream(streamId);
    streamAcceptor.accept(stream);
    return stream;
  }

  private void receiveData(@Nullable RelayStream stream, ByteString data) {
    if (stream != null) {
      stream.receivePacket(data);
      if (!isAtRelay()) {
        stream.releasePacket(data.size());
      }
    }
  }

  private void sendReadyPackets() {
    if (sending) {
      return;
    }
    sending = true;
    while (window.hasSpace() && !readyStreams.isEmpty()) {
      RelayStream stream = readyStreams.iterator().next();
      readyStreams.remove(stream);
      stream.sendNextPacket();
    }
    sending = false;
  }

  private void sendPing() {
    window.recordPing(EventLoops.getNowMillis(getEventLoop()));
    sendControl(SessionPacket.newBuilder().setPing(true));
  }

  private void sendHeartbeat() {
    sendControl(SessionPacket.newBuilder().setHeartbeat(liveness.isBackground()));
  }

  private void scheduleTick() {
    long tickMillis = liveness.getTickMillis();
    tickTimer.cancel();
    tickTimer = EventLoops.scheduleTask(getEventLoop(), tickMillis, () -> runTick(tickMillis));
  }

  private void runTick(long tickMillis) {
    liveness.recordTick(tickMillis, socket.getReceivedBytes());
    if (liveness.isTimedOut()) {
      socket.abort("Heartbeat timeout");
      return;
    }
    // In the background, a ping only replaces a heartbeat, so that it never wakes the radio.
    if (window.needsMeasurement(EventLoops.getNowMillis(getEventLoop()))
        && (liveness.isHeartbeatDue() || (!liveness.isBackground() && !streams.isEmpty()))) {
      sendPing();
    } else if (liveness.isHeartbeatDue()) {
      sendHeartbeat();
    }
    scheduleTick();
  }
}
