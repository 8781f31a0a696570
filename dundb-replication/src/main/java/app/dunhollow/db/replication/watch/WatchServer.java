package app.dunhollow.db.replication.watch;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.core.runtime.SerialExecutor;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.proto.WatchReply;
import app.dunhollow.db.replication.proto.WatchRequest;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A host's end of the watch streams. It loads no group and checks no membership: only a member can
 * know a group's present digest, and any other digest gets the same answer as an unknown group.
 * Thread-safe.
 */
public final class WatchServer {
  /** The stream type and its version. The first request follows them in the opening message. */
  public static final ByteString HEADER = Bytes.wrap(new byte[] {4, 1});

  /** A request has only this prefix of each digest. */
  static final int DIGEST_LENGTH = 8;

  private static final int ADDED_GROUP_LENGTH = GroupId.LENGTH + DIGEST_LENGTH;

  static final int MAX_GROUPS_PER_REQUEST = 128;

  /** Further groups of a stream are reported as changed, so their device keeps them open. */
  static final int MAX_GROUPS_PER_STREAM = 10_000;

  private static final long COMPARISON_POLL_MILLIS = 50;

  private final Scheduler scheduler;
  private final Function<GroupId, @Nullable ByteString> findDigest;
  private final Predicate<GroupId> awaitsComparison;

  /** The lists are immutable. */
  private final Map<GroupId, List<DeviceWatch>> watches = new ConcurrentHashMap<>();

  /** The devices to which each group is reported as changed, whatever its digest. */
  private final Map<GroupId, Set<MachineId>> requestedDevices = new ConcurrentHashMap<>();

  /**
   * {@code findDigest} may block. It returns bytes that start with the digest of the group's stored
   * frontier, or null unless this host stores and owns the group, and has caught up on it. A
   * request waits while {@code awaitsComparison} holds for one of its groups.
   */
  public WatchServer(
      Scheduler scheduler,
      Function<GroupId, @Nullable ByteString> findDigest,
      Predicate<GroupId> awaitsComparison) {
    this.awaitsComparison = awaitsComparison;
    this.scheduler = scheduler;
    this.findDigest = findDigest;
  }

  public StreamListener acceptStream(PeerStream stream, ByteString openingMessage) {
    DeviceWatch watch = new DeviceWatch(stream);
    watch.executor.execute(
        () -> watch.queueRequest(openingMessage.substring(HEADER.size()), () -> {}));
    return watch;
  }

  /** Call after a write that may have changed the digest, before that write is confirmed. */
  public void handleDigestChange(GroupId groupId) {
    for (DeviceWatch watch : watches.getOrDefault(groupId, List.of())) {
      watch.executor.execute(() -> watch.reportIfChanged(groupId));
    }
  }

  /** See {@link app.dunhollow.db.replication.HostPolicy#requestSessions}. */
  public Cancellable requestSessions(GroupId groupId, Set<MachineId> devices) {
    requestedDevices.put(groupId, devices);
    handleDigestChange(groupId);
    return () -> requestedDevices.remove(groupId, devices);
  }

  private record PendingRequest(ByteString message, Runnable releaseBytes) {}

  private final class DeviceWatch implements StreamListener {
    private final PeerStream stream;
    private final SerialExecutor executor = new SerialExecutor(scheduler);
    private final Map<GroupId, ByteString> digests = new HashMap<>();

    /** Unanswered, oldest first. The stream's flow control limits them. */
    private final Queue<PendingRequest> requests = new ArrayDeque<>(1);

    private boolean closed;

    DeviceWatch(PeerStream stream) {
      this.stream = stream;
    }

    @Override
    public void onMessage(ByteString message) {
      executor.execute(() -> queueRequest(message, () -> stream.releaseBytes(message.size())));
    }

    @Override
    public void onClose(String reason) {
      executor.execute(this::close);
    }

    @Override
    public void onConnected() {}

    @Override
    public void onDialFailed(String reason) {}

    @Override
    public void onWritable() {}

