package app.dunhollow.db.replication.membership;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Builds the member and invitation lists that an app displays. */
final class MembershipViews {
  private MembershipViews() {}

  static List<MemberView> listMembers(AuthorityGraph graph, Resolution resolution) {
    List<Authority> authorities = new ArrayList<>();
    for (MachineId device : graph.grantsByDevice.keySet()) {
      Authority authority = resolution.findAuthority(device);
      if (authority != null) {
        authorities.add(authority);
      }
    }
    authorities.sort(resolution.seniority);
    Map<MemberGrants, MemberView> views = new LinkedHashMap<>();
    for (Authority authority : authorities) {
      MemberView view = getOrCreateView(views, authority.role());
      view.devices().add(authority.device().device);
      if (!resolution.isConfirmed(authority)) {
        view.unconfirmedDevices().add(authority.device().device);
      }
    }
    for (DeviceGrant grant : KeyLinks.listUnconfirmedGrants(graph, resolution)) {
      grant.member.roles.stream()
          .filter(resolution::isActive)
          .min(Comparator.comparing(role -> role.role))
          .ifPresent(role -> getOrCreateView(views, role).unconfirmedDevices().add(grant.device));
    }
    return List.copyOf(views.values());
  }

  private static MemberView getOrCreateView(Map<MemberGrants, MemberView> views, RoleGrant grant) {
    return views.computeIfAbsent(
        grant.member,
        member ->
            new MemberView(member.getMemberId(), grant.role, new ArrayList<>(), new ArrayList<>()));
  }

  static List<InvitationView> listInvitations(AuthorityGraph graph, Resolution resolution) {
    return graph.invitationsById.values().stream()
        .filter(InvitationGrant::isOrdinary)
        .sorted(Comparator.comparing(invitation -> invitation.source.getOrder()))
        .map(invitation -> createView(graph, invitation, resolution))
        .collect(toList());
  }

  private static InvitationView createView(
      AuthorityGraph graph, InvitationGrant invitation, Resolution resolution) {
    InvitationRecord terms = invitation.terms;
    return new InvitationView(
        Bytes.encodeText(invitation.getInvitationId()),
        invitation.source.author,
        terms.getLinkDevice()
            ? requireNonNull(invitation.source.authority).role().role
            : Role.fromCode(terms.getRole()),
        invitation.getExpiresAtMillis(resolution),
        terms.getMaxUses(),
        invitation.exceedsLimit() ? terms.getMaxUses() : invitation.admitted.size(),
        terms.getLinkDevice(),
        resolution.isRevoked(invitation),
        graph.closedInvitationIds.contains(invitation.source.id));
  }
}
