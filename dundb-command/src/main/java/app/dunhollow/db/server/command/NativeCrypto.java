package app.dunhollow.db.server.command;

import app.dunhollow.db.core.runtime.DaemonThreads;
import app.dunhollow.db.transport.noise.AesGcm;
import app.dunhollow.db.transport.noise.X25519Agreement;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Provider;
import java.util.Random;
import javax.crypto.KeyAgreement;
import org.conscrypt.Conscrypt;
import org.conscrypt.XdhKeySpec;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * BoringSSL's X25519 and AES-GCM for the transport, through Conscrypt. An agreement takes less than
 * half the time of the portable one, and a change of the AES key a fifth of the JDK's. Neither
 * needs compilation after a restart. See journal/transport-event-loop.md.
 */
public final class NativeCrypto implements X25519Agreement {
  private static final Logger LOG = LoggerFactory.getLogger(NativeCrypto.class);
  private static final String ALGORITHM = "XDH";

  private final Provider provider = Conscrypt.newProvider();

  public NativeCrypto() {}

  /** Returns at once. Handshakes use the portable implementation until the library has loaded. */
  public static void installInBackground() {
    DaemonThreads.startThread(
        "dundb-native-loader",
        () -> {
          if (Conscrypt.isAvailable()) {
            NativeCrypto crypto = new NativeCrypto();
            X25519Agreement.installAgreement(crypto);
            AesGcm.installProvider(crypto.provider);
          } else {
            LOG.info("Conscrypt cannot be loaded; sessions use the portable cryptography");
          }
        });
  }

  @Override
  public void generateKeyPair(Random random, byte[] privateKey, byte[] publicKey) {
    try {
      KeyPair pair = KeyPairGenerator.getInstance(ALGORITHM, provider).generateKeyPair();
      KeyFactory keys = KeyFactory.getInstance(ALGORITHM, provider);
      copyKey(keys.getKeySpec(pair.getPrivate(), XdhKeySpec.class), privateKey);
      copyKey(keys.getKeySpec(pair.getPublic(), XdhKeySpec.class), publicKey);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Conscrypt cannot generate a key for " + ALGORITHM, e);
    }
  }

  private static void copyKey(XdhKeySpec key, byte[] destination) {
    System.arraycopy(key.getKey(), 0, destination, 0, destination.length);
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
