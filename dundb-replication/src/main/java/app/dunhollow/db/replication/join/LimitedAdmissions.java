package app.dunhollow.db.replication.join;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.membership.AdmissionDecision;
import app.dunhollow.db.replication.membership.AdmissionRequest;
import app.dunhollow.db.replication.membership.LimitedUse;
import app.dunhollow.db.replication.membership.UseLimit;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.session.SyncComponent;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.uselimit.UseAgreement;
import app.dunhollow.db.replication.uselimit.wire.UseMessage;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Connects a host's {@link UseAgreement}s to its join requests and to its sessions with hosts. */
public final class LimitedAdmissions implements SyncComponent {
  private static final long RESEND_MILLIS = 500;

  /** How long a request keeps this host connected to the others, so that it can recover. */
  private static final long ACTIVITY_MILLIS = 10_000;

  private record PendingJoin(AdmissionRequest request, UseLimit limit) {}

  private record Destination(ByteString invitationRecordId, MachineId peer) {}

  private record SentRequest(UseMessage message, long resendMillis) {}

  private record Reply(Channel channel, UseMessage message) {}

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private final RecoveryWindow recoveryWindow;
  private final Map<ByteString, UseAgreement> agreements = new LinkedHashMap<>();
  private final Map<Channel, PendingJoin> pendingJoins = new LinkedHashMap<>();
  private final Map<Destination, SentRequest> sentRequests = new HashMap<>();
  private final List<Reply> replies = new ArrayList<>();
  private long activeUntilMillis = Long.MIN_VALUE;

