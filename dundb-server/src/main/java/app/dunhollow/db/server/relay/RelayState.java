package app.dunhollow.db.server.relay;

import app.dunhollow.db.transport.socket.BufferBudget;
import io.micrometer.core.instrument.MeterRegistry;

/** What the sockets of one relay share. Each part is thread-safe. */
record RelayState(RoutingTable routes, Tickets tickets, BufferBudget budget, RelayMetrics metrics) {
  static RelayState create(long bufferLimitBytes, MeterRegistry registry) {
    RoutingTable routes = new RoutingTable();
    BufferBudget budget = new BufferBudget(bufferLimitBytes);
    return new RelayState(
        routes, new Tickets(), budget, new RelayMetrics(registry, routes, budget));
  }
}
