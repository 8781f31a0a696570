package app.dunhollow.db.server.push;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.core.runtime.SerialExecutor;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.proto.PushQuery;
import app.dunhollow.db.replication.proto.PushReport;
import app.dunhollow.db.replication.proto.PushRequest;
import app.dunhollow.db.replication.proto.PushResponse;
import app.dunhollow.db.replication.proto.PushSubscription;
import app.dunhollow.db.replication.push.PushCall;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A host's part in push. It always stores subscriptions and answers the other owners. It follows
 * changes only once it has a {@link PushReceiver}. Thread-safe; no method blocks.
 */
public final class PushService implements MeterBinder {
  /** Beyond this size of a response, the differing subscriptions wait for a later query. */
  private static final int MAX_REPORTED_BYTES = 4 << 20;

  private record Sender(PushOutbox outbox, WakePlanner planner) {}

  private final Machine machine;
  private final HostPolicy policy;
  private final SubscriptionStore store;
  private final SerialExecutor executor;
  private final DeviceContacts contacts;
  private volatile @Nullable Sender sender;

  public PushService(Machine machine, HostPolicy policy, SubscriptionStore store) {
    this.machine = machine;
    this.policy = policy;
    this.store = store;
    executor = new SerialExecutor(machine.environment().scheduler());
    contacts = new DeviceContacts(machine);
  }

  /** Call at most once, and before {@link #bindTo}. */
  public void setReceiver(PushReceiver receiver) {
    PushOutbox outbox = new PushOutbox(machine.environment().clock(), executor, receiver);
    sender =
        new Sender(outbox, new WakePlanner(machine, policy, executor, store, contacts, outbox));
  }

  /** Records that {@code device} has opened a stream by which it syncs. */
  public void recordStream(MachineId device) {
    if (sender != null) {
      contacts.recordStream(device);
    }
  }

  /** Keeps the latest contact of {@code device}, whose session may end before the next survey. */
  public void recordSuspicion(MachineId device) {
    if (sender != null) {
      contacts.recordLatestPacket(device);
    }
  }

  /** Records that this host has appended entries from {@code peer}. */
  public void recordEntries(GroupId groupId, MachineId peer) {
    Sender present = sender;
    if (present != null && !policy.getHostList().containsHost(peer)) {
      present.planner().recordChange(groupId, peer);
    }
  }

  /** Answers the {@link PushCall} in {@code openingMessage}. */
  public StreamListener acceptStream(PeerStream stream, ByteString openingMessage) {
    executor
        .getScheduler()
        .execute(() -> answerRequest(stream, openingMessage.substring(PushCall.HEADER.size())));
    return Channel.createIgnoringListener();
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    Sender present = sender;
    if (present != null) {
      present.outbox().bindTo(registry);
    }
  }

  private void answerRequest(PeerStream stream, ByteString message) {
    try {
      PushRequest request = PushRequest.parseFrom(message);
      if (policy.getHostList().containsHost(stream.getPeer())) {
        answerHost(stream, request);
      } else {
        answerDevice(stream, request);
      }
    } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
      stream.close();
    }
  }

  private void answerDevice(PeerStream stream, PushRequest request) {
    if (request.getGroupIdsCount() == 0
        || request.getGroupIdsCount() > PushCall.MAX_GROUP_COUNT
        || request.getSubscription().getTokenBytes().size() > PushCall.MAX_TOKEN_BYTES) {
      stream.close();
      return;
    }
    ByteString device = stream.getPeer().bytes();
    // A new message, because the request's may carry unknown fields of any size.
    List<PushSubscription> added =
        List.of(
            PushSubscription.newBuilder()
                .setDeviceId(device)
                .setToken(request.getSubscription().getToken())
                .setVersion(request.getSubscription().getVersion())
                .build());
    List<CompletableFuture<Boolean>> results =
        request.getGroupIdsList().stream().map(GroupId::new).toList().stream()
            .map(groupId -> store.mergeSubscriptions(groupId, added))
            .map(
                result ->
                    result.thenApply(
                        merged ->
                            merged.orElse(List.of()).stream()
                                .anyMatch(each -> each.getDeviceId().equals(device))))
            .toList();
    var unused =
        CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
            .thenRun(
                () -> {
                  PushResponse.Builder response = PushResponse.newBuilder();
                  results.forEach(result -> response.addStored(result.join()));
                  stream.sendMessage(response.build().toByteString());
                });
  }

  private void answerHost(PeerStream stream, PushRequest request) {
    PushResponse.Builder response = PushResponse.newBuilder();
    int reportedBytes = 0;
    for (PushQuery query : request.getQueriesList()) {
      PushReport report = createReport(query, reportedBytes < MAX_REPORTED_BYTES);
      reportedBytes += report.getSerializedSize();
      response.addReports(report);
    }
    executor.execute(
        () -> {
          Sender present = sender;
          if (present != null) {
            request
                .getWakesList()
                .forEach(wake -> response.addWakeDelayMillis(present.outbox().offerWake(wake)));
          }
          stream.sendMessage(response.build().toByteString());
        });
  }

  private PushReport createReport(PushQuery query, boolean listsSubscriptions) {
    GroupId groupId = new GroupId(query.getGroupId());
    List<PushSubscription> subscriptions = store.readSubscriptions(groupId);
    PushReport.Builder report =
        PushReport.newBuilder()
            .addAllContacts(contacts.listContacts(subscriptions))
            .setUptimeMillis(
                machine.environment().clock().getMonotonicMillis() - contacts.getStartMillis());
    if (GroupSurvey.computeHash(subscriptions) != query.getSubscriptionsHash()) {
      if (listsSubscriptions) {
        report.addAllSubscriptions(subscriptions);
      }
      // The difference may be a removed device.
      var unused = store.mergeSubscriptions(groupId, List.of());
    }
    return report.build();
  }
}
