package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.replication.HostEpoch;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.fleet.GroupHosting;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.proto.AttachmentSweep;
import app.dunhollow.db.replication.proto.Refusal;
import app.dunhollow.db.replication.watch.WatchServer;
import app.dunhollow.db.server.attachment.AttachmentService;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a host knows about its fleet: the host list, which groups the operator has authorized, and
 * which groups can differ from their copies on other hosts. Thread-safe.
 */
final class FleetPolicy implements HostPolicy, AdmissionController.FleetState {

  /** For this long after a host has returned, its differences count as those of its outage. */
  private static final long OUTAGE_MEMORY_MILLIS = 120_000;

  /** Shorter than the time after which a device leaves an upstream that confirms nothing. */
  static final long MAX_REVALIDATION_MILLIS = 1_200;

  private volatile HostList hostList;

  private final Environment environment;
  private final PauseDetector pauseDetector;
  private final FleetClock fleetClock;
  private volatile HostEpoch epoch;
  private volatile boolean overloaded;
  private volatile long revalidationEndMillis = Long.MIN_VALUE;

  /** The hosts whose latest poll failed. */
  private final Set<MachineId> unreachableHosts = ConcurrentHashMap.newKeySet();

  private final Map<MachineId, Long> returnMillis = new ConcurrentHashMap<>();
  private final Set<MachineId> reachedHosts = ConcurrentHashMap.newKeySet();

  /** The hosts whose summaries have all arrived since their last outage and the latest list. */
  private final Set<MachineId> comparedHosts = ConcurrentHashMap.newKeySet();

  /** See {@link #expectComparison}. */
  private final Set<MachineId> comparingHosts = ConcurrentHashMap.newKeySet();

  /** The groups whose latest sync has not reached all of their hosts. */
  private final Set<GroupId> unsynchronizedGroups = ConcurrentHashMap.newKeySet();

  /** The number of each group's tasks in the {@link RepairQueue}. */
  private final Map<GroupId, Integer> repairTaskCounts = new ConcurrentHashMap<>();

  private final AtomicInteger backgroundRepairCount = new AtomicInteger();
  private final FeatureSet ownFeatures;
  private final OrderTable orders = new OrderTable();
  private final QuotaRefusals quotaRefusals;
  private volatile @Nullable WatchServer watchServer;
  private volatile BiConsumer<GroupId, MachineId> entryListener = (groupId, peer) -> {};
  private volatile Consumer<MachineId> suspicionListener = peer -> {};
  private volatile BooleanSupplier hasManyGroups = () -> false;
  private volatile Optional<AttachmentService> attachments = Optional.empty();

  /** What each host announced in its latest answer to a poll. */
  private final Map<MachineId, FeatureSet> hostFeatures = new ConcurrentHashMap<>();

  FleetPolicy(HostList hostList, Environment environment, FeatureSet ownFeatures) {
    this.ownFeatures = ownFeatures;
    this.hostList = hostList;
    this.environment = environment;
    epoch = new HostEpoch(environment.random().nextLong());
    quotaRefusals = new QuotaRefusals(environment.clock());
    fleetClock = new FleetClock(environment.clock());
    pauseDetector = new PauseDetector(environment, this::beginEpoch);
  }

  void setStorage(HostStorage storage) {
    hasManyGroups = storage::hasManyGroups;
  }

  @Override
  public boolean hasManyGroups() {
    return hasManyGroups.getAsBoolean();
  }

  void setWatchServer(WatchServer server) {
    watchServer = server;
  }

  @Override
  public Cancellable requestSessions(GroupId groupId, Set<MachineId> devices) {
    WatchServer server = watchServer;
    return server == null ? () -> {} : server.requestSessions(groupId, devices);
  }

  void setEntryListener(BiConsumer<GroupId, MachineId> listener) {
    entryListener = listener;
  }

  @Override
  public void recordEntries(GroupId groupId, MachineId peer) {
    entryListener.accept(groupId, peer);
  }

  void setSuspicionListener(Consumer<MachineId> listener) {
    suspicionListener = listener;
  }

  @Override
  public void recordSuspicion(MachineId peer) {
    suspicionListener.accept(peer);
  }

