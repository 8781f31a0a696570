package app.dunhollow.db.replication.membership;

import app.dunhollow.db.replication.membership.wire.RoleCode;

/** What a member may do. The constants are in order of decreasing privilege. */
public enum Role {
  ADMIN(RoleCode.ROLE_CODE_ADMIN),
  WRITER(RoleCode.ROLE_CODE_WRITER),
  READER(RoleCode.ROLE_CODE_READER);

  private final RoleCode code;

  Role(RoleCode code) {
    this.code = code;
  }

  static Role fromCode(RoleCode code) {
    for (Role role : values()) {
      if (role.code == code) {
        return role;
      }
    }
    throw new IllegalArgumentException("Unknown role code " + code.name());
  }

  public boolean canWrite() {
    return this != READER;
  }

  public RoleCode toCode() {
    return code;
  }
}
