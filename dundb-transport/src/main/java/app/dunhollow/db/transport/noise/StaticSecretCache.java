package app.dunhollow.db.transport.noise;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The agreements of one static key with the static keys of its recent peers, which are a quarter of
 * a handshake's. Each key has one slot. Thread-safe.
 *
 * <p>A secret is stored before its peer is authenticated. Otherwise anyone could measure, as often
 * as necessary, whether a given machine has connected.
 */
final class StaticSecretCache {
  /** Each is a public key followed by its secret. */
  private final AtomicReferenceArray<byte @Nullable []> entries;

  StaticSecretCache(int slotCount) {
    entries = new AtomicReferenceArray<>(slotCount);
  }

  byte @Nullable [] findSecret(byte[] publicKey) {
    byte[] entry = entries.get(selectSlot(publicKey));
    return entry != null && MessageDigest.isEqual(Arrays.copyOf(entry, publicKey.length), publicKey)
        ? Arrays.copyOfRange(entry, publicKey.length, entry.length)
        : null;
  }

  void storeSecret(byte[] publicKey, byte[] secret) {
    byte[] entry = Arrays.copyOf(publicKey, publicKey.length + secret.length);
    System.arraycopy(secret, 0, entry, publicKey.length, secret.length);
    entries.set(selectSlot(publicKey), entry);
  }

  private int selectSlot(byte[] publicKey) {
    return Math.floorMod(ByteBuffer.wrap(publicKey).getInt(), entries.length());
  }
}
