package app.dunhollow.db.server.relay;

import app.dunhollow.db.core.id.MachineId;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The registrations by key, and the dials that wait for one. Thread-safe.
 *
 * <p>Machines that run from copies of one disk share a key. Their registrations coexist and receive
 * dials in turn, because evicting one would make it register again and evict the other.
 */
final class RoutingTable {
  static final int MAX_REGISTRATIONS_PER_ADDRESS = 8;

  /**
   * A machine at the relay address that its proof names. Another relay could present this relay's
   * tickets to its own machines and replay their proofs here. Those name that relay's address, so
   * they receive no dial and do not count towards the owner's limit.
   */
  record Key(MachineId machine, String relayAddress) {}

  /** One socket on which a machine has proved its key. */
  interface Registration {

    /** Returns the ticket that the machine presents when it has lost this registration. */
    ByteString getNextTicket();

    /** Opens a stream for {@code circuit}, asynchronously. */
    void attachCircuit(Circuit circuit);

    /** Closes the socket, asynchronously. */
    void abort(String reason);
  }

  private final Map<Key, Deque<Registration>> registrationsByKey = new HashMap<>();
  private final Map<Key, Set<Circuit>> parkedByKey = new HashMap<>();
  private int registrationCount;

  /**
   * Adds {@code registration} in place of the one that issued {@code presentedTicket}, and passes
   * it the parked dials. Returns false if {@code key} has too many registrations.
   */
  synchronized boolean addRegistration(
      Key key, Registration registration, ByteString presentedTicket) {
    for (Registration other :
        List.copyOf(registrationsByKey.getOrDefault(key, new ArrayDeque<>(0)))) {
      if (other.getNextTicket().equals(presentedTicket)) {
        removeRegistration(key, other);
        other.abort("Replaced by a new registration");
      }
    }
    Deque<Registration> registrations =
        registrationsByKey.computeIfAbsent(key, unused -> new ArrayDeque<>(1));
    if (registrations.size() >= MAX_REGISTRATIONS_PER_ADDRESS) {
      return false;
    }
    registrations.addFirst(registration);
    registrationCount++;
    Set<Circuit> parked = parkedByKey.remove(key);
    if (parked != null) {
      parked.forEach(registration::attachCircuit);
    }
    return true;
  }

  synchronized void removeRegistration(Key key, Registration registration) {
    if (removeValue(registrationsByKey, key, registration)) {
      registrationCount--;
    }
  }

  /** Passes {@code circuit} to a registration of {@code target}, or parks it until there is one. */
  synchronized void routeCircuit(Key target, Circuit circuit) {
    Deque<Registration> registrations = registrationsByKey.get(target);
    if (registrations == null) {
      parkedByKey.computeIfAbsent(target, unused -> new LinkedHashSet<>()).add(circuit);
      return;
    }
    Registration registration = registrations.removeFirst();
    registrations.addLast(registration);
    registration.attachCircuit(circuit);
  }

  /** Returns whether {@code circuit} was still parked. */
  synchronized boolean unparkCircuit(Key target, Circuit circuit) {
    return removeValue(parkedByKey, target, circuit);
  }

  synchronized int getRegistrationCount() {
    return registrationCount;
  }

  synchronized int getParkedCount() {
    return parkedByKey.values().stream().mapToInt(Set::size).sum();
  }

  private static <T> boolean removeValue(
      Map<Key, ? extends Collection<T>> valuesByKey, Key key, T value) {
    Collection<T> values = valuesByKey.get(key);
    if (values == null || !values.remove(value)) {
      return false;
    }
    if (values.isEmpty()) {
      valuesByKey.remove(key);
    }
    return true;
  }
}
