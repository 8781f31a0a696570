package app.dunhollow.db.replication.sync;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Spreads the backlog of a partition over all uplinks, in a group without hosts.
 *
 * <p>When trees merge, the new root would have to send the whole backlog once per member. Instead,
 * each member sends what it held at the merge directly to the absent members that were assigned to
 * it. Every member thereby receives each other tree's backlog once, in one hop. The tree still
 * delivers whatever this misses. See journal/topology.md.
 */
final class BacklogExchange {
  /** A sweep of low-priority dials, and a connection at 900 ms. */
  private static final long MERGE_DURATION_MILLIS = 8_000;

  /** A member that returns this long after the previous one starts another merge. */
  private static final long MAX_RETURN_GAP_MILLIS = 2_000;

  /** The root serves fewer returning members alone, so that they receive no duplicates. */
  private static final int MIN_RETURNED_COUNT = 3;

  /** A joiner seems absent until its donor has announced it. */
  private static final long MIN_ASSIGNMENT_MILLIS = 1_000;

  /** While a tree is forming, several of its members have the same assignments. */
  private static final long STABLE_ASSIGNMENT_MILLIS = 5_000;

  /** What a device sends for all assignments that were not stable: 1.7 s at 20 Mbit/s. */
  private static final long UNSTABLE_BUDGET_BYTES = 4 * 1024 * 1024;

  private final SyncContext context;
  private final Map<MachineId, Long> assignedSinceMillis = new LinkedHashMap<>();

  /** The assignments at the start of the present merge, with the most bytes that each may cost. */
  private final Map<MachineId, Long> maxBytesByRecipient = new LinkedHashMap<>();

  private Set<MachineId> absentMembers = new HashSet<>();
  private long mergeEndMillis = Long.MIN_VALUE;
  private long mergePosition;
  private long returnMillis;
  private int returnedCount;

  BacklogExchange(SyncContext context) {
    this.context = context;
  }

  /** Updates the assignments, and starts a merge if one of the {@code members} has returned. */
  void update(MemberTree tree, List<Endpoint> members) {
    Map<MachineId, Session> sessionsByPeer = new HashMap<>();
    context.sessions.forEach(session -> sessionsByPeer.putIfAbsent(session.getPeer(), session));
    Set<MachineId> previouslyAbsent = absentMembers;
    absentMembers = new LinkedHashSet<>();
    for (Endpoint member : members) {
      Session session = sessionsByPeer.get(member.id());
      if (session == null && !tree.containsMember(member.id())) {
        absentMembers.add(member.id());
      } else if (previouslyAbsent.contains(member.id())) {
        recordReturn(
            session == null ? context.state.getLog().getEnd() : session.getStartPosition());
      }
    }
    assignedSinceMillis.keySet().retainAll(absentMembers);
    for (MachineId member : absentMembers) {
      if (tree.isAssignedToSelf(member)) {
        assignedSinceMillis.putIfAbsent(member, context.getNowMillis());
      } else {
        assignedSinceMillis.remove(member);
      }
    }
    if (!maxBytesByRecipient.isEmpty() && context.isDue(mergeEndMillis)) {
      maxBytesByRecipient.clear();
    }
    if (returnedCount >= MIN_RETURNED_COUNT) {
      maxBytesByRecipient.forEach(
          (recipient, maxBytes) -> {
            Session session = sessionsByPeer.get(recipient);
            if (session != null) {
              session.deliverPrefix(mergePosition, maxBytes);
            }
          });
    }
  }

  boolean isMerging() {
    return context.getNowMillis() < mergeEndMillis;
  }

  /** Returns the end of the log before the latest merge added the entries of other trees. */
  long getMergePosition() {
    return mergePosition;
  }

  /** Returns the absent members that are assigned to this device, and the recipients of a merge. */
  Set<MachineId> listMembersToDial() {
    Set<MachineId> members = new LinkedHashSet<>(assignedSinceMillis.keySet());
    members.addAll(maxBytesByRecipient.keySet());
    return members;
  }

  private void recordReturn(long logPosition) {
    boolean continued =
        isMerging() && context.getNowMillis() - returnMillis <= MAX_RETURN_GAP_MILLIS;
    returnMillis = context.getNowMillis();
    if (!continued && context.state.getMembership().getHosts().isEmpty()) {
      mergeEndMillis = context.getNowMillis() + MERGE_DURATION_MILLIS;
      mergePosition = logPosition;
      returnedCount = 0;
      selectRecipients();
    }
    returnedCount++;
  }

  private void selectRecipients() {
    maxBytesByRecipient.clear();
    assignedSinceMillis.forEach(
        (member, sinceMillis) -> {
          long durationMillis = context.getNowMillis() - sinceMillis;
          if (durationMillis >= MIN_ASSIGNMENT_MILLIS && !context.holdings.wasIdleAt(sinceMillis)) {
            maxBytesByRecipient.put(
                member,
                durationMillis >= STABLE_ASSIGNMENT_MILLIS
                    ? Long.MAX_VALUE
                    : UNSTABLE_BUDGET_BYTES / assignedSinceMillis.size());
          }
        });
  }
}
