package app.dunhollow.db.server.relay;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.relay.RelayPackets;
import app.dunhollow.db.transport.wire.LookupResult;
import app.dunhollow.db.transport.wire.Register;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The channels that a relay forwards to, by route. Forwarding and keepalives take no shared lock;
 * the monitor of this object orders the additions of registrations. Thread-safe.
 *
 * <p>Machines that run from copies of one disk share a key. Their registrations coexist, and each
 * receives every dial, because evicting one would make it register again and evict the other.
 */
final class RoutingTable {
  static final int MAX_REGISTRATIONS_PER_KEY = 8;

  /** For registrations and dialers each, so that forged dials cannot displace registrations. */
  private static final int MAX_ENTRY_COUNT = 500_000;

  /** A full table is swept once in 20 s. */
  private static final long SWEEP_INTERVAL_MILLIS = 20;

  /**
   * Where a packet goes, and the route by which that destination can answer.
   *
   * @param registration the source or the destination
   */
  record Hop(PacketChannel destination, Route returnRoute, Registration registration) {}

  private final Random random;
  private final ByteString secret;
  private final Map<Route, Dialer> dialersByRoute = new ConcurrentHashMap<>();

  /** The lists are immutable. */
  private final Map<Route, List<Registration>> registrationsByKey = new ConcurrentHashMap<>();

  private final ChannelTable<Registration> registrations =
      new ChannelTable<>(MAX_ENTRY_COUNT, this::removeIndexes);
  private final ChannelTable<Dialer> dialers =
      new ChannelTable<>(MAX_ENTRY_COUNT, dialer -> dialersByRoute.remove(dialer.route));

  /** Guarded by itself. */
  private final ListingIndex listings = new ListingIndex(MAX_ENTRY_COUNT);

  private final LongAdder dialCount = new LongAdder();
  private final AtomicLong sweepMillis = new AtomicLong(Long.MIN_VALUE);

  RoutingTable(Random random) {
    this.random = random;
    secret = Bytes.generateRandom(random, Hashes.LENGTH);
  }

  /** Adds {@code added}, in place of the earlier one of its channel and that of its route. */
  synchronized void addRegistration(Registration added) {
    Route key = added.route.toKey();
    registrationsByKey.getOrDefault(key, List.of()).forEach(added::inheritCredit);
    removeChannel(added.channel);
    List<Registration> others = registrationsByKey.getOrDefault(key, List.of());
    Registration displaced =
        others.stream().filter(other -> other.route.equals(added.route)).findAny().orElse(null);
    if (displaced == null && others.size() >= MAX_REGISTRATIONS_PER_KEY) {
      displaced = Collections.min(others, Comparator.comparingLong(RouteEntry::getHeardMillis));
    }
    if (displaced != null) {
      registrations.evictEntry(displaced);
    }
    registrationsByKey.merge(
        key,
        List.of(added),
        (earlier, later) -> Stream.concat(earlier.stream(), later.stream()).toList());
    registrations.addEntry(added);
  }

  /** Records a packet on {@code channel}, and returns its registration. */
  @Nullable Registration refreshRegistration(PacketChannel channel, long nowMillis) {
    long dueMillis = sweepMillis.get();
    if (nowMillis >= dueMillis
        && sweepMillis.compareAndSet(dueMillis, nowMillis + SWEEP_INTERVAL_MILLIS)) {
      registrations.sweepEntries(nowMillis);
      dialers.sweepEntries(nowMillis);
    }
    return registrations.refreshEntry(channel, nowMillis);
  }

  void replaceListings(Registration registration, Register register) {
    synchronized (listings) {
      if (registration.equals(registrations.findEntry(registration.channel))) {
        listings.replaceListings(registration.channel, register);
      }
    }
  }

  /** See {@link ListingIndex#findMachines}. */
  List<LookupResult.Machine> findMachines(long token, int maxCount, long nowMillis) {
    synchronized (listings) {
      return listings.findMachines(
          token,
          maxCount,
          channel -> {
            Registration registration = registrations.findEntry(channel);
            return registration != null && !registration.isExpired(nowMillis);
          });
    }
  }

  /** Only a registration may address a dialer. */
  List<Hop> routeToDialer(Registration source, byte[] packet, long nowMillis) {
    Dialer dialer = dialersByRoute.get(Route.readHeader(packet));
    if (dialer == null
        || !dialers.checkEntry(dialer, nowMillis)
        || !dialer.tryCharge(packet.length)) {
      return List.of();
    }
    Route returnRoute = source.route.withInstance(source.route.instance() ^ dialer.instanceMask);
    return List.of(new Hop(dialer.channel, returnRoute, source));
  }

  List<Hop> routeToRegistrations(PacketChannel source, byte[] packet, long nowMillis) {
    Route route = Route.readHeader(packet);
    List<Hop> hops = new ArrayList<>(1);
    Dialer dialer = null;
    for (Registration target : registrationsByKey.getOrDefault(route.toKey(), List.of())) {
      if (registrations.checkEntry(target, nowMillis)) {
        dialer = dialer == null ? refreshDialer(source, nowMillis) : dialer;
        boolean named = target.route.instance() == (route.instance() ^ dialer.instanceMask);
        if (named || route.instance() == RelayPackets.ANY_INSTANCE) {
          dialer.creditBytes(hops.isEmpty() ? packet.length : 0, named);
          hops.add(new Hop(target.channel, dialer.route, target));
        }
      }
    }
    return hops;
  }

  void removeChannel(PacketChannel channel) {
    dialers.removeChannel(channel);
    registrations.removeChannel(channel);
  }

  long countRegistrations(Predicate<Registration> filter, long nowMillis) {
    return registrations.countEntries(filter, nowMillis);
  }

  long countDialers(long nowMillis) {
    return dialers.countEntries(dialer -> true, nowMillis);
  }

  long getDialCount() {
    return dialCount.sum();
  }

  /** A new dialer gets a random route. One loop reads a channel, so no other adds it meanwhile. */
  private Dialer refreshDialer(PacketChannel channel, long nowMillis) {
    Dialer dialer = dialers.refreshEntry(channel, nowMillis);
    if (dialer == null) {
      ByteString host = ByteString.copyFromUtf8(channel.getRemoteHost().toString());
      // Instances are odd, so an even mask never yields ANY_INSTANCE.
      int mask =
          RelayPackets.readInstance(Hashes.computeHash("dundb.relay.mask", secret, host)) & ~1;
      dialer =
          new Dialer(
              channel,
              Route.parse(Bytes.generateRandom(random, RelayPackets.ROUTE_BYTES)),
              mask,
              nowMillis);
      dialersByRoute.put(dialer.route, dialer);
      dialers.addEntry(dialer);
      dialCount.increment();
    }
    return dialer;
  }

  private void removeIndexes(Registration removed) {
    registrationsByKey.computeIfPresent(
        removed.route.toKey(),
        (key, entries) -> {
          List<Registration> remaining =
              entries.stream().filter(entry -> !entry.equals(removed)).toList();
          return remaining.isEmpty() ? null : remaining;
        });
    synchronized (listings) {
      // The channel may have registered again since its removal.
      if (registrations.findEntry(removed.channel) == null) {
        listings.removeListings(removed.channel);
      }
    }
  }
}
