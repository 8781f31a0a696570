package app.dunhollow.db.transport.socket;

import java.util.function.BooleanSupplier;

/**
 * Says which sockets cannot be served. Closing them on the accepting thread is several times
 * cheaper than a later refusal, and a burst cannot overshoot the limit.
 */
public record SocketLimit(int maxSocketCount, BooleanSupplier overloaded) {
  /** Allows as many sockets as the open-file limit leaves room for. */
  public static SocketLimit forThisProcess(BooleanSupplier overloaded) {
    return new SocketLimit(DescriptorBudget.forThisProcess().getConnectionCount(), overloaded);
  }

  boolean allowsSocket(int socketCount) {
    return socketCount < maxSocketCount && !overloaded.getAsBoolean();
  }
}
