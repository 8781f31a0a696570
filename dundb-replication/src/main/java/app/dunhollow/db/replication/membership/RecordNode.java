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
  final ControlRecord content;

  /** The order in which this machine stored the record. No resolution depends on it. */
  int arrivalIndex;

  /** Set when the record is linked. Null for a host's record and a self-certifying record. */
  @Nullable Authority authority;

  RecordNode(ByteString id, MachineId author, ControlRecord content) {
    this.id = id;
    this.author = author;
    this.content = content;
  }

  RecordOrder getOrder() {
    return new RecordOrder(content.getSequence(), id);
  }
}
