package app.dunhollow.db.replication.expiry;

import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * The time by which the invitations of a group with hosts expire. See journal/invitation-expiry.md.
 */
public final class ExpiryClock {
  /** A smaller error of the inviter's clock is not worth a control record. */
  private static final long MIN_CORRECTION_MILLIS = 10_000;

  /** By how much the readings of the other hosts' clocks can lag. */
  private static final long MAX_READING_DELAY_MILLIS = 5_000;

  private final ReplicaState state;
  private final EventLoop loop;
  private final @Nullable HostPolicy hostPolicy;
  private final Durability durability;

  /**
   * On a device: the latest time that a host announced, minus the monotonic time at its arrival.
   */
  private @Nullable Long monotonicOffsetMillis;

  /** The wall time minus the monotonic time at the latest announcement. */
  private long wallOffsetMillis;

  /** The invitations up to this log position have been compared with the fleet's time. */
  private long checkedPosition;

  public ExpiryClock(
      ReplicaState state, EventLoop loop, @Nullable HostPolicy hostPolicy, Durability durability) {
    this.state = state;
    this.loop = loop;
    this.hostPolicy = hostPolicy;
    this.durability = durability;
  }

  /** See {@link HostPolicy#findClockOffsetMillis}. Null on a device. */
  @Nullable Long findHostOffsetMillis() {
    return hostPolicy == null ? null : hostPolicy.findClockOffsetMillis();
  }

  /** Each reading is a lower bound, so one that lags only by a plausible delay is ignored. */
  public void recordFleetTime(long fleetMillis) {
    long offsetMillis = fleetMillis - loop.getNowMillis();
    if (monotonicOffsetMillis == null
        || offsetMillis > monotonicOffsetMillis
        || offsetMillis < monotonicOffsetMillis - MAX_READING_DELAY_MILLIS) {
      monotonicOffsetMillis = offsetMillis;
    }
    wallOffsetMillis = getWallMillis() - loop.getNowMillis();
    checkedPosition = 0;
  }

  /**
   * Returns the fleet's time, or null if it is unknown. On a device it is a lower bound, because
   * the announcement may have been delayed, and the monotonic clock stops during a suspension.
   */
  public @Nullable Long findFleetMillis() {
    if (hostPolicy == null) {
      return monotonicOffsetMillis == null ? null : monotonicOffsetMillis + loop.getNowMillis();
    }
    Long offsetMillis = hostPolicy.findClockOffsetMillis();
    return offsetMillis == null ? null : getWallMillis() + offsetMillis;
  }

  /** Returns the time by which this machine decides a join. */
  public long getAdmissionMillis() {
    if (hostPolicy == null) {
      Long fleetMillis = findFleetMillis();
      if (fleetMillis == null) {
        return getWallMillis();
      }
      return isClockFast(fleetMillis)
          ? fleetMillis + MAX_READING_DELAY_MILLIS
          : Math.max(fleetMillis, getWallMillis());
    }
    Long offsetMillis = hostPolicy.findClockOffsetMillis();
    return computeHostAdmissionMillis(getWallMillis(), offsetMillis == null ? 0 : offsetMillis);
  }

  /** {@code offsetMillis} is the fleet's time minus the host's {@code wallMillis}. */
  public static long computeHostAdmissionMillis(long wallMillis, long offsetMillis) {
    // An early refusal only sends the joiner to another host, but a late admission is final.
    return wallMillis + (offsetMillis == 0 ? 0 : offsetMillis + MAX_READING_DELAY_MILLIS);
  }

  /**
   * On a device whose clock is wrong: corrects its invitations that the hosts have yet to store.
   */
  public void correctNewInvitations() {
    Long fleetMillis = findFleetMillis();
    long startPosition = Math.max(checkedPosition, durability.getReplicatedPosition());
    if (state.isHost()
        || fleetMillis == null
        || !state.canSync()
        || state.getAncestry().getLastPosition(new ChainId(state.getSelf(), true))
            <= startPosition) {
      return;
    }
    long wallMillis = getWallMillis();
    boolean fast = isClockFast(fleetMillis);
    if (fast || fleetMillis - wallMillis >= MIN_CORRECTION_MILLIS) {
      MembershipEditor editor = new MembershipEditor(state.getMembership(), state.getSelf());
      for (long position = state.getLog().getEnd(); position > startPosition; position--) {
        ByteString hash = findControlHash(position);
        ByteString record =
            hash == null
                ? null
                : fast
                    ? editor.createBackdating(hash, fleetMillis + MAX_READING_DELAY_MILLIS)
                    : editor.createClockCorrection(hash, wallMillis, fleetMillis - wallMillis);
        if (record != null) {
          state.appendControl(record);
        }
      }
    }
    checkedPosition = state.getLog().getEnd();
  }

  /** False after a suspension or a clock change, which {@code fleetMillis} does not include. */
  private boolean isClockFast(long fleetMillis) {
    long wallMillis = getWallMillis();
    return Math.abs(wallMillis - loop.getNowMillis() - wallOffsetMillis) < MAX_READING_DELAY_MILLIS
        && wallMillis - fleetMillis >= MIN_CORRECTION_MILLIS + MAX_READING_DELAY_MILLIS;
  }

  /** Unlike a scan of the control records, this also finds one that has yet to be committed. */
  private @Nullable ByteString findControlHash(long position) {
    RecordStore store = state.getStore();
    ByteString key = RecordType.CONTROL.createKey(position);
    ByteString hash =
        store.isReadable(key)
            ? store.getMessageOrEmpty(key, LogRecord.parser()).getHash()
            : ByteString.EMPTY;
    return hash.isEmpty() ? null : hash;
  }

  private long getWallMillis() {
    return state.getMachine().environment().clock().getWallMillis();
  }
}
