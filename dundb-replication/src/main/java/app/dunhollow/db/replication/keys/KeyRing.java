package app.dunhollow.db.replication.keys;

import static java.util.stream.Collectors.toCollection;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.ContentKey;
import app.dunhollow.db.replication.membership.KeyAccess;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.membership.wire.KeyShares;
import app.dunhollow.db.replication.membership.wire.ShareId;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The content keys of one device: a live view that derives them from the control records, and
 * stores nothing. Not thread-safe.
 *
 * <p>A rotation creates a key that wraps its predecessors and is sealed to every entitled
 * recipient. Concurrent rotations leave several <em>head keys</em>, which no other key wraps; a
 * grant seals them to the recipients that their authors did not know.
 */
public final class KeyRing {
  private static final long NO_VERSION = -1;

  /** Keeps a grant within the size limit of a control record. The next grant has the rest. */
  public static final int MAX_SHARES_PER_GRANT = 2_000;

  /** Covers every device. A grant has the shares of further invitations and account keys. */
  private static final int MAX_SHARES_PER_ROTATION = 3_100;

  private final KeyAccess access;
  private final MembershipEditor editor;
  private final Membership membership;
  private final MachineId self;
  private final KeyDeriver deriver;
  private Set<ByteString> obtainableKeyIds = Set.of();
  private long obtainableVersion = NO_VERSION;
  private long selectionVersion = NO_VERSION;
  private @Nullable ByteString encryptionKeyId;
  private long fullyGrantedVersion = NO_VERSION;

  /** Creates the ring of {@code self}, which joined with the invitations in {@code redeemed}. */
  public KeyRing(Membership membership, Identity self, List<Invitation> redeemed) {
    this(membership, self, redeemed, List.of());
  }

  /** Creates the ring of a restored device, which also holds {@code otherKeys}. */
  public KeyRing(
      Membership membership, Identity self, List<Invitation> redeemed, List<Identity> otherKeys) {
    this.membership = membership;
    this.self = self.getId();
    access = new KeyAccess(membership);
    editor = new MembershipEditor(membership, self.getId());
    List<Identity> identities =
        redeemed.stream().map(Invitation::getKey).collect(toCollection(ArrayList::new));
    identities.add(self);
    identities.addAll(otherKeys);
    deriver = new KeyDeriver(access, identities);
    for (Invitation invitation : redeemed) {
      if (!invitation.getSealedKeys().isEmpty()) {
        addShares(self.getId(), invitation.getSealedKeys());
      }
    }
  }

  /** Returns null if this device cannot derive {@code keyId} from the present records. */
  public @Nullable SymmetricKey findKey(ByteString keyId) {
    ContentKey key = deriver.getKeys().get(keyId);
    return key == null ? null : key.getKey();
  }

  /** Returns the shares and wrapped keys from which {@code recipients} can derive {@code keyId}. */
  public List<KeyShares> listSharesOf(ByteString keyId, List<ByteString> recipients) {
    Set<ByteString> sourceKeyIds = new HashSet<>(List.of(keyId));
    Set<KeyShares> selected = new LinkedHashSet<>();
    for (KeyAccess.Distribution distribution : access.getDistributions(0)) {
      KeyShares shares = distribution.shares();
      KeyShares.Builder part = KeyShares.newBuilder().setKeyId(shares.getKeyId());
      shares.getPredecessorsList().stream()
          .filter(wrapped -> sourceKeyIds.contains(wrapped.getKeyId()))
          .forEach(part::addPredecessors);
      if (part.getPredecessorsCount() > 0 || sourceKeyIds.contains(shares.getKeyId())) {
        sourceKeyIds.add(shares.getKeyId());
        shares.getSharesList().stream()
            .filter(share -> recipients.contains(share.getRecipient()))
            .forEach(part::addShares);
      }
      if (part.getPredecessorsCount() + part.getSharesCount() > 0) {
        selected.add(part.build());
      }
    }
    return new ArrayList<>(selected);
  }

  /** Derives keys from {@code shares} ahead of their records. A key's id authenticates it. */
  public void addShares(MachineId sender, List<KeyShares> shares) {
    List<KeyAccess.Distribution> distributions = new ArrayList<>();
    shares.forEach(part -> distributions.add(new KeyAccess.Distribution(sender, part, false)));
    deriver.addDistributions(distributions);
  }

  /** Returns whether a present member can grant {@code keyId}, according to the records. */
  public boolean isObtainable(ByteString keyId) {
    if (obtainableVersion != access.getVersion()) {
      obtainableVersion = access.getVersion();
      obtainableKeyIds = access.findKeysHeldByMembers();
    }
    return obtainableKeyIds.contains(keyId);
  }

  /**
   * Returns whether a writer's share of {@code keyId} is invalid, so that no grant follows without
   * a request.
   */
  public boolean needsRequest(ByteString keyId) {
    return deriver.getInvalidShareAuthors().getOrDefault(keyId, Set.of()).stream()
        .anyMatch(author -> membership.couldCommit(author, false));
  }

