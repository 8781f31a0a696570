package app.dunhollow.db.server.relay;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.relay.RelayPackets;
import app.dunhollow.db.transport.wire.LookupResult;
import app.dunhollow.db.transport.wire.Register;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * The channels that a relay forwards to, by route. Thread-safe.
 *
 * <p>Machines that run from copies of one disk share a key. Their registrations coexist, and each
 * receives every dial, because evicting one would make it register again and evict the other.
 *
 * <p>A dialer sees instances XORed with a secret of its IP address. By returning one, it proves
 * that the address is not forged. Until then it gets three times its own bytes, whatever a machine
 * sends.
 */
final class RoutingTable {
  static final int MAX_REGISTRATIONS_PER_KEY = 8;

  /** For registrations and dialers each, so that forged dials cannot displace registrations. */
  private static final int MAX_ENTRY_COUNT = 500_000;

  static final int AMPLIFICATION_FACTOR = 3;

  /** Where a packet goes, and the route by which that destination can answer. */
  record Hop(PacketChannel destination, ByteString returnRoute) {}

  private static final class Entry {
    final PacketChannel channel;
    final ByteString route;
    long lastHeardMillis;

    // Of a dialer.
    int instanceMask;
    long allowanceBytes;
    boolean validated;

    Entry(PacketChannel channel, ByteString route) {
      this.channel = channel;
      this.route = route;
    }
  }

  private final Clock clock;
  private final Random random;
  private final ByteString secret;

  // In the order of their last packets.
  private final Map<PacketChannel, Entry> registrations = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<PacketChannel, Entry> dialers = new LinkedHashMap<>(16, 0.75f, true);

  private final Map<ByteString, Entry> dialersByRoute = new HashMap<>();
  private final Map<ByteString, List<Entry>> registrationsByKey = new HashMap<>();

  private final ListingIndex listings = new ListingIndex(MAX_ENTRY_COUNT);
  private long dialCount;

  RoutingTable(Clock clock, Random random) {
    this.clock = clock;
    this.random = random;
    secret = Bytes.generateRandom(random, Hashes.LENGTH);
  }

  /** Registers {@code channel}, in place of the earlier one of {@code route} if there is one. */
  synchronized void addRegistration(PacketChannel channel, ByteString route) {
    removeChannel(channel);
    List<Entry> others = registrationsByKey.getOrDefault(getKey(route), List.of());
    Entry displaced =
        others.stream().filter(other -> other.route.equals(route)).findAny().orElse(null);
    if (displaced == null && others.size() == MAX_REGISTRATIONS_PER_KEY) {
      displaced = Collections.min(others, Comparator.comparingLong(other -> other.lastHeardMillis));
    }
    if (displaced != null) {
      evictEntry(displaced);
    }
    Entry entry = addEntry(registrations, channel, route);
    registrationsByKey.computeIfAbsent(getKey(route), key -> new ArrayList<>(1)).add(entry);
  }

  /** Records a packet on {@code channel}, and returns whether it is registered. */
  synchronized boolean refreshRegistration(PacketChannel channel) {
    return refreshEntry(registrations, channel) != null;
  }

  synchronized boolean hasRegistration(PacketChannel channel, ByteString route) {
    Entry entry = refreshEntry(registrations, channel);
    return entry != null && entry.route.equals(route);
  }

  synchronized void replaceListings(PacketChannel channel, Register register) {
    if (refreshRegistration(channel)) {
      listings.replaceListings(channel, register);
    }
  }

  /** See {@link ListingIndex#findMachines}. */
  synchronized List<LookupResult.Machine> findMachines(long token, int maxCount) {
    removeIdleEntries();
    return listings.findMachines(token, maxCount);
  }

  /** Returns where {@code packet} goes. Only a registered {@code source} may address a dialer. */
  synchronized List<Hop> routePacket(PacketChannel source, byte[] packet) {
    removeIdleEntries();
    ByteString route = RelayPackets.readRoute(packet);
    Entry registration = refreshEntry(registrations, source);
    return registration == null
        ? routeToRegistrations(source, route, packet.length)
        : routeToDialer(registration, route, packet.length);
  }

