package app.dunhollow.db.transport.noise;

import app.dunhollow.db.core.crypto.AgreementKeys;
import com.southernstorm.noise.protocol.DHState;
import java.util.Arrays;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Adapts X25519 to noise-java. */
final class X25519KeyPair implements DHState {
  static volatile X25519Agreement agreement = X25519Agreement.PORTABLE;

  private final byte[] privateKey = new byte[AgreementKeys.LENGTH];
  private final byte[] publicKey = new byte[AgreementKeys.LENGTH];
  private final Random random;
  private final @Nullable X25519KeyPair presetPair;
  private @Nullable StaticSecretCache cache;
  private @Nullable DHState cachedRemote;
  private boolean hasPrivateKey;
  private boolean hasPublicKey;

  /**
   * {@link #generateKeyPair} copies {@code presetPair}, or without one draws from {@code random}.
   */
  X25519KeyPair(Random random, @Nullable X25519KeyPair presetPair) {
    this.random = random;
    this.presetPair = presetPair;
  }

  X25519KeyPair createCopy() {
    X25519KeyPair copy = new X25519KeyPair(random, null);
    copy.copyFrom(this);
    return copy;
  }

  /**
   * Takes the agreement with {@code remoteStaticKey} from {@code newCache}, which is this key's.
   */
  void useCache(StaticSecretCache newCache, DHState remoteStaticKey) {
    cache = newCache;
    cachedRemote = remoteStaticKey;
  }

  /** Throws {@link IllegalArgumentException} for a key of small order, which anyone could use. */
  @Override
  public void calculate(byte[] sharedKey, int offset, DHState remote) {
    byte[] remoteKey = new byte[AgreementKeys.LENGTH];
    remote.getPublicKey(remoteKey, 0);
    byte[] secret =
        cache != null && remote.equals(cachedRemote)
            ? computeCachedSecret(cache, remoteKey)
            : agreement.computeSecret(privateKey, remoteKey);
    if (secret == null) {
      throw new IllegalArgumentException("The peer's X25519 key has small order");
    }
    System.arraycopy(secret, 0, sharedKey, offset, secret.length);
    Arrays.fill(secret, (byte) 0);
  }

  @Override
  public void generateKeyPair() {
    if (presetPair != null) {
      copyFrom(presetPair);
      return;
    }
    agreement.generateKeyPair(random, privateKey, publicKey);
    hasPrivateKey = true;
    hasPublicKey = true;
  }

  @Override
  public void setPrivateKey(byte[] key, int offset) {
    System.arraycopy(key, offset, privateKey, 0, privateKey.length);
    System.arraycopy(AgreementKeys.computePublicKey(privateKey), 0, publicKey, 0, publicKey.length);
    hasPrivateKey = true;
    hasPublicKey = true;
  }

  @Override
  public void setPublicKey(byte[] key, int offset) {
    setToNullPublicKey();
    System.arraycopy(key, offset, publicKey, 0, publicKey.length);
  }

  @Override
  public void setToNullPublicKey() {
    clearKey();
    hasPublicKey = true;
  }

  @Override
  public void copyFrom(DHState other) {
    other.getPrivateKey(privateKey, 0);
    other.getPublicKey(publicKey, 0);
    hasPrivateKey = other.hasPrivateKey();
    hasPublicKey = other.hasPublicKey();
  }

  @Override
  public void clearKey() {
    Arrays.fill(privateKey, (byte) 0);
    Arrays.fill(publicKey, (byte) 0);
    hasPrivateKey = false;
    hasPublicKey = false;
  }

  @Override
  public void destroy() {
    clearKey();
  }

  @Override
  public void getPrivateKey(byte[] key, int offset) {
    System.arraycopy(privateKey, 0, key, offset, privateKey.length);
  }

  @Override
  public void getPublicKey(byte[] key, int offset) {
    System.arraycopy(publicKey, 0, key, offset, publicKey.length);
  }

  @Override
  public boolean hasPrivateKey() {
    return hasPrivateKey;
  }

  @Override
  public boolean hasPublicKey() {
    return hasPublicKey;
  }

  @Override
  public boolean isNullPublicKey() {
    return hasPublicKey && Arrays.equals(publicKey, new byte[AgreementKeys.LENGTH]);
  }

  @Override
  public String getDHName() {
    return "25519";
  }

  @Override
  public int getPrivateKeyLength() {
    return AgreementKeys.LENGTH;
  }

  @Override
  public int getPublicKeyLength() {
    return AgreementKeys.LENGTH;
  }

  @Override
  public int getSharedKeyLength() {
    return AgreementKeys.LENGTH;
  }

  private byte @Nullable [] computeCachedSecret(StaticSecretCache secrets, byte[] remoteKey) {
    byte[] secret = secrets.findSecret(remoteKey);
    if (secret == null) {
      secret = agreement.computeSecret(privateKey, remoteKey);
      if (secret != null) {
        secrets.storeSecret(remoteKey, secret);
      }
    }
    return secret;
  }
}
