package app.dunhollow.db.server.relay;

import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.relay.Listings;
import app.dunhollow.db.transport.wire.Listing;
import app.dunhollow.db.transport.wire.LookupResult;
import app.dunhollow.db.transport.wire.Register;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The registered machines by the tokens of their listings. Not thread-safe. */
final class ListingIndex {
  private final int listingLimit;
  private final Map<PacketChannel, List<Listing>> listingsByChannel = new HashMap<>();

  /** Each value starts with the machine that a lookup has returned least recently. */
  private final Map<Long, Map<PacketChannel, LookupResult.Machine>> machinesByToken =
      new HashMap<>();

  private int listingCount;

  /** Past {@code listingLimit} listings in total, a registration keeps only its first one. */
  ListingIndex(int listingLimit) {
    this.listingLimit = listingLimit;
  }

  void replaceListings(PacketChannel channel, Register register) {
    removeListings(channel);
    List<Listing> listings =
        register.getListingsList().stream()
            .limit(Math.min(Listings.MAX_LISTING_COUNT, Math.max(1, listingLimit - listingCount)))
            .toList();
    if (!listings.isEmpty()) {
      listingsByChannel.put(channel, listings);
    }
    listingCount += listings.size();
    for (Listing listing : listings) {
      machinesByToken
          .computeIfAbsent(listing.getToken(), token -> new LinkedHashMap<>(2, 0.75f, true))
          .put(
              channel,
              LookupResult.Machine.newBuilder()
                  .setMachineId(register.getMachineId())
                  .setTag(listing.getTag())
                  .build());
    }
  }

  void removeListings(PacketChannel channel) {
    for (Listing listing : listingsByChannel.getOrDefault(channel, List.of())) {
      listingCount--;
      machinesByToken.computeIfPresent(
          listing.getToken(),
          (token, machines) -> {
            machines.remove(channel);
            return machines.isEmpty() ? null : machines;
          });
    }
    listingsByChannel.remove(channel);
  }

  /** Returns at most {@code maxCount} machines, and makes the next call start with the others. */
  List<LookupResult.Machine> findMachines(
      long token, int maxCount, Predicate<PacketChannel> filter) {
    Map<PacketChannel, LookupResult.Machine> machines =
        machinesByToken.getOrDefault(token, Map.of());
    List<PacketChannel> channels =
        machines.keySet().stream().filter(filter).limit(maxCount).toList();
    return channels.stream().map(machines::get).toList();
  }
}
