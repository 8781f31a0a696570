package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.core.storage.MemoryGroupStore;
import app.dunhollow.db.server.host.HostStorage;
import app.dunhollow.db.server.proto.GroupSummary;
import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * The replicas of a {@link SimulatedHost} as its process sees them, with the faults of its disk.
 */
final class SimulatedHostStorage implements HostStorage {
  private final SimulatedHost host;
  private final GroupStore hostStore = new MemoryGroupStore();
  private Consumer<GroupId> digestListener = groupId -> {};

  SimulatedHostStorage(SimulatedHost host) {
    this.host = host;
  }

  @Override
  public void setDigestListener(Consumer<GroupId> listener) {
    digestListener = listener;
  }

  @Override
  public GroupStore getStore(GroupId groupId) {
    HostReplica replica = getReplica(groupId);
    return new FaultyStore(replica.getStore(), replica, () -> digestListener.accept(groupId));
  }

  @Override
  public GroupStore getHostStore() {
    return hostStore;
  }

  @Override
  public long getGroupCount() {
    return listSummaries(ByteString.EMPTY, Integer.MAX_VALUE).size();
  }

  @Override
  public boolean hasManyGroups() {
    return host.world.findChoices(Feature.LARGE_HOSTS).isPresent();
  }

  @Override
  public List<GroupSummary> listSummaries(ByteString afterGroupId, int limit) {
    return host.world.groups.stream()
        .map(group -> group.getId().bytes())
        .filter(
            id -> Bytes.ORDER.compare(id, afterGroupId) > 0 && findDigest(new GroupId(id)) != null)
        .sorted(Bytes.ORDER)
        .limit(limit)
        .map(
            id ->
                GroupSummary.newBuilder()
                    .setGroupId(id)
                    .setDigest(requireNonNull(findDigest(new GroupId(id))))
                    .build())
        .toList();
  }

  @Override
  public void eraseGroup(GroupId groupId) {
    HostReplica replica = getReplica(groupId);
    World world = host.world;
    BitSet lastCopies = replica.getHeldWrites();
    replica.eraseStore();
    digestListener.accept(groupId);
    world.trace.logEvent(replica + " erases its replica");
    world.trace.countState(RareState.REPLICA_ERASED_BY_HOST);
    world.hosts.forEach(
        other -> lastCopies.andNot(other.getReplica(replica.group).getHeldWrites()));
    // The owners may all have lost a write after they confirmed its handover.
    for (int number : lastCopies.stream().toArray()) {
      Invariant.OWNERS_STORE_GROUP.check(
          replica.group.deleted
              || replica.group.history.listHosts(number).size() > world.scenario.hostCount(),
          () -> replica + " erased write " + number + ", which no other host holds");
    }
    if (!lastCopies.isEmpty() && !replica.group.deleted) {
      replica.group.discardDestroyedWrites();
    }
  }

  @Override
  public void close() {}

  private HostReplica getReplica(GroupId groupId) {
    return host.getReplica(host.world.getGroup(groupId));
  }
}
