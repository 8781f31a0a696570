package app.dunhollow.db.replication.topology;

import static java.util.stream.Collectors.toCollection;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.channel.Candidate;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.membership.FleetChange;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.progress.PeerCursors;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Tells the hosts of other fleets that the group is not theirs: those that a fleet change replaced,
 * and those of a change that is void. Members that are connected to them would otherwise never find
 * the others.
 */
final class FleetHandover {
  /** A confirmation does not cause a topology update, so a timer does. */
  private static final long RECHECK_MILLIS = 2_000;

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private final PeerCursors cursors;
  private final Map<ByteString, Long> positionsByRecord = new HashMap<>();
  private final Map<ByteString, Long> voidingPositionsByRecord = new HashMap<>();

  FleetHandover(
      ReplicaState state, EventLoop loop, SyncSessionTable sessions, PeerCursors cursors) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
    this.cursors = cursors;
  }

  /** Returns the hosts that have not confirmed their part of the log. The log must be durable. */
  List<Candidate> listUninformedHosts() {
    List<Candidate> hosts =
        state.getMembership().listReplacedFleets().stream()
            .flatMap(change -> listReplacedHosts(change).stream())
            .distinct()
            .collect(toCollection(ArrayList::new));
    Map<MachineId, Long> deliveryPositions = new HashMap<>();
    for (FleetChange change : state.getMembership().listVoidFleetChanges()) {
      long position =
          voidingPositionsByRecord.computeIfAbsent(change.recordId(), this::findVoidingPosition);
      for (Endpoint host : change.replacedHosts()) {
        if (state.isTrusted(host.id()) || hasConfirmed(host, position)) {
          continue;
        }
        SyncSession session = findSession(host);
        if (session != null && session.getConfirmations().getPeerStoredPosition() >= position) {
          cursors.recordDelivery(host.id(), position);
          session.getChannel().close();
          continue;
        }
        deliveryPositions.merge(host.id(), position, Math::max);
        if (session == null) {
          hosts.add(new Candidate(host, DialPriority.LOW));
        } else {
          loop.runAgainBy(loop.getNowMillis() + RECHECK_MILLIS);
        }
      }
    }
    sessions.setDeliveryPositions(deliveryPositions);
    return hosts;
  }

  /**
   * The author informs each host. Any other device needs one, which informs the rest of its fleet.
   */
  private List<Candidate> listReplacedHosts(FleetChange change) {
    long position =
        positionsByRecord.computeIfAbsent(
            change.recordId(), id -> findItem(id).map(EntryItem::getPosition).orElse(0L));
    List<Endpoint> hosts = new ArrayList<>(change.replacedHosts());
    boolean anyConfirmed = hosts.removeIf(host -> hasConfirmed(host, position));
    boolean author = state.getMachine().hasKey(change.author());
    if (anyConfirmed && !author) {
      return List.of();
    }
    if (hosts.stream().anyMatch(host -> findSession(host) != null)) {
      loop.runAgainBy(loop.getNowMillis() + RECHECK_MILLIS);
    }
    return Candidate.listOf(hosts, author ? DialPriority.NORMAL : DialPriority.LOW);
  }

  /**
   * Returns the shortest prefix of the log that makes a fleet change void. Its hosts are untrusted,
   * and get nothing that follows the removal of its author.
   */
  private long findVoidingPosition(ByteString recordId) {
    Membership prefix = new Membership(state.getMembership().getFounding());
    ReplicaState.addControlItem(prefix, findItem(recordId).orElseThrow(IllegalStateException::new));
    for (EntryItem item : state.getLog().readControlItems()) {
      ReplicaState.addControlItem(prefix, item);
      if (prefix.listVoidFleetChanges().stream()
          .anyMatch(change -> change.recordId().equals(recordId))) {
        return item.getPosition();
      }
    }
    return 0;
  }

  private Optional<EntryItem> findItem(ByteString recordId) {
    return state.getLog().readControlItems().stream()
        .filter(item -> item.getHash().startsWith(recordId))
        .findFirst();
  }

  private boolean hasConfirmed(Endpoint host, long position) {
    return cursors.getCursor(host.id()).getConfirmedPosition() >= position;
  }

  private @Nullable SyncSession findSession(Endpoint host) {
    return sessions.stream()
        .filter(session -> session.getPeer().equals(host.id()))
        .findFirst()
        .orElse(null);
  }
}
