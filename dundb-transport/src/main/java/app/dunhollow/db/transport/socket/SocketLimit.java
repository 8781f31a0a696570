package app.dunhollow.db.transport.socket;

import java.util.function.BooleanSupplier;

/**
 * Says which sockets cannot be served. Closing them on the accepting thread is several times
 * cheaper than a later refusal, and a burst cannot overshoot the limit.
 */
public record SocketLimit(int maxSocketCount, BooleanSupplier overloaded) {
  public static final int DEFAULT_MAX_SOCKET_COUNT = 250_000;

  boolean allowsSocket(int socketCount) {
    return socketCount < maxSocketCount && !overloaded.getAsBoolean();
  }
}
