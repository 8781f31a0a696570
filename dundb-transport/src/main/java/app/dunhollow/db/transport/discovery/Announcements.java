package app.dunhollow.db.transport.discovery;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The mDNS services seen on the local network. A service's name is a nonce and a hash of that nonce
 * and the machine's key, so only someone who knows the key can recognize the machine. Thread-safe.
 */
final class Announcements {
  static final int MAX_ANNOUNCEMENT_COUNT = 2_000;

  private static final int NONCE_LENGTH = 16;
  private static final int TAG_LENGTH = 32;

  private final Map<String, Announcement> announcementsByName = new LinkedHashMap<>();

  static String generateName(MachineId machine, Random random) {
    return computeName(Bytes.encodeHex(Bytes.generateRandom(random, NONCE_LENGTH / 2)), machine);
  }

  /** Ignores a malformed name, and forgets the oldest announcement above the limit. */
  synchronized void addAnnouncement(String name, Address address) {
    if (name.length() == NONCE_LENGTH + TAG_LENGTH) {
      announcementsByName.put(name, new Announcement(name, address));
    }
    if (announcementsByName.size() > MAX_ANNOUNCEMENT_COUNT) {
      removeAnnouncement(announcementsByName.keySet().iterator().next());
    }
  }

  synchronized void removeAnnouncement(String name) {
    announcementsByName.remove(name);
  }

  synchronized void clear() {
    announcementsByName.clear();
  }

  /** Reports each announcement of one of {@code peers}, a set that must not change afterward. */
  synchronized void reportMatches(Set<MachineId> peers, BiConsumer<MachineId, Address> consumer) {
    for (Announcement announcement : announcementsByName.values()) {
      MachineId owner = announcement.findOwner(peers);
      if (owner != null && peers.contains(owner)) {
        consumer.accept(owner, announcement.address);
      }
    }
  }

  private static String computeName(String nonce, MachineId machine) {
    ByteString hash =
        Hashes.computeHash("dundb.discovery.v1", ByteString.copyFromUtf8(nonce), machine.bytes());
    return nonce + Bytes.encodeHex(hash).substring(0, TAG_LENGTH);
  }

  private static final class Announcement {
    private final String name;
    private final Address address;
    private Set<MachineId> testedPeers = Set.of();
    private @Nullable MachineId owner;

    Announcement(String name, Address address) {
      this.name = name;
      this.address = address;
    }

    @Nullable MachineId findOwner(Set<MachineId> peers) {
      for (MachineId peer : peers) {
        if (owner == null
            && !testedPeers.contains(peer)
            && name.equals(computeName(name.substring(0, NONCE_LENGTH), peer))) {
          owner = peer;
        }
      }
      testedPeers = peers;
      return owner;
    }
  }
}
