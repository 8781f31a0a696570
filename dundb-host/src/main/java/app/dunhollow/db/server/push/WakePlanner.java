package app.dunhollow.db.server.push;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.runtime.SerialExecutor;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.proto.PushQuery;
import app.dunhollow.db.replication.proto.PushSubscription;
import app.dunhollow.db.replication.proto.PushWake;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the devices that have missed the entries that this host has received from a device, and
 * offers their tokens to the hosts that post them. Confined to the push executor, except where
 * noted. See journal/push.md.
 */
final class WakePlanner {
  /** The changes of a group within this time share one survey. */
  static final long WINDOW_MILLIS = 100;

  /** After a window, connected devices get this long to acknowledge its changes. */
  static final long SURVEY_DELAY_MILLIS = 250;

  /** The latest change of a window. {@code sender} is null unless one device has sent them all. */
  private record Change(long millis, @Nullable ByteString sender) {}

  /** A device has had no contact since the first of these changes. Its wake waits until due. */
  private record Deferral(long firstChangeMillis, long changeMillis, long dueMillis) {}

  /** The deferrals of one group, and the time of its next timer. */
  private static final class DeferredGroup {
    final Map<ByteString, Deferral> deferrals = new HashMap<>();
    long timerMillis = Long.MAX_VALUE;
  }

  private final Machine machine;
  private final HostPolicy policy;
  private final SerialExecutor executor;
  private final SubscriptionStore store;
  private final DeviceContacts contacts;
  private final PushOutbox outbox;
  private final HostCalls calls;
  private final Map<GroupId, DeferredGroup> deferredGroups = new HashMap<>();

  /** Guarded by this object's monitor. */
  private Map<GroupId, Change> window = new LinkedHashMap<>();

  WakePlanner(
      Machine machine,
      HostPolicy policy,
      SerialExecutor executor,
      SubscriptionStore store,
      DeviceContacts contacts,
      PushOutbox outbox) {
    this.machine = machine;
    this.policy = policy;
    this.executor = executor;
    this.store = store;
    this.contacts = contacts;
    this.outbox = outbox;
    calls = new HostCalls(machine, policy, executor);
  }

  /** Any thread. All else happens later and on other tasks, so that no commit waits for it. */
  synchronized void recordChange(GroupId groupId, MachineId sender) {
    if (window.isEmpty()) {
      executor.schedule(WINDOW_MILLIS, this::endWindow);
    }
    Change previous = window.get(groupId);
    boolean sameSender = previous == null || sender.bytes().equals(previous.sender());
    window.put(groupId, new Change(getNowMillis(), sameSender ? sender.bytes() : null));
  }

  private synchronized void endWindow() {
    Map<GroupId, Change> changes = window;
    window = new LinkedHashMap<>();
    executor.schedule(SURVEY_DELAY_MILLIS, () -> changes.forEach(this::surveyGroup));
  }

  /** Without {@code change}, only the group's deferrals are due. */
  private void surveyGroup(GroupId groupId, @Nullable Change change) {
    mergeSubscriptions(groupId, List.of(), own -> queryOwners(groupId, change, own));
  }

  /** The comparison also gives this host the subscriptions that it has missed or lost. */
  private void queryOwners(GroupId groupId, @Nullable Change change, List<PushSubscription> own) {
    GroupSurvey survey = new GroupSurvey();
    long queryMillis = getNowMillis();
    PushQuery query =
        PushQuery.newBuilder()
            .setGroupId(groupId.bytes())
            .setSubscriptionsHash(GroupSurvey.computeHash(own))
            .build();
    for (Endpoint owner : policy.getHostList().selectHosts(groupId)) {
      if (isSelf(owner)) {
        survey.addGap(contacts.getStartMillis());
      } else if (!calls.isAvailable(owner.id())) {
        survey.addGap(calls.recordMissingReport(owner.id()));
      } else {
        survey.pendingReportCount++;
        calls.sendQuery(
            owner,
            query,
            report -> {
              if (report == null) {
                survey.addGap(calls.recordMissingReport(owner.id()));
              } else {
                survey.addGap(queryMillis - report.getUptimeMillis());
                survey.otherSubscriptions.addAll(report.getSubscriptionsList());
                survey.addContacts(report.getContactsList(), queryMillis);
              }
              if (--survey.pendingReportCount == 0) {
                finishSurvey(groupId, change, own, survey);
              }
            });
      }
    }
    if (survey.pendingReportCount == 0) {
      finishSurvey(groupId, change, own, survey);
    }
  }

  private void finishSurvey(
      GroupId groupId, @Nullable Change change, List<PushSubscription> own, GroupSurvey survey) {
    if (survey.otherSubscriptions.isEmpty()) {
      planWakes(groupId, change, own, survey);
    } else {
      mergeSubscriptions(
          groupId,
          survey.otherSubscriptions,
          merged -> planWakes(groupId, change, merged.isEmpty() ? own : merged, survey));
    }
  }

