package app.dunhollow.db.server.node;

import static app.dunhollow.db.server.node.ApiRequest.GROUP_PATH;
import static app.dunhollow.db.server.node.WorkerPools.Kind.QUERY;
import static app.dunhollow.db.server.node.WorkerPools.Kind.WRITE;

import app.dunhollow.db.Commit;
import app.dunhollow.db.Group;
import app.dunhollow.db.RowChange;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.server.node.http.Response;
import app.dunhollow.db.server.node.json.JsonObject;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;

/** Routes that read and write tables. */
final class SqlRoutes {

  private SqlRoutes() {}

  static void addRoutes(Router router) {
    router.addRoute("POST", GROUP_PATH + "/execute", WRITE, SqlRoutes::executeStatements);
    router.addRoute("POST", GROUP_PATH + "/query", QUERY, SqlRoutes::runQuery);
    router.addRoute("PUT", GROUP_PATH + "/schema", WRITE, SqlRoutes::ensureSchema);
    router.addRoute("GET", GROUP_PATH + "/schema", QUERY, SqlRoutes::getSchema);
    router.addRoute("GET", GROUP_PATH + "/tables", QUERY, SqlRoutes::listTables);
    router.addRoute("POST", GROUP_PATH + "/seed", WRITE, SqlRoutes::seedRows);
    router.addRoute("POST", GROUP_PATH + "/migrations", WRITE, SqlRoutes::runMigration);
    router.addRoute("GET", GROUP_PATH + "/migrations", QUERY, SqlRoutes::listMigrations);
    router.addRoute("POST", GROUP_PATH + "/last-change", QUERY, SqlRoutes::getLastChange);
    router.addRoute("GET", GROUP_PATH + "/conflicts", QUERY, SqlRoutes::listConflicts);
    router.addRoute(
        "DELETE", GROUP_PATH + "/conflicts/{conflict_id}", WRITE, SqlRoutes::dismissConflict);
  }

  private static Response executeStatements(ApiRequest request) {
    Group group = request.getGroup();
    JsonObject body = request.parseBody("statements", "idempotency_key");
    String idempotencyKey =
        body.hasField("idempotency_key") ? body.getString("idempotency_key") : null;
    return acknowledgeCommit(
        request,
        group.executeBatch(idempotencyKey, body.getStatements("statements"), request.finished()));
  }

  private static Response runQuery(ApiRequest request) {
    Group group = request.getGroup();
    SqlStatement query = request.parseBody("sql", "params").toStatement();
    return ResultStream.respondWithRows(
        group.openCursor(query, request.finished()), request.streamExecutor());
  }

  private static Response ensureSchema(ApiRequest request) {
    return acknowledgeCommit(
        request, request.getGroup().ensureSchema(request.parseBody("schema").getStrings("schema")));
  }

  private static Response getSchema(ApiRequest request) {
    return Responses.createOk(Map.of("schema", request.getGroup().getSchema()));
  }

  private static Response listTables(ApiRequest request) {
    return Responses.createOk(Map.of("tables", request.getGroup().getTableNames()));
  }

  private static Response seedRows(ApiRequest request) {
    return acknowledgeCommit(
        request,
        request.getGroup().seed(request.parseBody("statements").getStatements("statements")));
  }

  private static Response runMigration(ApiRequest request) {
    Group group = request.getGroup();
    JsonObject body = request.parseBody("name", "statements");
    return Responses.createOk(
        Map.of("applied", group.migrate(body.getString("name"), body.getStatements("statements"))));
  }

  private static Response listMigrations(ApiRequest request) {
    return Responses.createOk(Map.of("migrations", request.getGroup().getMigrationNames()));
  }

  private static Response acknowledgeCommit(ApiRequest request, Commit commit) {
    return ResultStream.respondWithCommit(commit, request.streamExecutor());
  }

  private static Response getLastChange(ApiRequest request) {
    JsonObject body = request.parseBody("table", "primary_key");
    Optional<RowChange> change =
        request
            .getGroup()
            .getLastChange(body.getString("table"), body.getValues("primary_key").toArray());
    return Responses.createOk(Collections.singletonMap("last_change", change.orElse(null)));
  }

  private static Response listConflicts(ApiRequest request) {
    return Responses.createOk(Map.of("conflicts", request.getGroup().getConflicts()));
  }

  private static Response dismissConflict(ApiRequest request) {
    request
        .getGroup()
        .dismissConflict(
            ApiRequest.parseUnsigned("conflict_id", request.getPathParameter("conflict_id")));
    return Response.ofNoContent();
  }
}
