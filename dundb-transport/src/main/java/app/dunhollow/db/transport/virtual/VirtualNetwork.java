package app.dunhollow.db.transport.virtual;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory network in virtual time, for simulation. Single-threaded.
 *
 * <p>Delays and faults apply end to end between two machines, whether a connection is direct or
 * relayed.
 */
public final class VirtualNetwork {
  private final VirtualScheduler scheduler;
  private final Random random;
  private final Map<VirtualTransport, Map<VirtualTransport, VirtualLink>> linksBySender =
      new LinkedHashMap<>();
  private final Map<MachineId, List<VirtualTransport>> machinesById = new HashMap<>();
  private final List<VirtualLink> links = new ArrayList<>();
  private final Map<List<VirtualTransport>, VirtualLink> localLinks = new HashMap<>();
  private final Set<Address> stoppedRelays = new HashSet<>();
  private final Map<List<?>, List<VirtualDirectory.Listing>> listings = new HashMap<>();
  private long defaultDelayMillis = 50;
  private int initialWindowBytes;
  private long datagramLimit = Long.MAX_VALUE;

  /** Creates a network in which {@code random} chooses between clones that share an address. */
  public VirtualNetwork(VirtualScheduler scheduler, Random random) {
    this.scheduler = scheduler;
    this.random = random;
  }

  /** Adds a machine. Machines that run from copies of one disk have the same {@code id}. */
  public VirtualTransport attach(MachineId id, List<Address> addresses) {
    VirtualTransport machine = new VirtualTransport(this, id, addresses);
    linksBySender.put(machine, new HashMap<>());
    machinesById.computeIfAbsent(id, key -> new ArrayList<>()).add(machine);
    return machine;
  }

  /** Returns the direction from {@code sender} to {@code receiver}, for one-way conditions. */
  public VirtualLink getLink(VirtualTransport sender, VirtualTransport receiver) {
    return requireNonNull(linksBySender.get(sender))
        .computeIfAbsent(receiver, key -> addLink(sender));
  }

  /**
   * Adds a link that carries what {@code sender} exchanges with {@code receiver} through a local
   * port. Without one, that uses their ordinary link. No filter of datagrams applies to it.
   */
  public VirtualLink addLocalLink(
      VirtualTransport sender, VirtualTransport receiver, Bottleneck uplink) {
    VirtualLink link = new VirtualLink(scheduler, random, uplink, () -> defaultDelayMillis);
    localLinks.put(List.of(sender, receiver), link);
    return link;
  }

  /** Returns the link of a channel that was dialed to {@code address}. */
  VirtualLink selectLink(VirtualTransport sender, VirtualTransport receiver, Address address) {
    VirtualLink local =
        address.equals(VirtualTransport.LOCAL_ADDRESS)
            ? localLinks.get(List.of(sender, receiver))
            : null;
    return local == null ? getLink(sender, receiver) : local;
  }

  /** Sets the delay of every link that has none of its own. The initial value is 50 ms. */
  public void setDefaultDelayMillis(long oneWayMillis) {
    defaultDelayMillis = oneWayMillis;
  }

  public void setDelayMillis(VirtualTransport first, VirtualTransport second, long oneWayMillis) {
    getLink(first, second).setDelayMillis(oneWayMillis);
    getLink(second, first).setDelayMillis(oneWayMillis);
  }

  /** Gives later connections a window of {@code byteCount} that doubles each round trip. */
  public void emulateSlowStart(int byteCount) {
    initialWindowBytes = byteCount;
  }

  /** Returns 0 if connections have no slow start. */
  int getInitialWindowBytes() {
    return initialWindowBytes;
  }

  /** Discards every datagram, on present and later links. */
  public void blockDatagrams() {
    datagramLimit = 0;
    links.forEach(link -> link.blockDatagramsAfter(0));
  }

  /** Applies {@link VirtualLink#cut} to both directions. */
  public void cutLinks(VirtualTransport first, VirtualTransport second) {
    getLink(first, second).cut();
    getLink(second, first).cut();
  }

  /** Applies {@link VirtualLink#heal} to both directions. */
  public void healLinks(VirtualTransport first, VirtualTransport second) {
    getLink(first, second).heal();
    getLink(second, first).heal();
  }

  /** Cuts the links between {@code machine} and every other machine attached so far. */
  public void isolateMachine(VirtualTransport machine) {
    for (VirtualTransport other : linksBySender.keySet()) {
      if (!other.equals(machine)) {
        cutLinks(machine, other);
      }
    }
  }

  public void healAllLinks() {
    links.forEach(VirtualLink::heal);
  }

  /** Resets the pair's connections, and gives their datagram sockets new NAT mappings. */
  public void resetConnections(VirtualTransport first, VirtualTransport second) {
    first.resetChannels(channel -> channel.target.equals(second));
    second.resetChannels(channel -> channel.target.equals(first));
  }

  /** Starts or stops a relay. Every relay runs initially; stopping one resets its connections. */
  public void setRelayRunning(Address relay, boolean running) {
    Address relayed = relay.toRelayed();
    if (running) {
      stoppedRelays.remove(relayed);
      return;
    }
    stoppedRelays.add(relayed);
    for (VirtualTransport machine : linksBySender.keySet()) {
      machine.resetChannels(channel -> channel.address.equals(relayed));
    }
  }

  public long getByteCount() {
    return links.stream().mapToLong(VirtualLink::getByteCount).sum();
  }

  boolean isRelayRunning(Address address) {
    return !stoppedRelays.contains(address);
  }

  long getDefaultDelayMillis() {
    return defaultDelayMillis;
  }

  /** Returns the modifiable listings under {@code secret} at {@code relay}. */
  List<VirtualDirectory.Listing> getListings(Address relay, ByteString secret) {
    return listings.computeIfAbsent(List.of(relay, secret), key -> new ArrayList<>());
  }

  VirtualScheduler getScheduler() {
    return scheduler;
  }

  /** Returns a machine with this id and address, a listening one if there is any. */
  @Nullable VirtualTransport resolveAddress(MachineId id, Address address) {
    List<VirtualTransport> matches = new ArrayList<>(machinesById.getOrDefault(id, List.of()));
    matches.removeIf(machine -> !machine.hasAddress(address));
    if (matches.isEmpty()) {
      return null;
    }
    if (matches.size() > 1 && matches.stream().anyMatch(machine -> machine.acceptsAt(address))) {
      matches.removeIf(machine -> !machine.acceptsAt(address));
    }
    return matches.get(random.nextInt(matches.size()));
  }

  private VirtualLink addLink(VirtualTransport sender) {
    VirtualLink link =
        new VirtualLink(scheduler, random, sender.getUplink(), () -> defaultDelayMillis);
    link.blockDatagramsAfter(datagramLimit);
    links.add(link);
    return link;
  }
}
