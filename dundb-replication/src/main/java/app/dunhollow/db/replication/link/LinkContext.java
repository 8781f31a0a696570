package app.dunhollow.db.replication.link;

import app.dunhollow.db.core.net.Transport;
import app.dunhollow.db.core.runtime.Environment;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/**
 * What all peers of one {@link MultiplexedNetwork} share.
 *
 * @param unauthorizedBytes the machine-wide total of {@link UnauthorizedQuota}
 */
record LinkContext(
    Transport transport,
    Environment environment,
    LinkTimer timer,
    AtomicReference<PeerNetwork.StreamAcceptor> acceptor,
    AtomicLong unauthorizedBytes,
    DialBudget dialBudget) {}
