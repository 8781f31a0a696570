package app.dunhollow.db.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** An HTTP CONNECT proxy to loopback ports that records both directions of every connection. */
final class RecordingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final Set<ByteArrayOutputStream> recordings = ConcurrentHashMap.newKeySet();

  RecordingProxy() throws IOException {
    runInThread(this::acceptConnection);
  }

  String getProxyOption() {
    return "--proxy=http://127.0.0.1:" + listener.getLocalPort();
  }

  List<byte[]> getRecordings() {
    return recordings.stream().map(ByteArrayOutputStream::toByteArray).toList();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnection() throws IOException {
    try (Socket client = listener.accept()) {
      runInThread(this::acceptConnection);
      String head = "";
      while (!head.endsWith("\r\n\r\n")) {
        head += (char) new DataInputStream(client.getInputStream()).readByte();
      }
      int port = URI.create("tcp://" + head.split(" ", 3)[1]).getPort();
      try (Socket target = new Socket(InetAddress.getLoopbackAddress(), port)) {
        client.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(UTF_8));
        runInThread(() -> copyBytes(target, client));
        copyBytes(client, target);
      }
    }
  }

  private void copyBytes(Socket source, Socket target) throws IOException {
    ByteArrayOutputStream recording = new ByteArrayOutputStream();
    recordings.add(recording);
    try (target) {
      InputStream input = source.getInputStream();
      byte[] buffer = new byte[8192];
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        recording.write(buffer, 0, count);
        target.getOutputStream().write(buffer, 0, count);
      }
    }
  }

  private interface SocketTask {
    void run() throws IOException;
  }

  private static void runInThread(SocketTask task) {
    new Thread(
            () -> {
              try {
                task.run();
              } catch (IOException e) {
                // The listener or one end of the connection has closed.
              }
            })
        .start();
  }
}
