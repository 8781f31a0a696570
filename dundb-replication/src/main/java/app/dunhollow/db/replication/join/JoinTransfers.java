package app.dunhollow.db.replication.join;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.session.Session;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The joins that a donor has accepted, until each joiner has stored its target. */
final class JoinTransfers {
  /** More than one, so that a joiner on a slow downlink does not leave the uplink idle. */
  private static final int MAX_SENDING_COUNT = 3;

  /** Twice the longest round trip. An older transfer is presumed to wait in a socket's buffer. */
  private static final long SLOW_TRANSFER_MILLIS = 3_600;

  private static final int MAX_COMPLETED_JOINS = 32;

  private record Transfer(Session session, @Nullable Cancellable snapshotRetention) {}

  private record CompletedJoin(MachineId joiner, long durationMillis) {}

  private final EventLoop loop;
  private final List<Transfer> transfers = new ArrayList<>();
  private final Deque<CompletedJoin> completedJoins = new ArrayDeque<>(0);

  /** Keeps the snapshot of the latest interrupted transfer, so that its joiner can resume. */
  private Cancellable interruptedRetention = () -> {};

  JoinTransfers(EventLoop loop) {
    this.loop = loop;
  }

  void addTransfer(Session session, @Nullable StoredSnapshot snapshot) {
    transfers.add(new Transfer(session, snapshot == null ? null : snapshot.getObjects().retain()));
  }

  /** Returns whether so many transfers wait for the uplink that another would only delay them. */
  boolean isUplinkBusy() {
    return transfers.stream().map(Transfer::session).filter(this::isSending).count()
        >= MAX_SENDING_COUNT;
  }

  /** Returns the latest joiners that have synced, in ascending order of their join time. */
  List<MachineId> listRecentJoiners() {
    return completedJoins.stream()
        .sorted(Comparator.comparingLong(CompletedJoin::durationMillis))
        .map(CompletedJoin::joiner)
        .collect(Collectors.toList());
  }

  void removeEndedTransfers() {
    for (Iterator<Transfer> iterator = transfers.iterator(); iterator.hasNext(); ) {
      Transfer transfer = iterator.next();
      Cancellable retention = transfer.snapshotRetention();
      if (!transfer.session().isServingJoin()) {
        iterator.remove();
        if (retention != null) {
          retention.cancel();
        }
        recordCompletedJoin(transfer.session());
      } else if (transfer.session().getChannel().isClosed()) {
        iterator.remove();
        if (retention != null) {
          interruptedRetention.cancel();
          interruptedRetention = retention;
        }
      }
    }
  }

  private boolean isSending(Session session) {
    if (session.getChannel().isSuspected()) {
      return false;
    }
    return !session.getSender().hasSentAll()
        || session.getChannel().getStream().hasUnsentData()
        || loop.getNowMillis() - session.getStartMillis() > SLOW_TRANSFER_MILLIS;
  }

  private void recordCompletedJoin(Session session) {
    completedJoins.add(
        new CompletedJoin(session.getPeer(), loop.getNowMillis() - session.getStartMillis()));
    if (completedJoins.size() > MAX_COMPLETED_JOINS) {
      completedJoins.remove();
    }
  }
}
