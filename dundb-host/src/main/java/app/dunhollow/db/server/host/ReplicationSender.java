package app.dunhollow.db.server.host;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.replication.log.AppendResult;
import app.dunhollow.db.server.proto.Append;
import app.dunhollow.db.server.proto.AppendBatch;
import app.dunhollow.db.server.proto.AppendReport;
import app.dunhollow.db.server.proto.ReportBatch;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one stream to each other host, which carries the appends of all groups in batches. An
 * append that is refused, late or cut off fails, and its {@link GroupForwarder} decides what
 * follows. See journal/host-replication-stream.md. Thread-safe.
 */
final class ReplicationSender implements MeterBinder {
  /** The stream type and the protocol version. */
  static final ByteString OPENING_MESSAGE = ByteString.copyFrom(new byte[] {3, 1});

  /** Covers a round trip at 900 ms, and equals the time after which a group counts as blocked. */
  static final long REPORT_TIMEOUT_MILLIS = 2_000;

  /** The sessions of all groups would only add to the load that has made the reports late. */
  static final long LARGE_HOST_REPORT_TIMEOUT_MILLIS = 8_000;

  /** Most third copies then share a packet with the second copy of another group. */
  static final long SPARE_DELAY_MILLIS = 50;

  private static final long REPETITION_DELAY_MILLIS = 500;
  private static final long CHECK_INTERVAL_MILLIS = 250;

  /** Limits the memory that one slow host takes here and there. */
  private static final int MAX_PENDING_BYTES = 8 << 20;

  private record PendingAppend(
      Append append, long sentMillis, Consumer<@Nullable AppendResult> callback) {}

  private final Machine machine;
  private final FleetPolicy policy;
  private final Map<MachineId, Link> links = new ConcurrentHashMap<>();
  private final AtomicBoolean flushScheduled = new AtomicBoolean();
  private final LongAdder storedCount = new LongAdder();
  private final LongAdder retriedCount = new LongAdder();
  private final LongAdder unansweredCount = new LongAdder();
  private final LongAdder failedCount = new LongAdder();

  ReplicationSender(Machine machine, FleetPolicy policy) {
    this.machine = machine;
    this.policy = policy;
  }

  /** Returns whether {@code host} has the feature, and has compared its groups with this host's. */
  boolean canReachHost(MachineId host) {
    return policy.isCompared(host)
        && policy.getSharedFeatures(host).contains(Feature.REPLICATION_STREAM);
  }

  /**
   * Returns the one of two other owners whose report is not needed for a majority, or else null.
   * That is the lower-ranked one, unless the other reports clearly later.
   */
  @Nullable Endpoint selectSpareHost(List<Endpoint> otherHosts) {
    if (otherHosts.size() != 2) {
      return null;
    }
    long lagMillis = getDelayMillis(otherHosts.get(0)) - getDelayMillis(otherHosts.get(1));
    return otherHosts.get(lagMillis > SPARE_DELAY_MILLIS / 2 ? 0 : 1);
  }

  /**
   * Calls {@code callback} once, on any thread, with the answer of {@code host}, or with null if
   * that is late or the stream is congested or lost. A {@code spare} append waits for the next
   * batch to that host, at most {@link #SPARE_DELAY_MILLIS}.
   */
  void sendAppend(
      Endpoint host, Append append, boolean spare, Consumer<@Nullable AppendResult> callback) {
    if (!links.computeIfAbsent(host.id(), id -> new Link(host)).tryAdd(append, spare, callback)) {
      completeAppend(callback, null);
    } else if (spare && !flushScheduled.getAndSet(true)) {
      machine.environment().scheduler().schedule(SPARE_DELAY_MILLIS, this::flushLinks);
    }
  }

  /**
   * Returns whether an unanswered append to {@code host} is worth repeating. A session would use
   * the same congested link, and on a large host, thousands would start together.
   */
  boolean canRepeatAppend(MachineId host) {
    return policy.hasManyGroups() && canReachHost(host);
  }

  void scheduleRepetition(Runnable task) {
    machine.environment().scheduler().schedule(REPETITION_DELAY_MILLIS, task);
  }

  private void flushLinks() {
    flushScheduled.set(false);
    links.values().forEach(Link::sendBatch);
  }

  private long getDelayMillis(Endpoint host) {
    Link link = links.get(host.id());
    return link == null ? 0 : link.getDelayMillis();
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    Map.of(
            "stored",
            storedCount,
            "retried",
            retriedCount,
            "session",
            failedCount,
            "unanswered",
            unansweredCount)
        .forEach(
            (result, count) ->
                FunctionCounter.builder("dundb.replication.appends", count, LongAdder::sum)
                    .tag("result", result)
                    .description(
                        "Appends to other hosts that were stored, retried, refused or unanswered")
                    .register(registry));
  }

  private void completeAppend(
      Consumer<@Nullable AppendResult> callback, @Nullable AppendResult result) {
    if (result == null) {
      unansweredCount.increment();
    } else {
      (result.stored() ? storedCount : result.tips().isEmpty() ? failedCount : retriedCount)
          .increment();
    }
    callback.accept(result);
  }

  private long getNowMillis() {
    return machine.environment().clock().getMonotonicMillis();
  }

  /** One stream. The next append after its end creates another. */
  private final class Link implements StreamListener {
    private final Endpoint host;

