package app.dunhollow.db.server.node;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.server.node.http.Response;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The static files of the inspector page. They hold no data and need no token, because a browser
 * cannot send one when it navigates; the page asks for the token and sends it with each request.
 */
final class InspectorAssets {
  /** Forbids inline scripts, other origins, and every DOM call that parses a string as HTML. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data: blob:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

  private final Map<String, Supplier<Response>> assetsByName = new HashMap<>();

  InspectorAssets() {
    loadAsset("", "index.html", "text/html");
    loadAsset("inspector.css", "inspector.css", "text/css");
    for (String script :
        List.of(
            "inspector.js",
            "api.js",
            "attachment-view.js",
            "dom.js",
            "group-view.js",
            "sql-view.js",
            "membership-view.js",
            "conflict-view.js",
            "values.js")) {
      loadAsset(script, script, "text/javascript");
    }
  }

  @Nullable Response findAsset(String name) {
    Supplier<Response> asset = assetsByName.get(name);
    return asset == null ? null : asset.get();
  }

  private void loadAsset(String name, String fileName, String mediaType) {
    try (InputStream input = InspectorAssets.class.getResourceAsStream("inspector/" + fileName)) {
      byte[] content = requireNonNull(input, fileName).readAllBytes();
      assetsByName.put(
          name,
          () ->
              Response.of(HttpResponseStatus.OK, mediaType + "; charset=utf-8", content)
                  .setHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
