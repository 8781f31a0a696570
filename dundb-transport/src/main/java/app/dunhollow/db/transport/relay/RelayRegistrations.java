package app.dunhollow.db.transport.relay;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.RelayDirectory;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.transport.packet.ChannelDialer;
import app.dunhollow.db.transport.packet.PacketListener;
import app.dunhollow.db.transport.path.DialPolicy;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Function;

/** The relays at which one machine keeps itself registered. Thread-safe. */
public final class RelayRegistrations implements RelayDirectory {
  private final RelayRegistration.Context context;
  private final Map<Address, RelayRegistration> registrations = new ConcurrentHashMap<>();
  private final Map<Address, Integer> requestCounts = new HashMap<>();
  private boolean closed;

  /** {@code listener} receives the packets that the relays forward to this machine. */
  public RelayRegistrations(
      Identity identity, ChannelDialer dialer, DialPolicy policy, PacketListener listener) {
    int instance = policy.getEnvironment().random().nextInt() | 1;
    Runnable checkRelays = () -> registrations.values().forEach(RelayRegistration::requestAnswer);
    context =
        new RelayRegistration.Context(
            identity,
            instance,
            dialer,
            policy,
            listener,
            new ConcurrentSkipListSet<>(),
            checkRelays);
    policy.setRelayCheck(checkRelays);
  }

  /** Stays registered at {@code relay} until every request for it is cancelled. */
  public synchronized Cancellable addRequest(Address relay) {
    if (requestCounts.merge(relay, 1, Integer::sum) == 1 && !closed) {
      RelayRegistration registration = new RelayRegistration(context, relay);
      registrations.put(relay, registration);
      registration.restart();
    }
    return Cancellable.forAction(() -> removeRequest(relay));
  }

  @Override
  public Cancellable addListing(Address relay, ByteString secret) {
    return addToRegistration(relay, registration -> registration.addListing(secret));
  }

  @Override
  public Cancellable addAuthorization(Address relay, ByteString authorization) {
    return addToRegistration(relay, registration -> registration.addAuthorization(authorization));
  }

  @Override
  public Cancellable findMachines(
      Address relay, ByteString secret, Consumer<List<MachineId>> listener) {
    RelayLookup lookup =
        new RelayLookup(context.dialer(), context.policy(), relay, secret, listener);
    lookup.start();
    return lookup;
  }

  /** Applies a change of {@link DialPolicy#isForeground}. */
  public void notifyModeChanged() {
    registrations.values().forEach(RelayRegistration::refresh);
  }

  public synchronized void notifyNetworkChanged() {
    registrations.values().forEach(RelayRegistration::restart);
  }

  public synchronized void close() {
    closed = true;
    context.workingRelays().clear();
    registrations.values().forEach(RelayRegistration::close);
    registrations.clear();
  }

  private synchronized Cancellable addToRegistration(
      Address relay, Function<RelayRegistration, Cancellable> add) {
    if (closed) {
      return () -> {};
    }
    Cancellable request = addRequest(relay);
    Cancellable addition = add.apply(requireNonNull(registrations.get(relay)));
    return () -> {
      addition.cancel();
      request.cancel();
    };
  }

  private synchronized void removeRequest(Address relay) {
    if (requestCounts.merge(relay, -1, Integer::sum) == 0 && !closed) {
      requestCounts.remove(relay);
      requireNonNull(registrations.remove(relay)).close();
    }
  }
}
