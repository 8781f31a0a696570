package app.dunhollow.db.rig.simulator;

import java.util.function.Supplier;

/** What the simulator checks. {@code docs/simulator.md} states the exact conditions. */
public enum Invariant {
  /** A synced device holds everything that its inviter held when it created the invitation. */
  NO_EARLY_ACKNOWLEDGEMENT,
  /** A synced writer with a working disk accepts every write, also directly after a restart. */
  WRITABLE_ONCE_SYNCED,
  /** A write is visible on its author's device once it is acknowledged. */
  READ_OWN_WRITES,
  /** A write that a device has acknowledged or shown stays on its disk through every crash. */
  DURABLE_WRITES,
  /** In the end, every member holds every acknowledged write of which a copy has survived. */
  NO_LOST_WRITE,

  /** A write is {@code replicated} only on a majority of the hosts or, without hosts, a writer. */
  REPLICATED_SURVIVES_REMOVAL,

  /** The remaining members show a write whose author was replicated, or could forget the group. */
  REPLICATED_SURVIVES_AUTHOR,
  /** Connected machines hold each other's writes within the budget after a heal. */
  TIMELY_CONVERGENCE,
  /** A device shows all rows of each write that it holds, in one table per name, and no others. */
  ATOMIC_UNFORKED_TABLES,
  /** A device that holds a write also holds every write that its author had seen. */
  CAUSAL_CLOSURE,
  /** No value or deletion survives an edit whose author had seen it, whatever the clocks say. */
  LATER_EDIT_WINS,
  /** Under any concurrent migrations, one table has the row and the value of each write. */
  MIGRATIONS_KEEP_WRITES,
  /** A named migration has the result of one run, also for the rows and edits that arrive later. */
  MIGRATION_RUNS_ONCE,
  /** A counter that each write increments equals the number of writes. */
  INCREMENTS_COUNT_ONCE,
  /** Devices that hold the same writes show the same tables, at any time. */
  EQUAL_WRITES_EQUAL_ROWS,

  /** No snapshot is built from damaged tables, and no commit changes a damaged row. */
  DAMAGE_STAYS_LOCAL,
  /** A join with a valid invitation and a reachable donor finishes. */
  JOIN_COMPLETES,
  /** A member that was invited after a deletion receives the commits before it as a snapshot. */
  NO_DELETED_VALUES,
  /** An invitation admits no more devices than its limit. */
  USE_LIMIT,

  /** With one wrong clock, an invitation admits a joiner before its expiry and none after it. */
  EXPIRY_BY_TRUE_TIME,

  /** A returning host that reaches the others knows their writes and removals when it answers. */
  NO_STALE_ANSWER,

  /** A host's head record, and each answer from it, equal those of its engine. */
  HEAD_EQUALS_ENGINE,
  /** Connected members agree on members, roles and invitations, and an admin remains. */
  EQUAL_MEMBERSHIP,

  /**
   * A device is removed or unconfirmed only if the workload revoked a grant on which it depends.
   */
  JUSTIFIED_RESTRICTION,
  /** A device that knows of a removal never encrypts under a key of the removed device. */
  NO_KEY_AFTER_REMOVAL,
  /** An expired or used-up invitation is closed, and then cannot derive a writer's key. */
  NO_KEY_AFTER_CLOSURE,
  /** Of two competing recovery keys or removals within one member, exactly one takes effect. */
  WITNESSES_DECIDE,
  /** The recovery key restores the founder's member, and outranks its devices. */
  RECOVERY_OUTRANKS,
  /**
   * A restored device changes its key once a peer has the link, and keeps its member and writes.
   */
  RESTORE_KEEPS_MEMBER,
  /** A key that is linked after the old one's removal gets nothing until an admin confirms it. */
  LATE_LINK_NEEDS_ADMIN,
  /**
   * The hosts of the latest list store the group; a former host erases it only after a handover.
   */
  OWNERS_STORE_GROUP,
  /**
   * Only a checkpoint that shows each erased write, and that a majority has stored, replaces it.
   */
  ERASURE_LOSES_NOTHING,
  /** After a purge, no connected machine stores a commit from before it. */
  PURGE_ERASES,
  /** Every read of an attachment returns the bytes that were added. */
  ATTACHMENT_IS_INTACT,
  /**
   * When a row becomes replicated, a majority of the hosts or another writer has synced its
   * attachment.
   */
  REPLICATED_COVERS_ATTACHMENTS,
  /** After a heal, every row becomes replicated, and every owner gets its attachment. */
  ATTACHMENTS_REPLICATE,
  /** A new member reads the attachment of every replicated row. */
  NO_LOST_ATTACHMENT,
  /** After a delete and a purge, no device, host or bucket stores the attachment. */
  PURGE_ERASES_ATTACHMENTS,

  /** In the end, a group has the latest feature level, or its writers name an outdated machine. */
  LEVEL_RISES,

  /** Each device of an account has all of its groups, with their member ids, roles and writes. */
  ACCOUNT_HAS_ALL_GROUPS,

  /**
   * A removed device and an ended account key have no role and no key, also with a donor's help.
   */
  ACCOUNT_EXCLUDES,

  /** A device that was removed from its account erases its hosted groups, but no unsent write. */
  ACCOUNT_ERASES,

  /** A deletion erases the group on every connected machine, also after a restore. */
  DELETION_IS_FINAL,

  /** Without writes, disks are idle, only heartbeats flow, and members report being caught up. */
  QUIESCENCE,
  /** Production code throws nothing but the errors that its contract names. */
  NO_UNEXPECTED_EXCEPTION,
  /** A second run of a seed has the same trace. */
  EXACT_REPLAY;

  /** Ends a simulation. An {@link Error}, so that no handler in production code absorbs it. */
  static final class Violation extends AssertionError {
    private static final long serialVersionUID = 1L;

    final Invariant invariant;

    Violation(Invariant invariant, String detail) {
      super(detail);
      this.invariant = invariant;
    }
  }

  void check(boolean holds, Supplier<String> detail) {
    if (!holds) {
      throw new Violation(this, detail.get());
    }
  }
}
