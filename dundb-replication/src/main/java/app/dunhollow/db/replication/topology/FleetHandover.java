package app.dunhollow.db.replication.topology;

import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.membership.FleetChange;
import app.dunhollow.db.replication.proto.LogItem;
import app.dunhollow.db.replication.session.Progress;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/**
 * Delivers this device's fleet change to the hosts that it replaced. Members that are connected to
 * those hosts would otherwise never learn of the new ones.
 */
final class FleetHandover {
  /** A confirmation does not cause a topology update, so a timer does. */
  private static final long RECHECK_MILLIS = 2_000;

  private final ReplicaState state;
  private final EventLoop loop;
  private final Progress progress;
  private ByteString recordId = ByteString.EMPTY;
  private long recordPosition;

  FleetHandover(ReplicaState state, EventLoop loop, Progress progress) {
    this.state = state;
    this.loop = loop;
    this.progress = progress;
  }

  /** Returns the replaced hosts that have not confirmed the change. The log must be durable. */
  List<Endpoint> listUninformedHosts() {
    FleetChange change = state.getMembership().findFleetChange();
    if (change == null || !state.getMachine().hasKey(change.author())) {
      return List.of();
    }
    if (!change.recordId().equals(recordId)) {
      recordId = change.recordId();
      for (LogItem item : state.getLog().readControlItems()) {
        if (item.getHash().startsWith(recordId)) {
          recordPosition = item.getPosition().getPosition();
        }
      }
    }
    List<Endpoint> hosts = new ArrayList<>(change.replacedHosts());
    hosts.removeIf(host -> progress.getCursor(host.id()).getConfirmedPosition() >= recordPosition);
    if (!hosts.isEmpty()) {
      loop.runAgainBy(loop.getNowMillis() + RECHECK_MILLIS);
    }
    return hosts;
  }
}
