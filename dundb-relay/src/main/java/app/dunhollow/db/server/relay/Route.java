package app.dunhollow.db.server.relay;

import app.dunhollow.db.transport.relay.RelayPackets;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Comparator;

/**
 * The 16 bytes of a route, in a form that is cheap to read and to look up. It is comparable, so
 * that colliding hash codes cannot make a map's lookups linear.
 *
 * @param prefix the first 8 bytes of the key
 * @param suffix its other 4 bytes
 */
record Route(long prefix, int suffix, int instance) implements Comparable<Route> {
  private static final Comparator<Route> ORDER =
      Comparator.comparingLong(Route::prefix)
          .thenComparingInt(Route::suffix)
          .thenComparingInt(Route::instance);

  static Route parse(ByteString bytes) {
    return read(bytes.asReadOnlyByteBuffer());
  }

  /** Returns the route in the header of a forwarded {@code packet}. */
  static Route readHeader(byte[] packet) {
    return read(ByteBuffer.wrap(packet, 1, RelayPackets.ROUTE_BYTES));
  }

  private static Route read(ByteBuffer buffer) {
    return new Route(buffer.getLong(), buffer.getInt(), buffer.getInt());
  }

  /** Returns the route of all registrations of this route's key. */
  Route toKey() {
    return withInstance(RelayPackets.ANY_INSTANCE);
  }

  Route withInstance(int newInstance) {
    return new Route(prefix, suffix, newInstance);
  }

  void writeHeader(byte[] packet, boolean fromStream) {
    ByteBuffer.wrap(packet)
        .put(RelayPackets.getForwardedType(fromStream))
        .putLong(prefix)
        .putInt(suffix)
        .putInt(instance);
  }

  @Override
  public int compareTo(Route other) {
    return ORDER.compare(this, other);
  }
}
