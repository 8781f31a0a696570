package app.dunhollow.db.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.InvitationOptions;
import app.dunhollow.db.Role;
import app.dunhollow.db.server.node.http.HttpServer;
import java.io.InputStream;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AttachmentRoutesTest extends ApiFixture {
  @Test
  void bodyAboveTheLimitOfOtherRequestsIsStreamed() throws Exception {
    byte[] content = new byte[HttpServer.MAX_BODY_BYTES + 12_345];
    new Random(1).nextBytes(content);
    Reply added = sendRequest("POST", groupPath + "/attachments", content);
    assertThat(added.statusCode()).isEqualTo(201);
    assertThat(added.body().path("size").asLong()).isEqualTo(content.length);
    second.joinGroup(group.createInvitation().text()).whenWritable().get();

    HttpResponse<InputStream> response =
        openStream(
            "GET",
            SECOND + groupPath + "/attachments/" + added.body().path("attachment").asText(),
            null);
    assertThat(response.headers().firstValueAsLong("Content-Length")).hasValue(content.length);
    assertThat(Arrays.equals(response.body().readAllBytes(), content)).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "bytes=2-4|206|bytes 2-4/10|234",
        "bytes=7-|206|bytes 7-9/10|789",
        "bytes=-2|206|bytes 8-9/10|89",
        "bytes=-20|206|bytes 0-9/10|0123456789",
        "bytes=9-99|206|bytes 9-9/10|9",
        "bytes=10-|416|bytes */10|}",
        "bytes=-0|416|bytes */10|}",
        "bytes=0-1,4-5|200|Content-Length: 10|0123456789"
      })
  void rangeSelectsBytes(String range, int status, String header, String body) throws Exception {
    String reference =
        sendRequest("POST", groupPath + "/attachments", "0123456789")
            .body()
            .path("attachment")
            .asText();

    assertThat(
            readToEnd(
                sendRaw(
                    formatHead(
                        "GET " + groupPath + "/attachments/" + reference,
                        "Range: " + range,
                        "Connection: close"))))
        .startsWith("HTTP/1.1 " + status)
        .contains(header)
        .endsWith(body);
  }

  @Test
  void oversizedBodyIsRefusedBeforeItIsSent() throws Exception {
    assertThat(
            readToEnd(
                sendRaw(
                    formatHead(
                        "POST " + groupPath + "/attachments",
                        "Content-Length: 2147483649",
                        "Expect: 100-continue"))))
        .startsWith("HTTP/1.1 413")
        .contains("limit 2147483648");
  }

  @Test
  void connectionContinuesAfterChunkedAndRefusedUploads() throws Exception {
    String responses =
        readToEnd(
            sendRaw(
                formatHead("POST " + groupPath + "/attachments", "Transfer-Encoding: chunked")
                    + "3\nabc\n0\n\n"
                    + formatHead("POST /v1/groups/unknown/attachments", "Content-Length: 2000000")
                    + "x".repeat(2_000_000)
                    + formatHead(
                        "POST " + groupPath + "/attachments",
                        "Content-Length: 0",
                        "Connection: close")));

    assertThat(responses).containsSubsequence("201", "\"size\":3", "404", "201", "\"size\":0");
  }

  @Test
  void interruptedUploadStoresNothing() throws Exception {
    try (Socket socket =
        sendRaw(
            formatHead(
                "POST " + groupPath + "/attachments",
                "Content-Length: 100",
                "Expect: 100-continue"))) {
      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
          .isEqualTo("HTTP/1.1 100");
      socket.getOutputStream().write(new byte[50]);
    }

    server.close();
    assertThat(group.getAttachments().getUsage().localBytes()).isZero();
  }

  @Test
  void missingBytesAreRetryableAndAMalformedReferenceIsNot() throws Exception {
    String reference =
        sendRequest("POST", groupPath + "/attachments", "photo").body().path("attachment").asText();
    second
        .joinGroup(group.createInvitation(InvitationOptions.DEFAULT.withRole(Role.READER)).text())
        .whenWritable()
        .get();
    founder.close();

    Reply reply =
        sendRequest(
            "GET", SECOND + groupPath + "/attachments/" + reference + "?timeout_ms=200", null);
    reply.assertError(503, "ATTACHMENT_UNAVAILABLE", "200 ms");
    assertThat(reply.headers().firstValue("Retry-After")).isPresent();
    sendRequest("GET", SECOND + groupPath + "/attachments/" + reference + "x", null)
        .assertError(400, "INVALID_REQUEST", "reference");
    sendRequest("POST", SECOND + groupPath + "/attachments", "photo")
        .assertError(403, "PERMISSION_DENIED", "");
  }
}