  public LimitedAdmissions(ReplicaState state, EventLoop loop, SyncSessionTable sessions) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
    recoveryWindow = new RecoveryWindow(state, loop, sessions);
  }

  /** Decides {@code newRequest}, and defers it for as long as the admitters have not agreed. */
  AdmissionDecision decideRequest(Channel channel, AdmissionRequest newRequest) {
    PendingJoin pending = pendingJoins.get(channel);
    AdmissionRequest request = pending == null ? newRequest : pending.request();
    LimitedUse use = request.findLimitedUse();
    long lossMillis = state.getMachine().diskCreatedAtMillis();
    if ((use != null && use.hasSoleAdmitter() && state.getRollbacks().hasLostCount(use))
        || request.awaitsSoleAdmitter(state.getMachine()::hasKey, lossMillis)) {
      long wallMillis = state.getMachine().environment().clock().getWallMillis();
      return lossMillis > wallMillis
          ? AdmissionDecision.Reject.forFutureLoss(lossMillis - wallMillis)
          : AdmissionDecision.Reject.USE_COUNT_LOST;
    }
    if (pending == null && use != null && !recoveryWindow.allowsDecision(use.createdAtMillis())) {
      return new AdmissionDecision.Defer();
    }
    UseLimit limit = request.findUseLimit();
    AdmissionDecision decision =
        limit == null ? request.decide() : findOutcome(channel, request, limit);
    if (decision != null) {
      pendingJoins.remove(channel);
      return decision;
    }
    pendingJoins.put(channel, new PendingJoin(request, requireNonNull(limit)));
    loop.markTopologyChangedIf(pending == null);
    return new AdmissionDecision.Defer();
  }

  /** Returns whether this host needs sessions with the other hosts. */
  public boolean isActive() {
    return activeUntilMillis != Long.MIN_VALUE && !loop.pollDeadline(activeUntilMillis);
  }

  @Override
  public void handleMessage(SyncSession session, SyncMessage message) {
    if (message.hasUseLimit()) {
      handleUseMessage(session.getChannel(), message.getUseLimit());
    }
  }

  private void handleUseMessage(Channel channel, UseMessage message) {
    UseLimit limit = state.getMembership().findUseLimit(message.getInvitationRecord());
    if (limit == null
        || !limit.admitters().containsAll(List.of(state.getSelf(), channel.getPeer()))) {
      return;
    }
    UseAgreement agreement = getAgreement(limit);
    boolean requestsVote =
        message.getKind() == UseMessage.Kind.PREPARE || message.getKind() == UseMessage.Kind.ACCEPT;
    UseMessage.Builder reply = null;
    if (requestsVote && !agreement.canDecide(state.getMembership()::isHost)) {
      reply = UseMessage.newBuilder().setKind(UseMessage.Kind.COUNT_LOST);
    } else if (!requestsVote || recoveryWindow.allowsDecision(limit.createdAtMillis())) {
      reply = agreement.handleMessage(channel.getPeer(), message);
    }
    if (reply != null) {
      replies.add(
          new Reply(channel, reply.setInvitationRecord(limit.invitationRecordId()).build()));
    } else if (requestsVote) {
      activeUntilMillis = loop.getNowMillis() + ACTIVITY_MILLIS;
      loop.markTopologyChanged();
    }
  }

  @Override
  public boolean needsEngine() {
    return isActive();
  }

  /** Advances the proposers. Their own votes become durable with the next commit. */
  public void proposeClaims() {
    if (!sessions.isEmpty()) {
      recoveryWindow.recordContact();
    }
    if (pendingJoins.isEmpty() && agreements.isEmpty()) {
      return;
    }
    pendingJoins.keySet().removeIf(Channel::isClosed);
    Map<UseAgreement, List<MachineId>> joiners = new LinkedHashMap<>();
    // Recorded admissions come first, so they count even if every admitter has lost its votes.
    pendingJoins.forEach(
        (channel, pending) ->
            joiners
                .computeIfAbsent(
                    getAgreement(pending.limit()),
                    unused -> new ArrayList<>(pending.limit().admittedDevices()))
                .add(channel.getPeer()));
    joiners.forEach(UseAgreement::propose);
    agreements.values().stream()
        .filter(agreement -> !joiners.containsKey(agreement))
        .forEach(UseAgreement::abandonRound);
    pendingJoins.forEach(
        (channel, pending) -> {
          UseAgreement agreement = getAgreement(pending.limit());
          loop.markTopologyChangedIf(
              agreement.isExhausted() || agreement.hasClaim(channel.getPeer()));
          loop.runAgainBy(Math.max(agreement.getNextRoundMillis(), loop.getNowMillis()));
        });
  }

  /** Sends replies and open requests. Every vote must be durable. */
  @Override
  public void finishPass() {
    replies.forEach(
        reply ->
            reply.channel().sendMessage(SyncMessage.newBuilder().setUseLimit(reply.message())));
    replies.clear();
    agreements.forEach(this::announceRoundEnd);
    if (pendingJoins.isEmpty() && !isActive()) {
      return;
    }
    for (SyncSession session : sessions) {
      if (session.isPeerHost()) {
        agreements.forEach((recordId, agreement) -> sendOpenRequest(session, recordId, agreement));
      }
    }
  }

  private void announceRoundEnd(ByteString recordId, UseAgreement agreement) {
    UseMessage.Builder announcement = agreement.takeAnnouncement();
    if (announcement == null) {
      return;
    }
    announcement.setInvitationRecord(recordId);
    for (SyncSession session : sessions) {
      if (agreement.getAdmitters().contains(session.getPeer())) {
        session.getChannel().sendMessage(SyncMessage.newBuilder().setUseLimit(announcement));
      }
    }
  }

  private void sendOpenRequest(SyncSession session, ByteString recordId, UseAgreement agreement) {
    UseMessage.Builder request = agreement.findOpenRequest(session.getPeer());
    if (request == null || !agreement.getAdmitters().contains(session.getPeer())) {
      return;
    }
    UseMessage message = request.setInvitationRecord(recordId).build();
    Destination destination = new Destination(recordId, session.getPeer());
    SentRequest sent = sentRequests.get(destination);
    if (sent == null || !sent.message().equals(message) || loop.pollDeadline(sent.resendMillis())) {
      session.getChannel().sendMessage(SyncMessage.newBuilder().setUseLimit(message));
      long resendMillis = loop.getNowMillis() + RESEND_MILLIS;
      sentRequests.put(destination, new SentRequest(message, resendMillis));
      loop.runAgainBy(resendMillis);
    }
  }

  private @Nullable AdmissionDecision findOutcome(
      Channel channel, AdmissionRequest request, UseLimit limit) {
    UseAgreement agreement = getAgreement(limit);
    if (agreement.hasClaim(channel.getPeer())) {
      return request.createAdmission();
    }
    if (agreement.isExhausted()) {
      return AdmissionDecision.Reject.forExhaustion(limit.maxUses());
    }
    if (agreement.isCountLost()) {
      return AdmissionDecision.Reject.USE_COUNT_LOST;
    }
    return agreement.canDecide(state.getMembership()::isHost)
        ? null
        : AdmissionDecision.Reject.ADMITTERS_REPLACED;
  }

  private UseAgreement getAgreement(UseLimit limit) {
    return agreements.computeIfAbsent(
        limit.invitationRecordId(),
        unused ->
            new UseAgreement(
                limit, state.getStore(), state.getMachine(), state.getRollbacks()::getLossMillis));
  }
}
