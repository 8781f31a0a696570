package app.dunhollow.db.transport;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.runtime.DaemonThreads;
import app.dunhollow.db.transport.noise.Handshaker;
import app.dunhollow.db.transport.noise.NoiseHandshaker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.DatagramChannel;
import java.security.SecureRandom;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Loads the classes of a first connection in the background, while the app opens its database. In a
 * new JVM that work would otherwise delay the first join. Nothing is sent over the network.
 */
final class WarmUp {
  private static final AtomicBoolean STARTED = new AtomicBoolean();

  private WarmUp() {}

  /** Returns at once. Only the first call in a process has an effect. */
  static void startOnce(Identity identity) {
    if (!STARTED.getAndSet(true)) {
      DaemonThreads.startThread("dundb-warm-up", () -> exerciseHandshake(identity));
      DaemonThreads.startThread("dundb-warm-up", WarmUp::exerciseSocket);
    }
  }

  private static void exerciseHandshake(Identity identity) {
    Handshaker handshaker = new NoiseHandshaker(identity, new SecureRandom());
    try {
      Handshaker.Initiation initiation =
          handshaker.initiateHandshake(identity.getId(), Bytes.wrap(new byte[SymmetricKey.LENGTH]));
      initiation.completeHandshake(
          handshaker.acceptHandshake(initiation.getMessage()).createResponse(0));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void exerciseSocket() {

    try {
      DatagramChannel.open().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
