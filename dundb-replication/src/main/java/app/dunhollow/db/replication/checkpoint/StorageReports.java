package app.dunhollow.db.replication.checkpoint;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.StorageStatus;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.replication.fleet.GroupHosting;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.Retention;
import app.dunhollow.db.replication.proto.CheckpointState;
import app.dunhollow.db.replication.proto.StorageQuery;
import app.dunhollow.db.replication.proto.StorageReport;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.quota.HostQuota;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tells a device what its hosts store of the group, and what they have erased. */
public final class StorageReports {
  /** A host answers without those of the other hosts that have not reported within this time. */
  private static final long HOST_TIMEOUT_MILLIS = 4_000;

  private static final long DEVICE_TIMEOUT_MILLIS = 6_000;

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private final HostQuota quota;
  private final CheckpointRules rules;
  private final Set<SyncSession> askedSessions = new HashSet<>(0);

  /**
   * On a host: the devices that await its report, and the reports of the other hosts since then.
   */
  private final Set<SyncSession> askingSessions = new LinkedHashSet<>(0);

  private final Map<MachineId, StorageReport> hostReports = new HashMap<>(0);

  private @Nullable CompletableFuture<StorageStatus> pendingStatus;
  private @Nullable StorageReport latestReport;
  private long deadlineMillis;

  StorageReports(
      ReplicaState state,
      EventLoop loop,
      SyncSessionTable sessions,
      HostQuota quota,
      CheckpointRules rules) {
    this.rules = rules;
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
    this.quota = quota;
  }

  /** On a device: completes after a host's report, or at once if no host is connected. */
  public CompletableFuture<StorageStatus> requestStatus() {
    if (pendingStatus == null) {
      pendingStatus = new CompletableFuture<>();
      deadlineMillis = loop.getNowMillis() + DEVICE_TIMEOUT_MILLIS;
      askedSessions.clear();
    }
    loop.execute(() -> {});
    return pendingStatus;
  }

  /** On a host: returns whether a device awaits a report. */
  boolean needsHosts() {
    return !askingSessions.isEmpty();
  }

  void handleQuery(SyncSession session) {
    if (!state.isHost() || !session.isTrusted()) {
      return;
    }
    if (session.isPeerHost()) {
      sendReport(session, describeOwnStorage());
      return;
    }
    if (askingSessions.isEmpty()) {
      deadlineMillis = loop.getNowMillis() + HOST_TIMEOUT_MILLIS;
      askedSessions.clear();
      hostReports.clear();
      loop.markTopologyChanged();
    }
    askingSessions.add(session);
  }

  void handleReport(SyncSession session, StorageReport report) {
    if (!askedSessions.contains(session)) {
      return;
    }
    if (state.isHost()) {
      hostReports.put(session.getPeer(), report);
      return;
    }
    latestReport = report;
    CheckpointState record = state.getCheckpoints().getRecord();
    CheckpointState.Builder updated = record.toBuilder();
    if (report.getErasedBeforeMillis() > record.getFilesErasedBeforeMillis()) {
      updated.setFilesErasedBeforeMillis(report.getErasedBeforeMillis());
    }
    // This device can have ended a purge with a later checkpoint, which the hosts still retain.
    if (report.getErasedBeforeMillis() < record.getPurgedBeforeMillis()
        && report.getCoveredPurges().equals(computePurgeDigest())) {
      updated.setPurgedBeforeMillis(report.getErasedBeforeMillis());
    }
    if (!updated.build().equals(record)) {
      state.getCheckpoints().saveRecord(updated);
    }
    completeStatus();
  }

  void finishPass() {
    if (pendingStatus == null && askingSessions.isEmpty()) {
      return;
    }
    for (SyncSession session : sessions) {
      if (session.isPeerHost()
          && session.isActive()
          && session.getChannel().hasFeature(Feature.CHECKPOINTS)
          && askedSessions.add(session)) {
        session
            .getChannel()
            .sendMessage(
                SyncMessage.newBuilder().setStorageQuery(StorageQuery.getDefaultInstance()));
      }
    }
    if (state.isHost()) {
      answerDevices();
    } else if (askedSessions.stream().noneMatch(SyncSession::isUsable)
        || loop.pollDeadline(deadlineMillis)) {
      completeStatus();
    }
  }

