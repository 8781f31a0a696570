package app.dunhollow.db.replication.keys;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.ContentKey;
import app.dunhollow.db.replication.membership.KeyAccess;
import app.dunhollow.db.replication.membership.wire.KeyShares;
import app.dunhollow.db.replication.membership.wire.SealedKey;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Who holds each key, according to the records. Safety relies on every record, even one that a
 * revocation excludes; delivery relies only on valid records of writers, and on this device's own.
 */
final class KeyHolders {
  private final Map<ByteString, Set<ByteString>> possibleHolders = new HashMap<>();

  /** Key id to recipient to the authors of its shares. */
  private final Map<ByteString, Map<ByteString, List<MachineId>>> validRecipients = new HashMap<>();

  private final Set<ByteString> wrappedKeyIds = new HashSet<>();
  private final List<ContentKey> headKeys;
  private final MachineId self;

  KeyHolders(List<KeyAccess.Distribution> distributions, KeyDeriver deriver, MachineId self) {
    this.self = self;
    headKeys = deriver.getHeadKeys();
    for (ContentKey key : headKeys) {
      possibleHolders.put(key.getId(), new HashSet<>());
      validRecipients.put(key.getId(), new HashMap<>());
    }
    distributions.forEach(this::addDistribution);
  }

  /** Returns this device's head keys, which are the keys that the other methods accept. */
  List<ContentKey> getHeadKeys() {
    return headKeys;
  }

  /** Returns whether nobody but {@code entitled} can derive {@code keyId}. */
  boolean isConfinedTo(ByteString keyId, Set<MachineId> entitled) {
    return !wrappedKeyIds.contains(keyId)
        && requireNonNull(possibleHolders.get(keyId)).stream()
            .allMatch(
                holder ->
                    holder.size() == MachineId.LENGTH && entitled.contains(new MachineId(holder)));
  }

  boolean isSealedToAny(
      ByteString keyId, List<MachineId> publicKeys, Set<MachineId> ignoredAuthors) {
    Map<ByteString, List<MachineId>> recipients = requireNonNull(validRecipients.get(keyId));
    return publicKeys.stream()
        .flatMap(publicKey -> recipients.getOrDefault(publicKey.bytes(), List.of()).stream())
        .anyMatch(author -> author.equals(self) || !ignoredAuthors.contains(author));
  }

  int getRecipientCount(ByteString keyId) {
    return requireNonNull(validRecipients.get(keyId)).size();
  }

  private void addDistribution(KeyAccess.Distribution distribution) {
    KeyShares shares = distribution.shares();
    shares.getPredecessorsList().forEach(predecessor -> wrappedKeyIds.add(predecessor.getKeyId()));
    Set<ByteString> holders = possibleHolders.get(shares.getKeyId());
    if (holders == null) {
      return;
    }
    holders.add(distribution.author().bytes());
    for (SealedKey share : shares.getSharesList()) {
      holders.add(share.getRecipient());
      if (distribution.reliable() || distribution.author().equals(self)) {
        requireNonNull(validRecipients.get(shares.getKeyId()))
            .computeIfAbsent(share.getRecipient(), recipient -> new ArrayList<>(1))
            .add(distribution.author());
      }
    }
  }
}
