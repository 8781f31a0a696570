package app.dunhollow.db.transport.relay;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.transport.packet.EventLoops;
import app.dunhollow.db.transport.packet.Failures;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.socket.PacketSocket;
import app.dunhollow.db.transport.socket.SocketDialer;
import app.dunhollow.db.transport.wire.Register;
import app.dunhollow.db.transport.wire.Response;
import com.google.protobuf.ByteString;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one machine registered at one relay. Without a session it starts an attempt about once a
 * second, regardless of those that are still running. Confined to one event loop.
 */
final class RelayRegistration {
  private static final Logger LOG = LoggerFactory.getLogger(RelayRegistration.class);
  private static final long RETRY_MILLIS = 1_000;
  private static final int MAX_BACKOFF_EXPONENT = 8;
  private static final int MAX_TICKET_BYTES = 256;

  /** Covers proxy, TLS, WebSocket and two requests at a round-trip time of 1.8 s. */
  private static final long ATTEMPT_TIMEOUT_MILLIS = 15_000;

  /** What the registrations of one machine share. */
  record Context(
      Identity identity,
      SocketDialer dialer,
      EventLoop loop,
      Consumer<PacketChannel> streamAcceptor) {}

  private final Context context;
  private final Address relay;
  private final Set<PacketSocket> attemptSockets = new HashSet<>();
  private Cancellable retryTimer = () -> {};
  private @Nullable RelaySession session;

  /** All attempts present the same single-use ticket, so the relay registers only one of them. */
  private ByteString ticket = ByteString.EMPTY;

  private int backoffExponent;
  private boolean retryDue;
  private boolean foreground;
  private boolean failureLogged;
  private boolean closed;

  RelayRegistration(Context context, Address relay, boolean foreground) {
    this.context = context;
    this.relay = relay;
    this.foreground = foreground;
  }

  /**
   * Checks the session at the foreground timeout, or starts an attempt at once if there is none.
   */
  void renew() {
    backoffExponent = 0;
    if (session == null) {
      startAttempt();
    } else {
      session.probePeer();
    }
  }

  void setForeground(boolean foreground) {
    this.foreground = foreground;
    if (session != null) {
      session.setBackground(!foreground);
    }
    if (foreground) {
      renew();
    }
  }

  void close() {
    closed = true;
    retryTimer.cancel();
    abortAttempts();
    if (session != null) {
      session.close("Relay registration cancelled");
    }
  }

  private void startAttempt() {
    scheduleRetry();
    try {
      new Attempt().start();
    } catch (IOException e) {
      logFailure(Failures.describeFailure(e));
    }
  }

  /**
   * The timer outlives a successful attempt, so a relay that drops sessions causes no busy loop.
   */
  private void scheduleRetry() {
    long intervalMillis = RETRY_MILLIS << backoffExponent;
    backoffExponent = foreground ? 0 : Math.min(backoffExponent + 1, MAX_BACKOFF_EXPONENT);
    retryDue = false;
    retryTimer.cancel();
    retryTimer =
        EventLoops.scheduleTask(
            context.loop(),
            intervalMillis - ThreadLocalRandom.current().nextLong(intervalMillis / 4),
            () -> {
              retryDue = true;
              retryIfDue();
            });
  }

  private void retryIfDue() {
    if (retryDue && session == null && !closed) {
      startAttempt();
    }
  }

  private void startSession(PacketSocket socket) {
    LOG.debug("Registered at relay {}", relay);
    attemptSockets.remove(socket);
    abortAttempts();
    failureLogged = false;
    backoffExponent = 0;
    scheduleRetry();
    session =
        RelaySession.startAtMachine(
            socket,
            context.streamAcceptor(),
            reason -> {
              session = null;
              logFailure(reason);
              retryIfDue();
            });
    session.setBackground(!foreground);
  }

  private void abortAttempts() {
    attemptSockets.forEach(socket -> socket.abort("Attempt cancelled"));
    attemptSockets.clear();
  }

  private void logFailure(String reason) {
    if (!failureLogged && !closed) {
      failureLogged = true;
      LOG.info("Not registered at relay {}, retrying: {}", relay, reason);
    }
  }

  private void setTicket(ByteString newTicket) throws ProtocolException {
    if (newTicket.size() > MAX_TICKET_BYTES) {
      throw new ProtocolException(
          "Ticket has " + newTicket.size() + " bytes, limit " + MAX_TICKET_BYTES);
    }
    ticket = newTicket;
  }

  /** One socket, from the dial until the relay has accepted a proof on it. */
  private final class Attempt implements PacketChannel.Listener {
    private static final int MAX_REQUEST_COUNT = 4;

    private final PacketSocket socket;
    private Cancellable timeout = () -> {};
    private ByteString presentedTicket = ByteString.EMPTY;
    private int requestCount;

    Attempt() throws IOException {
      socket = context.dialer().openSocket(relay, context.loop(), this::sendProof);
    }

    void start() {
      socket.setListener(this);
      attemptSockets.add(socket);
      timeout =
          EventLoops.scheduleTask(
              context.loop(),
              ATTEMPT_TIMEOUT_MILLIS,
              () -> socket.abort("No response within " + ATTEMPT_TIMEOUT_MILLIS + " ms"));
    }

    @Override
    public void onPacket(ByteString packet) throws IOException {
      Response response = Requests.parseResponse(packet);
      if (response.hasRegistered()) {
        setTicket(response.getRegistered());
        timeout.cancel();
        startSession(socket);
      } else if (response.hasRetryTicket() && requestCount < MAX_REQUEST_COUNT) {
        if (presentedTicket.equals(ticket)) {
          setTicket(response.getRetryTicket());
        }
        sendProof(socket);
      } else {
        throw new ProtocolException(
            "Unexpected response "
                + response.getKindCase()
                + " to registration request "
                + requestCount);
      }
    }

    @Override
    public void onClose(String reason) {
      timeout.cancel();
      if (attemptSockets.remove(socket)) {
        logFailure(reason);
      }
    }

    private void sendProof(PacketSocket connectedSocket) {
      requestCount++;
      presentedTicket = ticket;
      Register proof = RegistrationProofs.createProof(context.identity(), relay, ticket);
      connectedSocket.sendMessage(Requests.createRequest().setRegister(proof).build());
    }
  }
}
