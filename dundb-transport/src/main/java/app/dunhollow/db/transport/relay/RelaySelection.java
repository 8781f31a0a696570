package app.dunhollow.db.transport.relay;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Spreads devices over a list of relays by rendezvous hashing, so that each relay adds capacity.
 */
public final class RelaySelection {
  /** One may fail. */
  private static final int RELAYS_PER_MACHINE = 2;

  private RelaySelection() {}

  /** Returns the relays of {@code machine}, in the order of {@code relays}. */
  public static List<Address> selectRelays(Collection<Address> relays, MachineId machine) {
    List<Address> selected = new ArrayList<>(relays);
    while (selected.size() > RELAYS_PER_MACHINE) {
      selected.remove(
          Collections.min(
              selected, Comparator.comparingLong(relay -> computeRank(relay, machine))));
    }
    return List.copyOf(selected);
  }

  private static long computeRank(Address relay, MachineId machine) {
    return Hashes.computeHash(
            "dundb.relay.selection", machine.bytes(), ByteString.copyFromUtf8(relay.uri()))
        .asReadOnlyByteBuffer()
        .getLong();
  }
}