    private void queueRequest(ByteString message, Runnable releaseBytes) {
      requests.add(new PendingRequest(message, releaseBytes));
      if (requests.size() == 1) {
        answerRequests();
      }
    }

    private void answerRequests() {
      try {
        while (!closed && !requests.isEmpty()) {
          WatchRequest request = WatchRequest.parseFrom(requests.element().message());
          if (mustWait(request.getAddedGroups())) {
            executor.schedule(COMPARISON_POLL_MILLIS, this::answerRequests);
            return;
          }
          answerRequest(request);
          requests.remove().releaseBytes().run();
        }
      } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
        close();
      }
    }

    /** Reporting the groups as changed instead would open all of them after each restart. */
    private boolean mustWait(ByteString added) {
      int groupCount = Math.min(added.size() / ADDED_GROUP_LENGTH, MAX_GROUPS_PER_REQUEST);
      return IntStream.range(0, groupCount)
          .map(index -> index * ADDED_GROUP_LENGTH)
          .mapToObj(offset -> new GroupId(added.substring(offset, offset + GroupId.LENGTH)))
          .anyMatch(awaitsComparison);
    }

    private void answerRequest(WatchRequest request) {
      ByteString added = request.getAddedGroups();
      // A device that does not read its replies must not make them accumulate.
      if (added.size() % ADDED_GROUP_LENGTH != 0
          || added.size() / ADDED_GROUP_LENGTH + request.getRemovedGroupIdsCount()
              > MAX_GROUPS_PER_REQUEST
          || !stream.isWritable()) {
        close();
        return;
      }
      request.getRemovedGroupIdsList().forEach(id -> removeGroup(new GroupId(id)));
      WatchReply.Builder reply = WatchReply.newBuilder().setAnswersRequest(true);
      for (int offset = 0; offset < added.size(); offset += ADDED_GROUP_LENGTH) {
        // The copy does not keep the request's buffer alive.
        ByteString group =
            Bytes.wrap(added.substring(offset, offset + ADDED_GROUP_LENGTH).toByteArray());
        GroupId groupId = new GroupId(group.substring(0, GroupId.LENGTH));
        removeGroup(groupId);
        // The group is added first, so that a write during the comparison is not missed.
        addGroup(groupId, group.substring(GroupId.LENGTH));
        if (digests.size() > MAX_GROUPS_PER_STREAM || hasChanged(groupId)) {
          removeGroup(groupId);
          reply.addChangedGroupIds(groupId.bytes());
        } else {
          stream.markAuthorized();
        }
      }
      stream.sendMessage(reply.build().toByteString());
    }

    private void reportIfChanged(GroupId groupId) {
      if (digests.containsKey(groupId) && hasChanged(groupId)) {
        removeGroup(groupId);
        stream.sendMessage(
            WatchReply.newBuilder().addChangedGroupIds(groupId.bytes()).build().toByteString());
      }
    }

    private boolean hasChanged(GroupId groupId) {
      if (requestedDevices.getOrDefault(groupId, Set.of()).contains(stream.getPeer())) {
        return true;
      }
      try {
        ByteString stored = findDigest.apply(groupId);
        return stored == null || !stored.startsWith(digests.get(groupId));
      } catch (StorageException e) {
        // The group's session then reports the failure, or moves to another host.
        return true;
      }
    }

    private void addGroup(GroupId groupId, ByteString digest) {
      digests.put(groupId, digest);
      watches.compute(
          groupId,
          (id, present) -> {
            List<DeviceWatch> extended = new ArrayList<>(present == null ? List.of() : present);
            extended.add(this);
            return Collections.unmodifiableList(extended);
          });
    }

    private void removeGroup(GroupId groupId) {
      if (digests.remove(groupId) != null) {
        watches.computeIfPresent(
            groupId,
            (id, present) -> {
              List<DeviceWatch> remaining = new ArrayList<>(present);
              remaining.remove(this);
              return remaining.isEmpty() ? null : Collections.unmodifiableList(remaining);
            });
      }
    }

    private void close() {
      closed = true;
      List.copyOf(digests.keySet()).forEach(this::removeGroup);
      stream.close();
    }
  }
}
