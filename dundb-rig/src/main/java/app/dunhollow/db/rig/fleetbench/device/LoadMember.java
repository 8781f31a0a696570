package app.dunhollow.db.rig.fleetbench.device;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One load device in one group. It chooses its hosts as a device of commit 42a1f311 does: its
 * upstream is the best-ranked one that answers, and it has passive sessions with the others while
 * it has no upstream, or one that cannot reach them.
 */
final class LoadMember {
  private static final long OTHER_HOSTS_DELAY_MILLIS = 500;
  private static final long JOIN_HEDGE_DELAY_MILLIS = 300;

  final LoadDevice device;
  final LoadGroup group;
  final MemberLog log;

  private final ShardContext context;
  private List<HostLink> links;
  private LoadGroup.@Nullable Chain ownChain;
  private @Nullable HostSession upstream;
  private OperationLog.@Nullable Operation operation;
  private @Nullable Runnable onCaughtUp;
  private @Nullable Cancellable timer;
  private long startMillis;
  private long hostListVersion;
  private boolean online;
  private boolean joining;

  /**
   * Whether a host has failed or refused since the start, so that the others are dialed at once.
   */
  private boolean searching;

  LoadMember(LoadDevice device, LoadGroup group, boolean joining) {
    this.device = device;
    this.group = group;
    this.joining = joining;
    context = device.context;
    log = new MemberLog(group);
    List<Endpoint> donors = group.invitation.getDonors();
    // The last donor is the inviter, which has no address.
    links = donors.subList(0, donors.size() - 1).stream().map(HostLink::new).toList();
    device.members.add(this);
  }

  /** Joins or reconnects. See {@link LoadDevice#connect}. */
  void start(OperationLog.@Nullable Operation newOperation, Runnable newOnCaughtUp) {
    operation = newOperation;
    onCaughtUp = newOnCaughtUp;
    online = true;
    searching = false;
    startMillis = context.getNowMillis();
    device.acquireNetwork();
    updateSessions();
  }

  void stop() {
    if (online) {
      online = false;
      operation = null;
      onCaughtUp = null;
      upstream = null;
      scheduleUpdate(Long.MAX_VALUE);
      for (HostLink link : links) {
        link.closeSession();
        link.earliestDialMillis = Long.MIN_VALUE;
      }
      device.releaseNetwork();
    }
  }

  boolean isOnline() {
    return online;
  }

  boolean isJoining() {
    return joining;
  }

  @Nullable HostSession getUpstream() {
    return upstream;
  }

  /** Signs the next commit of this member. The caller must append it. */
  Entry signCommit(int kind, ByteString plaintext) {
    Entry entry =
        Entry.sign(
            group.id,
            device.key,
            kind,
            ownChain == null ? List.of() : List.of(ownChain.latest),
            group.key.getId(),
            group.encrypt(plaintext, context.random));
    ownChain = group.recordEntry(entry.getId());
    ownChain.writer = this;
    return entry;
  }

  /** Writes one row, whose deliveries are timed from {@code scheduledNanos}. */
  void commitWrite(long scheduledNanos, Runnable onReplicated) {
    log.appendEntries(List.of(signCommit(Entry.KIND_COMMIT, LoadGroup.getRow())), onReplicated);
    requireNonNull(ownChain).latestNanos = scheduledNanos;
    markCursorsOutdated(upstream);
    if (upstream != null) {
      upstream.sendBatch();
    }
  }

  /** Checks and stores an entry that {@code session} has received. */
  void receiveEntry(HostSession session, Entry entry) {
    EntryId id = entry.getId();
    LoadGroup.Chain chain = group.recordEntry(id);
    boolean latest = id.sequence() == chain.latest.sequence();
    if (chain.writer != null && latest && !id.equals(chain.latest)) {
      context.reportFailure("A host sent a commit that differs from the one that was written");
    }
    if (id.sequence() > log.getSequence(chain) + 1) {
      context.reportFailure("A host sent an entry whose parent the device lacks");
    }
    if (!log.addTip(chain, id)) {
      return;
    }
    markCursorsOutdated(session);
    Long scheduledNanos = chain.latestNanos;
    if (latest && scheduledNanos != null && onCaughtUp == null) {
      context
          .operations
          .startOperation(OperationKind.DELIVERY, scheduledNanos, Integer.MAX_VALUE)
          .finish(System.nanoTime());
    }
    if (entry.isControl()) {
      ControlRecord record =
          RefusedInputException.parseInput(ControlRecord.parser(), entry.getPayload());
      if (record.hasHostList()) {
        context.loop.execute(
            () -> adoptHostList(HostList.fromTrustedDocument(record.getHostList().getHostList())));
      }
    }
  }