  private void planWakes(
      GroupId groupId,
      @Nullable Change change,
      List<PushSubscription> subscriptions,
      GroupSurvey survey) {
    long nowMillis = getNowMillis();
    survey.addContacts(contacts.listContacts(subscriptions), nowMillis);
    Map<ByteString, Deferral> deferrals = takeDeferrals(groupId);
    for (PushSubscription subscription : subscriptions) {
      ByteString device = subscription.getDeviceId();
      Deferral known = deferrals.get(device);
      long changeMillis =
          Math.max(
              change == null || device.equals(change.sender()) ? Long.MIN_VALUE : change.millis(),
              known == null ? Long.MIN_VALUE : known.changeMillis());
      if (subscription.getToken().isEmpty()
          || changeMillis == Long.MIN_VALUE
          || survey.getContactMillis(device) > changeMillis) {
        continue;
      }
      long syncMillis = survey.getPossibleSyncMillis(device);
      Deferral deferral =
          known != null && syncMillis <= known.firstChangeMillis()
              ? new Deferral(known.firstChangeMillis(), changeMillis, known.dueMillis())
              : new Deferral(
                  changeMillis, changeMillis, changeMillis + survey.getTimeoutMillis(device));
      if (nowMillis < deferral.dueMillis()) {
        deferWake(groupId, device, deferral);
      } else {
        requestWake(groupId, subscription, changeMillis, syncMillis);
      }
    }
  }

  private void requestWake(
      GroupId groupId, PushSubscription subscription, long changeMillis, long syncMillis) {
    // All groups of a device then meet at one host, which can limit their pushes together.
    GroupId placementKey =
        new GroupId(Hashes.computeHash("dundb/push-host", subscription.getTokenBytes()));
    offerWake(
        new Wake(subscription.getToken(), changeMillis, syncMillis),
        policy.getHostList().selectHosts(placementKey).iterator(),
        delayMillis -> {
          if (delayMillis > 0) {
            deferWake(
                groupId,
                subscription.getDeviceId(),
                new Deferral(changeMillis, changeMillis, getNowMillis() + delayMillis));
          }
        });
  }

  /** Offers {@code wake} to the first of {@code hosts} that answers, or else to this one. */
  private void offerWake(Wake wake, Iterator<Endpoint> hosts, IntConsumer callback) {
    while (hosts.hasNext()) {
      Endpoint host = hosts.next();
      if (isSelf(host)) {
        break;
      } else if (calls.isAvailable(host.id())) {
        calls.sendWake(
            host,
            wake.toMessage(getNowMillis()),
            delayMillis -> {
              if (delayMillis == null) {
                offerWake(wake, hosts, callback);
              } else {
                callback.accept(delayMillis);
              }
            });
        return;
      }
    }
    callback.accept(outbox.offerWake(wake.toMessage(getNowMillis())));
  }

  private Map<ByteString, Deferral> takeDeferrals(GroupId groupId) {
    DeferredGroup group = deferredGroups.get(groupId);
    if (group == null) {
      return Map.of();
    }
    Map<ByteString, Deferral> deferrals = new HashMap<>(group.deferrals);
    group.deferrals.clear();
    if (group.timerMillis == Long.MAX_VALUE) {
      deferredGroups.remove(groupId);
    }
    return deferrals;
  }

  private void deferWake(GroupId groupId, ByteString device, Deferral deferral) {
    DeferredGroup group = deferredGroups.computeIfAbsent(groupId, unused -> new DeferredGroup());
    group.deferrals.merge(
        device,
        deferral,
        (known, added) -> known.changeMillis() > added.changeMillis() ? known : added);
    // The rounding lets the devices of a large group share their surveys.
    long timerMillis = (Math.floorDiv(deferral.dueMillis(), WINDOW_MILLIS) + 1) * WINDOW_MILLIS;
    if (timerMillis < group.timerMillis) {
      group.timerMillis = timerMillis;
      executor.schedule(
          Math.max(0, timerMillis - getNowMillis()), () -> handleTimer(groupId, timerMillis));
    }
  }

  private void handleTimer(GroupId groupId, long timerMillis) {
    DeferredGroup group = deferredGroups.get(groupId);
    if (group == null || group.timerMillis != timerMillis) {
      return;
    }
    group.timerMillis = Long.MAX_VALUE;
    if (group.deferrals.isEmpty()) {
      deferredGroups.remove(groupId);
    } else {
      surveyGroup(groupId, null);
    }
  }

  /** {@code callback} gets no subscription after a failure. A read does not block this executor. */
  private void mergeSubscriptions(
      GroupId groupId, List<PushSubscription> added, Consumer<List<PushSubscription>> callback) {
    executor
        .getScheduler()
        .execute(
            () -> {
              var unused =
                  store
                      .mergeSubscriptions(groupId, added)
                      .thenAccept(
                          merged ->
                              executor.execute(() -> callback.accept(merged.orElse(List.of()))));
            });
  }

  private boolean isSelf(Endpoint host) {
    return host.id().equals(machine.identity().getId());
  }

  private long getNowMillis() {
    return machine.environment().clock().getMonotonicMillis();
  }

  private record Wake(String token, long changeMillis, long syncMillis) {
    PushWake toMessage(long nowMillis) {
      return PushWake.newBuilder()
          .setToken(token)
          .setChangeAgeMillis(nowMillis - changeMillis)
          .setContactAgeMillis(nowMillis - syncMillis)
          .build();
    }
  }
}
