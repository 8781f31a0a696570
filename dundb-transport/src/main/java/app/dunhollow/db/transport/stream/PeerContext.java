package app.dunhollow.db.transport.stream;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.PeerNetwork;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the streams and sessions with one peer id share. Its monitor guards all their state.
 * Listeners are never called while that is held: they run in order on {@code callbacks}.
 *
 * @param unsentBytes what the send queues of all streams of this machine hold
 */
public record PeerContext(
    MachineId id,
    Executor callbacks,
    Supplier<PeerNetwork.@Nullable StreamAcceptor> acceptor,
    LongAdder unsentBytes) {}