  void setAttachments(AttachmentService service) {
    attachments = Optional.of(service);
  }

  Optional<AttachmentService> getAttachments() {
    return attachments;
  }

  @Override
  public long countAttachmentBytes(GroupId groupId) {
    return attachments.map(service -> service.countQuotaBytes(groupId)).orElse(0L);
  }

  @Override
  public boolean hasSweptAttachments(GroupId groupId, AttachmentSweep sweep) {
    return attachments.map(service -> service.hasApplied(groupId, sweep)).orElse(true);
  }

  void startPauseDetection() {
    pauseDetector.checkPeriodically();
  }

  /** What was known about the other hosts before a pause is void, as after a restart. */
  private void beginEpoch() {
    revalidationEndMillis = environment.clock().getMonotonicMillis() + MAX_REVALIDATION_MILLIS;
    fleetClock.discardTimes();
    unreachableHosts.clear();
    reachedHosts.clear();
    comparingHosts.clear();
    comparedHosts.clear();
    epoch = new HostEpoch(environment.random().nextLong());
  }

  /**
   * Returns whether this host has just been paused, and is still comparing its groups with the
   * other hosts. Meanwhile it should not touch a group, which would have to close its streams.
   */
  @Override
  public boolean isRevalidating() {
    pauseDetector.checkClock();
    if (environment.clock().getMonotonicMillis() >= revalidationEndMillis) {
      return false;
    }
    int peerCount = hostList.getHostCount() - 1;
    return comparedHosts.size() + unreachableHosts.size() < peerCount
        || reachedHosts.size() + unreachableHosts.size() < peerCount;
  }

  @Override
  public boolean isOverloaded() {
    return overloaded;
  }

  @Override
  public boolean isLagging() {
    return repairTaskCounts.size() >= HostStorage.MANY_GROUP_COUNT;
  }

  void recordHostsUnderLoad(int hostCount) {
    overloaded =
        hostCount > 0 && 2 * hostCount > hostList.getHostCount() - 1 - unreachableHosts.size();
  }

  void setHostList(HostList newList) {
    comparedHosts.clear();
    HostList previousList = hostList;
    epoch.discardSummaries(
        groupId -> previousList.selectHosts(groupId).equals(newList.selectHosts(groupId)));
    hostList = newList;
    fleetClock.retainHosts(newList);
  }

  boolean isOwner(MachineId host, GroupId groupId) {
    return hostList.selectHostIds(groupId).contains(host);
  }

  void markUnreachable(MachineId host) {
    comparedHosts.remove(host);
    comparingHosts.remove(host);
    unreachableHosts.add(host);
  }

  /**
   * Returns whether {@code host} has just returned, while this one kept running and formed the
   * majority of the group with its third owner. That host then holds no replicated write that this
   * one lacks.
   */
  boolean hasKeptMajority(GroupId groupId, MachineId host) {
    List<MachineId> absentOwners = new ArrayList<>(hostList.selectHostIds(groupId));
    int ownerCount = absentOwners.size();
    absentOwners.removeIf(owner -> !hasRecentOutage(owner));
    return getEpoch().hasEverSummarized(host)
        && ownerCount > 2
        && absentOwners.equals(List.of(host));
  }

  private boolean hasRecentOutage(MachineId host) {
    return isUnreachable(host)
        || returnMillis.getOrDefault(host, Long.MIN_VALUE)
            > environment.clock().getMonotonicMillis() - OUTAGE_MEMORY_MILLIS;
  }

  void markReachable(MachineId host) {
    if (getEpoch().hasEverSummarized(host)) {
      returnMillis.put(host, environment.clock().getMonotonicMillis());
    }
    reachedHosts.add(host);
    unreachableHosts.remove(host);
  }

  FeatureSet getOwnFeatures() {
    return ownFeatures;
  }

  void recordFeatures(MachineId host, FeatureSet features) {
    hostFeatures.put(host, features);
  }

  OrderTable getOrders() {
    return orders;
  }

  QuotaRefusals getQuotaRefusals() {
    return quotaRefusals;
  }

