package app.dunhollow.db.server.node;

import static app.dunhollow.db.server.node.ApiRequest.GROUP_PATH;
import static app.dunhollow.db.server.node.WorkerPools.Kind.QUERY;
import static app.dunhollow.db.server.node.WorkerPools.Kind.WRITE;

import app.dunhollow.db.Group;
import app.dunhollow.db.core.files.Directories;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.server.node.http.BodyStream;
import app.dunhollow.db.server.node.http.Response;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Routes that import and export SQLite files. The file is the body of the request or the response,
 * because a path would give the holder of the token access to the node's file system.
 */
final class DatabaseFileRoutes {
  private static final int CHUNK_BYTES = 64 << 10;

  private DatabaseFileRoutes() {}

  static void addRoutes(Router router) {
    router.addRoute("POST", "/v1/imports", WRITE, DatabaseFileRoutes::importDatabase);
    router.addRoute("GET", GROUP_PATH + "/export", QUERY, DatabaseFileRoutes::exportDatabase);
  }

  private static Response importDatabase(ApiRequest request) throws IOException {
    String name = request.getQueryParameter("name");
    if (name == null) {
      throw new InvalidRequestException(
          "Parameter name is missing, expected the name of the new group");
    }
    try (TemporaryDatabase database = TemporaryDatabase.create()) {
      Files.copy(request.body(), database.getFile());
      Group group = request.device().importGroup(name, database.getFile());
      return Responses.createJson(HttpResponseStatus.CREATED, NamedStatus.of(group));
    }
  }

  private static Response exportDatabase(ApiRequest request) throws IOException {
    try (TemporaryDatabase database = TemporaryDatabase.create()) {
      request.getGroup().exportDatabase(database.getFile());
      long byteCount = Files.size(database.getFile());
      // The open file stays readable after its deletion.
      FileStream content =
          new FileStream(Files.newInputStream(database.getFile()), request.executor());
      // Without chunks, only the length tells a client that the body is complete.
      return Response.ofStream("application/vnd.sqlite3", new byte[0], content)
          .setHeader("Content-Length", Long.toString(byteCount));
    }
  }

  /** An owner-only directory for one database file and its journal. */
  private record TemporaryDatabase(Path directory) implements AutoCloseable {
    static TemporaryDatabase create() throws IOException {
      return new TemporaryDatabase(Files.createTempDirectory("dundb-"));
    }

    Path getFile() {
      return directory.resolve("database.sqlite");
    }

    @Override
    public void close() {
      Directories.deleteTree(directory);
    }
  }

  private record FileStream(InputStream input, Executor executor) implements BodyStream {
    @Override
    public CompletableFuture<byte[]> readChunk() {
      return CompletableFuture.supplyAsync(
          () -> {
            try {
              return input.readNBytes(CHUNK_BYTES);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          },
          executor);
    }

    @Override
    public void close() {
      try {
        input.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
