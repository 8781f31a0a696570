package app.dunhollow.db.server.attachment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.async.AsyncRequestBody;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3AsyncClient;

/** A SeaweedFS process on the loopback interface, with the bucket "photos". */
final class SeaweedServer implements AutoCloseable {
  /** The system property with the path of the {@code weed} program. */
  static final String PROPERTY = "dundb.weed";

  static final AwsCredentialsProvider CREDENTIALS =
      StaticCredentialsProvider.create(AwsBasicCredentials.create("test", "secret"));

  private static final String IDENTITIES =
      """
      {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
        "credentials": [{"accessKey": "test", "secretKey": "secret"}]}]}""";

  private final Process process;
  private String endpoint = "";

  SeaweedServer(Path directory) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getProperty(PROPERTY),
                "-logdir=" + directory,
                "server",
                "-s3",
                "-dir=" + directory,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=256",
                "-s3.port.iceberg=0",
                "-s3.config=" + Files.writeString(directory.resolve("s3.json"), IDENTITIES)));
    List<ServerSocket> sockets = new ArrayList<>();
    for (String service : List.of("master", "volume", "filer", "s3")) {
      for (String option : List.of("port.grpc", "port")) {
        ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        sockets.add(socket);
        command.add("-" + service + "." + option + "=" + socket.getLocalPort());
        endpoint = "http://127.0.0.1:" + socket.getLocalPort();
      }
    }
    for (ServerSocket socket : sockets) {
      socket.close();
    }
    process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("weed.log").toFile())
            .start();
    try {
      createBucket();
    } catch (AssertionError e) {
      close();
      throw e;
    }
  }

  String getEndpoint() {
    return endpoint;
  }

  S3Bucket openBucket(String location) {
    return new S3Bucket(location, endpoint, CREDENTIALS);
  }

  /** A paused server accepts connections, and answers nothing. */
  void setPaused(boolean paused) throws IOException, InterruptedException {
    String command = "kill " + (paused ? "-STOP " : "-CONT ") + process.pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private void createBucket() throws InterruptedException {
    try (S3AsyncClient client =
        S3AsyncClient.builder()
            .credentialsProvider(CREDENTIALS)
            .region(Region.US_EAST_1)
            .endpointOverride(URI.create(endpoint))
            .forcePathStyle(true)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .build()) {
      LocalFleet.waitUntil(
          () -> succeeds(client.createBucket(request -> request.bucket("photos"))));
      // The first write waits until the volume server has registered.
      LocalFleet.waitUntil(
          () ->
              succeeds(
                  client.putObject(
                      request -> request.bucket("photos").key("ready"),
                      AsyncRequestBody.fromBytes(new byte[100_000]))));
    }
  }

  private static boolean succeeds(CompletableFuture<?> response) {
    return response.handle((result, failure) -> failure == null).join();
  }
}
