package app.dunhollow.db.replication.quota;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.fleet.GroupHosting;
import app.dunhollow.db.replication.fleet.wire.GroupAuthorization;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.log.SnapshotItem;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.Retention;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** Decides whether a host stores a group, and how much of it. A device has no such limits. */
public final class HostQuota {
  public static final String EXCEEDED_CODE = "QUOTA_EXCEEDED";

  /** Control records stay in memory while a group is loaded, so they have their own limit. */
  private static final long MAX_CONTROL_BYTES = 64L << 20;

  /** Only admins can use this part, so that they can remove a member who filled the rest. */
  private static final long ADMIN_RESERVE_BYTES = 16L << 20;

  /** A larger remainder is not worth the bytes that its announcement adds to every reconnect. */
  private static final long MAX_ANNOUNCED_BYTES = 256L << 20;

  /** With a snapshot that replaces them, a full group stores up to this multiple of its quota. */
  private static final int MAX_EXCESS_FACTOR = 3;

  /**
   * A checkpoint beyond the quota must leave this fraction of it free, and an early one free as
   * much.
   */
  private static final int RESERVE_DIVISOR = 16;

  private static final ByteString KEY = RecordType.QUOTA.createKey();

  private final ReplicaState state;
  private final @Nullable HostPolicy policy;
  private long initialQuotaBytes;

  public HostQuota(ReplicaState state, @Nullable HostPolicy policy) {
    this.state = state;
    this.policy = policy;
  }

  public boolean acceptsFounding(Founding founding) {
    return policy != null && policy.acceptsGroup(founding);
  }

  /** Stores the founding record of {@code proven}, if this host's fleet authorized the group. */
  public void acceptGroup(Membership proven) {
    if (state.hasFounding()) {
      return;
    }
    if (!acceptsFounding(proven.getFounding())) {
      GroupHosting hosting = findFleetChange(proven);
      if (hosting != null) {
        // The fleet change reaches this log only after the commits that precede it.
        state.getStore().putMessage(KEY, hosting.toDocument().getAuthorization());
      } else if (policy == null || proven.getHostsInFleet(policy.getHostList()).isEmpty()) {
        throw new RefusedInputException(
            "PERMISSION_DENIED", "The fleet has not authorized this host to store the group");
      }
    }
    state.storeFounding(proven.getFounding());
  }

  /**
   * Returns why {@code addedBytes} of commits or snapshots from {@code peer} do not fit, or null.
   */
  public @Nullable RefusedInputException findExcess(MachineId peer, long addedBytes) {
    if (policy == null) {
      return null;
    }
    if (!hasDiskSpace(addedBytes)) {
      return new RefusedInputException(
          EXCEEDED_CODE,
          "The host's disk is full: neededBytes="
              + addedBytes
              + ", freeBytes="
              + state.getStore().getFreeBytes());
    }
    long totalBytes = state.countLogBytes() + addedBytes;
    long quotaBytes = getQuotaBytes(policy);
    return addedBytes <= countRemainingBytes(policy) || isFleetHost(peer)
        ? null
        : new RefusedInputException(
            EXCEEDED_CODE,
            "The group needs " + totalBytes + " bytes on the host, quota " + quotaBytes);
  }

  /** Returns how many more bytes {@code peer} may store here, or null if no limit is near. */
  public @Nullable Long findRemainingBytes(MachineId peer) {
    if (policy == null) {
      return null;
    }
    return findAnnouncedBytes(
        Math.min(
            state.getStore().getFreeBytes(),
            isFleetHost(peer) ? Long.MAX_VALUE : countRemainingBytes(policy)));
  }

  /**
   * Returns whether {@code byteCount} bytes leave a host's disk its reserve, in which control
   * records, and so deletions, are still stored.
   */
  public boolean hasDiskSpace(long byteCount) {
    return byteCount <= state.getStore().getFreeBytes();
  }

  /**
   * Returns how many more bytes of commits fit. After a snapshot that is to become the checkpoint,
   * only that snapshot and the later commits count, so that its notices get through.
   */
  public long countRemainingBytes(HostPolicy hostPolicy) {
    long quotaBytes = getQuotaBytes(hostPolicy);
    long remainingBytes = quotaBytes - state.countLogBytes();
    EntryLog log = state.getLog();
    long position = allowsExcess() ? log.getAncestry().getLastSnapshotPosition() : 0;
    if (!(log.findIntactItem(position) instanceof SnapshotItem item)) {
      return remainingBytes;
    }
    long compactedBytes =
        log.getControlBytes()
            + state.getSnapshots().getBySlot(item.getSlot()).getManifest().getByteCount()
            + log.getCommitBytes()
            - log.countAppendedCommitBytes(position);
    return Math.max(
        remainingBytes, Math.min(quotaBytes - compactedBytes, computeExcessBytes(quotaBytes)));
  }

  /** Returns the size up to which a snapshot may enter the log although the group is full; or 0. */
  public long getMaxExcessSnapshotBytes() {
    if (policy == null || !allowsExcess()) {
      return 0;
    }
    long quotaBytes = getQuotaBytes(policy);
    long maxBytes =
        Math.min(quotaBytes - state.getLog().getControlBytes(), computeExcessBytes(quotaBytes))
            - quotaBytes / RESERVE_DIVISOR;
    return Math.max(0, Math.min(maxBytes, state.getStore().getFreeBytes()));
  }

