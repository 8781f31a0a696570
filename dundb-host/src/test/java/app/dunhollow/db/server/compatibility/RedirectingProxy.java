package app.dunhollow.db.server.compatibility;

import static java.nio.charset.StandardCharsets.US_ASCII;

import app.dunhollow.db.core.runtime.DaemonThreads;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers every HTTP CONNECT with a tunnel to one loopback port, whichever target it names. */
final class RedirectingProxy implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RedirectingProxy.class);
  private static final int END_OF_HEADER = 0x0D0A0D0A;

  private final ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final IntSupplier targetPort;
  private volatile AtomicLong remainingDownstreamBytes = new AtomicLong(Long.MAX_VALUE);

  /** {@code targetPort} returns 0 while there is no target. */
  RedirectingProxy(IntSupplier targetPort) throws IOException {
    this.targetPort = targetPort;
    DaemonThreads.startThread("proxy", this::acceptClients);
  }

  int getPort() {
    return server.getLocalPort();
  }

  /** Makes later tunnels discard all but {@code byteCount} downstream bytes in total. */
  void limitDownstreamBytes(long byteCount) {
    remainingDownstreamBytes = new AtomicLong(byteCount);
  }

  @Override
  public void close() throws IOException {
    server.close();
  }

  private void acceptClients() {
    try {
      while (!server.isClosed()) {
        Socket client = server.accept();
        DaemonThreads.startThread("proxy-client", () -> serveClient(client));
      }
    } catch (IOException e) {
      LOG.debug("The proxy has closed", e);
    }
  }

  private void serveClient(Socket client) {
    int port = targetPort.getAsInt();
    try (client;
        Socket target = port == 0 ? null : new Socket(InetAddress.getLoopbackAddress(), port)) {
      if (target == null) {
        return;
      }
      skipHeader(client.getInputStream());
      client.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(US_ASCII));
      DaemonThreads.startThread(
          "proxy-target", () -> copyBytes(target, client, remainingDownstreamBytes));
      copyBytes(client, target, new AtomicLong(Long.MAX_VALUE));
    } catch (IOException e) {
      LOG.debug("A tunnel has failed", e);
    }
  }

  private static void skipHeader(InputStream input) throws IOException {
    for (int lastBytes = 0; lastBytes != END_OF_HEADER && lastBytes != -1; ) {
      lastBytes = (lastBytes << Byte.SIZE) | input.read();
    }
  }

  private static void copyBytes(Socket source, Socket destination, AtomicLong remainingBytes) {
    try (destination) {
      byte[] buffer = new byte[8_192];
      InputStream input = source.getInputStream();
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        if (remainingBytes.addAndGet(-count) >= 0) {
          destination.getOutputStream().write(buffer, 0, count);
        }
      }
    } catch (IOException e) {
      LOG.debug("A tunnel has ended", e);
    }
  }
}
