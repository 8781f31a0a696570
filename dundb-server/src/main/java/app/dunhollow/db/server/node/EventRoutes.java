package app.dunhollow.db.server.node;

import static app.dunhollow.db.server.node.ApiRequest.GROUP_PATH;
import static app.dunhollow.db.server.node.WorkerPools.Kind.QUERY;

import app.dunhollow.db.Group;
import app.dunhollow.db.Subscription;
import app.dunhollow.db.server.node.http.Response;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Routes that respond with server-sent events. */
final class EventRoutes {
  private EventRoutes() {}

  static void addRoutes(Router router) {
    router.addRoute("GET", GROUP_PATH + "/events", QUERY, EventRoutes::watchGroup);
    router.addRoute("POST", GROUP_PATH + "/live-query", QUERY, EventRoutes::watchQuery);
  }

  private static Response watchGroup(ApiRequest request) {
    Group group = request.getGroup();
    EventStream events = new EventStream(request.executor());
    ChangedTables changedTables = new ChangedTables();
    Subscription changes =
        group.watchChanges(
            change -> {
              if (changedTables.addNames(change.tables())) {
                events.offerEvent("tables", () -> Map.of("tables", changedTables.takeNames()));
              }
              if (change.membersChanged()) {
                events.offerEvent("members", () -> Map.of("members", group.getMembers()));
              }
              if (change.conflictsChanged()) {
                events.offerEvent("conflicts", () -> Map.of("conflicts", group.getConflicts()));
              }
            });
    request.runWhenFinished(changes::close);
    Subscription statuses =
        group.watchStatus(
            status -> events.offerEvent("status", () -> new NamedStatus(group.getName(), status)));
    request.runWhenFinished(statuses::close);
    return events.startResponse();
  }

  private static Response watchQuery(ApiRequest request) {
    EventStream events = new EventStream(request.executor());
    Subscription results =
        request
            .getGroup()
            .watchQuery(
                request.parseBody("sql", "params").toStatement(),
                result -> events.sendEvent("result", result),
                failure -> events.sendEvent("error", Responses.createErrorBody(failure, null)));
    request.runWhenFinished(results::close);
    return events.startResponse();
  }

  /** The tables that have changed since the last event was sent. */
  private static final class ChangedTables {
    private final Set<String> names = new TreeSet<>();

    /** Returns whether the set has become non-empty, and so needs an event. */
    synchronized boolean addNames(Set<String> newNames) {
      boolean wasEmpty = names.isEmpty();
      return names.addAll(newNames) && wasEmpty;
    }

    synchronized List<String> takeNames() {
      List<String> result = List.copyOf(names);
      names.clear();
      return result;
    }
  }
}
