package app.dunhollow.db.replication.topology;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.replication.proto.NeighborList;
import app.dunhollow.db.replication.proto.NeighborLists;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The members that the rings connect to this device, by link-state flooding of each process's
 * neighbors. Where reachability is not transitive, any pair of members may be the only link between
 * two sets of closed rings, so a device dials those that are missing here.
 */
final class ReachableMembers {
  /** A classroom's every join would send lists to every member. */
  static final int MAX_DEVICE_COUNT = 64;

  /** Each start of a member adds a list. */
  private static final int MAX_LIST_COUNT = 4 * MAX_DEVICE_COUNT;

  private static final int MAX_NEIGHBOR_COUNT = NeighborRings.MAX_MESH_PEER_COUNT;
  private static final long SEND_INTERVAL_MILLIS = 200;

  private final EventLoop loop;
  private final SyncSessionTable sessions;

  /** By instance; the list that was least recently reachable comes first. */
  private final Map<Long, NeighborList> lists = new LinkedHashMap<>(0);

  /** The version of each list that each peer has sent or received. */
  private final Map<SyncSession, Map<Long, Integer>> peerVersions = new HashMap<>(0);

  private Set<Integer> prefixes = Set.of();
  private long nextSendMillis = Long.MIN_VALUE;
  private long completionMillis = Long.MIN_VALUE;

  ReachableMembers(EventLoop loop, SyncSessionTable sessions) {
    this.loop = loop;
    this.sessions = sessions;
  }

  boolean containsMember(MachineId member) {
    return prefixes.contains(NeighborRings.getPrefix(member));
  }

  /** Returns whether the set has not grown for so long that no further list is likely to arrive. */
  boolean isComplete() {
    return loop.pollDeadline(completionMillis);
  }

  void handleLists(SyncSession session, NeighborLists received) {
    Map<Long, Integer> versions = peerVersions.computeIfAbsent(session, key -> new HashMap<>());
    for (NeighborList list : received.getListsList()) {
      NeighborList known = lists.get(list.getInstance());
      if (list.getNeighborInstancesCount() <= MAX_NEIGHBOR_COUNT
          && list.getNeighborPrefixesCount() <= MAX_NEIGHBOR_COUNT
          && (known == null || known.getVersion() < list.getVersion())) {
        lists.put(list.getInstance(), list);
        loop.markTopologyChanged();
      }
      versions.merge(list.getInstance(), list.getVersion(), Math::max);
    }
    while (lists.size() > MAX_LIST_COUNT) {
      lists.remove(lists.keySet().iterator().next());
    }
    versions.keySet().retainAll(lists.keySet());
  }

  /** Records this device's {@code neighbors}, and sends the lists that its peers lack. */
  void updateLists(Set<MachineId> neighbors) {
    List<NeighborList> reachable = new ArrayList<>(List.of(updateOwnList(neighbors)));
    Set<Long> instances = new HashSet<>(List.of(reachable.get(0).getInstance()));
    Set<Integer> previousPrefixes = prefixes;
    prefixes = new HashSet<>();
    for (int index = 0; index < reachable.size(); index++) {
      prefixes.addAll(reachable.get(index).getNeighborPrefixesList());
      for (long instance : reachable.get(index).getNeighborInstancesList()) {
        NeighborList list = instances.add(instance) ? lists.remove(instance) : null;
        if (list != null) {
          lists.put(instance, list);
          reachable.add(list);
        }
      }
    }
    if (!previousPrefixes.containsAll(prefixes)) {
      completionMillis = loop.getNowMillis() + 2 * SEND_INTERVAL_MILLIS + getMaxRoundTripMillis();
    }
    peerVersions.keySet().removeIf(session -> session.getChannel().isClosed());
    sendLists(reachable);
  }

  private NeighborList updateOwnList(Set<MachineId> neighbors) {
    long instance = sessions.getDefaultRoute().getInstance();
    NeighborList previous = lists.remove(instance);
    NeighborList.Builder own =
        NeighborList.newBuilder()
            .setInstance(instance)
            .setVersion(previous == null ? 0 : previous.getVersion());
    for (MachineId neighbor : neighbors) {
      own.addNeighborPrefixes(NeighborRings.getPrefix(neighbor));
      sessions.stream()
          .filter(session -> session.isResponsive() && session.getPeer().equals(neighbor))
          .findFirst()
          .ifPresent(session -> own.addNeighborInstances(session.getPeerRoute().getInstance()));
    }
    NeighborList list =
        own.build().equals(previous) ? own.build() : own.setVersion(own.getVersion() + 1).build();
    lists.put(instance, list);
    return list;
  }

  private void sendLists(List<NeighborList> reachable) {
    long earliestMillis = nextSendMillis;
    for (SyncSession session : sessions) {
      if (session.isResponsive()
          && !session.isPeerHost()
          && session.getChannel().hasFeature(Feature.PULLS_BACKLOG)) {
        Map<Long, Integer> versions = peerVersions.computeIfAbsent(session, key -> new HashMap<>());
        List<NeighborList> unsent = new ArrayList<>(reachable);
        unsent.removeIf(list -> versions.getOrDefault(list.getInstance(), 0) >= list.getVersion());
        if (!unsent.isEmpty() && loop.pollDeadline(earliestMillis)) {
          unsent.forEach(list -> versions.put(list.getInstance(), list.getVersion()));
          NeighborLists.Builder message = NeighborLists.newBuilder().addAllLists(unsent);
          session.getChannel().sendMessage(SyncMessage.newBuilder().setNeighborLists(message));
          nextSendMillis = loop.getNowMillis() + SEND_INTERVAL_MILLIS;
        }
      }
    }
  }

  private long getMaxRoundTripMillis() {
    return sessions.stream()
        .filter(SyncSession::isResponsive)
        .mapToLong(session -> session.getChannel().getStream().getRoundTripMillis())
        .max()
        .orElse(0);
  }
}
