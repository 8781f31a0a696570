package app.dunhollow.db.server.fleet;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.BusyException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.NotFoundException;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.server.proto.GroupAccess;
import app.dunhollow.db.server.proto.GroupRequest;
import app.dunhollow.db.server.proto.GroupSort;
import app.dunhollow.db.server.proto.ListPosition;
import app.dunhollow.db.server.proto.OrderContent;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The operator's view and control of the stored groups. Each method throws {@link BusyException} if
 * no host answers, and {@link NotFoundException} for a group that no host knows.
 */
public final class GroupAdministration {
  /** So many hosts must store an order, so that it survives the loss of a disk. */
  private static final int MIN_ORDER_COPY_COUNT = 2;

  /**
   * The state of a group after a call.
   *
   * @param complete whether the call needs no repetition: enough hosts have stored its order, and
   *     no running owner ignores it
   * @param problems the hosts that gave no complete answer
   */
  public record Result(GroupReport report, boolean complete, List<String> problems) {}

  private final Machine operator;
  private final HostList hostList;
  private final GroupCalls calls;

  /** {@code waitUntilDone} returns when its argument is complete. */
  public GroupAdministration(
      Machine operator, HostList hostList, Consumer<CompletableFuture<?>> waitUntilDone) {
    if (!operator.identity().getId().equals(hostList.getOperator())) {
      throw new InvalidRequestException(
          "The operator's key is "
              + operator.identity().getId()
              + ", but the host list is signed by "
              + hostList.getOperator());
    }
    this.operator = operator;
    this.hostList = hostList;
    calls = new GroupCalls(operator, waitUntilDone);
  }

  /** Runs {@code action} on real sockets, with the key and the host list of {@code directory}. */
  public static <T> T callFleet(
      FleetDirectory directory,
      @Nullable String proxyUri,
      Function<GroupAdministration, T> action) {
    HostList list = FleetFiles.readHostList(directory.getHostListFile());
    return directory.callAsOperator(
        proxyUri,
        machine -> action.apply(new GroupAdministration(machine, list, CompletableFuture::join)));
  }

  /** {@code after} is the {@code next} of the previous page with the same {@code sort}, or null. */
  public GroupListing.Page listGroups(GroupSort sort, int pageSize, @Nullable ListPosition after) {
    if (pageSize < 1 || pageSize > GroupListing.MAX_PAGE_SIZE) {
      throw new InvalidRequestException(
          "Page size is " + pageSize + ", expected 1 to " + GroupListing.MAX_PAGE_SIZE);
    }
    return new GroupListing(calls, hostList.getHosts(), sort).readPage(pageSize, after);
  }

  public Result showGroup(GroupId groupId) {
    List<HostAnswer> answers = calls.callHosts(hostList.getHosts(), createRequest(groupId).build());
    return new Result(requireGroup(groupId, answers), true, listProblems(answers));
  }

  /** Overrides the quota of the group's authorization, or returns to it with 0. */
  public Result setQuota(GroupId groupId, long quotaBytes) {
    if (quotaBytes < 0) {
      throw new InvalidRequestException("Quota is " + quotaBytes + " bytes, expected at least 0");
    }
    return sendOrder(groupId, OrderContent.newBuilder().setQuotaBytes(quotaBytes));
  }

  /** A deletion is final. */
  public Result setAccess(GroupId groupId, GroupAccess access) {
    return sendOrder(groupId, OrderContent.newBuilder().setAccess(access));
  }

  static void checkAnyAnswered(List<HostAnswer> answers) {
    if (answers.stream().noneMatch(HostAnswer::isAnswered)) {
      throw new BusyException(
          "No host has served the request. " + String.join(" ", listProblems(answers)));
    }
  }

  static List<String> listProblems(List<HostAnswer> answers) {
    return answers.stream()
        .map(HostAnswer::describeProblem)
        .filter(text -> !text.isEmpty())
        .toList();
  }

  private Result sendOrder(GroupId groupId, OrderContent.Builder content) {
    // A host that is down must not delay the order.
    GroupReport previous =
        requireGroup(
            groupId,
            calls.callHosts(
                hostList.getHosts(),
                createRequest(groupId).build(),
                answers ->
                    2 * countAnswered(answers) > answers.size()
                        && GroupReport.combineAnswers(groupId, answers, 0).isKnown()));
    if (previous.getSettings().isDeleted()
        && content.getAccess() != GroupAccess.GROUP_ACCESS_DELETED) {
      throw new InvalidRequestException("Group " + groupId + " is deleted, which is final");
    }
    // The clock also supersedes an earlier order that only unreachable hosts have.
    long version = operator.environment().clock().getWallMillis();
    for (GroupOrder order : previous.orders()) {
      version = Math.max(version, order.content().getVersion() + 1);
    }
    GroupOrder order =
        GroupOrder.sign(
            operator.identity(), content.setGroupId(groupId.bytes()).setVersion(version).build());
    List<HostAnswer> answers =
        calls.callHosts(
            hostList.getHosts(), createRequest(groupId).addOrders(order.signed()).build());
    checkAnyAnswered(answers);
    GroupReport report = GroupReport.combineAnswers(groupId, answers, 0);
    if (!report.orders().contains(order)) {
      throw new BusyException("A concurrent order for group " + groupId + " supersedes this one");
    }
    boolean complete =
        countAnswered(answers) >= Math.min(MIN_ORDER_COPY_COUNT, answers.size())
            && listOwnerAnswers(groupId, answers).stream()
                .allMatch(
                    answer ->
                        answer.isAnswered() || answer.outcome() == HostAnswer.Outcome.UNREACHABLE);
    return new Result(report, complete, listProblems(answers));
  }

  private GroupReport requireGroup(GroupId groupId, List<HostAnswer> answers) {
    GroupReport report = GroupReport.combineAnswers(groupId, answers, 0);
    if (!report.isKnown()) {
      checkAnyAnswered(listOwnerAnswers(groupId, answers));
      throw new NotFoundException(
          ("No host stores group " + groupId + ". " + String.join(" ", listProblems(answers)))
              .strip());
    }
    return report;
  }

  private List<HostAnswer> listOwnerAnswers(GroupId groupId, List<HostAnswer> answers) {
    List<MachineId> owners = hostList.selectHostIds(groupId);
    return answers.stream().filter(each -> owners.contains(each.host().endpoint().id())).toList();
  }

  private static long countAnswered(List<HostAnswer> answers) {
    return answers.stream().filter(HostAnswer::isAnswered).count();
  }

  private static GroupRequest.Builder createRequest(GroupId groupId) {
    return GroupRequest.newBuilder().addGroupIds(groupId.bytes());
  }
}
