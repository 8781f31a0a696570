package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.EntryForwarder;
import app.dunhollow.db.replication.log.AppendResult;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.proto.LogPosition;
import app.dunhollow.db.server.proto.Append;
import app.dunhollow.db.server.proto.LogTail;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link EntryForwarder} of one group, on the host's {@link ReplicationSender}. */
final class GroupForwarder implements EntryForwarder {
  /** So many appends leave without a delay after one from another owner. */
  private static final int PROMPT_APPEND_COUNT = 16;

  /** Takes at least 30 s, after which a stream that never answers is left to the sessions. */
  private static final int MAX_REPETITION_COUNT = 60;

  /** A prefix of the log, and the number of the append that ended with it. */
  private record SentPrefix(long appendNumber, LogPosition prefix) {}

  /** What is known about one other owner until {@link #discardReports}. */
  private static final class Target {
    final Endpoint host;
    @Nullable SentPrefix stored;

    /** The number of the latest append that has failed for good, unless a later one is stored. */
    long failedNumber;

    /** Whether the latest failure was the lack of an answer. */
    boolean unanswered;

    long retryNumber;

    /** The frontier that the host has reported, until the retry is sent. */
    List<EntryId> tips = List.of();

    Target(Endpoint host) {
      this.host = host;
    }
  }

  private final GroupId groupId;
  private final ReplicationSender sender;
  private final Executor executor;
  private final Runnable onReport;
  private final Supplier<HostedGroups.Listener> listener;
  private final Map<MachineId, Target> targets = new LinkedHashMap<>(0);
  private List<Target> latestTargets = List.of();
  private LogPosition sentPrefix = LogPosition.getDefaultInstance();
  private Append latestAppend = Append.getDefaultInstance();
  private boolean repetitionScheduled;
  private int repetitionCount;
  private long appendCount;
  private long promptUntilAppendCount;
  private int pendingCount;
  private boolean retryDue;
  private boolean failed;

  /** {@code onReport} runs on {@code executor}, which is the group's. */
  GroupForwarder(
      GroupId groupId,
      ReplicationSender sender,
      Executor executor,
      Runnable onReport,
      Supplier<HostedGroups.Listener> listener) {
    this.groupId = groupId;
    this.sender = sender;
    this.executor = executor;
    this.onReport = onReport;
    this.listener = listener;
  }

  @Override
  public boolean canReachHosts(List<Endpoint> otherHosts) {
    for (Endpoint host : otherHosts) {
      if (!sender.canReachHost(host.id())) {
        return false;
      }
    }
    return true;
  }

  @Override
  public boolean tryForward(EntryLog log, long startPosition, List<Endpoint> otherHosts) {
    LogPosition prefix = log.getPrefix();
    if (otherHosts.isEmpty() || prefix.equals(sentPrefix)) {
      return true;
    }
    List<ByteString> entries = log.readPlainEntries(startPosition, LogTails.MAX_BYTES);
    if (entries == null) {
      return false;
    }
    Append append =
        createAppend(prefix, entries)
            .setFrontierHash(log.getAncestry().computeFrontierHash(List.of()))
            .build();
    sentPrefix = prefix;
    latestAppend = append;
    SentPrefix sent = new SentPrefix(++appendCount, prefix);

    Endpoint spareHost = mayDelayAppends() ? sender.selectSpareHost(otherHosts) : null;
    latestTargets = new ArrayList<>(otherHosts.size());
    for (Endpoint host : otherHosts) {
      Target target = targets.computeIfAbsent(host.id(), id -> new Target(host));
      latestTargets.add(target);
      sendAppend(target, append, sent, host.equals(spareHost));
    }
    return true;
  }

  @Override
  public void sendRetries(EntryLog log) {
    if (!retryDue) {
      return;
    }
    retryDue = false;
    for (Target target : targets.values()) {
      if (target.tips.isEmpty()) {
        continue;
      }
      LogTail tail = LogTails.findTail(log, target.tips);
      target.tips = List.of();
      target.retryNumber = ++appendCount;
      if (tail == null) {
        recordFailure(target, appendCount, /* answered= */ true);
      } else {
        Append.Builder append = createAppend(log.getPrefix(), tail.getEntriesList());
        sendAppend(
            target,
            append.addAllTips(tail.getTipsList()).build(),
            new SentPrefix(appendCount, log.getPrefix()),
            /* spare= */ false);
      }
    }
  }

  @Override
  public long getStoredPosition(MachineId host, EntryLog log) {
    Target target = targets.get(host);
    SentPrefix stored = target == null ? null : target.stored;
    return stored != null && log.hasPrefix(stored.prefix()) ? stored.prefix().getPosition() : 0;
  }

