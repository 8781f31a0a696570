package app.dunhollow.db.server.node;

import static app.dunhollow.db.server.node.ApiRequest.GROUP_PATH;
import static app.dunhollow.db.server.node.WorkerPools.Kind.QUERY;
import static app.dunhollow.db.server.node.WorkerPools.Kind.WRITE;

import app.dunhollow.db.Group;
import app.dunhollow.db.core.files.Directories;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.server.node.http.Response;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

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
    String attachments = request.getQueryParameter("attachments");
    if (attachments != null && !attachments.matches("true|false")) {
      throw new InvalidRequestException("Parameter attachments is invalid, expected true or false");
    }
    try (TemporaryDatabase database = TemporaryDatabase.create()) {
      request.getGroup().exportDatabase(database.getFile(), !"false".equals(attachments));
      long byteCount = Files.size(database.getFile());
      // The open file stays readable after its deletion.
      return Response.ofStream(
          HttpResponseStatus.OK,
          "application/vnd.sqlite3",
          new InputBodyStream(
              Files.newInputStream(database.getFile()), CHUNK_BYTES, request.executor()),
          byteCount);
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
}
