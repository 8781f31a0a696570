package app.dunhollow.db.server.fleet;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.server.proto.GroupQuery;
import app.dunhollow.db.server.proto.GroupRequest;
import app.dunhollow.db.server.proto.GroupSort;
import app.dunhollow.db.server.proto.ListPosition;
import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Merges the hosts' sorted lists into one page. The copies of a group can differ, so each round
 * takes the range of positions that all lists cover, asks for all copies of the groups in it, and
 * keeps those whose combined position lies in that range.
 */
public final class GroupListing {
  public static final int MAX_PAGE_SIZE = 10_000;

  /** A host is asked for twice the page, so that one round nearly always fills it. */
  public static final int MAX_QUERY_LIMIT = 2 * MAX_PAGE_SIZE;

  /** A request is the first message of its stream, which may have 512 KiB. */
  private static final int MAX_IDS_PER_CALL = 4_096;

  public static final Comparator<ListPosition> POSITION_ORDER =
      Comparator.comparingLong(ListPosition::getSortKey)
          .thenComparing(ListPosition::getGroupId, Bytes.ORDER);

  /**
   * One page of groups.
   *
   * @param next the position after which the next page starts; null on the last page
   * @param problems why groups may be missing
   */
  public record Page(
      List<GroupReport> groups, @Nullable ListPosition next, List<String> problems) {}

  private final GroupCalls calls;
  private final GroupSort sort;
  private final NavigableMap<ListPosition, GroupReport> reports = new TreeMap<>(POSITION_ORDER);
  private final Set<String> problems = new LinkedHashSet<>();
  private final Set<GroupId> listedGroupIds = new LinkedHashSet<>();

  /** Those that have answered every call so far. */
  private List<FleetHost> hosts;

  GroupListing(GroupCalls calls, List<FleetHost> hosts, GroupSort sort) {
    this.calls = calls;
    this.hosts = hosts;
    this.sort = sort;
  }

  Page readPage(int pageSize, @Nullable ListPosition after) {
    ListPosition end = after;
    do {
      end = readRange(2 * pageSize, end);
    } while (end != null && reports.size() <= pageSize);
    boolean more = reports.size() > pageSize;
    while (reports.size() > pageSize) {
      reports.pollLastEntry();
    }
    return new Page(
        List.copyOf(reports.values()), more ? reports.lastKey() : null, List.copyOf(problems));
  }

  /** Returns the end of the range, or null if no group follows it. */
  private @Nullable ListPosition readRange(int limit, @Nullable ListPosition after) {
    GroupQuery.Builder query = GroupQuery.newBuilder().setSort(sort).setLimit(limit);
    if (after != null) {
      query.setAfter(after);
    }
    List<HostAnswer> lists = callHosts(GroupRequest.newBuilder().setQuery(query).build());
    ListPosition end =
        lists.stream()
            .filter(answer -> answer.reply().getPositionsCount() == limit)
            .map(answer -> answer.reply().getPositions(limit - 1))
            .min(POSITION_ORDER)
            .orElse(null);
    List<ByteString> groupIds =
        lists.stream()
            .flatMap(answer -> answer.reply().getPositionsList().stream())
            .filter(position -> isInRange(position, after, end))
            .map(ListPosition::getGroupId)
            .distinct()
            .toList();
    for (int start = 0; start < groupIds.size(); start += MAX_IDS_PER_CALL) {
      addReports(
          groupIds.subList(start, Math.min(groupIds.size(), start + MAX_IDS_PER_CALL)), after, end);
    }
    return end;
  }

  private void addReports(
      List<ByteString> groupIds, @Nullable ListPosition after, @Nullable ListPosition end) {
    List<HostAnswer> descriptions =
        callHosts(GroupRequest.newBuilder().addAllGroupIds(groupIds).build());
    for (int index = 0; index < groupIds.size(); index++) {
      GroupReport report =
          GroupReport.combineAnswers(new GroupId(groupIds.get(index)), descriptions, index);
      if (!report.copies().isEmpty()) {
        ListPosition position =
            ListPosition.newBuilder()
                .setSortKey(report.computeSortKey(sort))
                .setGroupId(groupIds.get(index))
                .build();
        // A group that is being written can move from one round's range into the next.
        if (isInRange(position, after, end) && listedGroupIds.add(report.groupId())) {
          reports.put(position, report);
        }
      }
    }
  }

  private List<HostAnswer> callHosts(GroupRequest request) {
    List<HostAnswer> answers = calls.callHosts(hosts, request);
    GroupAdministration.checkAnyAnswered(answers);
    problems.addAll(GroupAdministration.listProblems(answers));
    hosts = answers.stream().filter(HostAnswer::isAnswered).map(HostAnswer::host).toList();
    return answers;
  }

  private static boolean isInRange(
      ListPosition position, @Nullable ListPosition after, @Nullable ListPosition end) {
    return (after == null || POSITION_ORDER.compare(position, after) > 0)
        && (end == null || POSITION_ORDER.compare(position, end) <= 0);
  }
}
