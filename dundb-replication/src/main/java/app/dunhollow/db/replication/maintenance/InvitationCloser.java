package app.dunhollow.db.replication.maintenance;

import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.ConfirmedClock;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.expiry.ExpiryClock;
import app.dunhollow.db.replication.membership.InvitationClosures;
import app.dunhollow.db.replication.membership.InvitationClosures.OpenInvitation;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Closes expired and used-up invitations, and replaces the content key that they can derive. See
 * journal/invitation-closure.md.
 */
public final class InvitationCloser {
  /** Keeps the rotation out of the join that took the last use. */
  private static final long MIN_DELAY_MILLIS = 1_000;

  /** Every later joiner downloads the rotation, so a large group closes invitations in batches. */
  private static final long DELAY_MILLIS_PER_SQUARED_SHARE = 20;

  /** The time in which one writer's closure reaches the next writer, over two hops of 900 ms. */
  private static final long DELAY_MILLIS_PER_RANK = 4_000;

  /** Bounds the times in records, so that sums of them cannot overflow. */
  private static final long MAX_WALL_MILLIS = Long.MAX_VALUE / 4;

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private final ExpiryClock expiryClock;
  private List<OpenInvitation> openInvitations = List.of();
  private long batchDelayMillis;
  private long closureMillis = Long.MAX_VALUE;

  public InvitationCloser(
      ReplicaState state, EventLoop loop, SyncSessionTable sessions, ExpiryClock expiryClock) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
    this.expiryClock = expiryClock;
  }

  /** Runs after each change of the membership. */
  void updateInvitations() {
    Membership membership = state.getMembership();
    InvitationClosures closures = new InvitationClosures(membership);
    boolean mayClose =
        membership.isWriter(state.getSelf())
            && !membership.isUnconfirmed(state.getSelf())
            && !membership.isDeleted();
    openInvitations = mayClose ? closures.listOpenInvitations() : List.of();
    long shareCount = closures.estimateShareCount(openInvitations);
    batchDelayMillis = MIN_DELAY_MILLIS + DELAY_MILLIS_PER_SQUARED_SHARE * shareCount * shareCount;
  }

  /** Closes what no better-ranked writer has closed during this device's delay. */
  void closeIfDue() {
    OpenInvitation invitation = findDueInvitation();
    if (invitation == null) {
      closureMillis = Long.MAX_VALUE;
      return;
    }
    if (closureMillis == Long.MAX_VALUE) {
      closureMillis = loop.getNowMillis() + DELAY_MILLIS_PER_RANK * computeRank(invitation);
    }
    if (loop.pollDeadline(closureMillis)) {
      Long timeMillis = findTimeMillis();
      appendClosure(timeMillis == null ? Long.MIN_VALUE : timeMillis);
      state.rotateUnsafeKey();
      closureMillis = Long.MAX_VALUE;
    }
  }

  /** Closes at once, by this device's clock if it knows no better time. The caller rotates. */
  void closeEndedInvitations() {
    Long timeMillis = findTimeMillis();
    appendClosure(timeMillis == null ? getWallMillis() : timeMillis);
  }

  /** Returns the time by which expiry is judged, or null if it is unknown. */
  private @Nullable Long findTimeMillis() {
    if (state.getMembership().getHosts().isEmpty()) {
      return getWallMillis();
    }
    Long fleetMillis = expiryClock.findFleetMillis();
    if (fleetMillis != null) {
      return fleetMillis;
    }
    ConfirmedClock.Interval interval = state.getMachine().confirmedClock().readInterval();
    return interval == null ? null : interval.earliestMillis();
  }

  /** A device that is not caught up leaves the invitations of others, which may be closed. */
  private @Nullable OpenInvitation findDueInvitation() {
    if (openInvitations.isEmpty() || !state.canSync()) {
      return null;
    }
    Long timeMillis = findTimeMillis();
    long wallMillis = getWallMillis();
    long minRemainingMillis = Long.MAX_VALUE;
    for (OpenInvitation invitation : openInvitations) {
      long remainingMillis = computeRemainingMillis(invitation, timeMillis, wallMillis);
      if (remainingMillis > 0) {
        minRemainingMillis = Math.min(minRemainingMillis, remainingMillis);
      } else if (invitation.inviter().equals(state.getSelf()) || isCaughtUp()) {
        return invitation;
      }
    }
    if (minRemainingMillis != Long.MAX_VALUE) {
      loop.runAgainBy(loop.getNowMillis() + minRemainingMillis);
    }
    return null;
  }

  private long computeRemainingMillis(
      OpenInvitation invitation, @Nullable Long timeMillis, long wallMillis) {
    long dueMillis =
        Math.max(0, Math.min(invitation.endMillis(), MAX_WALL_MILLIS)) + batchDelayMillis;
    if (!invitation.exhausted()) {
      return timeMillis == null ? Long.MAX_VALUE : dueMillis - timeMillis;
    }
    // An admission in the future shows a wrong clock, which must not postpone the closure.
    return dueMillis - wallMillis > 2 * batchDelayMillis ? 0 : dueMillis - wallMillis;
  }

  /** The inviter has rank 0, and the other writers follow in the order of their ids. */
  private long computeRank(OpenInvitation invitation) {
    Membership membership = state.getMembership();
    return invitation.inviter().equals(state.getSelf())
        ? 0
        : membership.getDevices().stream()
            .map(Endpoint::id)
            .filter(
                device ->
                    device.compareTo(state.getSelf()) <= 0
                        && !device.equals(invitation.inviter())
                        && membership.isWriter(device))
            .count();
  }

  private boolean isCaughtUp() {
    return sessions.stream().anyMatch(session -> session.isActive() && session.isCaughtUp());
  }

  private void appendClosure(long timeMillis) {
    ByteString record =
        new InvitationClosures(state.getMembership()).createRecord(state.getSelf(), timeMillis);
    if (record != null) {
      state.appendControl(record);
    }
  }

  private long getWallMillis() {
    return state.getMachine().environment().clock().getWallMillis();
  }
}