  /** Returns why the operator's orders deny {@code peer} the group, or null. */
  @Nullable Refusal findRefusal(GroupId groupId, MachineId peer) {
    Refusal refusal = orders.findRefusal(groupId);
    // Hosts keep a blocked group replicated.
    return refusal != null && (orders.isDeleted(groupId) || !orders.isFormerHost(peer))
        ? refusal
        : null;
  }

  FleetClock getFleetClock() {
    return fleetClock;
  }

  void markCompared(MachineId host) {
    comparedHosts.add(host);
  }

  /**
   * Lets the reachable {@code host} count as compared while that comparison runs, so that the
   * groups in use open no sessions to find their differences. An append finds them too.
   */
  void expectComparison(MachineId host) {
    comparingHosts.add(host);
  }

  boolean isCompared(MachineId host) {
    pauseDetector.checkClock();
    return comparedHosts.contains(host) || comparingHosts.contains(host);
  }

  int countComparedHosts() {
    pauseDetector.checkClock();
    return comparedHosts.size();
  }

  /** Such a task counts as a repair, but does not keep its group from being served as usual. */
  void countBackgroundRepair(int change) {
    backgroundRepairCount.addAndGet(change);
  }

  void addRepairTask(GroupId groupId) {
    repairTaskCounts.merge(groupId, 1, Integer::sum);
  }

  void removeRepairTask(GroupId groupId) {
    repairTaskCounts.computeIfPresent(groupId, (id, count) -> count == 1 ? null : count - 1);
  }

  int getPendingGroupCount() {
    return repairTaskCounts.size() + backgroundRepairCount.get();
  }

  void removeGroupState(GroupId groupId) {
    unsynchronizedGroups.remove(groupId);
    epoch.markErased(groupId);
  }

  @Override
  public boolean acceptsGroup(Founding founding) {
    GroupHosting hosting = founding.getHosting();
    return hosting != null
        && hosting.isAuthorizedBy(hostList.getOperator())
        && !orders.isDeleted(founding.getGroupId());
  }

  @Override
  public HostList getHostList() {
    return hostList;
  }

  @Override
  public FeatureSet getSharedFeatures(MachineId host) {
    return hostFeatures.getOrDefault(host, FeatureSet.NONE).intersect(ownFeatures);
  }

  @Override
  public long getQuotaBytes(Founding founding) {
    GroupHosting hosting = founding.getHosting();
    return hosting == null ? 0 : hosting.getQuotaBytes();
  }

  @Override
  public long getOrderedQuotaBytes(GroupId groupId) {
    return orders.getSettings(groupId).orderedQuotaBytes();
  }

  @Override
  public void recordQuotaRefusal(GroupId groupId, boolean diskFull, String reason) {
    quotaRefusals.recordRefusal(groupId, diskFull, reason);
  }

  @Override
  public HostEpoch getEpoch() {
    pauseDetector.checkClock();
    return epoch;
  }

  @Override
  public boolean isSynchronized(GroupId groupId, List<Endpoint> otherHosts) {
    return otherHosts.stream().allMatch(host -> isCompared(host.id()))
        && (!isAwaitingRepair(groupId) || hasManyGroups())
        && !unsynchronizedGroups.contains(groupId);
  }

  @Override
  public void setSynchronized(GroupId groupId, boolean inSync) {
    if (inSync) {
      unsynchronizedGroups.remove(groupId);
    } else {
      unsynchronizedGroups.add(groupId);
    }
  }

  @Override
  public @Nullable Long findClockOffsetMillis() {
    return hostList.getHostCount() == 1 ? Long.valueOf(0) : fleetClock.findOffsetMillis();
  }

  @Override
  public boolean isAwaitingRepair(GroupId groupId) {
    return repairTaskCounts.containsKey(groupId);
  }

  @Override
  public boolean isUnreachable(MachineId host) {
    return unreachableHosts.contains(host);
  }

  @Override
  public boolean isResponding(MachineId host) {
    return hasReached(host) && !isUnreachable(host);
  }

  @Override
  public boolean hasReached(MachineId host) {
    return reachedHosts.contains(host);
  }
}
