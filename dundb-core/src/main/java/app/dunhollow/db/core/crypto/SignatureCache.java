package app.dunhollow.db.core.crypto;

import app.dunhollow.db.core.id.MachineId;
import com.google.protobuf.ByteString;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;

/**
 * The valid signatures that this process has recently verified. It is off by default, because a
 * device rarely meets a signature twice. A host turns it on: of the four signatures in a founding
 * record, two are the same in all groups of its fleet. See journal/fleet-capacity.md.
 */
public final class SignatureCache {
  private static volatile AtomicReferenceArray<ByteString> slots = new AtomicReferenceArray<>(0);

  private SignatureCache() {}

  /** Empties the cache. An occupied slot takes about 80 bytes; 0 slots turn the cache off. */
  public static void setSlotCount(int slotCount) {
    slots = new AtomicReferenceArray<>(slotCount);
  }

  /** Returns the result of {@code verify}, or true if it recently held for equal arguments. */
  static boolean verifyOnce(
      MachineId signer, ByteString hash, ByteString signature, BooleanSupplier verify) {
    AtomicReferenceArray<ByteString> currentSlots = slots;
    if (currentSlots.length() == 0) {
      return verify.getAsBoolean();
    }
    ByteString key = Hashes.computeHash("dundb/signature-cache", signer.bytes(), hash, signature);
    int index = Math.floorMod(key.hashCode(), currentSlots.length());
    boolean valid = key.equals(currentSlots.get(index)) || verify.getAsBoolean();
    if (valid) {
      currentSlots.set(index, key);
    }
    return valid;
  }
}
