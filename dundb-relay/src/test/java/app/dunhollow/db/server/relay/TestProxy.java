package app.dunhollow.db.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.net.Address;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import javax.net.ServerSocketFactory;
import org.slf4j.LoggerFactory;

/**
 * A loopback proxy on blocking sockets that counts flights and injects faults. It shares no code
 * with the transport.
 */
public final class TestProxy implements AutoCloseable {
  /** Reads a proxy protocol's request, answers it, and returns the loopback port of the target. */
  public interface Negotiation {
    int negotiatePort(DataInputStream input, OutputStream output) throws IOException;
  }

  /** One proxied socket. A flight is a run of bytes in one direction. */
  static final class Tunnel {
    volatile boolean discarding;
    final Semaphore downstreamPermit = new Semaphore(1);
    private int flightCount;
    private boolean lastWasUpstream;

    synchronized int getFlightCount() {
      return flightCount;
    }

    private synchronized void recordBytes(boolean upstream) {
      flightCount += upstream == lastWasUpstream ? 0 : 1;
      lastWasUpstream = upstream;
    }
  }

  final List<Tunnel> tunnels = new CopyOnWriteArrayList<>();
  private final List<Socket> clients = new CopyOnWriteArrayList<>();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final ServerSocket server;
  private final Negotiation negotiation;

  /** A tunnel discards what its client sends after this many flights. */
  volatile int maxFlightCount = Integer.MAX_VALUE;

  /** An HTTP header that does not reach the other end under its name. */
  volatile String renamedHeader;

  public TestProxy(ServerSocketFactory factory, Negotiation negotiation) throws IOException {
    this.negotiation = negotiation;
    server = factory.createServerSocket(0, 0, InetAddress.getLoopbackAddress());
    runAsynchronously(this::acceptClients);
  }

  /** RFC 1928 with the credentials of RFC 1929. Like many proxies, it allows no pipelining. */
  static Negotiation createSocksNegotiation(String username, String password) {
    return (input, output) -> {
      assertThat(input.read()).isEqualTo(5);
      assertThat(input.readNBytes(input.read())).contains(2);
      sendReply(input, output, new byte[] {5, 2});
      assertThat(input.read()).isEqualTo(1);
      assertThat(List.of(readText(input), readText(input))).containsExactly(username, password);
      sendReply(input, output, new byte[] {1, 0});
      assertThat(input.readNBytes(3)).containsExactly(5, 1, 0);
      input.skipNBytes(input.read() == 1 ? 4 : input.read());
      int port = input.readUnsignedShort();
      sendReply(input, output, new byte[] {5, 0, 0, 1, 0, 0, 0, 0, 0, 0});
      return port;
    };
  }

  public static int negotiateHttpConnect(DataInputStream input, OutputStream output)
      throws IOException {
    StringBuilder header = new StringBuilder();
    while (header.indexOf("\r\n\r\n") < 0) {
      header.append((char) input.readUnsignedByte());
    }
    assertThat(header).startsWith("CONNECT ");
    sendReply(input, output, "HTTP/1.1 200 OK\r\n\r\n".getBytes(StandardCharsets.UTF_8));
    return Integer.parseInt(header.substring(header.indexOf(":") + 1, header.indexOf(" HTTP")));
  }

  int getPort() {
    return server.getLocalPort();
  }

  public String getHttpUri() {
    return "http://127.0.0.1:" + getPort();
  }

  Address getAddress() {
    return Address.parse("127.0.0.1:" + getPort());
  }

  @Override
  public void close() throws IOException {
    server.close();
    executor.shutdownNow();
    for (Socket client : clients) {
      client.close();
    }
  }

  private static String readText(DataInputStream input) throws IOException {
    return new String(input.readNBytes(input.read()), StandardCharsets.UTF_8);
  }

  private static void sendReply(InputStream input, OutputStream output, byte[] reply)
      throws IOException {
    assertThat(input.available()).isZero();
    output.write(reply);
  }

  private void acceptClients() throws IOException {
    while (true) {
      Socket client = server.accept();
      clients.add(client);
      runAsynchronously(() -> serveClient(client));
    }
  }

  private void serveClient(Socket client) throws IOException, InterruptedException {
    try (client;
        Socket target =
            new Socket(
                InetAddress.getLoopbackAddress(),
                negotiation.negotiatePort(
                    new DataInputStream(client.getInputStream()), client.getOutputStream()))) {
      Tunnel tunnel = new Tunnel();
      tunnels.add(tunnel);
      runAsynchronously(() -> copyBytes(client, target, tunnel, true));
      copyBytes(target, client, tunnel, false);
    }
  }

  private void copyBytes(Socket source, Socket sink, Tunnel tunnel, boolean upstream)
      throws IOException, InterruptedException {
    try (sink) {
      sink.setTcpNoDelay(true);
      byte[] buffer = new byte[64 * 1024];
      for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
        if (upstream && tunnel.getFlightCount() >= maxFlightCount) {
          continue;
        }
        tunnel.recordBytes(upstream);
        if (renamedHeader != null) {
          int index =
              new String(buffer, 0, length, StandardCharsets.ISO_8859_1).indexOf(renamedHeader);
          if (index >= 0) {
            buffer[index] = 'X';
          }
        }
        if (!upstream) {
          tunnel.downstreamPermit.acquire();
          tunnel.downstreamPermit.release();
        }
        if (!tunnel.discarding) {
          sink.getOutputStream().write(buffer, 0, length);
        }
      }
      if (tunnel.discarding) {
        new CountDownLatch(1).await(); // A silent cut also hides the end of the stream.
      }
    }
  }

  private interface SocketTask {
    void run() throws IOException, InterruptedException;
  }

  private void runAsynchronously(SocketTask task) {
    executor.execute(
        () -> {
          try {
            task.run();
          } catch (IOException | InterruptedException | RejectedExecutionException e) {
            LoggerFactory.getLogger(TestProxy.class).debug("A proxy socket ended", e);
          }
        });
  }
}
