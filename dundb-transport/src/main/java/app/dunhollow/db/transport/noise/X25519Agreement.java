package app.dunhollow.db.transport.noise;

import org.bouncycastle.math.ec.rfc7748.X25519;
import org.jspecify.annotations.Nullable;

/**
 * The X25519 key agreement of handshakes. Implementations are thread-safe and give equal results.
 */
public interface X25519Agreement {
  /** BouncyCastle's implementation, which is the default. */
  X25519Agreement PORTABLE =
      (privateKey, publicKey) -> {
        byte[] secret = new byte[X25519.POINT_SIZE];
        return X25519.calculateAgreement(privateKey, 0, publicKey, 0, secret, 0) ? secret : null;
      };

  /** Returns the shared secret, or null if {@code publicKey} has small order. */
  byte @Nullable [] computeSecret(byte[] privateKey, byte[] publicKey);

  /** Makes all later handshakes of this process use {@code agreement}. */
  static void installAgreement(X25519Agreement agreement) {
    X25519KeyPair.agreement = agreement;
  }
}