    /** By number, oldest first. */
    private final Map<Long, PendingAppend> pendingAppends = new LinkedHashMap<>();

    private AppendBatch.Builder batch = AppendBatch.newBuilder();

    /** One for each append of {@link #batch}. */
    private final List<Consumer<@Nullable AppendResult>> batchCallbacks = new ArrayList<>();

    /** From the sending of the latest reported append to its report. */
    private long reportDelayMillis;

    private boolean batchQueued;
    private @Nullable PeerStream stream;
    private long lastNumber;
    private long pendingBytes;
    private boolean checkScheduled;
    private boolean closed;

    Link(Endpoint host) {
      this.host = host;
    }

    synchronized boolean tryAdd(
        Append unnumbered, boolean spare, Consumer<@Nullable AppendResult> callback) {
      // Late appends stay in the stream's queue, which must not grow while the host lags.
      boolean lagging =
          reportDelayMillis >= REPORT_TIMEOUT_MILLIS && stream != null && !stream.isWritable();
      if (closed || lagging || pendingBytes > MAX_PENDING_BYTES) {
        return false;
      }
      if (!spare && !batchQueued) {
        // Runs after the queued tasks, among which are the other groups of the same fsync.
        machine.environment().scheduler().executeAfterTask(this::sendBatch);
        batchQueued = true;
      }
      Append append = unnumbered.toBuilder().setNumber(++lastNumber).build();
      batch.addAppends(append);
      batchCallbacks.add(callback);
      pendingBytes += append.getSerializedSize();
      return true;
    }

    /** Returns how long the next report will probably take. */
    synchronized long getDelayMillis() {
      long waitedMillis =
          pendingAppends.isEmpty()
              ? 0
              : getNowMillis() - pendingAppends.values().iterator().next().sentMillis();
      return Math.max(reportDelayMillis, waitedMillis);
    }

    /** The monitor keeps the batches in order. After the end of the stream, they only fail. */
    synchronized void sendBatch() {
      batchQueued = false;
      if (batchCallbacks.isEmpty()) {
        return;
      }
      AppendBatch appends = batch.build();
      for (int index = 0; index < appends.getAppendsCount(); index++) {
        Append append = appends.getAppends(index);
        pendingAppends.put(
            append.getNumber(),
            new PendingAppend(append, getNowMillis(), batchCallbacks.get(index)));
      }
      batch = AppendBatch.newBuilder();
      batchCallbacks.clear();
      if (closed) {
        return;
      }
      scheduleCheck();
      if (stream == null) {
        stream = machine.network().openStream(host, () -> OPENING_MESSAGE, this);
      }
      stream.sendMessage(appends.toByteString());
    }

    private void scheduleCheck() {
      if (!checkScheduled && !pendingAppends.isEmpty()) {
        machine.environment().scheduler().schedule(CHECK_INTERVAL_MILLIS, this::failLateAppends);
        checkScheduled = true;
      }
    }

    /** The stream stays open, because one blocked group says nothing about the others. */
    private synchronized void failLateAppends() {
      checkScheduled = false;
      long timeoutMillis =
          policy.hasManyGroups() ? LARGE_HOST_REPORT_TIMEOUT_MILLIS : REPORT_TIMEOUT_MILLIS;
      while (!pendingAppends.isEmpty()) {
        PendingAppend oldest = pendingAppends.values().iterator().next();
        if (!closed && oldest.sentMillis() + timeoutMillis > getNowMillis()) {
          break;
        }
        takePending(oldest.append().getNumber());
        completeAppend(oldest.callback(), null);
      }
      scheduleCheck();
    }

    private @Nullable PendingAppend takePending(long number) {
      PendingAppend pending = pendingAppends.remove(number);
      if (pending != null) {
        reportDelayMillis = getNowMillis() - pending.sentMillis();
        pendingBytes -= pending.append().getSerializedSize();
      }
      return pending;
    }

    private void handleReport(AppendReport report) {
      PendingAppend pending = takePending(report.getNumber());
      if (pending != null) {
        boolean stored =
            report.getPosition() == pending.append().getPosition()
                && report.getRunningHash() == pending.append().getRunningHash();
        completeAppend(
            pending.callback(),
            stored
                ? AppendResult.STORED
                : new AppendResult(false, LogTails.decodeTips(report.getTipsList())));
      }
    }

    @Override
    public synchronized void onMessage(ByteString message) {
      requireNonNull(stream).releaseBytes(message.size());
      try {
        ReportBatch.parseFrom(message).getReportsList().forEach(this::handleReport);
      } catch (InvalidProtocolBufferException e) {
        onClose(e.toString());
      }
    }

    @Override
    public void onConnected() {}

    @Override
    public void onWritable() {}

    @Override
    public void onDialFailed(String reason) {
      onClose(reason);
    }

    @Override
    public void onStallChanged(boolean stalled) {
      if (stalled) {
        onClose("The stream is stalled");
      }
    }

    @Override
    public void onSuspicionChanged(boolean suspected) {
      onStallChanged(suspected);
    }

    @Override
    public synchronized void onClose(String reason) {
      closed = true;
      links.remove(host.id(), this);
      requireNonNull(stream).close();
      sendBatch();
      failLateAppends();
    }
  }
}
