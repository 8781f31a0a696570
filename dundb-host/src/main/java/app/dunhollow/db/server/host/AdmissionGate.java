package app.dunhollow.db.server.host;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.core.runtime.Clock;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds the events of one stream, in order, until the {@link AdmissionController} lets them start.
 * They then start together, so a busy device's commits share one pass. Thread-safe.
 */
final class AdmissionGate implements StreamListener {
  /** Relative to a handshake. Each includes the work that it causes on the other owners. */
  private static final int JOIN_COST = 8;

  private static final int REPAIR_COST = 8;
  private static final int RECONNECT_COST = 1;
  private static final int MESSAGE_COST = 3;

  /** For this long, a joiner's requests for chunks and its first write count as its join. */
  private static final long JOIN_MILLIS = 30_000;

  private final AdmissionController controller;
  private final Clock clock;
  private int groupBucket;
  private long joinEndMillis = Long.MIN_VALUE;

  /** Null until the stream is accepted. */
  private @Nullable StreamListener listener;

  /** Null unless this gate is in a queue of the controller, or has a {@link #pendingAdmission}. */
  private @Nullable List<Consumer<StreamListener>> heldEvents;

  /** Each message after the first adds its signatures, but shares the pass and the fsync. */
  private final AtomicInteger heldMessageCount = new AtomicInteger();

  /** Null unless the stream waits for the confirmation of its handshake. */
  private @Nullable Runnable pendingAdmission;

  private boolean abandoned;
  private boolean fromHost;

  AdmissionGate(AdmissionController controller, Clock clock) {
    this.controller = controller;
    this.clock = clock;
  }

  /** Calls {@code accept} once the stream is admitted, unless its device has given up by then. */
  synchronized void openStream(WorkClass workClass, Supplier<StreamListener> accept) {
    fromHost = workClass == WorkClass.REPAIR;
    heldEvents = new ArrayList<>(0);
    if (!fromHost && controller.expectsAbandonment()) {
      pendingAdmission = () -> admitStream(workClass, accept);
    } else {
      admitStream(workClass, accept);
    }
  }

  /** Call it before {@link #openStream}. */
  synchronized void markJoining(int newGroupBucket) {
    groupBucket = newGroupBucket;
    joinEndMillis = clock.getMonotonicMillis() + JOIN_MILLIS;
  }

  @Override
  public synchronized void onMessage(ByteString message) {
    if (heldEvents == null && !fromHost && !controller.tryAdmit(MESSAGE_COST)) {
      heldEvents = new ArrayList<>(2);
      queueWork(
          clock.getMonotonicMillis() < joinEndMillis ? WorkClass.JOIN : WorkClass.ESTABLISHED,
          () -> MESSAGE_COST - 1 + heldMessageCount.get(),
          this::releaseEvents);
    }
    if (heldEvents != null) {
      heldMessageCount.incrementAndGet();
    }
    deliverEvent(target -> target.onMessage(message));
  }

  /** A stream with further messages still starts, because those may be its device's last writes. */
  @Override
  public synchronized void onClose(String reason) {
    abandoned = listener == null && heldMessageCount.get() == 0;
    deliverEvent(target -> target.onClose(reason));
  }

  @Override
  public void onConnected() {
    deliverEvent(StreamListener::onConnected);
  }

  @Override
  public synchronized void onConfirmed() {
    deliverEvent(StreamListener::onConfirmed);
    Runnable admission = pendingAdmission;
    if (admission != null) {
      pendingAdmission = null;
      admission.run();
    }
  }

  @Override
  public void onDialFailed(String reason) {
    deliverEvent(target -> target.onDialFailed(reason));
  }

  @Override
  public void onWritable() {
    deliverEvent(StreamListener::onWritable);
  }

  @Override
  public void onStallChanged(boolean stalled) {
    deliverEvent(target -> target.onStallChanged(stalled));
  }

  @Override
  public void onSuspicionChanged(boolean suspected) {
    deliverEvent(target -> target.onSuspicionChanged(suspected));
  }

  private void admitStream(WorkClass workClass, Supplier<StreamListener> accept) {
    int cost =
        switch (workClass) {
          case JOIN -> JOIN_COST;
          case REPAIR -> REPAIR_COST;
          default -> RECONNECT_COST;
        };
    if (controller.tryAdmit(cost)) {
      acceptHeldStream(accept);
    } else {
      queueWork(workClass, () -> cost, () -> acceptHeldStream(accept));
    }
  }

  private void queueWork(WorkClass workClass, IntSupplier cost, Runnable action) {
    if (workClass == WorkClass.JOIN) {
      controller.queueJoinWork(groupBucket, cost, action);
    } else {
      controller.queueWork(workClass, cost, action);
    }
  }

  private synchronized void deliverEvent(Consumer<StreamListener> event) {
    if (heldEvents != null) {
      heldEvents.add(event);
    } else {
      event.accept(requireNonNull(listener));
    }
  }

  private synchronized void acceptHeldStream(Supplier<StreamListener> accept) {
    if (!abandoned) {
      listener = accept.get();
      releaseEvents();
    }
  }

  private synchronized void releaseEvents() {
    List<Consumer<StreamListener>> events = requireNonNull(heldEvents);
    heldEvents = null;
    heldMessageCount.set(0);
    events.forEach(this::deliverEvent);
  }
}
