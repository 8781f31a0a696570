package app.dunhollow.db.replication.membership;

import static java.util.stream.Collectors.toList;

import app.dunhollow.db.core.id.MachineId;
import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Distinguishes a device whose removal is void from one that a later invitation has admitted. */
public final class Readmissions {
  private Readmissions() {}

  /** Returns the ids of all grants of {@code device}, in effect or not. */
  public static List<ByteString> listGrantIds(Membership membership, MachineId device) {
    return membership.getGraph().getGrants(device).stream()
        .map(grant -> grant.id)
        .collect(toList());
  }

  /**
   * Returns the id of the invitation through which {@code device} is a member. Returns null if
   * there is none, or if one of {@code earlierGrantIds} is in effect too.
   */
  public static @Nullable ByteString findInvitationId(
      Membership membership, MachineId device, List<ByteString> earlierGrantIds) {
    Resolution resolution = membership.getResolution();
    Authority present = resolution.findAuthority(device);
    if (present == null) {
      return null;
    }
    for (DeviceGrant grant : membership.getGraph().getGrants(device)) {
      Authority earlier =
          earlierGrantIds.contains(grant.id) ? resolution.findAuthority(grant) : null;
      if (earlier != null && resolution.isConfirmed(earlier) == resolution.isConfirmed(present)) {
        return null;
      }
    }
    InvitationGrant invitation = present.device().invitation;
    return invitation == null ? null : invitation.getInvitationId();
  }
}
