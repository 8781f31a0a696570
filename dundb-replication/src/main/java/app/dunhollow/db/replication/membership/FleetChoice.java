package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.fleet.GroupHosting;
import app.dunhollow.db.replication.fleet.HostList;
import java.util.List;
import java.util.NavigableMap;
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

  boolean hasOperatorOf(HostList list) {
    return hosting.getHostList().getOperator().equals(list.getOperator());
  }
}
