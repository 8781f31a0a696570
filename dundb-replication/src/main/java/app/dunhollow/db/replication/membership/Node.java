package app.dunhollow.db.replication.membership;

import java.util.ArrayList;
import java.util.List;

/**
 * A vertex of the {@link AuthorityGraph}. A node is valid when all of its dependencies are, except
 * that a {@link DeviceGrant} or {@link HostGrant} needs only one of the records that issue it.
 */
abstract class Node {
  final List<Node> dependencies = new ArrayList<>(2);
  final List<Node> dependents = new ArrayList<>();

  /** Returns false if one valid dependency makes this node valid. */
  boolean needsAllDependencies() {
    return true;
  }

  final void addDependency(Node dependency) {
    dependencies.add(dependency);
    dependency.dependents.add(this);
  }
}
