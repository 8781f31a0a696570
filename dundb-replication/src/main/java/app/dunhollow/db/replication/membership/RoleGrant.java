package app.dunhollow.db.replication.membership;

import com.google.protobuf.ByteString;

/** The role of one member, issued by an invitation, a role change or the founding record. */
final class RoleGrant extends Node {
  static final long FOUNDER_DEPTH = 1;

  final ByteString id;
  final MemberGrants member;
  final Role role;
  final RecordNode source;

  /** One more than the depth of the admin who issued it. Recovery grants have 0 or less. */
  final long depth;

  RoleGrant(ByteString id, MemberGrants member, Role role, RecordNode source, long depth) {
    this.id = id;
    this.member = member;
    this.role = role;
    this.source = source;
    this.depth = depth;
  }
}
