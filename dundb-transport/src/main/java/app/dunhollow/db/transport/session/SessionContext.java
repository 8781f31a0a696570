package app.dunhollow.db.transport.session;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.transport.noise.Handshaker;
import app.dunhollow.db.transport.packet.PacketNetwork;
import app.dunhollow.db.transport.path.DialPolicy;
import app.dunhollow.db.transport.path.ValidatedAddresses;
import app.dunhollow.db.transport.recovery.SharedBottlenecks;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/**
 * What the sessions of one machine share. Each part is thread-safe.
 *
 * @param followsPeers whether this machine pings rarely whenever its peer does, as a host does
 */
record SessionContext(
    PacketNetwork network,
    DialPolicy policy,
    Handshaker handshaker,
    SessionTable acceptedSessions,
    SharedBottlenecks bottlenecks,
    ValidatedAddresses validatedAddresses,
    FleetPaths fleetPaths,
    AtomicLong unauthorizedBytes,
    AtomicBoolean followsPeers,
    AtomicReference<HandshakeAdmission> admission) {
  HandshakeAdmission getAdmission() {
    return requireNonNull(admission.get());
  }

  Environment getEnvironment() {
    return policy.getEnvironment();
  }

  long getNowMicros() {
    return getEnvironment().clock().getMonotonicMicros();
  }
}
