package app.dunhollow.db.core.net;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One end of a connection of a {@link VirtualNetwork}. */
final class VirtualConnection implements Connection {
  private final VirtualNetwork network;
  private final VirtualTransport owner;
  private final VirtualTransport target;
  private final Address address;
  private final VirtualPipe output;
  private @Nullable VirtualConnection remote;
  private @Nullable ConnectionListener listener;
  private boolean open;
  private boolean closed;

  VirtualConnection(
      VirtualNetwork network, VirtualTransport owner, VirtualTransport target, Address address) {
    this.network = network;
    this.owner = owner;
    this.target = target;
    this.address = address;
    output =
        new VirtualPipe(
            network.getScheduler(),
            network.getLink(owner, target),
            owner.getUplink(),
            () -> notifyListener(ConnectionListener::onWritable));
  }

  @Override
  public MachineId getPeer() {
    return target.getId();
  }

  @Override
  public void sendFrame(ByteString frame) {
    Connection.checkFrameSize(frame);
    if (closed) {
      return;
    }
    if (!open) {
      throw new IllegalStateException("sendFrame called before onOpen: address=" + address);
    }
    VirtualConnection receiver = requireNonNull(remote);
    output.sendPacket(frame.size(), () -> receiver.notifyListener(events -> events.onFrame(frame)));
  }

  @Override
  public boolean hasUnsentData() {
    return !closed && output.hasUnsentData();
  }

  @Override
  public boolean isWritable() {
    return !closed && output.isWritable();
  }

  @Override
  public void close() {
    closeBothEnds("Closed locally", "Closed by the peer");
  }

  VirtualTransport getTarget() {
    return target;
  }

  Address getAddress() {
    return address;
  }

  /**
   * Connects in one round trip, and completes the handshake in another. A relay answers the first
   * round trip itself, so through a relay the first frame also crosses a one-way link.
   */
  void dial(Supplier<ByteString> firstFrame, ConnectionListener dialerListener, boolean resolved) {
    listener = dialerListener;
    VirtualConnection acceptor =
        new VirtualConnection(network, /* owner= */ target, /* target= */ owner, address);
    acceptor.remote = this;
    Runnable sendHandshake =
        () -> {
          if (!resolved || !target.isListening()) {
            refuseUnlessPoweredOff();
          } else if (!closed) {
            remote = acceptor;
            ByteString frame = firstFrame.get();
            Connection.checkFrameSize(frame);
            output.sendPacket(frame.size(), () -> acceptor.accept(this, frame));
          }
        };
    if (address.isRelayed()) {
      VirtualScheduler scheduler = network.getScheduler();
      long returnMillis = network.getLink(target, owner).getDelayMillis();
      scheduler.schedule(
          network.getLink(owner, target).getDelayMillis(),
          () -> scheduler.schedule(returnMillis, sendHandshake));
    } else if (!resolved || target.isDirectlyReachable()) {
      output.sendPacket(0, () -> acceptor.output.sendPacket(0, sendHandshake));
    }
  }

  /** Closes both ends at once, and discards the frames in flight. */
  void reset() {
    terminate("Connection reset");
    if (remote != null) {
      remote.terminate("Connection reset");
    }
  }

  /** Ends this end without any further local event, as when its process dies. */
  void abandon(boolean notifyPeer) {
    listener = null;
    if (notifyPeer) {
      closeBothEnds("Process ended", "Connection reset");
    } else {
      terminate("Power lost");
    }
  }

  private void accept(VirtualConnection dialer, ByteString firstFrame) {
    if (!owner.isListening()) {
      output.sendPacket(0, dialer::refuseUnlessPoweredOff);
      return;
    }
    if (closed) {
      return;
    }
    owner.addConnection(this);
    owner.runEvent(
        () -> {
          if (!closed) {
            open = true;
            output.sendPacket(0, dialer::completeHandshake);
            listener = owner.acceptConnection(this);
            listener.onFrame(firstFrame);
          }
        });
  }

  private void completeHandshake() {
    open = true;
    notifyListener(ConnectionListener::onOpen);
  }

  private void refuseUnlessPoweredOff() {
    if (!target.isPoweredOff()) {
      terminate("Connection refused: address=" + address);
    }
  }

  private void closeBothEnds(String localReason, String remoteReason) {
    VirtualConnection receiver = remote;
    if (!closed && receiver != null) {
      output.sendPacket(0, () -> receiver.terminate(remoteReason));
    }
    terminate(localReason);
  }

  private void terminate(String reason) {
    if (!closed) {
      closed = true;
      owner.removeConnection(this);
      network.getScheduler().execute(() -> dispatchEvent(events -> events.onClose(reason)));
    }
  }

  private void notifyListener(Consumer<ConnectionListener> event) {
    if (!closed) {
      dispatchEvent(event);
    }
  }

  private void dispatchEvent(Consumer<ConnectionListener> event) {
    owner.runEvent(
        () -> {
          if (listener != null) {
            event.accept(listener);
          }
        });
  }
}
