package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.wire.RevocationRecord;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The revoked invitations that the author of a removal knew, by the prefixes of their record ids.
 * From feature level 2 on, a removal inherits them from its author's previous one.
 */
final class KnownInvitations {
  /** Below this, the id of the previous removal would take as many bytes as it saves. */
  private static final int MIN_INHERITED_COUNT = 8;

  private final AuthorityGraph graph;
  private final Set<Integer> prefixes = new HashSet<>();

  /** The first removal of the chain that {@link #prefixes} does not include yet. */
  private @Nullable Revocation nextRemoval;

  KnownInvitations(AuthorityGraph graph, @Nullable Revocation removal) {
    this.graph = graph;
    nextRemoval = removal;
  }

  /** Lists the revoked invitations of {@code membership} in a {@code removal} by {@code self}. */
  static void addToRemoval(
      Membership membership, MachineId self, RevocationRecord.Builder removal) {
    AuthorityGraph graph = membership.getGraph();
    Resolution resolution = membership.getResolution();
    Revocation previous =
        membership.getFeatureLevel() >= 2
                && resolution.revokedInvitations.size() >= MIN_INHERITED_COUNT
            ? findLatestRemoval(graph, self)
            : null;
    if (previous != null) {
      removal.setPreviousRemoval(previous.source().id);
    }
    KnownInvitations inherited = new KnownInvitations(graph, previous);
    for (InvitationGrant invitation : graph.invitationsByRecord.values()) {
      // An earlier release reads only the list, and would revoke a present member's invitation.
      if (resolution.revokedInvitations.contains(invitation)
          && (invitation.admitted.stream().anyMatch(resolution::isActive)
              || !inherited.containsInvitation(invitation))) {
        removal.addKnownInvitations(invitation.getRecordIdPrefix());
      }
    }
  }

  /** Also true for an invitation that the removal itself names. */
  boolean containsInvitation(InvitationGrant invitation) {
    int prefix = invitation.getRecordIdPrefix();
    while (nextRemoval != null && !prefixes.contains(prefix)) {
      Revocation removal = nextRemoval;
      RevocationRecord content = removal.getContent();
      prefixes.addAll(content.getKnownInvitationsList());
      removal.invitations().forEach(named -> prefixes.add(named.getRecordIdPrefix()));
      Revocation previous = graph.removalsByRecord.get(content.getPreviousRemoval());
      nextRemoval =
          previous != null && previous.source().author.equals(removal.source().author)
              ? previous
              : null;
    }
    return prefixes.contains(prefix);
  }

  private static @Nullable Revocation findLatestRemoval(AuthorityGraph graph, MachineId author) {
    Revocation latest = null;
    for (Revocation removal : graph.removalsByRecord.values()) {
      latest = removal.source().author.equals(author) ? removal : latest;
    }
    return latest;
  }
}
