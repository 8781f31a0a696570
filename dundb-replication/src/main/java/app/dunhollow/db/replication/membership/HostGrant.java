package app.dunhollow.db.replication.membership;

/** The right of a present or former host to admit joiners, issued by each list that selects it. */
final class HostGrant extends Node {
  @Override
  boolean needsAllDependencies() {
    return false;
  }
}
