package app.dunhollow.db.core.id;

import java.util.UUID;

/** Formats random UUIDs from injected randomness, which {@link UUID#randomUUID} does not accept. */
public final class Uuids {
  private Uuids() {}

  /**
   * Returns a version 4 UUID with 122 of the random bits in {@code highBits} and {@code lowBits}.
   */
  public static String formatVersion4(long highBits, long lowBits) {
    return new UUID((highBits & ~0xF000L) | 0x4000L, (lowBits >>> 2) | Long.MIN_VALUE).toString();
  }
}
