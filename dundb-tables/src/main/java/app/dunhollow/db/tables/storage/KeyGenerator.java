package app.dunhollow.db.tables.storage;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Environment;
import java.util.Collection;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Assigns integer keys: the second in the high 31 bits, then the device's slot in 6, and then a
 * random offset plus a count within that second. See journal/assigned-keys.md.
 */
public final class KeyGenerator {
  static final int SLOT_COUNT = Long.SIZE;

  /** The start of 2020, so that the seconds last until 2088. */
  private static final long EPOCH_SECONDS = 1_577_836_800;

  /** Leaves room for the offset and the count under a clock that is far ahead. */
  private static final long MAX_SECONDS = Integer.MAX_VALUE - 1024;

  private static final int SLOT_SIZE = 1 << 26;
  private static final String OFFSET_PROPERTY = "key_offset";

  private final Environment environment;
  private IntSupplier findSlot = () -> 0;

  /** That of the previous open until the first key. */
  private long offset;

  private boolean hasUnsavedOffset;
  private long lastSeconds;
  private long firstKeyOfSecond;
  private long lastKey;

  KeyGenerator(Environment environment) {
    this.environment = environment;
  }

  /** {@code listDevices} returns the group's present and former devices in admission order. */
  public void setDevice(MachineId self, Supplier<Collection<MachineId>> listDevices) {
    findSlot = () -> findSlot(self, listDevices.get());
    lastSeconds = 0;
  }

  public void loadOffset(TableStore store) {
    offset = store.readProperty(OFFSET_PROPERTY) instanceof Long stored ? stored : 0;
  }

  /** Call in each transaction that may have assigned a key. */
  public void saveOffset(TableStore store) {
    if (hasUnsavedOffset) {
      hasUnsavedOffset = false;
      store.writeProperty(OFFSET_PROPERTY, offset);
    }
  }

  /**
   * Returns the first slot from that of its id that no earlier device has. A device thus keeps its
   * slot when others are admitted, and need not know of them. Only once all are taken is one
   * shared.
   */
  static int findSlot(MachineId self, Collection<MachineId> devices) {
    long takenSlots = 0;
    for (MachineId device : devices) {
      if (device.equals(self) || takenSlots == -1) {
        break;
      }
      takenSlots |= 1L << findFreeSlot(device, takenSlots);
    }
    return findFreeSlot(self, takenSlots);
  }

  long getLastKey() {
    return lastKey;
  }

  long generateKey() {
    if (lastKey == 0) {
      // A restart within one second must not repeat the keys of the previous open.
      int distance = SLOT_SIZE / 4 + (environment.random().nextInt() & (SLOT_SIZE / 2 - 1));
      offset = (offset + distance) & (SLOT_SIZE - 1);
      hasUnsavedOffset = true;
    }
    long wallSeconds = environment.clock().getWallMillis() / 1000 - EPOCH_SECONDS;
    long seconds = Math.max(1, Math.min(wallSeconds, MAX_SECONDS));
    if (seconds != lastSeconds) {
      lastSeconds = seconds;
      firstKeyOfSecond =
          (seconds << Integer.SIZE) + (long) findSlot.getAsInt() * SLOT_SIZE + offset;
    }
    long nextKey = lastKey + 1;
    if (nextKey % SLOT_SIZE == 0) {
      // The count continues in the same slot of the next second.
      nextKey += (1L << Integer.SIZE) - SLOT_SIZE;
    }
    lastKey = Math.max(nextKey, firstKeyOfSecond);
    return lastKey;
  }

  private static int findFreeSlot(MachineId device, long takenSlots) {
    int preferredSlot = device.bytes().byteAt(0) & (SLOT_COUNT - 1);
    int distance = Long.numberOfTrailingZeros(~Long.rotateRight(takenSlots, preferredSlot));
    return (preferredSlot + distance) % SLOT_COUNT;
  }
}
