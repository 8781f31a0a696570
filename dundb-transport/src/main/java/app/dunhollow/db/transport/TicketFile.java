package app.dunhollow.db.transport;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.transport.noise.TicketStore;
import app.dunhollow.db.transport.wire.Ticket;
import app.dunhollow.db.transport.wire.TicketList;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link TicketStore} across restarts, encrypted under the machine's key. It is a cache: a
 * lost or damaged file costs one full handshake per peer, so nothing is synced. Thread-safe.
 */
final class TicketFile implements AutoCloseable {
  /** Keeps the write out of the join or reconnect that has brought the ticket. */
  private static final long WRITE_DELAY_MILLIS = 1_000;

  private final Path path;
  private final Identity identity;
  private final Environment environment;
  private final Executor blockingExecutor;
  private final TicketStore store;
  private final AtomicBoolean changed = new AtomicBoolean();
  private boolean closed;

  TicketFile(Path path, Identity identity, Environment environment, Executor blockingExecutor) {
    this.path = path;
    this.identity = identity;
    this.environment = environment;
    this.blockingExecutor = blockingExecutor;
    store = new TicketStore(environment.clock(), readTickets(), this::scheduleWrite);
  }

  TicketStore getStore() {
    return store;
  }

  /** Writes the pending changes, and ignores later ones. */
  @Override
  public synchronized void close() {
    writeChanges();
    closed = true;
  }

  private List<Ticket> readTickets() {
    List<Ticket> tickets = new ArrayList<>();
    try {
      ByteString content =
          Files.exists(path)
              ? deriveKey().decrypt(Bytes.wrap(Files.readAllBytes(path)), ByteString.EMPTY)
              : null;
      if (content != null) {
        tickets.addAll(TicketList.parseFrom(content).getTicketsList());
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(TicketFile.class).debug("Cannot read {}", path, e);
    }
    return tickets;
  }

  private void scheduleWrite() {
    if (!changed.getAndSet(true)) {
      environment
          .scheduler()
          .schedule(WRITE_DELAY_MILLIS, () -> blockingExecutor.execute(this::writeChanges));
    }
  }

  private synchronized void writeChanges() {
    if (closed || !changed.getAndSet(false)) {
      return;
    }
    TicketList.Builder list = TicketList.newBuilder().addAllTickets(store.listTickets());
    Ticket hostPath = store.findPath();
    ByteString content =
        (hostPath == null ? list : list.addTickets(hostPath)).build().toByteString();
    try {
      Files.write(
          path, deriveKey().encrypt(content, ByteString.EMPTY, environment.random()).toByteArray());
    } catch (IOException e) {
      LoggerFactory.getLogger(TicketFile.class).debug("Cannot write {}", path, e);
    }
  }

  private SymmetricKey deriveKey() {
    return new SymmetricKey(Hashes.computeHash("dundb.ticket.file", identity.getSeed()));
  }
}
