package app.dunhollow.db.replication.join;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.ChannelHandler;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.departure.DeliveryCheck;
import app.dunhollow.db.replication.departure.KeyCollector;
import app.dunhollow.db.replication.departure.RemovalNotice;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.KeyLinks;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.proto.GateRecord;
import app.dunhollow.db.replication.proto.JoinDeferred;
import app.dunhollow.db.replication.proto.JoinRequest;
import app.dunhollow.db.replication.proto.LogSummary;
import app.dunhollow.db.replication.proto.MembershipProof;
import app.dunhollow.db.replication.proto.ObjectRequest;
import app.dunhollow.db.replication.proto.ProofRequest;
import app.dunhollow.db.replication.proto.Route;
import app.dunhollow.db.replication.proto.SessionState;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.quota.HostQuota;
import app.dunhollow.db.replication.session.SessionFactory;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.state.StagedControls;
import app.dunhollow.db.replication.topology.HostCatchUp;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The start of a stream that a peer opened. A stranger gets nothing until it presents an invitation
 * or the control records that prove its membership. A host answers no device before it has caught
 * up.
 */
public final class IncomingHandshake implements ChannelHandler {
  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private final SessionFactory sessionFactory;
  private final HostQuota quota;
  private final @Nullable HostCatchUp catchUp;
  private final Set<IncomingHandshake> deferredRequests;
  private final Channel channel;
  private final Donor donor;
  private final Durability durability;
  private final KeyCollector keyCollector;
  private final BiConsumer<Channel, ObjectRequest> serveLocalPeer;
  private @Nullable SessionState openingState;
  private @Nullable JoinRequest joinRequest;
  private @Nullable SyncMessage probe;
  private boolean deliveryReplyOwed;
  private @Nullable StagedControls proof;

  /** From the last message of a proof that has yet to be answered. */
  private @Nullable LogSummary provedSummary;

  private boolean voidAdmissionReported;
  private @Nullable JoinDeferred sentDeferral;

  public IncomingHandshake(
      ReplicaState state,
      EventLoop loop,
      SyncSessionTable sessions,
      SessionFactory sessionFactory,
      HostQuota quota,
      @Nullable HostCatchUp catchUp,
      Set<IncomingHandshake> deferredRequests,
      Channel channel,
      Donor donor,
      Durability durability,
      KeyCollector keyCollector,
      BiConsumer<Channel, ObjectRequest> serveLocalPeer) {
    this.state = state;
    this.serveLocalPeer = serveLocalPeer;
    this.loop = loop;
    this.sessions = sessions;
    this.sessionFactory = sessionFactory;
    this.quota = quota;
    this.catchUp = catchUp;
    this.deferredRequests = deferredRequests;
    this.channel = channel;
    this.donor = donor;
    this.durability = durability;
    this.keyCollector = keyCollector;
  }

  @Override
  public void handleMessage(SyncMessage message) {
    boolean firstRequest = openingState == null && joinRequest == null;
    if (message.hasState() && firstRequest) {
      openingState = message.getState();
      serveRequest();
    } else if (message.hasJoinRequest() && firstRequest) {
      joinRequest = message.getJoinRequest();
      serveRequest();
    } else if (message.hasObjectRequest() && firstRequest) {
      serveLocalPeer.accept(channel, message.getObjectRequest());
    } else if (message.hasReinstatement() && firstRequest) {
      if (canAnswer() || message.getOffersKeys()) {
        probe = message;
        durability.getCursors().recordRemovalNotice(channel.getPeer());
        deliveryReplyOwed = message.hasDeliveryQuery();
        serveRequest();
      } else {
        channel.close();
      }
    } else if (message.hasKeyGrant() && probe != null && deferredRequests.contains(this)) {
      keyCollector.handleGrant(message.getKeyGrant());
      deliveryReplyOwed = probe.hasDeliveryQuery();
      serveRequest();
    } else if (message.hasProof() && openingState != null && !deferredRequests.contains(this)) {
      handleProof(message.getProof());
    }
  }

  @Override
  public void handleClose() {
    boolean wasDeferred = deferredRequests.remove(this);

    // A removed device answers its notice by closing the stream.
    if (openingState != null && !wasDeferred && channel.wasClosedByPeer()) {
      durability.getCursors().recordRemovalNotice(channel.getPeer());
    }
  }

  public void retryDeferredRequest() {
    channel.runGuarded(this::serveRequest);
  }

  private void serveRequest() {
    boolean served =
        probe != null
            ? serveProbe(probe)
            : joinRequest != null
                ? serveJoin(joinRequest)
                : serveSync(requireNonNull(openingState));
    loop.markTopologyChangedIf(served ? deferredRequests.remove(this) : deferredRequests.add(this));
  }

