package app.dunhollow.db.replication.join;

import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.LocalPeers;
import app.dunhollow.db.replication.proto.LocalReport;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.session.SyncComponent;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.OwnAddresses;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * On a donor: groups the joins of a large snapshot by their IP address. See
 * journal/classroom-joins.md.
 */
public final class SharedLinks implements SyncComponent {
  static final long MIN_SNAPSHOT_BYTES = 256 * 1024;

  private final EventLoop loop;
  private final Map<Object, SharedLink> links = new LinkedHashMap<>(0);

  public SharedLinks(EventLoop loop) {
    this.loop = loop;
  }

  @Override
  public void handleMessage(SyncSession session, SyncMessage message) {
    if (message.hasLocalReport()) {
      LocalReport report = message.getLocalReport();
      RefusedInputException.checkInput(
          report.getAddressesCount() <= OwnAddresses.MAX_ADDRESSES,
          "LocalReport has " + report.getAddressesCount() + " addresses");
      SharedLink link = findLink(session.getChannel());
      if (link != null) {
        link.handleReport(session.getChannel(), report);
      }
    }
  }

  /** Returns the snapshot that the devices behind the address of {@code joiner} pass on. */
  @Nullable StoredSnapshot findSharedSnapshot(Channel joiner) {
    SharedLink link = findLink(joiner);
    return link == null ? null : link.getSharedSnapshot();
  }

  /** Returns what the admitted {@code joiner} is told about the others, if anything. */
  @Nullable LocalPeers addJoin(SyncSession joiner, StoredSnapshot snapshot) {
    Object key = joiner.getChannel().getStream().getPublicAddressKey();
    if (key == null
        || snapshot.getManifest().getByteCount() < MIN_SNAPSHOT_BYTES
        || !joiner.getChannel().hasFeature(Feature.PULLS_BACKLOG)) {
      return null;
    }
    return links.computeIfAbsent(key, unused -> new SharedLink(loop)).addJoin(joiner, snapshot);
  }

  /** Call it in every pass, before the sessions send. */
  void updateLinks() {
    links.values().removeIf(link -> !link.updateJoins());
  }

  private @Nullable SharedLink findLink(Channel channel) {
    return links.get(channel.getStream().getPublicAddressKey());
  }
}
