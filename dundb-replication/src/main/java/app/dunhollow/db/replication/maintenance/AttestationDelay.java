package app.dunhollow.db.replication.maintenance;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.membership.Attestations;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Delays {@code replicated} while the hosts' attestations may still confirm a joiner that a
 * departure has missed. That joiner is then owed this device's keys, and reads nothing without
 * them.
 */
final class AttestationDelay {
  /** Ends the wait of a device that may never get each host's attestation. */
  private static final long TIMEOUT_MILLIS = 3_000;

  private final ReplicaState state;
  private final EventLoop loop;
  private final Durability durability;
  private final BooleanSupplier hasOutdatedHost;

  /** Null until the first review, whose joiners an earlier process has waited for. */
  private @Nullable Set<MachineId> awaitedJoiners;

  private long deadlineMillis = Long.MAX_VALUE;
  private boolean hasUndecidedJoiner;

  AttestationDelay(
      ReplicaState state, EventLoop loop, Durability durability, BooleanSupplier hasOutdatedHost) {
    this.hasOutdatedHost = hasOutdatedHost;
    this.state = state;
    this.loop = loop;
    this.durability = durability;
  }

  /** Call after each change of the membership. */
  void reviewJoiners() {
    Set<MachineId> joiners = Attestations.listUndecidedJoiners(state.getMembership());
    if (joiners.isEmpty()) {
      deadlineMillis = Long.MAX_VALUE;
    } else if (awaitedJoiners != null && !awaitedJoiners.containsAll(joiners)) {
      deadlineMillis = loop.getNowMillis() + TIMEOUT_MILLIS;
    }
    awaitedJoiners = joiners;
    hasUndecidedJoiner = !joiners.isEmpty();
    pollTimeout();
  }

  /** Call in each pass. */
  void pollTimeout() {
    if (deadlineMillis != Long.MAX_VALUE && loop.pollDeadline(deadlineMillis)) {
      deadlineMillis = Long.MAX_VALUE;
    }
    durability.setAwaitsAttestations(
        deadlineMillis != Long.MAX_VALUE || (hasUndecidedJoiner && getsEachAttestation()));
  }

  /** A host of commit 42a1f311 writes no empty attestation, and a former member receives none. */
  private boolean getsEachAttestation() {
    return durability.isMember()
        && state.getMembership().getFeatureLevel() > FeatureSet.BASE_LEVEL
        && !hasOutdatedHost.getAsBoolean();
  }
}
