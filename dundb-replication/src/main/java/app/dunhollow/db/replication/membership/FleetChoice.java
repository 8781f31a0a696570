package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.fleet.GroupHosting;
import app.dunhollow.db.replication.fleet.HostList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** A fleet that the founding record or an admin chose, and the host lists recorded for it. */
final class FleetChoice {
  final RecordNode source;
  final GroupHosting hosting;

  /** Keyed by list version and record id. */
  private final NavigableMap<RecordOrder, List<Endpoint>> hostsByVersion = new TreeMap<>();

  FleetChoice(RecordNode source, GroupHosting hosting) {
    this.source = source;
    this.hosting = hosting;
  }

  void addHosts(long version, RecordNode record, List<Endpoint> hosts) {
    hostsByVersion.put(new RecordOrder(version, record.id), List.copyOf(hosts));
  }

  long getVersion() {
    return hostsByVersion.lastKey().sequence();
  }

  List<Endpoint> getHosts() {
    return hostsByVersion.lastEntry().getValue();
  }

  /** Returns whether {@code machines} has a majority of the hosts of any recorded list. */
  boolean hasMajorityIn(Set<MachineId> machines) {
    return hostsByVersion.values().stream()
        .anyMatch(
            hosts ->
                hosts.stream().filter(host -> machines.contains(host.id())).count()
                    > hosts.size() / 2);
  }

  boolean hasOperatorOf(HostList list) {
    return hosting.getHostList().getOperator().equals(list.getOperator());
  }
}
