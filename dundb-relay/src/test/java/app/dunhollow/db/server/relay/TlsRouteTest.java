package app.dunhollow.db.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.net.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Connections over {@code wss}, through a reverse proxy that terminates TLS. */
class TlsRouteTest extends NetworkFixture {
  private static final String PASSWORD = "test-only";

  private static SSLContext sslContext;
  private int tlsPort;

  @BeforeAll
  static void generateCertificate(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("server.p12");
    List<String> command =
        new ArrayList<>(
            List.of(Path.of(System.getProperty("java.home"), "bin", "keytool").toString()));
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=localhost"));
    command.addAll(List.of("-keystore", file.toString(), "-storepass", PASSWORD));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    KeyStore keyStore = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(keyStore, PASSWORD.toCharArray());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(keyStore);
    sslContext = SSLContext.getInstance("TLS");
    sslContext.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
  }

  @BeforeEach
  void startReverseProxy() throws IOException {
    tlsPort =
        closeAfterTest(
                new TestProxy(
                    sslContext.getServerSocketFactory(),
                    (input, output) -> relayAddress.getServerUri().getPort()))
            .getPort();
  }

  @Test
  void registersAndDialsThroughAnHttpProxy() throws Exception {
    Address address = Address.parse("relay+wss://localhost:" + tlsPort + "/dundb");
    String proxy = "http://127.0.0.1:" + startProxy(TestProxy::negotiateHttpConnect).getPort();
    TestMachine target = startMachine(options -> options.sslContext(sslContext).relay(address));
    waitUntil(() -> readGauge("registrations") == 1);

    RecordingStream outgoing =
        startMachine(options -> options.sslContext(sslContext).proxy(proxy)).dial(target, address);
    target.takeStream().sendText("response");

    assertThat(outgoing.takeText()).isEqualTo("response");
  }

  @Test
  void refusesAnUntrustedCertificateAndAnotherHostName() throws Exception {
    TestMachine trusting = startMachine(options -> options.sslContext(sslContext));
    TestMachine untrusting = startMachine();

    assertThat(
            untrusting
                .dial(trusting, Address.parse("relay+wss://localhost:" + tlsPort))
                .awaitClose())
        .contains("certification path");
    assertThat(
            trusting
                .dial(untrusting, Address.parse("relay+wss://127.0.0.1:" + tlsPort))
                .awaitClose())
        .contains("subject alternative names");
  }
}
