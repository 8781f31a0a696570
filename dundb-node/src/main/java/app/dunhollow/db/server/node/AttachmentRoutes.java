package app.dunhollow.db.server.node;

import static app.dunhollow.db.server.node.ApiRequest.GROUP_PATH;
import static app.dunhollow.db.server.node.WorkerPools.Kind.QUERY;
import static app.dunhollow.db.server.node.WorkerPools.Kind.STREAM;

import app.dunhollow.db.Attachments;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.server.node.http.Response;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Routes that stream attachments in and out. A transfer waits on a thread of its own. */
final class AttachmentRoutes {
  private static final String LIST_PATH = GROUP_PATH + "/attachments";
  private static final String ITEM_PATH = LIST_PATH + "/{reference}";
  private static final Pattern UPLOAD_URI =
      Pattern.compile("[^?]*/v1/groups/[^/?]+/attachments(\\?.*)?");

  /** One range of RFC 9110. Any other form, such as a list of ranges, gets the whole body. */
  private static final Pattern RANGE =
      Pattern.compile("bytes=(?:(\\d{1,18})-(\\d{1,18})?|-(\\d{1,18}))", Pattern.CASE_INSENSITIVE);

  private static final int CHUNK_BYTES = 256 << 10;

  record AddedAttachment(String attachment, long size) {}

  private AttachmentRoutes() {}

  static void addRoutes(Router router) {
    router.addRoute("POST", LIST_PATH, STREAM, AttachmentRoutes::addAttachment);
    router.addRoute(
        "GET", LIST_PATH, QUERY, request -> Responses.createOk(getAttachments(request).getUsage()));
    router.addRoute("GET", ITEM_PATH, STREAM, AttachmentRoutes::readAttachment);
    router.addRoute(
        "GET",
        ITEM_PATH + "/status",
        QUERY,
        request -> describeStatus(request, HttpResponseStatus.OK));
    router.addRoute("POST", ITEM_PATH + "/prefetch", QUERY, AttachmentRoutes::prefetchAttachment);
  }

  /** Returns whether the body of {@code head} is an attachment, which no buffer can hold. */
  static boolean isUpload(HttpRequest head) {
    return head.method().name().equals("POST") && UPLOAD_URI.matcher(head.uri()).matches();
  }

  private static Response addAttachment(ApiRequest request) {
    Attachments attachments = getAttachments(request);
    String declared = request.headers().get(HttpHeaderNames.CONTENT_LENGTH);
    if (declared != null && Long.parseLong(declared) > Attachments.MAX_SIZE) {
      throw new LimitExceededException(
          "Attachment has " + declared + " bytes, limit " + Attachments.MAX_SIZE);
    }
    try {
      String reference = attachments.addAttachment(request.body());
      return Responses.createJson(
          HttpResponseStatus.CREATED,
          new AddedAttachment(reference, attachments.getStatus(reference).size()));
    } catch (IOException e) {
      throw new InvalidRequestException("The request ended before its body", e);
    }
  }

  private static Response readAttachment(ApiRequest request) {
    Attachments attachments = getAttachments(request);
    String reference = request.getPathParameter("reference");
    long size = attachments.getStatus(reference).size();
    Matcher range = RANGE.matcher(request.headers().get(HttpHeaderNames.RANGE, ""));
    boolean partial = range.matches();
    long start = 0;
    long end = size;
    if (partial && range.group(3) != null) {
      start = Math.max(0, size - Long.parseLong(range.group(3)));
    } else if (partial) {
      start = Long.parseLong(range.group(1));
      end = range.group(2) == null ? size : Math.min(size, Long.parseLong(range.group(2)) + 1);
    }
    if (partial && start >= end) {
      return Responses.createJson(
              HttpResponseStatus.REQUESTED_RANGE_NOT_SATISFIABLE,
              Responses.createErrorBody(
                  new InvalidRequestException(
                      "Range "
                          + range.group()
                          + " has no byte of an attachment of "
                          + size
                          + " bytes"),
                  null))
          .setHeader("Content-Range", "bytes */" + size);
    }
    String timeout = request.getQueryParameter("timeout_ms");
    InputStream content =
        attachments.openAttachment(
            reference,
            start,
            end - start,
            timeout == null
                ? Attachments.DEFAULT_TIMEOUT
                : Duration.ofMillis(ApiRequest.parseUnsigned("timeout_ms", timeout)));
    Response response =
        Response.ofStream(
                partial ? HttpResponseStatus.PARTIAL_CONTENT : HttpResponseStatus.OK,
                "application/octet-stream",
                new InputBodyStream(content, CHUNK_BYTES, request.streamExecutor()),
                end - start)
            .setHeader("Accept-Ranges", "bytes");
    return partial
        ? response.setHeader("Content-Range", "bytes " + start + "-" + (end - 1) + "/" + size)
        : response;
  }

  private static Response prefetchAttachment(ApiRequest request) {
    var unused = getAttachments(request).prefetchAttachment(request.getPathParameter("reference"));
    return describeStatus(request, HttpResponseStatus.ACCEPTED);
  }

  private static Response describeStatus(ApiRequest request, HttpResponseStatus status) {
    return Responses.createJson(
        status, getAttachments(request).getStatus(request.getPathParameter("reference")));
  }

  private static Attachments getAttachments(ApiRequest request) {
    return request.getGroup().getAttachments();
  }
}
