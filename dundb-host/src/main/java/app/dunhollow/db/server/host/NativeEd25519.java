package app.dunhollow.db.server.host;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.crypto.SignatureVerifier;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.DaemonThreads;
import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import com.google.protobuf.ByteString;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Provider;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * AWS-LC's Ed25519 verification, through the Corretto provider, on Linux on x86-64. It takes less
 * than half the time of the portable one. See journal/host-join-cost.md.
 */
public final class NativeEd25519 implements SignatureVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(NativeEd25519.class);
  private static final String ALGORITHM = "Ed25519";

  /** Precedes the 32 bytes of a key in its X.509 encoding; see RFC 8410. */
  private static final ByteString KEY_PREFIX =
      ByteString.copyFrom(HexFormat.of().parseHex("302a300506032b6570032100"));

  private final KeyFactory keys;
  private final Provider provider;

  private NativeEd25519(Provider provider) throws GeneralSecurityException {
    this.provider = provider;
    keys = KeyFactory.getInstance(ALGORITHM, provider);
  }

  /** Returns at once. The portable implementation serves until the library has loaded. */
  public static void installInBackground() {
    DaemonThreads.startThread("dundb-native-loader", () -> Identity.setFastVerifier(tryLoad()));
  }

  /** Returns null if the library does not run on this platform. */
  static @Nullable NativeEd25519 tryLoad() {
    // The provider reads this once. With the JDK's keys, each check would convert its key twice.
    System.setProperty("com.amazon.corretto.crypto.provider.registerEdKeyFactory", "true");
    try {
      AmazonCorrettoCryptoProvider.INSTANCE.assertHealthy();
      return new NativeEd25519(AmazonCorrettoCryptoProvider.INSTANCE);
    } catch (GeneralSecurityException | RuntimeException | LinkageError e) {
      LOG.info("Signatures are checked by the portable Ed25519: cause={}", e.toString());
      return null;
    }
  }

  @Override
  public boolean acceptSignature(MachineId signer, ByteString hash, ByteString signature) {
    try {
      Signature verifier = Signature.getInstance(ALGORITHM, provider);
      verifier.initVerify(
          keys.generatePublic(
              new X509EncodedKeySpec(KEY_PREFIX.concat(signer.bytes()).toByteArray())));
      verifier.update(hash.toByteArray());
      return verifier.verify(signature.toByteArray());
    } catch (GeneralSecurityException | RuntimeException e) {
      return false;
    }
  }
}
