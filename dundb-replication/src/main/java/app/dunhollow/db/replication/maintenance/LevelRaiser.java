package app.dunhollow.db.replication.maintenance;

import static java.util.stream.Collectors.toList;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.replication.FeatureLevelStatus;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.membership.DeviceLevels;
import app.dunhollow.db.replication.membership.InvitationClosures;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.progress.DeviceSightings;
import app.dunhollow.db.replication.proto.LevelQuery;
import app.dunhollow.db.replication.proto.LevelReport;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.session.SyncComponent;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * On a device: raises the group's feature level once no host and no device in use is outdated. It
 * sets no timer while it waits for an upgrade. See docs/releases.md.
 */
public final class LevelRaiser implements SyncComponent {
  /** An outdated device that nobody has seen for this long no longer keeps the level down. */
  public static final int MAX_UNSEEN_DAYS = 90;

  /** The peers are asked about a device from this absence on, so that sightings spread in time. */
  private static final int MIN_QUERIED_UNSEEN_DAYS = 7;

  private static final long REVIEW_INTERVAL_MILLIS = TimeUnit.DAYS.toMillis(1);

  /** Each device waits this long per device before it, so that few write the same record. */
  private static final long DELAY_MILLIS_PER_DEVICE = 250;

  /** The state of the latest query on one session. */
  private static final class Exchange {
    @Nullable List<ByteString> readyHosts;
    int unansweredCount;
  }

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private final DeviceSightings sightings;
  private final Map<SyncSession, Exchange> exchanges = new LinkedHashMap<>(0);
  private long membershipVersion;
  private boolean needsRepetition;
  private boolean needsAnnouncement;

  /** Two clones with different features would otherwise overwrite each other without end. */
  private boolean hasAnnounced;

  /** Without this device, whose record may be out of date. */
  private List<MachineId> outdatedDevices = List.of();

  /** The result of the latest review: whether all of {@link #outdatedDevices} are absent. */
  private boolean devicesReady;

  private long reviewWallMillis = Long.MIN_VALUE / 2;
  private long raiseMillis = Long.MAX_VALUE;