  @Override
  public boolean isPending() {
    return pendingCount > 0 || retryDue || failed;
  }

  @Override
  public boolean takeFailure() {
    boolean hasFailed = failed;
    failed = false;
    return hasFailed;
  }

  /** Records that devices write to another owner too. */
  void recordReceivedAppend() {
    promptUntilAppendCount = appendCount + PROMPT_APPEND_COUNT;
  }

  /**
   * Returns false if a delayed append would probably cross another owner's, which costs a retry.
   */
  boolean mayDelayAppends() {
    return appendCount >= promptUntilAppendCount;
  }

  boolean hasFailed() {
    return failed;
  }

  /** Makes the engine sync the group in sessions. */
  void markFailed() {
    failed = true;
  }

  @Override
  public void discardReports() {
    if (pendingCount == 0 && !retryDue) {
      targets.clear();
      latestTargets = List.of();
      sentPrefix = LogPosition.getDefaultInstance();
      latestAppend = Append.getDefaultInstance();
      repetitionCount = 0;
    }
  }

  @Override
  public void requestComparison(List<MachineId> hosts) {
    listener.get().onUnconfirmed(hosts);
  }

  private void sendAppend(Target target, Append append, SentPrefix sent, boolean spare) {
    pendingCount++;
    sender.sendAppend(
        target.host,
        append,
        spare,
        result -> executor.execute(() -> recordReport(target, sent, result)));
  }

  private Append.Builder createAppend(LogPosition prefix, List<ByteString> entries) {
    return Append.newBuilder()
        .setGroupId(groupId.bytes())
        .addAllEntries(entries)
        .setPosition(prefix.getPosition())
        .setRunningHash(prefix.getRunningHash());
  }

  /** The reports of one host can arrive in another order than their appends were sent. */
  private void recordReport(Target target, SentPrefix sent, @Nullable AppendResult result) {
    pendingCount--;
    if (result == null) {
      recordFailure(target, sent.appendNumber(), /* answered= */ false);
    } else if (result.stored()) {
      repetitionCount = 0;
      if (target.stored == null || target.stored.appendNumber() < sent.appendNumber()) {
        target.stored = sent;
      }
      if (target.failedNumber < sent.appendNumber()) {
        target.failedNumber = 0;
      }
    } else if (result.tips().isEmpty() || sent.appendNumber() == target.retryNumber) {
      recordFailure(target, sent.appendNumber(), /* answered= */ true);
    } else {
      target.stored = null;
      // A retry covers all appends before it.
      if (sent.appendNumber() > target.retryNumber) {
        target.tips = result.tips();
        retryDue = true;
      }
    }
    onReport.run();
  }

  /** Only the copy that a majority does not need can wait for the repair. */
  private void recordFailure(Target target, long appendNumber, boolean answered) {
    target.stored = null;
    target.failedNumber = Math.max(target.failedNumber, appendNumber);
    target.unanswered = !answered;
    if (!failed && latestTargets.stream().allMatch(each -> each.failedNumber > 0)) {
      failed = !tryScheduleRepetition();
      if (awaitsRepetition(target)) {
        return;
      }
    }
    failed = failed || !listener.get().tryDeferAppend(target.host.id(), groupId);
  }

  private boolean tryScheduleRepetition() {
    if (repetitionCount >= MAX_REPETITION_COUNT
        || latestTargets.stream().noneMatch(this::awaitsRepetition)) {
      return false;
    }
    if (!repetitionScheduled) {
      repetitionScheduled = true;
      repetitionCount++;
      pendingCount++;
      sender.scheduleRepetition(() -> executor.execute(this::repeatLatestAppend));
    }
    return true;
  }

  /** An owner that lacks an earlier append reports its tips, and so gets all that it lacks. */
  private void repeatLatestAppend() {
    repetitionScheduled = false;
    pendingCount--;
    SentPrefix sent = new SentPrefix(++appendCount, sentPrefix);
    List<Target> awaited = latestTargets.stream().filter(this::awaitsRepetition).toList();
    awaited.forEach(target -> sendAppend(target, latestAppend, sent, /* spare= */ false));
    if (awaited.isEmpty()) {
      failed |= latestTargets.stream().allMatch(each -> each.failedNumber > 0);
      onReport.run();
    }
  }

  private boolean awaitsRepetition(Target target) {
    return target.failedNumber > 0 && target.unanswered && sender.canRepeatAppend(target.host.id());
  }
}
