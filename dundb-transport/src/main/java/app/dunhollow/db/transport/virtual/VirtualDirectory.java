package app.dunhollow.db.transport.virtual;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.RelayDirectory;
import app.dunhollow.db.core.runtime.Cancellable;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * One machine's view of the listings at the virtual relays. Those have no links, so a lookup takes
 * a default round trip, and only a stopped relay delays it.
 */
public final class VirtualDirectory implements RelayDirectory {
  private static final long RETRY_MILLIS = 1_000;

  /** It ends with the process that added it. */
  record Listing(VirtualTransport machine, long processNumber) {}

  private final VirtualTransport machine;
  private long lookupCount;

  VirtualDirectory(VirtualTransport machine) {
    this.machine = machine;
  }

  public long getLookupCount() {
    return lookupCount;
  }

  @Override
  public Cancellable addListing(Address relay, ByteString secret) {
    List<Listing> listings = machine.getNetwork().getListings(relay, secret);
    Listing listing = new Listing(machine, machine.getProcessNumber());
    listings.add(listing);
    Cancellable registration = machine.registerAtRelay(relay);
    return Cancellable.forAction(
        () -> {
          listings.remove(listing);
          registration.cancel();
        });
  }

  @Override
  public Cancellable findMachines(
      Address relay, ByteString secret, Consumer<List<MachineId>> listener) {
    lookupCount++;
    long processNumber = machine.getProcessNumber();
    AtomicBoolean cancelled = new AtomicBoolean();
    scheduleAnswer(
        2 * machine.getNetwork().getDefaultDelayMillis(),
        relay,
        () -> !cancelled.get() && machine.getProcessNumber() == processNumber,
        () -> listener.accept(rotateListings(relay, secret)));
    return () -> cancelled.set(true);
  }

  private void scheduleAnswer(
      long delayMillis, Address relay, BooleanSupplier isAwaited, Runnable answer) {
    VirtualNetwork network = machine.getNetwork();
    Runnable task =
        () -> {
          if (!isAwaited.getAsBoolean()) {
            return;
          }
          if (network.isRelayRunning(relay)) {
            machine.runEvent(answer);
          } else {
            scheduleAnswer(RETRY_MILLIS, relay, isAwaited, answer);
          }
        };
    network.getScheduler().schedule(delayMillis, task);
  }

  private List<MachineId> rotateListings(Address relay, ByteString secret) {
    List<Listing> listings = machine.getNetwork().getListings(relay, secret);
    listings.removeIf(listing -> listing.processNumber() != listing.machine().getProcessNumber());
    List<MachineId> ids =
        listings.stream()
            .limit(MAX_RESULT_COUNT)
            .map(listing -> listing.machine().getId())
            .collect(Collectors.toList());
    Collections.rotate(listings, -ids.size());
    return ids;
  }
}
