package app.dunhollow.db.core.net;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Cancellable;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;

/**
 * Lets the holders of a secret find each other at a relay, which does not learn the secret. Methods
 * are thread-safe and never block.
 */
public interface RelayDirectory {
  int MAX_RESULT_COUNT = 8;

  /** Keeps this machine registered at {@code relay}, and listed there under {@code secret}. */
  Cancellable addListing(Address relay, ByteString secret);

  /**
   * Keeps this machine registered at {@code relay}, which gets {@code authorization} if it belongs
   * to the fleet of the operator whose id starts those bytes.
   */
  default Cancellable addAuthorization(Address relay, ByteString authorization) {
    return () -> {};
  }

  /**
   * Asks {@code relay}, until it answers, for the machines that are listed under {@code secret}.
   * Successive calls rotate through them if there are more than {@link #MAX_RESULT_COUNT}.
   *
   * @param listener called at most once, on any thread, and must not block
   */
  Cancellable findMachines(Address relay, ByteString secret, Consumer<List<MachineId>> listener);
}
