package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.PeerNetwork;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.replication.channel.OpeningMessage;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.transport.session.GroupBuckets;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes each stream of a device through an {@link AdmissionGate}, and times its first answer.
 * Thread-safe.
 */
final class DeviceRequests implements MeterBinder {
  /** A tenth of the two round trips that a request takes on the fastest link of the link model. */
  private static final long SLOW_ANSWER_MILLIS = 20;

  private static final long SLOW_ANSWER_EXPIRY_MILLIS = 100;

  /** A busy host always has some slow answers, so only a larger share of them counts as load. */
  private static final double MAX_SLOW_SHARE = 0.1;

  private static final double AVERAGED_ANSWER_COUNT = 32;

  private final Clock clock;
  private final AdmissionController controller;
  private final PeerNetwork.StreamAcceptor groups;
  private final Predicate<GroupId> isAwaitingRepair;
  private final AtomicInteger requestCount = new AtomicInteger();
  private volatile RequestMeters meters = new RequestMeters(new SimpleMeterRegistry());
  private volatile long loadExpiryMillis = Long.MIN_VALUE;
  private double slowShare;

  /** A group that {@code isAwaitingRepair} waits for its own copy, which is no sign of load. */
  DeviceRequests(
      Clock clock,
      AdmissionController controller,
      PeerNetwork.StreamAcceptor groups,
      Predicate<GroupId> isAwaitingRepair) {
    this.clock = clock;
    this.controller = controller;
    this.groups = groups;
    this.isAwaitingRepair = isAwaitingRepair;
  }

  /**
   * Returns whether devices have just had slow answers, or are waiting for admission or being
   * refused.
   */
  boolean isUnderLoad() {
    return clock.getMonotonicMillis() < loadExpiryMillis || controller.isBusy();
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    Gauge.builder("dundb.pending.requests", requestCount::get)
        .description("Device streams that await their first answer")
        .register(registry);
    meters = new RequestMeters(registry);
  }

  StreamListener acceptGroupStream(PeerStream stream, ByteString openingMessage) {
    OpeningMessage opening = OpeningMessage.parse(openingMessage);
    int kind = readKind(opening.message());
    AdmissionGate gate = new AdmissionGate(controller, clock);
    Request request = new Request(stream, isAwaitingRepair.test(opening.groupId()));
    // The kind is 0 for a joiner's standby stream, which expects no answer.
    if (kind == 0 || kind == SyncMessage.JOIN_REQUEST_FIELD_NUMBER) {
      gate.markJoining(GroupBuckets.computeBucket(openingMessage));
    }
    gate.openStream(
        kind == SyncMessage.JOIN_REQUEST_FIELD_NUMBER ? WorkClass.JOIN : WorkClass.RECONNECT,
        () -> {
          if (kind != 0) {
            request.acquireCount();
          }
          return groups.acceptStream(request, openingMessage);
        });
    return gate;
  }

  private synchronized void recordFirstAnswer(boolean slow, long nowMillis) {
    slowShare += ((slow ? 1 : 0) - slowShare) / AVERAGED_ANSWER_COUNT;
    if (slow && slowShare > MAX_SLOW_SHARE) {
      loadExpiryMillis = nowMillis + SLOW_ANSWER_EXPIRY_MILLIS;
    }
  }

  /** Accepts a stream that is not timed. */
  StreamListener acceptOtherStream(WorkClass workClass, Supplier<StreamListener> accept) {
    AdmissionGate gate = new AdmissionGate(controller, clock);
    gate.openStream(workClass, accept);
    return gate;
  }

  /**
   * Returns the field number of a serialized {@link SyncMessage} that starts a session, answers
   * such a start or refuses it; otherwise 0. It parses no field.
   */
  private static int readKind(ByteString message) {
    CodedInputStream input = message.newCodedInput();
    try {
      for (int tag = input.readTag(); tag != 0 && input.skipField(tag); tag = input.readTag()) {
        int number = WireFormat.getTagFieldNumber(tag);
        if (number == SyncMessage.STATE_FIELD_NUMBER
            || number == SyncMessage.JOIN_REQUEST_FIELD_NUMBER
            || number == SyncMessage.JOIN_ACCEPTED_FIELD_NUMBER
            || number == SyncMessage.REFUSAL_FIELD_NUMBER) {
          return number;
        }
      }
      return 0;
    } catch (IOException e) {
      return 0;
    }
  }

  /** Observes the answers on one stream until its session starts. */
  private final class Request implements PeerStream {
    private final PeerStream stream;
    private final long startMillis = clock.getMonotonicMillis();
    private final AtomicBoolean counted = new AtomicBoolean();
    private final boolean awaitingRepair;
    private volatile boolean established;

    Request(PeerStream stream, boolean awaitingRepair) {
      this.stream = stream;
      this.awaitingRepair = awaitingRepair;
    }

    void acquireCount() {
      counted.set(true);
      requestCount.incrementAndGet();
    }

    @Override
    public void sendMessage(ByteString message) {
      if (!established) {
        long nowMillis = clock.getMonotonicMillis();
        if (releaseCount() && !awaitingRepair) {
          recordFirstAnswer(nowMillis - startMillis > SLOW_ANSWER_MILLIS, nowMillis);
        }
        recordAnswer(readKind(message), nowMillis - startMillis);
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
    public boolean isResumable() {
      return stream.isResumable();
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

    /** Returns whether this request was still counted. */
    private boolean releaseCount() {
      boolean wasCounted = counted.getAndSet(false);
      if (wasCounted) {
        requestCount.decrementAndGet();
      }
      return wasCounted;
    }

    private void recordAnswer(int kind, long latencyMillis) {
      if (kind == SyncMessage.JOIN_ACCEPTED_FIELD_NUMBER) {
        established = true;
        meters.joinLatency.record(latencyMillis, TimeUnit.MILLISECONDS);
      } else if (kind == SyncMessage.STATE_FIELD_NUMBER) {
        established = true;
        meters.reconnectLatency.record(latencyMillis, TimeUnit.MILLISECONDS);
      } else if (kind == SyncMessage.REFUSAL_FIELD_NUMBER) {
        meters.refusals.increment();
      }
    }
  }
}
