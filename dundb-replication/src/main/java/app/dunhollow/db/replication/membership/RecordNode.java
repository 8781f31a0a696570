package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * A control record, or the founding record. It depends on the grants under which it was written.
 */
final class RecordNode extends Node {
  final ByteString id;
  final MachineId author;
  final ControlRecord storedContent;

  /** {@link #storedContent}, with a legacy action in the field of its successor. */
  final ControlRecord content;

  /** The least role that a member must retain for this record to outlast a role change. */
  Role requiredRole = Role.ADMIN;

  /** The order in which this machine stored the record. No resolution depends on it. */
  int arrivalIndex;

  /** Set when the record is linked. Null for a host's record and a self-certifying record. */
  @Nullable Authority authority;

  RecordNode(ByteString id, MachineId author, ControlRecord content) {
    this.id = id;
    this.author = author;
    storedContent = content;
    this.content = convertLegacyAction(content);
  }

  static ControlRecord convertLegacyAction(ControlRecord content) {
    if (content.hasLegacyRevocation()) {
      return content.toBuilder().setRevocation(content.getLegacyRevocation()).build();
    }
    return content.hasLegacySeniorRemoval()
        ? content.toBuilder().setSeniorRemoval(content.getLegacySeniorRemoval()).build()
        : content;
  }

  boolean hasLegacyAction() {
    return storedContent.hasLegacyRevocation() || storedContent.hasLegacySeniorRemoval();
  }

  RecordOrder getOrder() {
    return new RecordOrder(content.getSequence(), id);
  }
}
