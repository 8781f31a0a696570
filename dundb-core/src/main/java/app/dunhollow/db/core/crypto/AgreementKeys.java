package app.dunhollow.db.core.crypto;

import app.dunhollow.db.core.id.MachineId;
import java.util.Arrays;
import org.bouncycastle.crypto.digests.SHA512Digest;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.bouncycastle.math.ec.rfc7748.X25519Field;
import org.jspecify.annotations.Nullable;

/**
 * The X25519 form of an Ed25519 key pair (the map of RFC 7748, section 4.1), so that one 32-byte id
 * serves for signatures, handshakes and sealed keys.
 */
public final class AgreementKeys {
  /** The length of a private key, a public key and a shared secret. */
  public static final int LENGTH = X25519.POINT_SIZE;

  private AgreementKeys() {}

  /** Returns the X25519 public key that belongs to {@code privateKey}. */
  public static byte[] computePublicKey(byte[] privateKey) {
    byte[] publicKey = new byte[LENGTH];
    X25519.generatePublicKey(privateKey, 0, publicKey, 0);
    return publicKey;
  }

  /** Returns the shared secret, or null if {@code publicKey} has small order. */
  public static byte @Nullable [] computeSecret(byte[] privateKey, byte[] publicKey) {
    byte[] secret = new byte[LENGTH];
    return X25519.calculateAgreement(privateKey, 0, publicKey, 0, secret, 0) ? secret : null;
  }

  /** Returns the clamped X25519 private key of {@code identity}. */
  public static byte[] derivePrivateKey(Identity identity) {
    SHA512Digest digest = new SHA512Digest();
    byte[] expandedSeed = new byte[digest.getDigestSize()];
    digest.update(identity.getSeed().toByteArray(), 0, Identity.SEED_LENGTH);
    digest.doFinal(expandedSeed, 0);
    byte[] privateKey = Arrays.copyOf(expandedSeed, X25519.SCALAR_SIZE);
    X25519.clampPrivateKey(privateKey);
    return privateKey;
  }

  /** Returns the X25519 public key of {@code machine}: u = (1 + y) / (1 - y). */
  public static byte[] derivePublicKey(MachineId machine) {
    int[] y = X25519Field.create();
    int[] one = X25519Field.create();
    int[] numerator = X25519Field.create();
    int[] denominator = X25519Field.create();
    X25519Field.decode(machine.bytes().toByteArray(), 0, y);
    X25519Field.one(one);
    X25519Field.apm(one, y, numerator, denominator);
    X25519Field.invVar(denominator, denominator);
    X25519Field.mul(numerator, denominator, numerator);
    X25519Field.normalize(numerator);
    byte[] publicKey = new byte[X25519.POINT_SIZE];
    X25519Field.encode(numerator, publicKey, 0);
    return publicKey;
  }
}
