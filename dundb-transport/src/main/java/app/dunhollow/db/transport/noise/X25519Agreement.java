package app.dunhollow.db.transport.noise;

import app.dunhollow.db.core.crypto.AgreementKeys;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * The X25519 key agreement of handshakes. Implementations are thread-safe and give equal results.
 */
public interface X25519Agreement {
  /** BouncyCastle's implementation, which is the default. */
  X25519Agreement PORTABLE = AgreementKeys::computeSecret;

  /** Returns the shared secret, or null if {@code publicKey} has small order. */
  byte @Nullable [] computeSecret(byte[] privateKey, byte[] publicKey);

  /**
   * Fills both arrays with a new key pair. An implementation may use a secure generator of its own
   * in place of {@code random}.
   */
  default void generateKeyPair(Random random, byte[] privateKey, byte[] publicKey) {
    random.nextBytes(privateKey);
    System.arraycopy(AgreementKeys.computePublicKey(privateKey), 0, publicKey, 0, publicKey.length);
  }

  /** Makes all later handshakes of this process use {@code agreement}. */
  static void installAgreement(X25519Agreement agreement) {
    X25519KeyPair.agreement = agreement;
  }
}
