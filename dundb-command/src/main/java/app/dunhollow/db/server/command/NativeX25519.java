package app.dunhollow.db.server.command;

import app.dunhollow.db.core.runtime.DaemonThreads;
import app.dunhollow.db.transport.noise.X25519Agreement;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.Provider;
import javax.crypto.KeyAgreement;
import org.conscrypt.Conscrypt;
import org.conscrypt.XdhKeySpec;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * BoringSSL's X25519, through Conscrypt. It takes less than half the time of the portable one, and
 * needs no compilation after a restart. See journal/fleet-capacity.md.
 */
public final class NativeX25519 implements X25519Agreement {
  private static final Logger LOG = LoggerFactory.getLogger(NativeX25519.class);
  private static final String ALGORITHM = "XDH";

  private final Provider provider = Conscrypt.newProvider();

  NativeX25519() {}

  /** Returns at once. Handshakes use the portable implementation until the library has loaded. */
  public static void installInBackground() {
    DaemonThreads.startThread(
        "dundb-native-loader",
        () -> {
          if (Conscrypt.isAvailable()) {
            X25519Agreement.installAgreement(new NativeX25519());
          } else {
            LOG.info("Conscrypt cannot be loaded; handshakes use the portable X25519");
          }
        });
  }

  @Override
  public byte @Nullable [] computeSecret(byte[] privateKey, byte[] publicKey) {
    try {
      KeyFactory keys = KeyFactory.getInstance(ALGORITHM, provider);
      KeyAgreement agreement = KeyAgreement.getInstance(ALGORITHM, provider);
      agreement.init(keys.generatePrivate(new XdhKeySpec(privateKey)));
      agreement.doPhase(keys.generatePublic(new XdhKeySpec(publicKey)), true);
      return agreement.generateSecret();
    } catch (InvalidKeyException e) {
      // BoringSSL refuses a secret of all zeros.
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Conscrypt cannot compute " + ALGORITHM, e);
    }
  }
}