  synchronized void removeChannel(PacketChannel channel) {
    Entry dialer = dialers.remove(channel);
    if (dialer != null) {
      dialersByRoute.remove(dialer.route);
    }
    Entry registration = registrations.remove(channel);
    if (registration != null) {
      listings.removeListings(channel);
      registrationsByKey.computeIfPresent(
          getKey(registration.route),
          (key, entries) -> entries.remove(registration) && entries.isEmpty() ? null : entries);
    }
  }

  synchronized int getRegistrationCount() {
    removeIdleEntries();
    return registrations.size();
  }

  synchronized int getDialerCount() {
    removeIdleEntries();
    return dialers.size();
  }

  synchronized long getDialCount() {
    return dialCount;
  }

  private List<Hop> routeToDialer(Entry source, ByteString route, int byteCount) {
    Entry dialer = dialersByRoute.get(route);
    if (dialer == null || (!dialer.validated && dialer.allowanceBytes < byteCount)) {
      return List.of();
    }
    dialer.allowanceBytes -= byteCount;
    int instance = RelayPackets.readInstance(source.route) ^ dialer.instanceMask;
    return List.of(new Hop(dialer.channel, RelayPackets.replaceInstance(source.route, instance)));
  }

  private List<Hop> routeToRegistrations(PacketChannel source, ByteString route, int byteCount) {
    if (!registrationsByKey.containsKey(getKey(route))) {
      return List.of();
    }
    Entry dialer = refreshDialer(source);

    int instance = RelayPackets.readInstance(route);
    List<Hop> hops = new ArrayList<>(1);
    for (Entry entry : registrationsByKey.getOrDefault(getKey(route), List.of())) {
      boolean named = RelayPackets.readInstance(entry.route) == (instance ^ dialer.instanceMask);
      dialer.validated |= named;
      if (named || instance == RelayPackets.ANY_INSTANCE) {
        hops.add(new Hop(entry.channel, dialer.route));
      }
    }
    dialer.allowanceBytes += hops.isEmpty() ? 0 : (long) AMPLIFICATION_FACTOR * byteCount;
    return hops;
  }

  /** A new dialer gets a random route. */
  private Entry refreshDialer(PacketChannel channel) {
    Entry entry = refreshEntry(dialers, channel);
    if (entry == null) {
      entry = addEntry(dialers, channel, Bytes.generateRandom(random, RelayPackets.ROUTE_BYTES));
      ByteString host = ByteString.copyFromUtf8(channel.getRemoteHost().toString());
      // Instances are odd, so an even mask never yields ANY_INSTANCE.
      entry.instanceMask =
          RelayPackets.readInstance(Hashes.computeHash("dundb.relay.mask", secret, host)) & ~1;
      entry.validated = channel.isSourceValidated();
      dialersByRoute.put(entry.route, entry);
      dialCount++;
    }
    return entry;
  }

  private Entry addEntry(
      Map<PacketChannel, Entry> entries, PacketChannel channel, ByteString route) {
    removeIdleEntries();
    if (entries.size() == MAX_ENTRY_COUNT) {
      evictEntry(entries.values().iterator().next());
    }
    entries.put(channel, new Entry(channel, route));
    return requireNonNull(refreshEntry(entries, channel));
  }

  private @Nullable Entry refreshEntry(Map<PacketChannel, Entry> entries, PacketChannel channel) {
    Entry entry = entries.get(channel);
    if (entry != null) {
      entry.lastHeardMillis = clock.getMonotonicMillis();
    }
    return entry;
  }

  private void removeIdleEntries() {
    long limitMillis = clock.getMonotonicMillis() - RelayPackets.IDLE_TIMEOUT_MILLIS;
    for (Map<PacketChannel, Entry> entries : List.of(registrations, dialers)) {
      while (!entries.isEmpty()
          && entries.values().iterator().next().lastHeardMillis < limitMillis) {
        evictEntry(entries.values().iterator().next());
      }
    }
  }

  private void evictEntry(Entry entry) {
    removeChannel(entry.channel);
    entry.channel.close();
  }

  private static ByteString getKey(ByteString route) {
    return route.substring(0, RelayPackets.KEY_BYTES);
  }
}
