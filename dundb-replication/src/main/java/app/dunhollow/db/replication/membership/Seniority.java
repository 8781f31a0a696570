package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.id.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Orders authorities, most senior first: by role, then by recovery, then by distance from the
 * founder in the chain of grants, then by order of invitation and admission. The devices of one
 * member are ordered in the same way by their chain of links, except that a device which has
 * removed a more senior one ranks directly before it.
 */
final class Seniority implements Comparator<Authority> {
  /** The position {@code distance} steps before that of {@code anchor} in its member's links. */
  private record Rank(DeviceGrant anchor, int distance) {}

  /** A rank holds only under the role of its time, so that it cannot undo an earlier demotion. */
  private record RankKey(DeviceGrant device, RecordNode roleSource) {
    RankKey(Authority authority) {
      this(authority.device(), authority.role().source);
    }
  }

  private static final Comparator<DeviceGrant> LINK_ORDER =
      Comparator.comparingInt((DeviceGrant device) -> device.linkDepth)
          .thenComparing(DeviceGrant::getOrder);
  private static final Comparator<Rank> RANK_ORDER =
      Comparator.comparing(Rank::anchor, LINK_ORDER).thenComparingInt(rank -> -rank.distance());
  private static final Comparator<Authority> MEMBER_ORDER =
      Comparator.comparing((Authority authority) -> authority.role().role)
          .thenComparing(
              (first, second) ->
                  Recovery.ORDER.compare(first.device().recovery, second.device().recovery))
          .thenComparingLong(authority -> authority.role().depth)
          .thenComparing(authority -> authority.role().source.getOrder())
          .thenComparing(authority -> authority.role().member.getOrder());

  /** The role grants of recoveries equal the founder's in rank, but may become void. */
  private static final Comparator<Authority> TIE_ORDER =
      Comparator.comparing(Authority::device, LINK_ORDER)
          .thenComparing(authority -> !authority.role().id.equals(authority.role().source.id))
          .thenComparing(authority -> authority.role().id, Bytes.ORDER);

  private final Map<RankKey, Rank> inheritedRanks = new HashMap<>();

  Seniority(List<Proposal> acceptedProposals) {
    List<Proposal> proposals = new ArrayList<>(acceptedProposals);
    proposals.sort(Comparator.comparing(proposal -> proposal.source().getOrder()));
    proposals.forEach(this::inheritRanks);
    // A target may have inherited a rank concurrently, by a record with a greater sequence.
    Collections.reverse(proposals);
    proposals.removeIf(proposal -> proposal.source().hasLegacyAction());
    proposals.forEach(this::inheritRanks);
  }

  /** Returns whether {@code admin} is an admin whom {@code other} may neither remove nor demote. */
  boolean isSeniorAdmin(Authority admin, Authority other) {
    return admin.isAdmin() && compare(admin, other) < 0;
  }

  @Override
  public int compare(Authority first, Authority second) {
    int comparison = MEMBER_ORDER.compare(first, second);
    if (comparison == 0) {
      comparison = RANK_ORDER.compare(getRank(first), getRank(second));
    }
    return comparison != 0 ? comparison : TIE_ORDER.compare(first, second);
  }

  private void inheritRanks(Proposal proposal) {
    if (proposal.removal() != null) {
      proposal.removal().devices().forEach(target -> inheritRank(proposal.author(), target));
    }
  }

  private void inheritRank(Authority author, DeviceGrant target) {
    Rank rank = getRank(new Authority(target, author.role()));
    if (target.member == author.device().member && RANK_ORDER.compare(rank, getRank(author)) <= 0) {
      inheritedRanks.put(new RankKey(author), new Rank(rank.anchor(), rank.distance() + 1));
    }
  }

  private Rank getRank(Authority authority) {
    return inheritedRanks.getOrDefault(new RankKey(authority), new Rank(authority.device(), 0));
  }
}
