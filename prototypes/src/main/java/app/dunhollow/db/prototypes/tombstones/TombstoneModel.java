package app.dunhollow.db.prototypes.tombstones;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Runs seeded histories of one row on the production {@link RowState} and on an {@link
 * ObservedRemoveRow}, and counts how each first differs. See journal/tombstones.md.
 */
public final class TombstoneModel {
  private static final int HISTORY_COUNT = 100_000;
  private static final int STEP_COUNT = 30;
  private static final int DEVICE_COUNT = 3;
  private static final String COLUMN = "value";

  /** Who may insert the key while its row is absent. */
  private enum KeyUse {
    INSERTED_ONCE,
    REINSERTED,
    SEEDED
  }

  private enum Fault {
    NONE,
    /** A device starts from an earlier disk, and does not notice. */
    DISK_RESTORE,
    /** A running process returns to an earlier memory image. */
    MEMORY_RESTORE
  }

  /** What numbers the inserts. */
  private enum Origin {
    DEVICE,
    PROCESS
  }

  private enum Outcome {
    EQUAL,
    ROW_MISSING,
    ROW_REVIVED,
    OTHER_VALUE
  }

  private static final class Device {
    RowState current = RowState.EMPTY;
    ObservedRemoveRow proposed = new ObservedRemoveRow();
    long salt;

    Device copy() {
      Device copy = new Device();
      copy.current = current;
      copy.proposed = proposed.copy();
      copy.salt = salt;
      return copy;
    }

    Outcome compareRows() {
      Cell cell = current.isVisible() ? current.findVisibleCell(COLUMN) : null;
      Object expected = cell == null ? null : cell.value();
      Object actual = proposed.findValue();
      if (Objects.equals(expected, actual)) {
        return Outcome.EQUAL;
      }
      return actual == null
          ? Outcome.ROW_MISSING
          : expected == null ? Outcome.ROW_REVIVED : Outcome.OTHER_VALUE;
    }
  }

  private final KeyUse keyUse;
  private final Fault fault;
  private final Origin origin;
  private final Random random;
  private final List<Device> devices = new ArrayList<>();
  private final List<Device> backups = new ArrayList<>();
  private boolean inserted;
  private long step;

  private TombstoneModel(KeyUse keyUse, Fault fault, Origin origin, long seed) {
    this.keyUse = keyUse;
    this.fault = fault;
    this.origin = origin;
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    for (int index = 0; index < DEVICE_COUNT; index++) {
      devices.add(new Device());
      devices.get(index).salt = random.nextLong();
      backups.add(devices.get(index).copy());
    }
  }

  public static void main(String[] arguments) {
    for (KeyUse keyUse : KeyUse.values()) {
      for (Fault fault : Fault.values()) {
        for (Origin origin : Origin.values()) {
          Map<Outcome, Integer> counts = new EnumMap<>(Outcome.class);
          for (long seed = 0; seed < HISTORY_COUNT; seed++) {
            counts.merge(
                new TombstoneModel(keyUse, fault, origin, seed).runHistory(), 1, Integer::sum);
          }
          System.out.println(keyUse + " " + fault + " " + origin + " " + counts);
        }
      }
    }
  }

  /** Ends at the first difference, after which the two devices would run different statements. */
  private Outcome runHistory() {
    for (step = 1; step <= STEP_COUNT; step++) {
      int index = random.nextInt(DEVICE_COUNT);
      runStep(index);
      Outcome outcome = devices.get(index).compareRows();
      if (outcome != Outcome.EQUAL) {
        return outcome;
      }
    }
    return Outcome.EQUAL;
  }

  private void runStep(int index) {
    Device device = devices.get(index);
    switch (random.nextInt(10)) {
      case 0, 1, 2 -> writeRow(index, device);
      case 3 -> device.proposed.advanceCounter(getOrigin(index));
      case 4 -> device.salt = random.nextLong();
      case 5 -> backups.set(index, device.copy());
      case 6 -> {
        if (fault != Fault.NONE) {
          Device restored = backups.get(index).copy();
          restored.salt = fault == Fault.DISK_RESTORE ? random.nextLong() : restored.salt;
          devices.set(index, restored);
        }
      }
      default -> {
        Device peer = devices.get(random.nextInt(DEVICE_COUNT));
        device.current = device.current.merge(peer.current);
        device.proposed.merge(peer.proposed.copy());
      }
    }
  }

  private void writeRow(int index, Device device) {
    Version version = createVersion(index, device.current.getHighestVersion());
    Cell proposedCell = new Cell(createVersion(index, device.proposed.getHighestVersion()), step);
    Map<String, @Nullable Object> values = Map.of(COLUMN, step);
    if (device.current.isVisible() && random.nextBoolean()) {
      applyChange(device, Base.NONE, Map.of(COLUMN, new Cell(version, step)));
      device.proposed.updateValue(proposedCell);
    } else if (device.current.isVisible()) {
      applyChange(device, Base.forDelete(version), Map.of());
      device.proposed.deleteRow();
    } else if (keyUse == KeyUse.SEEDED) {
      // Only a tombstone tells a deleted default row from one that nobody has seeded.
      if (device.current.isEmpty()) {
        Base seed = new Base(Base.Kind.SEED, Version.ZERO, version, Version.ZERO, values);
        applyChange(device, seed, Map.of());
      }
      device.proposed.insertValue(getOrigin(index), proposedCell);
    } else if (keyUse == KeyUse.REINSERTED || !inserted) {
      inserted = true;
      applyChange(device, Base.forInsert(version, values), Map.of());
      device.proposed.insertValue(getOrigin(index), proposedCell);
    }
  }

  private static void applyChange(Device device, Base base, Map<String, Cell> cells) {
    device.current = device.current.merge(new RowState(base, cells));
  }

  private Version createVersion(int index, Version highest) {
    byte[] author = new byte[MachineId.LENGTH];
    Arrays.fill(author, (byte) (index + 1));
    return highest.createNext(step, new MachineId(Bytes.wrap(author)), devices.get(index).salt);
  }

  private long getOrigin(int index) {
    return origin == Origin.DEVICE ? index : devices.get(index).salt;
  }
}
