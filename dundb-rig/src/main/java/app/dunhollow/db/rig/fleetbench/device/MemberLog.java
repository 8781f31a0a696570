package app.dunhollow.db.rig.fleetbench.device;

import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.proto.EntryReference;
import app.dunhollow.db.replication.proto.LogPosition;
import app.dunhollow.db.replication.snapshot.Manifest;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one load device holds of one group: the tip of each chain, and its own entries until they
 * are replicated. It keeps no other entry, so unlike an app it cannot repair a host that has lost
 * one.
 */
final class MemberLog {
  /** {@code onReplicated} runs once a majority of the hosts has {@code entries}. */
  private record OwnEntries(List<Entry> entries, long endPosition, Runnable onReplicated) {}

  private static final EntryId[] NO_TIPS = {};

  private final LoadGroup group;
  private final List<OwnEntries> unreplicated = new ArrayList<>(0);

  /** By the index of the chain. */
  private @Nullable EntryId[] tips = NO_TIPS;

  private long position;
  private long snapshotWeight;

  MemberLog(LoadGroup group) {
    this.group = group;
  }

  /** Returns the sequence of the tip of {@code chain}, or 0. */
  long getSequence(LoadGroup.Chain chain) {
    EntryId tip = findTip(chain);
    return tip == null ? 0 : tip.sequence();
  }

  @Nullable EntryId findTip(LoadGroup.Chain chain) {
    return chain.index < tips.length ? tips[chain.index] : null;
  }

  /** Returns whether {@code id}, which belongs to {@code chain}, is new. */
  boolean addTip(LoadGroup.Chain chain, EntryId id) {
    if (id.sequence() <= getSequence(chain)) {
      return false;
    }
    if (chain.index >= tips.length) {
      tips = Arrays.copyOf(tips, group.chains.size());
    }
    // The members share one instance.
    tips[chain.index] = id.equals(chain.latest) ? chain.latest : id;
    position++;
    return true;
  }

  /** Adds all that the group has, as if this member had synced before the run. */
  void addGroupTips() {
    group.chains.forEach(chain -> addTip(chain, chain.latest));
  }

  /** Adds {@code entries}, and keeps them until they are replicated. */
  void appendEntries(List<Entry> entries, Runnable onReplicated) {
    entries.forEach(entry -> addTip(group.recordEntry(entry.getId()), entry.getId()));
    unreplicated.add(new OwnEntries(entries, position, onReplicated));
  }

  /** Returns a position that changes with each confirmation of the oldest unreplicated entries. */
  long getOldestUnreplicatedPosition() {
    return unreplicated.isEmpty() ? 0 : unreplicated.get(0).endPosition();
  }

  boolean hasUnreplicatedEntries() {
    return !unreplicated.isEmpty();
  }

  /** Returns the unreplicated entries after {@code startPosition}. */
  List<ByteString> listOwnEntriesAfter(long startPosition) {
    List<ByteString> entries = new ArrayList<>();
    for (OwnEntries own : unreplicated) {
      if (own.endPosition() > startPosition) {
        own.entries().forEach(entry -> entries.add(entry.toByteString()));
      }
    }
    return entries;
  }

  void markReplicated(long replicatedPosition) {
    while (!unreplicated.isEmpty() && unreplicated.get(0).endPosition() <= replicatedPosition) {
      OwnEntries own = unreplicated.remove(0);
      for (Entry entry : own.entries()) {
        group.recordEntry(entry.getId()).replicatedSequence = entry.getId().sequence();
      }
      own.onReplicated().run();
    }
  }

  long getPosition() {
    return position;
  }

  /** Hosts only echo the running hash, so any function of the position will do. */
  LogPosition getEnd() {
    return LogPosition.newBuilder().setPosition(position).setRunningHash(position).build();
  }

  long getSnapshotWeight() {
    return snapshotWeight;
  }

  void recordSnapshot(Manifest manifest) {
    snapshotWeight = Math.max(snapshotWeight, manifest.getWeight());
  }

  List<EntryReference> listTips() {
    List<EntryReference> references = new ArrayList<>(tips.length);
    for (EntryId tip : tips) {
      if (tip != null) {
        references.add(tip.toMessage());
      }
    }
    return references;
  }
}
