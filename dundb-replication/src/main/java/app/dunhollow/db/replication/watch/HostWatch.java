package app.dunhollow.db.replication.watch;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.proto.WatchReply;
import app.dunhollow.db.replication.proto.WatchRequest;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A device's watch stream to one host. Confined to the executor of its {@link GroupWatcher}. */
final class HostWatch {
  /** A handshake and a request take 3.6 s on the slowest link. */
  static final long REPLY_TIMEOUT_MILLIS = 4_000;

  /** These fit into the two packets to which the first flight is padded anyway. */
  private static final int MAX_OPENING_GROUP_COUNT = 48;

  private static final long INITIAL_REDIAL_MILLIS = 250;
  private static final int MAX_REDIAL_EXPONENT = 8;

  /** A request, and the exchange number and wall time at which it was sent. */
  record Request(long index, long exchangeNumber, long wallMillis) {}

  private final Machine machine;
  private final EventLoop loop;
  private final Endpoint host;
  private final Consumer<GroupId> changeListener;

  /** The index of the request that has added each group; Long.MAX_VALUE until it is sent. */
  private final Map<GroupWatch, Long> requestIndexes = new LinkedHashMap<>();

  private final Set<GroupId> removedGroupIds = new LinkedHashSet<>();
  private final Queue<Request> pendingRequests = new ArrayDeque<>();
  private @Nullable Connection connection;
  private @Nullable Request answeredRequest;
  private long requestCount;
  private long sentExchangeNumber;
  private long replyDeadlineMillis;
  private long redialMillis = Long.MIN_VALUE;

  /** How many streams in a row have ended without a reply, as at a host that lacks the feature. */
  private int refusalCount;

  HostWatch(Machine machine, EventLoop loop, Endpoint host, Consumer<GroupId> changeListener) {
    this.machine = machine;
    this.loop = loop;
    this.host = host;
    this.changeListener = changeListener;
  }

  boolean hasGroup(GroupWatch group) {
    return requestIndexes.containsKey(group);
  }

  void addGroup(GroupWatch group) {
    requestIndexes.putIfAbsent(group, Long.MAX_VALUE);
  }

  void removeGroup(GroupWatch group) {
    if (requestIndexes.remove(group) != null) {
      removedGroupIds.add(group.getGroupId());
    }
  }

  boolean hasRefused() {
    return refusalCount > 0;
  }

  boolean hasFailed() {
    return hasRefused()
        || (connection != null && connection.failing)
        || (!pendingRequests.isEmpty() && loop.pollDeadline(replyDeadlineMillis));
  }

  /**
   * Returns the latest answered request if this host would now report a change of {@code group}.
   */
  @Nullable Request findConfirmation(GroupWatch group) {
    return answeredRequest != null
            && requestIndexes.getOrDefault(group, Long.MAX_VALUE) <= answeredRequest.index()
            && !hasFailed()
        ? answeredRequest
        : null;
  }

  /** Dials or closes as needed, and sends the added and removed groups and a new exchange. */
  void sendRequests(long exchangeNumber) {
    if (requestIndexes.isEmpty()) {
      closeStream();
      refusalCount = 0;
      return;
    }
    if (connection == null && !loop.pollDeadline(redialMillis)) {
      return;
    }
    Queue<GroupWatch> addedGroups = new ArrayDeque<>();
    requestIndexes.forEach(
        (group, index) -> {
          if (index == Long.MAX_VALUE) {
            addedGroups.add(group);
          }
        });
    if (connection == null) {
      removedGroupIds.clear();
      connection =
          new Connection(createRequest(addedGroups, MAX_OPENING_GROUP_COUNT, exchangeNumber));
    }
    while (!addedGroups.isEmpty()
        || !removedGroupIds.isEmpty()
        || sentExchangeNumber < exchangeNumber) {
      connection.stream.sendMessage(
          createRequest(addedGroups, WatchServer.MAX_GROUPS_PER_REQUEST, exchangeNumber));
    }
  }

  void closeStream() {
    if (connection != null) {
      connection.stream.close();
      connection = null;
    }
    requestIndexes.replaceAll((group, index) -> Long.MAX_VALUE);
    removedGroupIds.clear();
    pendingRequests.clear();
    answeredRequest = null;
  }

  /** Takes the removed groups first, because a group may have been removed and added again. */
  private ByteString createRequest(
      Queue<GroupWatch> addedGroups, int maxGroupCount, long exchangeNumber) {
    WatchRequest.Builder request = WatchRequest.newBuilder();
    int groupCount = 0;
    for (Iterator<GroupId> removed = removedGroupIds.iterator();
        removed.hasNext() && groupCount < maxGroupCount;
        groupCount++) {
      request.addRemovedGroupIds(removed.next().bytes());
      removed.remove();
    }
    for (; !addedGroups.isEmpty() && groupCount < maxGroupCount; groupCount++) {
      GroupWatch group = addedGroups.remove();
      requestIndexes.put(group, requestCount);
      request.setAddedGroups(request.getAddedGroups().concat(group.encodeForRequest()));
    }
    if (pendingRequests.isEmpty()) {
      restartReplyTimeout();
    }
    long wallMillis = machine.environment().clock().getWallMillis();
    pendingRequests.add(new Request(requestCount++, exchangeNumber, wallMillis));
    sentExchangeNumber = exchangeNumber;
    return request.build().toByteString();
  }

  private void restartReplyTimeout() {
    replyDeadlineMillis = loop.getNowMillis() + REPLY_TIMEOUT_MILLIS;
    loop.runAgainBy(replyDeadlineMillis);
  }

  private void handleReply(ByteString message) {
    try {
      WatchReply reply = WatchReply.parseFrom(message);
      reply.getChangedGroupIdsList().forEach(id -> changeListener.accept(new GroupId(id)));
      if (reply.getAnswersRequest()) {
        answeredRequest = pendingRequests.poll();
        refusalCount = 0;
        replyDeadlineMillis = loop.getNowMillis() + REPLY_TIMEOUT_MILLIS;
      }
    } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
      handleClose();
    }
  }

  private void handleClose() {
    refusalCount += answeredRequest == null ? 1 : 0;
    long delayMillis = INITIAL_REDIAL_MILLIS << Math.min(refusalCount, MAX_REDIAL_EXPONENT);
    redialMillis = loop.getNowMillis() + delayMillis;
    closeStream();
  }

  /** One stream. Its events are ignored once another has replaced it. */
  private final class Connection implements StreamListener {
    private final PeerStream stream;
    private boolean failing;

    Connection(ByteString firstRequest) {
      ByteString opening = WatchServer.HEADER.concat(firstRequest);
      machine.network().declareHost(host.id());
      // The answers are short, so they need little padding in the first flight.
      stream = machine.network().openStream(host, DialPriority.LOW, () -> opening, this);
    }

    @Override
    public void onConnected() {
      queueEvent(() -> failing = false);
    }

    @Override
    public void onDialFailed(String reason) {
      queueEvent(() -> failing = true);
    }

    @Override
    public void onSuspicionChanged(boolean suspected) {
      queueEvent(() -> failing = suspected);
    }

    @Override
    public void onMessage(ByteString message) {
      queueEvent(
          () -> {
            stream.releaseBytes(message.size());
            handleReply(message);
          });
    }

    @Override
    public void onWritable() {}

    @Override
    public void onClose(String reason) {
      queueEvent(HostWatch.this::handleClose);
    }

    private void queueEvent(Runnable event) {
      loop.execute(
          () -> {
            if (connection == this) {
              event.run();
            }
          });
    }
  }
}
