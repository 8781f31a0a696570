package app.dunhollow.db.replication.maintenance;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.membership.DeviceLevels;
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
import org.jspecify.annotations.Nullable;

/** Notes which outdated devices connect, and answers the queries of a {@link LevelRaiser}. */
public final class LevelReporter implements SyncComponent {
  private final ReplicaState state;
  private final SyncSessionTable sessions;
  private final DeviceSightings sightings;
  private final @Nullable HostPolicy hostPolicy;

  /** On a host: the latest {@code ready_hosts} of each session that has queried. */
  private final Map<SyncSession, List<ByteString>> reportedHosts = new LinkedHashMap<>(0);

  /** The sessions whose devices have been recorded on {@link #sightingDay}; some have ended. */
  private final Set<SyncSession> sightedSessions = new HashSet<>(0);

  private long sightingDay;

  /** {@code hostPolicy} is null on a device. */
  public LevelReporter(
      ReplicaState state,
      SyncSessionTable sessions,
      DeviceSightings sightings,
      @Nullable HostPolicy hostPolicy) {
    this.state = state;
    this.sessions = sessions;
    this.sightings = sightings;
    this.hostPolicy = hostPolicy;
  }

  /** Returns the form in which a query names {@code device}. */
  static long toPrefix(MachineId device) {
    return device.bytes().asReadOnlyByteBuffer().getLong();
  }

  /** Returns whether the group has a level left to which this machine could follow it. */
  static boolean canRise(ReplicaState state) {
    return state.canSync()
        && state.getMembership().getFeatureLevel()
            < state.getMachine().features().getReadableLevel();
  }

  @Override
  public void handleMessage(SyncSession session, SyncMessage message) {
    if (message.hasLevelQuery()) {
      sendReport(session, describeSightings(message.getLevelQuery()));
    }
  }

  @Override
  public void finishPass() {
    if (!canRise(state)) {
      reportedHosts.clear();
      return;
    }
    long day = sightings.getPresentDay();
    if (day != sightingDay || sightedSessions.size() > 2 * sessions.size()) {
      sightingDay = day;
      sightedSessions.clear();
    }
    for (SyncSession session : sessions) {
      if (!sightedSessions.contains(session)
          && !session.isPeerHost()
          && session.isUsable()
          && !allowsLatestLevel(session.getChannel().getPeerFeatures())) {
        sightings.recordSighting(session.getPeer(), 0);
        sightedSessions.add(session);
      }
    }
    reportedHosts.keySet().removeIf(session -> session.getChannel().isClosed());
    if (!reportedHosts.isEmpty()) {
      List<ByteString> readyHosts = listReadyHosts();
      for (SyncSession session : List.copyOf(reportedHosts.keySet())) {
        if (!readyHosts.equals(reportedHosts.get(session))) {
          sendReport(session, LevelReport.newBuilder());
        }
      }
    }
  }

  @Override
  public boolean needsEngine() {
    return reportedHosts.values().stream()
        .anyMatch(readyHosts -> readyHosts.size() < state.getMembership().getHosts().size());
  }

  private LevelReport.Builder describeSightings(LevelQuery query) {
    Set<Long> prefixes = new HashSet<>(query.getDevicesList());
    LevelReport.Builder report = LevelReport.newBuilder();
    for (MachineId device : new DeviceLevels(state.getMembership()).listOutdatedDevices()) {
      sightings.reviewDevice(device);
      // Most devices meet only a host, so a host's silence counts only for as long as it has
      // counted.
      Long ageDays =
          state.isHost()
              ? Long.valueOf(sightings.countUnseenDays(device))
              : sightings.findSightingAgeDays(device);
      if (ageDays != null && prefixes.contains(toPrefix(device))) {
        report.putUnseenDays(toPrefix(device), (int) Math.min(ageDays, Integer.MAX_VALUE));
      }
    }
    return report;
  }

  private void sendReport(SyncSession session, LevelReport.Builder report) {
    if (state.isHost()) {
      List<ByteString> readyHosts = listReadyHosts();
      reportedHosts.put(session, readyHosts);
      report.addAllReadyHosts(readyHosts);
    }
    session.getChannel().sendMessage(SyncMessage.newBuilder().setLevelReport(report));
  }

  private List<ByteString> listReadyHosts() {
    List<ByteString> ids = new ArrayList<>();
    for (Endpoint host : state.getMembership().getHosts()) {
      FeatureSet features =
          hostPolicy == null || host.id().equals(state.getSelf())
              ? state.getMachine().features()
              : hostPolicy.getSharedFeatures(host.id());
      if (allowsLatestLevel(features)) {
        ids.add(host.id().bytes());
      }
    }
    return ids;
  }

  private static boolean allowsLatestLevel(FeatureSet features) {
    return features.getAllowedLevel() >= FeatureSet.LATEST_LEVEL;
  }
}
