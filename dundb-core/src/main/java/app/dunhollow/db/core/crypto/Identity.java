package app.dunhollow.db.core.crypto;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import com.google.protobuf.ByteString;
import java.util.Random;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.jspecify.annotations.Nullable;

/** An Ed25519 key pair. Signatures cover a hash from {@link Hashes}, which names their purpose. */
public final class Identity {
  public static final int SEED_LENGTH = Ed25519.SECRET_KEY_SIZE;
  public static final int SIGNATURE_LENGTH = Ed25519.SIGNATURE_SIZE;

  private static volatile @Nullable SignatureVerifier fastVerifier;

  private final byte[] seed;
  private final byte[] publicKey = new byte[Ed25519.PUBLIC_KEY_SIZE];
  private final MachineId id;

  /** Derives the key pair from the secret {@code seed}. */
  public Identity(ByteString seed) {
    Bytes.checkLength("Key seed", seed, SEED_LENGTH);
    this.seed = seed.toByteArray();
    Ed25519.generatePublicKey(this.seed, 0, publicKey, 0);
    id = new MachineId(Bytes.wrap(publicKey));
  }

  public static Identity generate(Random random) {
    return new Identity(Bytes.generateRandom(random, SEED_LENGTH));
  }

  /** Returns whether {@code signer} made {@code signature} over {@code hash}. */
  public static boolean verifySignature(MachineId signer, ByteString hash, ByteString signature) {
    return signature.size() == SIGNATURE_LENGTH
        && SignatureCache.verifyOnce(
            signer, hash, signature, () -> verifyUncached(signer, hash, signature));
  }

  /**
   * Makes this process try {@code verifier} first, or no longer if that is null. It must check the
   * equation of RFC 8032, with or without the cofactor, and refuse an unreduced signature. Its
   * refusals are checked again, and so is the key, so every machine accepts the same signatures.
   */
  public static void setFastVerifier(@Nullable SignatureVerifier verifier) {
    fastVerifier = verifier;
  }

  private static boolean verifyUncached(MachineId signer, ByteString hash, ByteString signature) {
    byte[] key = signer.bytes().toByteArray();
    SignatureVerifier verifier = fastVerifier;
    return (verifier != null && verifier.acceptSignature(signer, hash, signature))
        ? !mayBeIrregular(key) || Ed25519.validatePublicKeyPartial(key, 0)
        : Ed25519.verify(signature.toByteArray(), 0, key, 0, hash.toByteArray(), 0, hash.size());
  }

  /**
   * Returns false for 98% of the keys, which spares them a square root. A point that has a small
   * order or an unreduced encoding has one of four values in its second byte.
   */
  private static boolean mayBeIrregular(byte[] key) {
    int secondByte = key[1] & 0xFF;
    return secondByte == 0x00 || secondByte == 0xFF || secondByte == 0xE8 || secondByte == 0x17;
  }

  public MachineId getId() {
    return id;
  }

  public ByteString getSeed() {
    return Bytes.wrap(seed);
  }

  public ByteString signHash(ByteString hash) {
    byte[] signature = new byte[SIGNATURE_LENGTH];
    Ed25519.sign(seed, 0, publicKey, 0, hash.toByteArray(), 0, hash.size(), signature, 0);
    return Bytes.wrap(signature);
  }

  @Override
  public String toString() {
    return "Identity[" + id + "]";
  }
}
