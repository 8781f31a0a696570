package app.dunhollow.db.replication.fleet;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Rendezvous hashing over the hosts of one {@link HostList}: a host's score for a group is {@code
 * H("dundb/host-rank", group id, stable id)}, and the smallest score ranks first. Thread-safe.
 */
final class HostRanking {
  /** The owners of a group, best rank first. */
  record Placement(List<Endpoint> endpoints, List<MachineId> ids, List<Integer> hostIndexes) {}

  /** About twice the connected groups of a large host, and at most 35 MB. */
  private static final int MAX_CACHED_GROUP_COUNT = 1 << 17;

  private static final byte[] DOMAIN = encodePart("dundb/host-rank");

  private final List<FleetHost> hosts;
  private final boolean zoned;
  private final boolean cached;
  private final List<byte[]> encodedStableIds = new ArrayList<>();
  private final Map<GroupId, Placement> placements = new ConcurrentHashMap<>();

  /**
   * @param zoned whether a group has at most one owner in each zone
   */
  HostRanking(List<FleetHost> hosts, boolean zoned, boolean cached) {
    this.hosts = hosts;
    this.zoned = zoned;
    this.cached = cached;
    hosts.forEach(host -> encodedStableIds.add(encodePart(host.stableId())));
  }

  Placement getPlacement(GroupId groupId) {
    if (!cached) {
      return computePlacement(groupId);
    }
    Placement placement = placements.get(groupId);
    if (placement == null) {
      placement = computePlacement(groupId);
      if (placements.size() >= MAX_CACHED_GROUP_COUNT) {
        placements.clear();
      }
      // The bytes of groupId may be a view of a whole message.
      placements.put(new GroupId(Bytes.wrap(groupId.bytes().toByteArray())), placement);
    }
    return placement;
  }

  private Placement computePlacement(GroupId groupId) {
    List<Endpoint> endpoints = new ArrayList<>();
    List<MachineId> ids = new ArrayList<>();
    List<Integer> indexes = new ArrayList<>();
    List<String> zones = new ArrayList<>();
    for (int index : rankHosts(groupId, zoned ? hosts.size() : HostList.HOSTS_PER_GROUP)) {
      FleetHost host = hosts.get(index);
      if (ids.size() < HostList.HOSTS_PER_GROUP && !(zoned && zones.contains(host.zone()))) {
        endpoints.add(host.endpoint());
        ids.add(host.endpoint().id());
        indexes.add(index);
        zones.add(host.zone());
      }
    }
    return new Placement(List.copyOf(endpoints), List.copyOf(ids), List.copyOf(indexes));
  }

  /**
   * Returns the indexes of the {@code hostCount} best hosts. The scores equal {@link
   * Hashes#computeHash}, whose input is assembled here so that all hosts share its prefix.
   */
  List<Integer> rankHosts(GroupId groupId, int hostCount) {
    byte[] prefix =
        ByteBuffer.allocate(DOMAIN.length + Integer.BYTES + GroupId.LENGTH)
            .put(DOMAIN)
            .putInt(GroupId.LENGTH)
            .put(groupId.bytes().toByteArray())
            .array();
    MessageDigest digest = Hashes.createDigest();
    List<ByteString> bestScores = new ArrayList<>(hostCount + 1);
    List<Integer> bestHosts = new ArrayList<>(hostCount + 1);
    for (int index = 0; index < hosts.size(); index++) {
      digest.update(prefix);
      ByteString score = Bytes.wrap(digest.digest(encodedStableIds.get(index)));
      if (bestScores.size() == hostCount) {
        if (Bytes.ORDER.compare(score, bestScores.get(hostCount - 1)) >= 0) {
          continue;
        }
        bestScores.remove(hostCount - 1);
        bestHosts.remove(hostCount - 1);
      }
      int searchResult = Collections.binarySearch(bestScores, score, Bytes.ORDER);
      int rank = searchResult < 0 ? -searchResult - 1 : searchResult;
      bestScores.add(rank, score);
      bestHosts.add(rank, index);
    }
    return bestHosts;
  }

  private static byte[] encodePart(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.allocate(Integer.BYTES + bytes.length)
        .putInt(bytes.length)
        .put(bytes)
        .array();
  }
}
