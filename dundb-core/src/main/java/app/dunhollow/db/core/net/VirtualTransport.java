package app.dunhollow.db.core.net;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Cancellable;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One machine of a {@link VirtualNetwork}. It outlives the machine's process: after {@link
 * #killProcess} or {@link #powerOff}, a call to {@link #acceptConnections} brings it up again.
 */
public final class VirtualTransport implements Transport {
  private final VirtualNetwork network;
  private final MachineId id;
  private final List<Address> addresses;
  private final List<Address> registrations = new ArrayList<>();
  private final Set<VirtualConnection> connections = new LinkedHashSet<>();
  private final VirtualBandwidth uplink = new VirtualBandwidth();
  private @Nullable Function<Connection, ConnectionListener> acceptor;
  private Executor eventExecutor = Runnable::run;
  private boolean directlyReachable = true;
  private boolean poweredOff;
  private long dialCount;

  VirtualTransport(VirtualNetwork network, MachineId id, List<Address> addresses) {
    this.network = network;
    this.id = id;
    this.addresses = List.copyOf(addresses);
  }

  @Override
  public void acceptConnections(Function<Connection, ConnectionListener> acceptor) {
    this.acceptor = acceptor;
    poweredOff = false;
  }

  @Override
  public Connection dial(
      MachineId peer,
      Address address,
      Supplier<ByteString> firstFrame,
      ConnectionListener listener) {
    dialCount++;
    VirtualTransport target = network.resolveAddress(peer, address);
    VirtualConnection connection =
        new VirtualConnection(network, this, target == null ? this : target, address);
    connections.add(connection);
    connection.dial(firstFrame, listener, target != null);
    return connection;
  }

  @Override
  public List<Address> getLocalAddresses() {
    return addresses;
  }

  @Override
  public Cancellable registerAtRelay(Address relay) {
    Address relayed = relay.toRelayed();
    registrations.add(relayed);
    return Cancellable.forAction(() -> registrations.remove(relayed));
  }

  public MachineId getId() {
    return id;
  }

  public Endpoint getEndpoint() {
    return new Endpoint(id, addresses);
  }

  /** Ends the process: peers see resets and refused dials, and local listeners see nothing. */
  public void killProcess() {
    stopProcess(true);
  }

  /** Ends the process silently: peers get no reset, and their dials get no answer. */
  public void powerOff() {
    poweredOff = true;
    stopProcess(false);
  }

  /** Limits the total rate at which this machine sends. */
  public void setUplinkBytesPerSecond(long bytesPerSecond) {
    uplink.setBytesPerSecond(bytesPerSecond);
  }

  /** While false, dials to this machine's direct addresses get no answer, as behind a NAT. */
  public void setDirectlyReachable(boolean directlyReachable) {
    this.directlyReachable = directlyReachable;
  }

  /** Runs listeners through {@code executor}, which can defer them to model a paused process. */
  public void setEventExecutor(Executor executor) {
    eventExecutor = executor;
  }

  /** Returns the number of open connections and running attempts. */
  public int getConnectionCount() {
    return connections.size();
  }

  public long getDialCount() {
    return dialCount;
  }

  boolean hasAddress(Address address) {
    return addresses.contains(address) || registrations.contains(address);
  }

  boolean isListening() {
    return acceptor != null;
  }

  boolean isPoweredOff() {
    return poweredOff;
  }

  boolean isDirectlyReachable() {
    return directlyReachable;
  }

  VirtualBandwidth getUplink() {
    return uplink;
  }

  ConnectionListener acceptConnection(VirtualConnection connection) {
    return requireNonNull(acceptor).apply(connection);
  }

  void addConnection(VirtualConnection connection) {
    connections.add(connection);
  }

  void removeConnection(VirtualConnection connection) {
    connections.remove(connection);
  }

  void resetConnections(Predicate<VirtualConnection> filter) {
    new ArrayList<>(connections).stream().filter(filter).forEach(VirtualConnection::reset);
  }

  void runEvent(Runnable event) {
    eventExecutor.execute(event);
  }

  private void stopProcess(boolean notifyPeers) {
    acceptor = null;
    registrations.clear();
    new ArrayList<>(connections).forEach(connection -> connection.abandon(notifyPeers));
  }
}