  /** Fails the pending request, because the state of the group is being discarded. */
  void abortRequest() {
    if (pendingStatus != null) {
      pendingStatus.cancel(false);
    }
  }

  private void completeStatus() {
    CompletableFuture<StorageStatus> status = pendingStatus;
    pendingStatus = null;
    if (status != null) {
      status.complete(getStatus());
    }
  }

  private StorageStatus getStatus() {
    CheckpointState record = state.getCheckpoints().getRecord();
    Membership membership = state.getMembership();
    boolean hosted = !membership.getHosts().isEmpty();
    boolean erased =
        hasEndedPurges(record)
            && (!hosted
                || (record.hasFilesErasedBeforeMillis()
                    && record.getFilesErasedBeforeMillis() >= record.getPurgedBeforeMillis()));
    GroupHosting hosting = membership.getHosting();
    StorageReport report = hosted ? latestReport : null;
    return new StorageStatus(
        report == null ? null : report.getHostedBytes(),
        report != null
            ? Long.valueOf(report.getQuotaBytes())
            : hosting == null ? null : Long.valueOf(hosting.getQuotaBytes()),
        new Retention(membership).getSeconds(),
        erased
            ? Math.min(
                record.getErasedBeforeMillis(),
                hosted ? record.getFilesErasedBeforeMillis() : Long.MAX_VALUE)
            : null);
  }

  /** A concurrent checkpoint can be later than a purge, and still hold its values. */
  private boolean hasEndedPurges(CheckpointState record) {
    return record.hasErasedBeforeMillis()
        && rules.findOpenPurge() == null
        && !(record.hasErasing() && record.getPurging());
  }

  private ByteString computePurgeDigest() {
    return new Retention(state.getMembership()).computePurgeDigest();
  }

  private void answerDevices() {
    StorageReport.Builder combined = describeOwnStorage().toBuilder();
    for (Endpoint host : state.getMembership().listOtherHosts(state.getSelf())) {
      StorageReport report = hostReports.get(host.id());
      if (report == null
          && sessions.getDefaultRoute().getUnreachableHostsList().contains(host.id().bytes())) {
        continue;
      }
      if (report == null && !loop.pollDeadline(deadlineMillis)) {
        return;
      }
      if (report == null || !report.getCoveredPurges().equals(combined.getCoveredPurges())) {
        combined.clearCoveredPurges();
      }
      if (report == null || !report.hasErasedBeforeMillis()) {
        combined.clearErasedBeforeMillis();
      } else if (report.getErasedBeforeMillis() < combined.getErasedBeforeMillis()) {
        combined.setErasedBeforeMillis(report.getErasedBeforeMillis());
      }
    }
    askingSessions.forEach(session -> sendReport(session, combined.build()));
    askingSessions.clear();
    loop.markTopologyChanged();
  }

  private StorageReport describeOwnStorage() {
    StorageReport.Builder report =
        StorageReport.newBuilder()
            .setHostedBytes(state.countLogBytes() + quota.countAttachmentBytes())
            .setQuotaBytes(quota.getQuotaBytes());
    CheckpointState record = state.getCheckpoints().getRecord();
    if (!quota.hasSweptAttachments()) {
      return report.build();
    }
    if (record.hasErasedBeforeMillis()
        && !state.getStore().hasChanges()
        && state.getStore().getFilesErasedAtMillis() > record.getErasedAtMillis()) {
      report.setErasedBeforeMillis(record.getErasedBeforeMillis());
    } else if (record.hasFilesErasedBeforeMillis()) {
      report.setErasedBeforeMillis(record.getFilesErasedBeforeMillis());
    }
    if (report.hasErasedBeforeMillis()
        && report.getErasedBeforeMillis() >= record.getPurgedBeforeMillis()
        && hasEndedPurges(record)) {
      report.setCoveredPurges(computePurgeDigest());
    }
    return report.build();
  }

  private static void sendReport(SyncSession session, StorageReport report) {
    session.getChannel().sendMessage(SyncMessage.newBuilder().setStorageReport(report));
  }
}
