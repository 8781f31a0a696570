package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.id.Bytes;
import java.util.ArrayList;
import java.util.List;

/** Every grant that one member has received, revoked ones included. */
final class MemberGrants {
  private static final int MEMBER_ID_LENGTH = 15;

  /** The first element is the grant that created the member. */
  final List<DeviceGrant> devices = new ArrayList<>(1);

  final List<RoleGrant> roles = new ArrayList<>(1);

  RecordOrder getOrder() {
    return devices.get(0).getOrder();
  }

  String getMemberId() {
    return Bytes.encodeText(devices.get(0).id.substring(0, MEMBER_ID_LENGTH));
  }

  /** Returns whether any of the member's role grants, in effect or not, is an admin's. */
  boolean hasBeenAdmin() {
    return roles.stream().anyMatch(grant -> grant.role == Role.ADMIN);
  }
}