  /** {@code session} has delivered all that its host had. */
  void handleCaughtUp(HostSession session) {
    if (joining) {
      joining = false;
      // The founder's chains are the first two: its commits, and its control records.
      if (group.chains.subList(0, 2).stream().anyMatch(chain -> log.getSequence(chain) == 0)) {
        context.reportFailure("A join ended without the founder's entries");
      }
      updateSessions();
    }
    Runnable action = onCaughtUp;
    if (action != null && session.equals(upstream)) {
      onCaughtUp = null;
      operation = null;
      // After the session's own answer.
      context.loop.execute(action);
    }
  }

  void handleRefusal() {
    if (operation != null) {
      operation.markRefused();
    }
  }

  /** A session has ended, or its host does not answer. */
  void handleHostFailure() {
    searching = true;
    updateSessions();
  }

  /** Selects the upstream, and opens and closes sessions accordingly. */
  void updateSessions() {
    if (!online) {
      return;
    }
    upstream = null;
    int upstreamRank = links.size();
    for (int rank = links.size() - 1; rank >= 0; rank--) {
      HostSession session = links.get(rank).session;
      if (session != null && session.isUsable()) {
        upstream = session;
        upstreamRank = rank;
      }
    }
    long nowMillis = context.getNowMillis();
    long nextUpdateMillis = Long.MAX_VALUE;
    for (int rank = 0; rank < links.size(); rank++) {
      HostLink link = links.get(rank);
      HostSession session = link.session;
      boolean active = rank == 0 || rank == upstreamRank || joining;
      if (!isNeeded(rank, upstreamRank)) {
        link.closeSession();
      } else if (session != null) {
        session.setActive(active);
      } else if (computeDialMillis(link, rank) <= nowMillis) {
        link.session = new HostSession(this, link, active);
      } else {
        nextUpdateMillis = Math.min(nextUpdateMillis, computeDialMillis(link, rank));
      }
    }
    scheduleUpdate(nextUpdateMillis);
  }

  private boolean isNeeded(int rank, int upstreamRank) {
    if (upstream == null || rank == upstreamRank) {
      return true;
    }
    return !joining && (rank < upstreamRank || upstream.hasUnreachableHosts());
  }

  private long computeDialMillis(HostLink link, int rank) {
    long delayMillis = 0;
    if (rank > 0 && upstream == null && !searching) {
      delayMillis = joining ? rank * JOIN_HEDGE_DELAY_MILLIS : OTHER_HOSTS_DELAY_MILLIS;
    }
    return Math.max(link.earliestDialMillis, startMillis + delayMillis);
  }

  private void scheduleUpdate(long timeMillis) {
    if (timer != null) {
      timer.cancel();
    }
    timer =
        timeMillis == Long.MAX_VALUE
            ? null
            : context.loop.schedule(timeMillis - context.getNowMillis(), this::updateSessions);
  }

  private void markCursorsOutdated(@Nullable HostSession source) {
    for (HostLink link : links) {
      link.cursorOutdated |= source == null || !source.equals(link.session);
    }
  }

  private void adoptHostList(HostList list) {
    if (list.getVersion() <= hostListVersion) {
      return;
    }
    hostListVersion = list.getVersion();
    Map<Endpoint, HostLink> formerLinks = new HashMap<>();
    links.forEach(link -> formerLinks.put(link.host, link));
    links =
        list.selectHosts(group.id).stream()
            .map(host -> Objects.requireNonNullElse(formerLinks.remove(host), new HostLink(host)))
            .toList();
    formerLinks.values().forEach(HostLink::closeSession);
    updateSessions();
  }
}
