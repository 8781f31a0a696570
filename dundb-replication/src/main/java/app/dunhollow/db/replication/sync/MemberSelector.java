package app.dunhollow.db.replication.sync;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.membership.Membership;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the members that a device dials: all of a small group, a rotating sample of a large one.
 */
final class MemberSelector {
  private static final int MAX_FULL_MESH_MEMBERS = 48;

  /**
   * The limit for a device that reaches the founder of a group without hosts. It has no better peer
   * to find, and a member that is cut off from the founder dials it.
   */
  private static final int MAX_FULL_MESH_MEMBERS_WITH_FOUNDER = 16;

  private static final int BEST_RANKED_COUNT = 3;
  private static final int SAMPLE_COUNT_WITHOUT_UPSTREAM = 16;
  private static final long SAMPLE_PERIOD_MILLIS = 30_000;
  private static final long SAMPLE_PERIOD_WITHOUT_UPSTREAM_MILLIS = 6_000;

  private final SyncContext context;
  private final Comparator<MachineId> rankOrder;

  /** Empty while the group is small. */
  private final Set<MachineId> sample = new LinkedHashSet<>();

  private @Nullable Session sampleUpstream;
  private long sampleMillis;

  MemberSelector(SyncContext context, Comparator<MachineId> rankOrder) {
    this.context = context;
    this.rankOrder = rankOrder;
  }

  /** Returns the members to connect to, best first. */
  List<Endpoint> selectMembers(@Nullable Session upstream) {
    Membership membership = context.state.getMembership();
    long periodMillis =
        upstream == null ? SAMPLE_PERIOD_WITHOUT_UPSTREAM_MILLIS : SAMPLE_PERIOD_MILLIS;
    while (sample.isEmpty()
        || upstream != sampleUpstream
        || (needsRotation(upstream) && context.isDue(sampleMillis + periodMillis))) {
      List<Endpoint> members = new ArrayList<>(membership.getDevices());
      members.removeIf(member -> member.addresses().isEmpty() || member.id().equals(context.self));
      members.sort(Comparator.comparing(Endpoint::id, rankOrder));
      sample.clear();
      if (members.size()
          <= (isDialableWithFounder(upstream)
              ? MAX_FULL_MESH_MEMBERS_WITH_FOUNDER
              : MAX_FULL_MESH_MEMBERS)) {
        return members;
      }
      drawSample(members, upstream);
    }
    List<Endpoint> selected = new ArrayList<>();
    sample.stream().map(membership::getDevice).filter(Objects::nonNull).forEach(selected::add);
    return selected;
  }

  /** The root of a tree keeps looking for a better one. Others keep a sample that is connected. */
  private boolean needsRotation(@Nullable Session upstream) {
    if (upstream == null
        && !context.self.equals(context.state.getMembership().getFounding().getFounder())) {
      return true;
    }
    return !sample.stream()
        .allMatch(
            member ->
                context.sessions.stream().anyMatch(session -> session.getPeer().equals(member)));
  }

  private void drawSample(List<Endpoint> members, @Nullable Session upstream) {
    sampleUpstream = upstream;
    sampleMillis = context.getNowMillis();
    if (upstream == null || !(upstream.isPeerHost() || isDialableWithFounder(upstream))) {
      members.subList(0, BEST_RANKED_COUNT).forEach(member -> sample.add(member.id()));
    }
    for (int remaining = upstream == null ? SAMPLE_COUNT_WITHOUT_UPSTREAM : 1;
        remaining > 0;
        remaining--) {
      sample.add(members.get(context.machine.environment().random().nextInt(members.size())).id());
    }
  }

  private boolean isDialableWithFounder(@Nullable Session upstream) {
    Membership membership = context.state.getMembership();
    Endpoint self = membership.getDevice(context.self);
    return upstream != null
        && membership.getHosts().isEmpty()
        && upstream.getPeer().equals(membership.getFounding().getFounder())
        && self != null
        && self.addresses().stream().anyMatch(Address::isRelayed);
  }
}