  /**
   * Returns whether the group has used three quarters of its quota, and a checkpoint would free a
   * part.
   */
  public boolean needsEarlyCheckpoint() {
    if (policy == null || !allowsExcess()) {
      return false;
    }
    long quotaBytes = getQuotaBytes(policy);
    long logBytes = state.countLogBytes();
    StoredSnapshot current = state.getSnapshots().getCurrent();
    return logBytes > quotaBytes - quotaBytes / 4
        && logBytes
                - state.getLog().getControlBytes()
                - (current == null ? 0 : current.getManifest().getByteCount())
            > quotaBytes / RESERVE_DIVISOR;
  }

  /** Returns what attachments take of the quota. They limit only further attachments. */
  public long countAttachmentBytes() {
    return policy == null ? 0 : policy.countAttachmentBytes(state.getGroupId());
  }

  /** Returns whether a host has erased the attachments that its latest erasure has released. */
  public boolean hasSweptAttachments() {
    return policy == null
        || policy.hasSweptAttachments(
            state.getGroupId(), state.getCheckpoints().getRecord().getAttachmentSweep());
  }

  /** Returns 0 on a device. */
  public long getQuotaBytes() {
    return policy == null ? 0 : getQuotaBytes(policy);
  }

  private long computeExcessBytes(long quotaBytes) {
    return MAX_EXCESS_FACTOR * Math.min(quotaBytes, Long.MAX_VALUE / MAX_EXCESS_FACTOR)
        - state.countLogBytes();
  }

  /** Only a host that erases can end an excess. */
  private boolean allowsExcess() {
    FeatureSet features = state.getMachine().features();
    return features.contains(Feature.CHECKPOINTS)
        && Math.min(features.getAllowedLevel(), state.getMembership().getFeatureLevel())
            >= Retention.LEVEL;
  }

  /** Returns null unless a device should be told that only {@code remainingBytes} more fit. */
  public static @Nullable Long findAnnouncedBytes(long remainingBytes) {
    return remainingBytes < MAX_ANNOUNCED_BYTES ? Math.max(0, remainingBytes) : null;
  }

  /** Membership changes are accepted past the quota, up to the limit for control records. */
  public void checkControlRecord(MachineId peer, Entry entry) {
    long totalBytes = state.getLog().getControlBytes() + entry.getPayload().size();
    long limitBytes =
        state.getMembership().getRole(entry.getAuthor()) == Role.ADMIN
            ? MAX_CONTROL_BYTES
            : MAX_CONTROL_BYTES - ADMIN_RESERVE_BYTES;
    if (policy != null && totalBytes > limitBytes && !isFleetHost(peer)) {
      throw new RefusedInputException(
          EXCEEDED_CODE,
          "The group's control records have " + totalBytes + " bytes, limit " + limitBytes);
    }
  }

  /** A host accepts whatever another host of its own fleet accepted. */
  private boolean isFleetHost(MachineId peer) {
    return policy != null && policy.getHostList().containsHost(peer);
  }

  public long getQuotaBytes(HostPolicy hostPolicy) {
    long orderedBytes = hostPolicy.getOrderedQuotaBytes(state.getGroupId());
    return orderedBytes > 0 ? orderedBytes : getAuthorizedBytes(hostPolicy);
  }

  /** Returns what the operator sees of this group. Only for a host. */
  public QuotaUsage measureUsage() {
    return new QuotaUsage(
        countUsedBytes(), state.hasFounding() ? getAuthorizedBytes(requireNonNull(policy)) : 0);
  }

  /** Reports that {@code addedBytes} from {@code peer} were refused, unless they fit by now. */
  public void reportExcess(MachineId peer, long addedBytes) {
    RefusedInputException excess = findExcess(peer, addedBytes);
    if (policy != null && excess != null) {
      policy.recordQuotaRefusal(
          state.getGroupId(), !hasDiskSpace(addedBytes), String.valueOf(excess.getMessage()));
    }
  }

  private long countUsedBytes() {
    return state.countLogBytes();
  }

  private long getAuthorizedBytes(HostPolicy hostPolicy) {
    GroupHosting hosting = findFleetChange(state.getMembership());
    if (hosting != null) {
      return hosting.getQuotaBytes();
    }
    if (initialQuotaBytes == 0) {
      long storedBytes =
          state.getStore().getMessageOrEmpty(KEY, GroupAuthorization.parser()).getQuotaBytes();
      initialQuotaBytes = storedBytes > 0 ? storedBytes : -1;
    }
    return initialQuotaBytes > 0
        ? initialQuotaBytes
        : hostPolicy.getQuotaBytes(state.getMembership().getFounding());
  }

  /**
   * Returns the present hosting if an admin chose this host's fleet. Its signatures are verified.
   */
  private @Nullable GroupHosting findFleetChange(Membership membership) {
    GroupHosting hosting = membership.getHosting();
    return policy != null
            && hosting != null
            && hosting != membership.getFounding().getHosting()
            && hosting.getHostList().getOperator().equals(policy.getHostList().getOperator())
        ? hosting
        : null;
  }
}
