package app.dunhollow.db.transport;

import app.dunhollow.db.core.net.Connection;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The connections of one transport, which end with it. Thread-safe. */
final class OpenConnections {
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  void addConnection(Connection connection) {
    connections.add(connection);
    if (closed) {
      connection.close();
    }
  }

  void removeConnection(Connection connection) {
    connections.remove(connection);
  }

  int getCount() {
    return connections.size();
  }

  /** Closes the present connections, and any that is added later. */
  void close() {
    closed = true;
    connections.forEach(Connection::close);
  }
}
