package app.dunhollow.db.server.node;

import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.server.node.http.Response;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The origins whose pages a browser lets call the API. Their requests still need the token. */
public final class CorsPolicy {
  public static final CorsPolicy NONE = new CorsPolicy(List.of());

  private static final Pattern ORIGIN =
      Pattern.compile("([a-z][a-z0-9+.-]*://(?:[a-z0-9_.-]+|\\[[0-9a-f:]+]))(:[1-9][0-9]{0,4})?/?");

  /** The longest time for which Chromium caches the answer to a preflight. */
  private static final String MAX_AGE_SECONDS = "7200";

  private final Set<String> origins;

  /**
   * @param origins each is {@code scheme://host[:port]}
   * @throws InvalidRequestException for a path, a wildcard or any other form
   */
  public CorsPolicy(List<String> origins) {
    this.origins = origins.stream().map(CorsPolicy::normalizeOrigin).collect(Collectors.toSet());
  }

  /** Returns null unless {@code head} is a preflight of a listed origin, which has no token. */
  @Nullable Response answerPreflight(HttpRequest head) {
    if (!head.method().equals(HttpMethod.OPTIONS)
        || !head.headers().contains(HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD)
        || findListedOrigin(head) == null) {
      return null;
    }
    return Response.ofNoContent()
        .setHeader("Access-Control-Allow-Methods", "GET, POST, PUT, PATCH, DELETE")
        .setHeader("Access-Control-Allow-Headers", "Authorization, Content-Type, Range")
        .setHeader("Access-Control-Allow-Private-Network", "true")
        .setHeader("Access-Control-Max-Age", MAX_AGE_SECONDS);
  }

  /** No response may be cached, so none needs {@code Vary}. */
  void addHeaders(HttpRequest head, Response response) {
    String origin = findListedOrigin(head);
    if (origin != null) {
      response
          .setHeader("Access-Control-Allow-Origin", origin)
          .setHeader("Access-Control-Expose-Headers", "*");
    }
  }

  private @Nullable String findListedOrigin(HttpRequest head) {
    String origin = head.headers().get(HttpHeaderNames.ORIGIN);
    return origin != null && origins.contains(origin) ? origin : null;
  }

  /** Returns the form that a browser sends: in lower case, and without a default port. */
  private static String normalizeOrigin(String text) {
    Matcher origin = ORIGIN.matcher(text.toLowerCase(Locale.ROOT));
    if (!origin.matches()) {
      throw new InvalidRequestException(
          "Option --cors-origin is \""
              + text
              + "\", expected scheme://host[:port] in ASCII, without a path or a wildcard");
    }
    String site = origin.group(1);
    String port = origin.group(2);
    boolean omitsPort =
        port == null
            || (site.startsWith("http:") && port.equals(":80"))
            || (site.startsWith("https:") && port.equals(":443"));
    return omitsPort ? site : site + port;
  }
}
