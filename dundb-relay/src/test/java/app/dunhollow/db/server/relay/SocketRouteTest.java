package app.dunhollow.db.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.wire.Response;
import com.google.protobuf.ByteString;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which real sockets a dial uses, and what servers of another version make of it. */
class SocketRouteTest extends NetworkFixture {
  @Test
  void proxiedMachineSendsNoDatagram() throws Exception {
    TestMachine target = startMachine(options -> options.listen(ANY_PORT));
    TestProxy proxy =
        startProxy(
            (input, output) -> {
              TestProxy.negotiateHttpConnect(input, output);
              return target.transport.getListenAddress().getServerUri().getPort();
            });
    DatagramChannel datagrams = closeAfterTest(DatagramChannel.open());
    datagrams
        .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
        .configureBlocking(false);
    Address address = Address.parse("127.0.0.1:" + datagrams.socket().getLocalPort());
    TestMachine dialer = startMachine(options -> options.proxy(proxy.getHttpUri()).relay(address));

    dialer.dial(target, address.toRelayed()).awaitClose();
    RecordingStream outgoing = dialer.dial(target, address);
    outgoing.awaitOpen();
    int tunnelCount = proxy.tunnels.size();
    dialer.transport.notifyNetworkChanged();
    waitUntil(() -> proxy.tunnels.size() > tunnelCount + 1);

    assertThat(datagrams.receive(ByteBuffer.allocate(1))).isNull();
  }

  @Test
  void addressThatForwardsOnlyTcpIsNoDialFailure() throws Exception {
    TestMachine target = startMachine(options -> options.listen(ANY_PORT));

    RecordingStream outgoing =
        startMachine()
            .dial(target, startForwarder(target.transport.getListenAddress()).getAddress());

    outgoing.awaitOpen();
    assertThat(outgoing.isClosed()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requestOfVersionOneIsRefusedByName(boolean atRelay) throws IOException {
    Address address =
        atRelay
            ? relayAddress
            : startMachine(options -> options.listen(ANY_PORT)).transport.getListenAddress();
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), address.getServerUri().getPort())) {
      writePacket(socket.getOutputStream(), ByteString.fromHex("0801120100"));

      assertThat(
              Response.parseFrom(readPacket(new DataInputStream(socket.getInputStream())))
                  .getRefusal())
          .contains("Unsupported transport version 1, expected 2; upgrade");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dialReportsTheRefusalOfAVersionOneServer(boolean atRelay) throws Exception {
    String refusal = "Unsupported transport version 2, expected 1";
    // Version 1 has no UDP port, and reads the first packet of a connection as a Request.
    Address address =
        startProxy(
                (input, output) -> {
                  writePacket(
                      output,
                      Response.newBuilder()
                          .setRefusal(
                              Requests.isRequest(readPacket(input)) ? refusal : "Invalid tag")
                          .build()
                          .toByteString());
                  input.transferTo(OutputStream.nullOutputStream());
                  throw new EOFException();
                })
            .getAddress();

    assertThat(
            startMachine()
                .dial(startMachine(), atRelay ? address.toRelayed() : address)
                .awaitClose())
        .contains(refusal);
  }

  private static byte[] readPacket(DataInputStream input) throws IOException {
    return input.readNBytes(input.readInt());
  }

  private static void writePacket(OutputStream output, ByteString packet) throws IOException {
    new DataOutputStream(output).writeInt(packet.size());
    packet.writeTo(output);
  }
}
