package app.dunhollow.db.server.node;

import static app.dunhollow.db.server.node.ApiRequest.GROUP_PATH;
import static app.dunhollow.db.server.node.WorkerPools.Kind.QUERY;

import app.dunhollow.db.ChangeEvent;
import app.dunhollow.db.Group;
import app.dunhollow.db.Row;
import app.dunhollow.db.Subscription;
import app.dunhollow.db.server.node.http.Response;
import java.util.Map;
import java.util.Set;

/** Routes that respond with server-sent events. */
final class EventRoutes {
  record TablesEvent(Set<String> tables, Map<String, Set<Row>> primaryKeys) {}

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
              if (!change.tables().isEmpty() && changedTables.addChange(change)) {
                events.offerEvent("tables", changedTables::takeData);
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
    return startResponse(request, group, events);
  }

  private static Response watchQuery(ApiRequest request) {
    Group group = request.getGroup();
    EventStream events = new EventStream(request.executor());
    Subscription results =
        group.watchQuery(
            request.parseBody("sql", "params").toStatement(),
            result -> events.sendEvent("result", result),
            failure -> events.sendEvent("error", Responses.createErrorBody(failure, null)));
    request.runWhenFinished(results::close);
    return startResponse(request, group, events);
  }

  private static Response startResponse(ApiRequest request, Group group, EventStream events) {
    request.runWhenFinished(group.watchClose(events::close)::close);
    return events.startResponse();
  }

  /** The tables that have changed since the last event was sent. */
  private static final class ChangedTables {
    private static final ChangeEvent NO_CHANGE = new ChangeEvent(Set.of(), false, false, false);

    private ChangeEvent unsent = NO_CHANGE;

    /** Returns whether {@code change} is the first unsent one, and so needs an event. */
    synchronized boolean addChange(ChangeEvent change) {
      boolean wasEmpty = unsent.tables().isEmpty();
      unsent = unsent.mergeWith(change);
      return wasEmpty;
    }

    synchronized TablesEvent takeData() {
      TablesEvent data = new TablesEvent(unsent.tables(), unsent.primaryKeys());
      unsent = NO_CHANGE;
      return data;
    }
  }
}
