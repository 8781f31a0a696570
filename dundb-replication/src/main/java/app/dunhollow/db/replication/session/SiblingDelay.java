package app.dunhollow.db.replication.session;

import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an active session from repeating a large backlog that another session with the same peer is
 * sending. Once the peer has confirmed it there, this session skips it as a verified assumption.
 */
final class SiblingDelay {
  /** Bounds the wait for a peer that sends no confirmation. */
  private static final long TIMEOUT_MILLIS = 30_000;

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private @Nullable SyncSession sibling;
  private List<EntryId> tips = List.of();
  private long endPosition;
  private long deadlineMillis;

  SiblingDelay(ReplicaState state, EventLoop loop, SyncSessionTable sessions) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
  }

  boolean isWaiting(SyncSession session) {
    LogSender sender = session.getSender();
    if (sibling == null
        && sender.hasSent(endPosition)
        && !sender.hasSentAll()
        && !sender.isInsideSnapshot()
        && !session.isServingJoin()
        && sender.estimateBacklogBytes() > SendPolicy.MAX_UNLIMITED_BYTES) {
      selectSibling(session);
    }
    if (sibling == null) {
      return false;
    }
    if (sibling.getConfirmations().getPeerStoredPosition() >= endPosition) {
      tips.forEach(sender::recordSiblingEntry);
    } else if (isDelivering(sibling) && !loop.pollDeadline(deadlineMillis)) {
      return true;
    }
    sibling = null;
    tips = List.of();
    return false;
  }

  private void selectSibling(SyncSession session) {
    long position = session.getSender().getPosition();
    endPosition = state.getLog().getEnd();
    for (SyncSession other : sessions.listSiblings(session.getChannel())) {
      if (isDelivering(other) && other.getSender().getPosition() > position) {
        sibling = other;
        tips = List.copyOf(state.getAncestry().getTipsAfter(position));
        deadlineMillis = loop.getNowMillis() + TIMEOUT_MILLIS;
      }
    }
  }

  private static boolean isDelivering(SyncSession session) {
    return !session.getChannel().isClosed()
        && !session.hasPeerRefusedCommits()
        && (session.isResponsive() || session.isAwaitingConfirmation())
        && (session.getSendPolicy().isSendingWithoutLimit()
            || (session.getSender().hasSentAll() && session.getSender().hasAnnouncedEnd()));
  }
}
