package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.PeerNetwork;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.OpeningMessage;
import app.dunhollow.db.replication.proto.Refusal;
import app.dunhollow.db.replication.proto.SyncMessage;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Limits the requests, which are the device streams that the host has accepted and not answered.
 * One past the limit is refused on the network thread with a retry-after, so that it costs no disk
 * read and the accepted ones finish. One group gets only a part of the limit. Thread-safe.
 */
final class LoadShedder implements PeerNetwork.StreamAcceptor, MeterBinder {
  static final String OVERLOADED_CODE = "OVERLOADED";
  static final int MAX_REQUEST_COUNT = 1_024;

  /** Above a whole classroom of 300 devices. */
  static final int MAX_GROUP_REQUEST_COUNT = 384;

  /** The retry-after is uniform between this and three times this, which spreads the retries. */
  private static final int MIN_RETRY_AFTER_MILLIS = 1_000;

  private static final long RECENT_MILLIS = 1_000;

  /** A tenth of the two round trips that a request takes on the fastest link of the link model. */
  private static final long SLOW_ANSWER_MILLIS = 20;

  private static final long SLOW_ANSWER_EXPIRY_MILLIS = 100;

  private final Environment environment;
  private final PeerNetwork.StreamAcceptor acceptor;
  private final Predicate<GroupId> isAwaitingRepair;
  private final AtomicInteger requestCount = new AtomicInteger();
  private final Map<GroupId, Integer> groupRequestCounts = new ConcurrentHashMap<>();

  private volatile RequestMeters meters = new RequestMeters(new SimpleMeterRegistry());
  private volatile long loadExpiryMillis = Long.MIN_VALUE;
  private volatile long sheddingExpiryMillis = Long.MIN_VALUE;

  /** A group that {@code isAwaitingRepair} waits for its own copy, which is no sign of load. */
  LoadShedder(
      Environment environment,
      PeerNetwork.StreamAcceptor acceptor,
      Predicate<GroupId> isAwaitingRepair) {
    this.isAwaitingRepair = isAwaitingRepair;
    this.environment = environment;
    this.acceptor = acceptor;
  }

  /** Returns whether a device has just had a slow answer, or a refusal for overload. */
  boolean isUnderLoad() {
    return getNowMillis() < loadExpiryMillis || isShedding();
  }

  boolean isShedding() {
    return getNowMillis() < sheddingExpiryMillis;
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    Gauge.builder("dundb.pending.requests", requestCount::get)
        .description("Device streams that await their first answer")
        .register(registry);
    meters = new RequestMeters(registry);
  }

  @Override
  public StreamListener acceptStream(PeerStream stream, ByteString openingMessage) {
    Request request = new Request(stream, OpeningMessage.parse(openingMessage).groupId());
    boolean groupFull =
        groupRequestCounts.merge(request.groupId, 1, Integer::sum) > MAX_GROUP_REQUEST_COUNT;
    boolean hostFull = requestCount.incrementAndGet() > MAX_REQUEST_COUNT;
    if (!groupFull && !hostFull) {
      return request.start(openingMessage);
    }
    request.releaseCount();
    if (groupFull) {
      meters.groupRefusals.increment();
    } else {
      meters.hostRefusals.increment();
      sheddingExpiryMillis = getNowMillis() + RECENT_MILLIS;
    }
    Refusal.Builder refusal =
        Refusal.newBuilder()
            .setCode(OVERLOADED_CODE)
            .setMessage("The host has too many pending requests")
            .setRetryAfterMillis(
                MIN_RETRY_AFTER_MILLIS + environment.random().nextInt(2 * MIN_RETRY_AFTER_MILLIS));
    stream.sendMessage(SyncMessage.newBuilder().setRefusal(refusal).build().toByteString());
    stream.close();
    return Channel.createIgnoringListener();
  }

  private long getNowMillis() {
    return environment.clock().getMonotonicMillis();
  }

  /** Observes the answers on one stream until its session starts. */
  private final class Request implements PeerStream {
    private final PeerStream stream;
    private final GroupId groupId;
    private final long startMillis = getNowMillis();
    private final AtomicBoolean counted = new AtomicBoolean(true);
    private final boolean awaitingRepair;
    private volatile boolean established;

    Request(PeerStream stream, GroupId groupId) {
      this.stream = stream;
      this.groupId = groupId;
      awaitingRepair = isAwaitingRepair.test(groupId);
    }

    StreamListener start(ByteString openingMessage) {
      int kind = readKind(OpeningMessage.parse(openingMessage).message());
      if (kind != SyncMessage.STATE_FIELD_NUMBER && kind != SyncMessage.JOIN_REQUEST_FIELD_NUMBER) {
        // Such as a joiner's standby stream, which expects no answer.
        releaseCount();
      }
      return acceptor.acceptStream(this, openingMessage);
    }

    void releaseCount() {
      if (counted.getAndSet(false)) {
        requestCount.decrementAndGet();
        groupRequestCounts.computeIfPresent(groupId, (id, count) -> count == 1 ? null : count - 1);
      }
    }

    @Override
    public void sendMessage(ByteString message) {
      if (!established) {
        if (counted.get() && !awaitingRepair && getNowMillis() - startMillis > SLOW_ANSWER_MILLIS) {
          loadExpiryMillis = getNowMillis() + SLOW_ANSWER_EXPIRY_MILLIS;
        }
        releaseCount();
        recordAnswer(readKind(message));
      }
      stream.sendMessage(message);
    }

    @Override
    public long getArrivedBytes() {
      return stream.getArrivedBytes();
    }

    @Override
    public void close() {
      releaseCount();
      stream.close();
    }

    @Override
    public MachineId getPeer() {
      return stream.getPeer();
    }

    @Override
    public boolean hasUnsentData() {
      return stream.hasUnsentData();
    }

    @Override
    public boolean isWritable() {
      return stream.isWritable();
    }

    @Override
    public boolean isWritableAtLowPriority() {
      return stream.isWritableAtLowPriority();
    }

    @Override
    public boolean isCongested() {
      return stream.isCongested();
    }

    @Override
    public long getRoundTripMillis() {
      return stream.getRoundTripMillis();
    }

    @Override
    public @Nullable Object getPublicAddressKey() {
      return stream.getPublicAddressKey();
    }

    @Override
    public void releaseBytes(int byteCount) {
      stream.releaseBytes(byteCount);
    }

    @Override
    public void markAuthorized() {
      stream.markAuthorized();
    }

    private void recordAnswer(int kind) {
      long latencyMillis = getNowMillis() - startMillis;
      if (kind == SyncMessage.JOIN_ACCEPTED_FIELD_NUMBER) {
        established = true;

        meters.joinLatency.record(latencyMillis, TimeUnit.MILLISECONDS);
      } else if (kind == SyncMessage.STATE_FIELD_NUMBER) {
        established = true;
        meters.reconnectLatency.record(latencyMillis, TimeUnit.MILLISECONDS);
      } else if (kind == SyncMessage.REFUSAL_FIELD_NUMBER) {
        meters.inputRefusals.increment();
      }
    }
  }

  /** Returns the field number of the kind of a serialized {@link SyncMessage}, or 0. */
  private static int readKind(ByteString message) {
    try {
      return SyncMessage.parseFrom(message).getKindCase().getNumber();
    } catch (InvalidProtocolBufferException e) {
      return 0;
    }
  }
}