  public LevelRaiser(
      ReplicaState state, EventLoop loop, SyncSessionTable sessions, DeviceSightings sightings) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
    this.sightings = sightings;
  }

  public FeatureLevelStatus getStatus() {
    if (!state.canSync()) {
      return state.hasFounding()
          ? new FeatureLevelStatus(
              state.getMembership().getFeatureLevel(),
              List.of(),
              List.of(),
              state.getMembership().getFounding().storesLocalDateTimesAsText())
          : FeatureLevelStatus.INITIAL;
    }
    readMembership();
    DeviceLevels levels = new DeviceLevels(state.getMembership());
    List<MachineId> devices = outdatedDevices;
    if (levels.isOutdated(state.getMachine().features())) {
      devices = new ArrayList<>(devices);
      devices.add(state.getSelf());
    }
    List<MachineId> hosts = new ArrayList<>(0);
    for (Endpoint host : state.getMembership().getHosts()) {
      if (isKnownOutdated(host.id(), levels)) {
        hosts.add(host.id());
      }
    }
    return new FeatureLevelStatus(
        state.getMembership().getFeatureLevel(),
        devices,
        hosts,
        state.getMembership().getFounding().storesLocalDateTimesAsText());
  }

  /** Appends the records that are due. None is without a peer, so a group opens on a full disk. */
  public void appendDueRecords() {
    if (!state.canSync()) {
      return;
    }
    readMembership();
    if (needsAnnouncement
        && !state.hasSwitchedKey()
        && sessions.stream().anyMatch(SyncSession::isUsable)) {
      hasAnnounced = true;
      state.appendControl(
          new DeviceLevels(state.getMembership())
              .createAnnouncement(state.getSelf(), state.getMachine().features()));
    }
    boolean due =
        (needsRepetition || canRaise())
            && canWriteRecord()
            && sessions.stream().anyMatch(LevelRaiser::isSynchronized);
    if (!due) {
      raiseMillis = Long.MAX_VALUE;
      return;
    }
    if (raiseMillis == Long.MAX_VALUE) {
      long index =
          state.getMembership().getDevices().stream()
              .filter(device -> device.id().compareTo(state.getSelf()) < 0)
              .count();
      raiseMillis = loop.getNowMillis() + index * DELAY_MILLIS_PER_DEVICE;
    }
    if (loop.pollDeadline(raiseMillis)) {
      appendRecord(FeatureSet.LATEST_LEVEL);
    }
  }

  /**
   * Raises the level now if no machine keeps it down. That includes a group whose founder is alone,
   * which otherwise stays open to the previous release, or waits for its hosts' report.
   */
  public void raiseIfPossible() {
    if (LevelReporter.canRise(state)) {
      readMembership();
      reviewDevices();
      if ((canRaise() || isSoleFounder() || isNewGroupWithoutOutdatedMachine())
          && canWriteRecord()) {
        appendRecord(FeatureSet.LATEST_LEVEL);
      }
    }
  }

  /** Raises the level to at least {@code level}, whatever the other machines support. */
  public void requireLevel(int level) {
    new MembershipEditor(state.getMembership(), state.getSelf())
        .checkAdmin("Requiring a feature level");
    int maxLevel =
        Math.max(
            state.getMachine().features().getAllowedLevel(),
            state.getMembership().getFeatureLevel());
    if (level < FeatureSet.BASE_LEVEL || level > maxLevel) {
      throw new InvalidRequestException(
          "The feature level is "
              + level
              + ", expected "
              + FeatureSet.BASE_LEVEL
              + " to "
              + maxLevel
              + ", the highest that this device allows");
    }
    if (level > state.getMembership().getFeatureLevel()) {
      appendRecord(level);
    }
  }

  @Override
  public void handleMessage(SyncSession session, SyncMessage message) {
    Exchange exchange = message.hasLevelReport() ? exchanges.get(session) : null;
    if (exchange == null) {
      return;
    }
    LevelReport report = message.getLevelReport();
    exchange.unansweredCount = Math.max(0, exchange.unansweredCount - 1);
    exchange.readyHosts = session.isPeerHost() ? report.getReadyHostsList() : null;
    for (MachineId device : outdatedDevices) {
      Integer ageDays = report.getUnseenDaysMap().get(LevelReporter.toPrefix(device));
      if (ageDays != null) {
        sightings.recordSighting(device, Integer.toUnsignedLong(ageDays));
      }
    }
    reviewDevices();
  }

  /** Queries once a day, and each new session as soon as the devices alone would allow a raise. */
  @Override
  public void finishPass() {
    if (!LevelReporter.canRise(state)) {
      exchanges.clear();
      return;
    }
    readMembership();
    exchanges.keySet().removeIf(session -> session.getChannel().isClosed());
    boolean reviewDue = isReviewDue() && sessions.stream().anyMatch(LevelRaiser::isSynchronized);
    if (reviewDue) {
      reviewWallMillis = getWallMillis();
      reviewDevices();
    }
    if (reviewDue || (devicesReady && allowsRaise())) {
      for (SyncSession session : sessions) {
        if (reviewDue || !exchanges.containsKey(session)) {
          sendQuery(session);
        }
      }
    }
  }

  private void sendQuery(SyncSession session) {
    if (!canQuery(session)) {
      return;
    }
    List<Long> prefixes =
        outdatedDevices.stream()
            .filter(device -> sightings.countUnseenDays(device) >= MIN_QUERIED_UNSEEN_DAYS)
            .map(LevelReporter::toPrefix)
            .collect(toList());
    if (session.isPeerHost() || !prefixes.isEmpty()) {
      exchanges.computeIfAbsent(session, unused -> new Exchange()).unansweredCount++;
      session
          .getChannel()
          .sendMessage(
              SyncMessage.newBuilder()
                  .setLevelQuery(LevelQuery.newBuilder().addAllDevices(prefixes)));
    }
  }

  private void readMembership() {
    if (membershipVersion != state.getMembershipVersion()) {
      membershipVersion = state.getMembershipVersion();
      DeviceLevels levels = new DeviceLevels(state.getMembership());
      needsRepetition = levels.needsRepetition();
      needsAnnouncement =
          !hasAnnounced && levels.needsAnnouncement(state.getSelf(), state.getMachine().features());
      List<MachineId> devices = levels.listOutdatedDevices();
      devices.remove(state.getSelf());
      // The first review of a group, and the review of a new device, must not wait for a day.
      if (devices.isEmpty() || !devices.equals(outdatedDevices)) {
        outdatedDevices = devices;
        devicesReady = false;
        if (LevelReporter.canRise(state)) {
          reviewDevices();
        }
      }
    }
  }

  private void reviewDevices() {
    outdatedDevices.forEach(sightings::reviewDevice);
    devicesReady =
        outdatedDevices.stream()
            .allMatch(device -> sightings.countUnseenDays(device) >= MAX_UNSEEN_DAYS);
  }

  private boolean canRaise() {
    if (!devicesReady || !LevelReporter.canRise(state) || !allowsRaise() || !areHostsReady()) {
      return false;
    }
    // A sighting since the latest review, by this device or a peer, must not be missed.
    reviewDevices();
    return devicesReady
        && (outdatedDevices.isEmpty()
            || sessions.stream().filter(LevelRaiser::canQuery).allMatch(this::hasCurrentReport));
  }

  /** An app's first start must work offline, where no host can report its release. */
  private boolean isSoleFounder() {
    Membership membership = state.getMembership();
    return allowsRaise()
        && membership.getDevices().size() == 1
        && new InvitationClosures(membership).listOpenInvitations().isEmpty()
        && getStatus().outdatedHosts().isEmpty();
  }

  /** A joiner can be stopped before the first raise reaches it, and start again offline. */
  private boolean isNewGroupWithoutOutdatedMachine() {
    DeviceLevels levels = new DeviceLevels(state.getMembership());
    return allowsRaise()
        && levels.isFoundedByLatestRelease()
        && state.getMembership().getDevices().size() > 1
        && outdatedDevices.stream().allMatch(levels::isFounderWithoutFeatures)
        && getStatus().outdatedHosts().isEmpty();
  }

  private boolean hasCurrentReport(SyncSession session) {
    Exchange exchange = exchanges.get(session);
    return exchange != null && exchange.unansweredCount == 0 && !isReviewDue();
  }

  private boolean isReviewDue() {
    return Math.abs(getWallMillis() - reviewWallMillis) >= REVIEW_INTERVAL_MILLIS;
  }

  private long getWallMillis() {
    return state.getMachine().environment().clock().getWallMillis();
  }

  /** A host's report counts only with its log, which may admit an outdated device. */
  private boolean areHostsReady() {
    Set<ByteString> hostIds = new HashSet<>();
    state.getMembership().getHosts().forEach(host -> hostIds.add(host.id().bytes()));
    return hostIds.isEmpty()
        || exchanges.entrySet().stream()
            .anyMatch(
                entry -> {
                  List<ByteString> readyHosts = entry.getValue().readyHosts;
                  return isSynchronized(entry.getKey())
                      && readyHosts != null
                      && readyHosts.containsAll(hostIds);
                });
  }

  private boolean isKnownOutdated(MachineId host, DeviceLevels levels) {
    for (SyncSession session : sessions) {
      if (session.getPeer().equals(host) && isSynchronized(session)) {
        return levels.isOutdated(session.getChannel().getPeerFeatures());
      }
    }
    for (Exchange exchange : exchanges.values()) {
      if (exchange.readyHosts != null && !exchange.readyHosts.contains(host.bytes())) {
        return true;
      }
    }
    return false;
  }

  private boolean allowsRaise() {
    return state.getMachine().features().getAllowedLevel() >= FeatureSet.LATEST_LEVEL;
  }

  private boolean canWriteRecord() {
    Membership membership = state.getMembership();
    return membership.isWriter(state.getSelf())
        && !membership.isUnconfirmed(state.getSelf())
        && !membership.isDeleted()
        && !membership.hasUnknownRecord()
        && !state.hasSwitchedKey();
  }

  private void appendRecord(int level) {
    raiseMillis = Long.MAX_VALUE;
    state.appendControl(
        new MembershipEditor(state.getMembership(), state.getSelf()).createLevelRecord(level));
  }

  private static boolean canQuery(SyncSession session) {
    return session.isActive()
        && session.isUsable()
        && session.getChannel().hasFeature(Feature.READS_LEVEL_2);
  }

  private static boolean isSynchronized(SyncSession session) {
    return session.isSource() && session.isUsable() && session.isCaughtUp();
  }
}
