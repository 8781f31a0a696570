package app.dunhollow.db.replication.departure;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.membership.KeyAccess;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.proto.DeliveryQuery;
import app.dunhollow.db.replication.proto.DeliveryReply;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lets a removed device, which has no sessions, learn whether the members have its commits and
 * keys. A reply has two bits, and no record.
 */
public final class DeliveryCheck {
  private final ReplicaState state;
  private final Durability durability;

  /** The commits of a removed device do not change. */
  private @Nullable DeliveryQuery query;

  public DeliveryCheck(ReplicaState state, Durability durability) {
    this.state = state;
    this.durability = durability;
  }

  /** Answers {@code query} if it comes from a former member. */
  public static void answerQuery(ReplicaState state, Channel channel, DeliveryQuery query) {
    if (!state.canSync() || !state.getMembership().isRemoved(channel.getPeer())) {
      return;
    }

    Membership membership = state.getMembership();
    DeliveryReply.Builder reply =
        DeliveryReply.newBuilder()
            .setHoldsTips(
                membership.isTrustedForwarder(state.getSelf())
                    && EntryId.fromMessages(query.getTipsList()).stream()
                        .allMatch(state.getAncestry()::containsEntry))
            .setKeysGranted(
                query.getKeyIdsCount() > 0
                    && new KeyAccess(membership)
                        .findKeysHeldByAllMembers()
                        .containsAll(query.getKeyIdsList()));
    channel.sendMessage(SyncMessage.newBuilder().setDeliveryReply(reply));
  }

  /** Adds a query to {@code probe}, unless this device may already forget the group. */
  public void addQuery(SyncMessage.Builder probe) {
    if (new ForgetCheck(state, durability, Set.of()).findRefusal() == null) {
      return;
    }

    if (query == null) {
      query =
          DeliveryQuery.newBuilder()
              .addAllTips(
                  EntryId.toMessages(
                      state.getAncestry().getTipsAfter(0).stream()
                          .filter(tip -> !tip.chain().control())
                          .collect(Collectors.toList())))
              .addAllKeyIds(
                  durability.hasUnreadableCommit()
                      ? durability.findOwnKeyPositions().keySet()
                      : Set.of())
              .build();
    }
    probe.setDeliveryQuery(query);
  }

  public void handleReply(MachineId peer, DeliveryReply reply) {
    if (reply.getHoldsTips()) {
      durability.recordConfirmation(peer, state.getLastOwnPosition(false), 0, /* caughtUp= */ true);
      durability.recordHandover(peer, state.getLog().getEnd());
    }
    if (reply.getKeysGranted()) {
      durability.recordKeysGranted();
    }
  }
}
