package app.dunhollow.db.replication.join;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.state.OwnAddresses;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Asks the relays for listed writers while no donor serves a join. Anyone who knows the group and
 * the inviter can list a machine, so no answer of these writers ends a join.
 */
final class WriterSearch {
  /** At 900 ms one way, a donor answers a new TCP connection after 3.6 s. */
  private static final long START_DELAY_MILLIS = 5_000;

  private static final long MIN_INTERVAL_MILLIS = 2_000;
  private static final long MAX_INTERVAL_MILLIS = 16_000;
  private static final int MAX_WRITER_COUNT = 16;

  /** How long a writer has to answer before another may replace it. */
  private static final long WRITER_TIMEOUT_MILLIS = 10_000;

  private record Writer(Endpoint endpoint, long addedMillis) {}

  private final ReplicaState state;
  private final EventLoop loop;
  private final Invitation invitation;
  private final Map<Address, Cancellable> lookups = new LinkedHashMap<>();

  /** Oldest first. */
  private final Map<MachineId, Writer> writers = new LinkedHashMap<>();

  private long nextLookupMillis;

  /** Zero until the first lookup. */
  private long intervalMillis;

  WriterSearch(ReplicaState state, EventLoop loop, Invitation invitation) {
    this.state = state;
    this.loop = loop;
    this.invitation = invitation;
    postponeLookups();
  }

  /** Starts the lookups that are due. The first are due at once if {@code allDialsFailed}. */
  void startDueLookups(boolean allDialsFailed) {
    if (!(allDialsFailed && intervalMillis == 0) && !loop.pollDeadline(nextLookupMillis)) {
      return;
    }
    intervalMillis =
        Math.max(MIN_INTERVAL_MILLIS, Math.min(2 * intervalMillis, MAX_INTERVAL_MILLIS));
    nextLookupMillis = loop.getNowMillis() + intervalMillis;
    loop.runAgainBy(nextLookupMillis);
    invitation.getStandbyWriters().forEach(this::addWriter);
    listRelays().forEach(relay -> lookups.computeIfAbsent(relay, this::startLookup));
  }

  /** Cancels the running lookups, and restarts the delay of the next ones. */
  void postponeLookups() {
    lookups.values().forEach(Cancellable::cancel);
    lookups.clear();
    nextLookupMillis = loop.getNowMillis() + START_DELAY_MILLIS;
  }

  List<Endpoint> listWriters() {
    return writers.values().stream()
        .map(Writer::endpoint)
        .filter(writer -> !state.hasFounding() || !state.getMembership().isRemoved(writer.id()))
        .collect(Collectors.toList());
  }

  void addWriter(Endpoint endpoint) {
    if (endpoint.id().equals(state.getSelf()) || endpoint.addresses().isEmpty()) {
      return;
    }
    if (writers.size() == MAX_WRITER_COUNT && !writers.containsKey(endpoint.id())) {
      Writer oldest = writers.values().iterator().next();
      if (loop.getNowMillis() < oldest.addedMillis() + WRITER_TIMEOUT_MILLIS) {
        return;
      }
      writers.remove(oldest.endpoint().id());
    }
    writers.putIfAbsent(endpoint.id(), new Writer(endpoint, loop.getNowMillis()));
  }

  private Cancellable startLookup(Address relay) {
    return state
        .getMachine()
        .network()
        .getRelayDirectory()
        .findMachines(
            relay,
            invitation.getListingSecret(),
            machines -> loop.execute(() -> handleResult(relay, machines)));
  }

  private void handleResult(Address relay, List<MachineId> machines) {
    lookups.remove(relay);
    machines.forEach(machine -> addWriter(new Endpoint(machine, listRelays())));
  }

  private List<Address> listRelays() {
    return OwnAddresses.listAddresses(state.getMachine(), state).stream()
        .filter(Address::isRelayed)
        .collect(Collectors.toList());
  }
}