  /**
   * Returns a control record that reports the author of an invalid share, or null if none is
   * unreported.
   */
  public @Nullable ByteString createRequestRecord() {
    return deriver.getInvalidShareAuthors().values().stream()
        .flatMap(Set::stream)
        .filter(author -> !access.getReportedDistributors(self).contains(author))
        .findFirst()
        .map(access::createInvalidShareRecord)
        .orElse(null);
  }

  /** Returns a key that no removed device can derive, or null if the caller must rotate first. */
  public @Nullable ByteString getEncryptionKeyId() {
    if (selectionVersion != access.getVersion()) {
      Set<MachineId> entitled = access.getEntitledHolders();
      entitled.add(self);
      KeyHolders holders = createHolders();
      encryptionKeyId =
          holders.getHeadKeys().stream()
              .map(ContentKey::getId)
              .filter(keyId -> holders.isConfinedTo(keyId, entitled))
              .filter(access::followsAllRemovals)
              .max(Comparator.comparingInt(holders::getRecipientCount))
              .orElse(null);
      selectionVersion = access.getVersion();
    }
    return encryptionKeyId;
  }

  /** Returns the fewest keys from which all keys of this device can be derived. */
  public List<ContentKey> getHeadKeys() {
    return deriver.getHeadKeys();
  }

  /** Returns a control record that introduces a new key. Needs a member. */
  public ByteString createRotationRecord(Random random) {
    Set<MachineId> recipients =
        access.getRecipients().stream()
            .limit(MAX_SHARES_PER_ROTATION)
            .collect(toCollection(LinkedHashSet::new));
    recipients.add(self);
    return editor.createRotation(
        ContentKey.generate(random).createShares(recipients, getHeadKeys(), random));
  }

  /** Returns whether {@link #createGrantRecord} would return a record. Cheap if it would not. */
  public boolean isGrantNeeded() {
    return !findMissingRecipients().isEmpty();
  }

  /**
   * Returns a control record that seals this device's keys to the entitled recipients that lack
   * them. Returns null if there are none, or if this device was removed.
   */
  public @Nullable ByteString createGrantRecord(Random random) {
    return sealKeys(findMissingRecipients(), random);
  }

  /**
   * On a device that has left: returns a control record with those of {@code shares} whose key it
   * can derive and whose recipient is entitled, or null if there are none.
   */
  public @Nullable ByteString createHandoverRecord(List<ShareId> shares, Random random) {
    if (!access.hasLeft(self)) {
      return null;
    }

    Set<ByteString> entitled =
        access.getRecipients().stream().map(MachineId::bytes).collect(toCollection(HashSet::new));
    Map<ContentKey, Set<MachineId>> recipientsByKey = new LinkedHashMap<>();
    for (ShareId share : shares.subList(0, Math.min(shares.size(), MAX_SHARES_PER_GRANT))) {
      ContentKey key = deriver.getKeys().get(share.getKeyId());
      if (key != null && entitled.contains(share.getRecipient())) {
        recipientsByKey
            .computeIfAbsent(key, unused -> new LinkedHashSet<>())
            .add(new MachineId(share.getRecipient()));
      }
    }
    return sealKeys(recipientsByKey, random);
  }

  private @Nullable ByteString sealKeys(
      Map<ContentKey, ? extends Collection<MachineId>> recipientsByKey, Random random) {
    List<KeyShares> grants = new ArrayList<>();
    recipientsByKey.forEach(
        (key, recipients) -> grants.add(key.createShares(recipients, List.of(), random)));
    return grants.isEmpty() ? null : access.createGrantRecord(self, grants);
  }

  /** Returns a control record after which this device derives its keys without an invitation. */
  public ByteString createOwnGrantRecord(Random random) {
    List<KeyShares> grants = new ArrayList<>();
    getHeadKeys().forEach(key -> grants.add(key.createShares(List.of(self), List.of(), random)));
    return editor.createKeyRecord(grants);
  }

  private Map<ContentKey, List<MachineId>> findMissingRecipients() {
    if (fullyGrantedVersion == access.getVersion()) {
      return Map.of();
    }
    if (membership.getRole(self) == null && !access.hasLeft(self)) {
      return Map.of();
    }
    Map<ContentKey, List<MachineId>> missing = new LinkedHashMap<>();
    KeyHolders holders = createHolders();
    int shareCount = 0;
    List<ContentKey> headKeys = holders.getHeadKeys();
    for (MachineId recipient : access.getRecipients()) {
      List<MachineId> publicKeys = access.getPublicKeys(recipient);
      for (ContentKey key : headKeys) {
        if (shareCount < MAX_SHARES_PER_GRANT
            && !holders.isSealedToAny(
                key.getId(), publicKeys, access.getReportedDistributors(recipient))) {
          shareCount++;
          missing.computeIfAbsent(key, unused -> new ArrayList<>()).add(recipient);
        }
      }
    }
    if (missing.isEmpty()) {
      fullyGrantedVersion = access.getVersion();
    }
    return missing;
  }

  private KeyHolders createHolders() {
    return new KeyHolders(access.getDistributions(0), deriver, self);
  }
}
