package app.dunhollow.db.transport.virtual;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.net.LocalPort;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.transport.noise.Handshaker;
import app.dunhollow.db.transport.packet.ChannelDialer;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;
import app.dunhollow.db.transport.packet.PacketNetwork;
import app.dunhollow.db.transport.packet.Protocol;
import app.dunhollow.db.transport.path.DialPolicy;
import app.dunhollow.db.transport.relay.RelayPackets;
import app.dunhollow.db.transport.session.HandshakeQueue;
import app.dunhollow.db.transport.session.SessionNetwork;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One machine of a {@link VirtualNetwork}. It outlives the machine's process: after {@link
 * #killProcess} or {@link #powerOff}, {@link #startProcess} begins another.
 */
public final class VirtualTransport implements PacketNetwork {
  /** As on a machine with eight cores. */
  private static final int HANDSHAKE_BACKLOG_BYTES = 16 << 20;

  static final Address LOCAL_ADDRESS = Address.parse("local-network:1");

  private final VirtualNetwork network;
  private final MachineId id;
  private List<Address> addresses;
  private final List<Address> registrations = new ArrayList<>();
  private final Set<VirtualChannel> channels = new LinkedHashSet<>();
  private final VirtualDirectory directory = new VirtualDirectory(this);
  private final Bottleneck uplink = new Bottleneck();
  private final ReceiveQueue receiveQueue;
  private @Nullable PacketListener listener;
  private Executor eventExecutor = Runnable::run;
  private Object publicHost = this;
  private boolean directlyReachable = true;
  private boolean poweredOff;
  private long powerOffMillis;
  private long processNumber;
  private long dialCount;

  VirtualTransport(VirtualNetwork network, MachineId id, List<Address> addresses) {
    this.network = network;
    this.id = id;
    this.addresses = List.copyOf(addresses);
    receiveQueue = new ReceiveQueue(network.getScheduler());
  }

  /** Returns the production session layer of a new process, without its cryptography. */
  public SessionNetwork startProcess(Identity identity, Environment environment) {
    return startProcess(
        new PlaintextHandshaker(identity.getId(), environment.random()), environment);
  }

  /** Returns the production session layer of a new process on this machine. */
  public SessionNetwork startProcess(Handshaker handshaker, Environment environment) {
    return new SessionNetwork(
        handshaker,
        this,
        new DialPolicy(environment),
        new HandshakeQueue(environment.scheduler(), environment.clock(), HANDSHAKE_BACKLOG_BYTES));
  }

  @Override
  public void acceptPackets(PacketListener newListener) {
    listener = newListener;
    poweredOff = false;
  }

  @Override
  public ChannelDialer getDialer(MachineId peer) {
    return new ChannelDialer() {
      @Override
      public boolean supportsDatagrams(Address address) {
        return address.hasScheme("tcp");
      }

      @Override
      public PacketChannel openChannel(
          Address address, Protocol protocol, PacketListener channelListener) {
        dialCount++;
        VirtualChannel channel =
            createChannel(
                network.resolveAddress(peer, address), address, protocol, channelListener);
        channels.add(channel);
        return channel;
      }
    };
  }

  @Override
  public List<Address> getLocalAddresses() {
    return addresses;
  }

  @Override
  public VirtualDirectory getRelayDirectory() {
    return directory;
  }

  @Override
  public Cancellable registerAtRelay(Address relay) {
    Address relayed = relay.toRelayed();
    registrations.add(relayed);
    return Cancellable.forAction(() -> registrations.remove(relayed));
  }

  @Override
  public LocalPort openLocalPort() {
    registrations.add(LOCAL_ADDRESS);
    return new LocalPort(
        List.of(LOCAL_ADDRESS), Cancellable.forAction(() -> registrations.remove(LOCAL_ADDRESS)));
  }

  /** Moves this machine. Channels to an address that it loses stop working. */
  public void setAddresses(List<Address> newAddresses) {
    addresses = List.copyOf(newAddresses);
  }

  public boolean hasLocalPort() {
    return registrations.contains(LOCAL_ADDRESS);
  }

  public MachineId getId() {
    return id;
  }

  public Endpoint getEndpoint() {
    return new Endpoint(id, addresses);
  }

  /** Ends the process: peers see closed connections and ports, and local listeners see nothing. */
  public void killProcess() {
    List.copyOf(channels).forEach(VirtualChannel::close);
    stopProcess();
  }

  /** Ends the process silently: peers get no answer at all. */
  public void powerOff() {
    poweredOff = true;
    powerOffMillis = network.getScheduler().getMonotonicMillis();
    stopProcess();
  }

  /** Returns the bottleneck of everything that this machine sends. */
  public Bottleneck getUplink() {
    return uplink;
  }

  public ReceiveQueue getReceiveQueue() {
    return receiveQueue;
  }

  /** Makes this machine share its IP address with all that have an equal {@code host}. */
  public void setPublicHost(Object host) {
    publicHost = host;
  }

  /** While false, dials to this machine's direct addresses get no answer, as behind a NAT. */
  public void setDirectlyReachable(boolean directlyReachable) {
    this.directlyReachable = directlyReachable;
  }

  /** Runs listeners through {@code executor}, which can defer them to model a paused process. */
  public void setEventExecutor(Executor executor) {
    eventExecutor = executor;
  }

  /** Returns the number of open connections, attempts and dialed datagram sockets. */
  public int getSocketCount() {
    return channels.size();
  }

  /** Returns the number of sockets that this machine has dialed. */
  public long getDialCount() {
    return dialCount;
  }

  VirtualNetwork getNetwork() {
    return network;
  }

  long getProcessNumber() {
    return processNumber;
  }

  Object getPublicHost() {
    return publicHost;
  }

  PacketListener getListener() {
    return requireNonNull(listener);
  }

  boolean hasAddress(Address address) {
    return network.isRelayRunning(address)
        && (addresses.contains(address) || registrations.contains(address));
  }

  boolean acceptsAt(Address address) {
    return listener != null && hasAddress(address);
  }

  boolean isPoweredOff() {
    return poweredOff;
  }

  boolean hasExpiredRegistration() {
    return poweredOff
        && network.getScheduler().getMonotonicMillis() - powerOffMillis
            > RelayPackets.IDLE_TIMEOUT_MILLIS;
  }

  boolean isDirectlyReachable() {
    return directlyReachable;
  }

  void addChannel(VirtualChannel channel) {
    channels.add(channel);
  }

  void removeChannel(VirtualChannel channel) {
    channels.remove(channel);
  }

  /** Gives every datagram socket a new NAT mapping, so that packets to the old one are lost. */
  public void rebindNat() {
    resetChannels(channel -> !channel.isReliable());
  }

  void resetChannels(Predicate<VirtualChannel> filter) {
    List.copyOf(channels).stream().filter(filter).forEach(VirtualChannel::reset);
  }

  void runEvent(Runnable event) {
    eventExecutor.execute(event);
  }

  private VirtualChannel createChannel(
      @Nullable VirtualTransport target,
      Address address,
      Protocol protocol,
      PacketListener channelListener) {
    if (protocol == Protocol.DATAGRAM) {
      return new VirtualDatagramChannel(this, target, address, channelListener);
    }
    VirtualConnection connection =
        new VirtualConnection(this, target == null ? this : target, address, channelListener);
    connection.connect(target != null);
    return connection;
  }

  private void stopProcess() {
    processNumber++;
    listener = null;
    registrations.clear();
    channels.clear();
  }
}