  private boolean serveProbe(SyncMessage message) {
    if (!canAnswer()) {
      return false;
    }

    if (deliveryReplyOwed) {
      deliveryReplyOwed = false;
      DeliveryCheck.answerQuery(state, channel, message.getDeliveryQuery());
    }
    if (message.getOffersKeys() && !keyCollector.tryComplete()) {
      return false;
    }

    ReinstatementProbe.answerProbe(state, channel, message);
    return true;
  }

  private boolean serveJoin(JoinRequest request) {
    JoinDeferred deferred = donor.serveJoin(channel, request);
    if (deferred != null
        && (sentDeferral == null
            || !deferred.getReason().equals(sentDeferral.getReason())
            || deferred.getAlternativesCount() > sentDeferral.getAlternativesCount())) {
      sentDeferral = deferred;
      channel.sendMessage(SyncMessage.newBuilder().setJoinDeferred(deferred));
    }
    return deferred == null;
  }

  private boolean serveSync(SessionState opening) {
    if (state.getGate().getPhase() == GateRecord.Phase.JOINING) {
      return false;
    }
    if (!state.isHost() && !state.canSync()) {
      channel.close();
      return true;
    }
    if (!state.hasFounding() && !opening.getFounding().isEmpty()) {
      Membership founded = createMembership(opening.getFounding());
      // A group that an admin moved to this fleet is authorized by a control record in the proof.
      if (includesPeer(founded) && quota.acceptsFounding(founded.getFounding())) {
        state.storeFounding(founded.getFounding());
      }
    }
    if (catchUp != null) {
      catchUp.updateStage();
    }
    // Without the founding record, a host needs the proof to find the group's other hosts.
    if (state.hasFounding() && !canAnswer()) {
      return false;
    }
    if (provedSummary != null) {
      SessionState provedOpening = opening.toBuilder().setSummary(provedSummary).build();
      provedSummary = null;
      if (verifyProof(requireNonNull(proof))) {
        startSession(provedOpening).markMembershipProved(proof.getMembership());
      }
    } else if (state.isTrusted(channel.getPeer())) {
      startSession(opening);
    } else {
      channel.sendMessage(
          SyncMessage.newBuilder()
              .setProofRequest(
                  state.hasFounding()
                      ? RemovalNotice.createRequest(
                          state, channel.getPeer(), state.getMembership(), List.of())
                      : ProofRequest.newBuilder()));
    }
    return true;
  }

  private void handleProof(MembershipProof message) {
    if (proof == null) {
      Membership base =
          state.hasFounding()
              ? state.getMembership().copy()
              : createMembership(message.getFounding());
      proof = new StagedControls(state, channel.getPeer(), base);
    }
    proof.addEntries(message.getEntriesList());
    if (!message.getMore() && verifyProof(proof)) {
      quota.acceptGroup(proof.getMembership());
      provedSummary = message.getSummary();
      serveRequest();
    }
  }

  /** Returns whether the peer is a member by {@code proof} and the present log. */
  private boolean verifyProof(StagedControls proof) {
    // The proof can contain an admission that a removal known only here has made void, or a record
    // that voids the first notice's removal for a peer that lacks its receipts.
    if (proof.getMembership().isRemoved(channel.getPeer()) && !voidAdmissionReported) {
      voidAdmissionReported = true;
      copyUnconfirmedLink(proof.getMembership());
      sessions.recordDeviceUse();
      channel.sendMessage(
          SyncMessage.newBuilder()
              .setProofRequest(
                  RemovalNotice.createRequest(
                      state,
                      channel.getPeer(),
                      proof.getMembership(),
                      proof.getReceivedEntries())));
      return false;
    }
    if (!includesPeer(proof.getMembership())) {
      throw new RefusedInputException(
          "PERMISSION_DENIED", "The caller is not a member of the group");
    }
    return true;
  }

  private SyncSession startSession(SessionState opening) {
    // A peer that is known only by its proof has to push its admission, so its session is active.
    // A device keeps the session open until its topology has decided whether it needs it.
    Route route = sessions.createRoute(!state.isHost(), !state.isTrusted(channel.getPeer()));
    SyncSession session = sessionFactory.startSession(channel, route, opening.getRoute());
    session.getExchange().answerOpeningState(opening);
    return session;
  }

  private void copyUnconfirmedLink(Membership proved) {
    ByteString link =
        state.canSync()
            ? new KeyLinks(state.getMembership()).createCopy(proved, channel.getPeer())
            : null;
    if (link != null) {
      state.appendControl(link);
    }
  }

  private boolean includesPeer(Membership membership) {
    return membership.isTrusted(channel.getPeer());
  }

  private boolean canAnswer() {
    return catchUp == null || catchUp.canAnswer(channel.getPeer());
  }

  private Membership createMembership(ByteString foundingBytes) {
    return new Membership(state.verifyFounding(foundingBytes));
  }
}
