package app.dunhollow.db.replication.join;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.NotFoundException;
import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.replication.channel.Candidate;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.ChannelHandler;
import app.dunhollow.db.replication.channel.ChannelTable;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.departure.DeliveryCheck;
import app.dunhollow.db.replication.departure.KeyHandover;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.membership.KeyAccess;
import app.dunhollow.db.replication.membership.KeyLinks;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.membership.Readmissions;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.proto.EntryReference;
import app.dunhollow.db.replication.proto.GateRecord;
import app.dunhollow.db.replication.proto.KeyGrantRequest;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.state.Gate;
import app.dunhollow.db.replication.state.OwnAddresses;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a removed device find out that its removal has lost its effect, which happens when a senior
 * admin concurrently removed the remover. Only a peer that holds the removal, or knows that its
 * author is no longer an admin, can answer.
 *
 * <p>A device whose admission is valid again resumes. One that was removed by name stays removed:
 * it leaves, so that the other machines agree, and receives nothing meanwhile. One that is a member
 * only through an incomplete join resumes that join. A restored device whose old key has been
 * admitted again links its new key to that admission.
 */
public final class ReinstatementProbe {
  private static final Logger LOG = LoggerFactory.getLogger(ReinstatementProbe.class);
  private static final long INITIAL_INTERVAL_MILLIS = 2_000;
  private static final long MAX_INTERVAL_MILLIS = 300_000;
  private static final long ANSWER_TIMEOUT_MILLIS = 6_000;
  private static final int MEMBER_SAMPLE_COUNT = 4;
  private static final int MAX_PROBE_COUNT = 16;

  private final ReplicaState state;
  private final EventLoop loop;
  private final ChannelTable channels;
  private final DeliveryCheck delivery;
  private final KeyHandover handover;
  private final List<Channel> probes = new ArrayList<>();
  private long intervalMillis = INITIAL_INTERVAL_MILLIS;
  private long deadlineMillis;

  /** Answers the latest {@code relink_grant}; empty before one. */
  private ByteString keyLink = ByteString.EMPTY;

  public ReinstatementProbe(
      ReplicaState state, EventLoop loop, ChannelTable channels, Durability durability) {
    this.state = state;
    this.loop = loop;
    this.channels = channels;
    delivery = new DeliveryCheck(state, durability);
    handover = new KeyHandover(state, durability);
    deadlineMillis = loop.getNowMillis() + (handover.isAwaitingRelease() ? 0 : intervalMillis);
  }

  /**
   * Echoes the removal in {@code probe} if this machine knows the peer to be a member in spite of
   * it.
   */
  static void answerProbe(ReplicaState state, Channel channel, SyncMessage probe) {
    EntryReference removal = probe.getReinstatement();
    if (probe.hasKeyLink() && state.canSync()) {
      relinkPeer(state, channel, probe.getKeyLink());
    }
    if (state.canSync()
        && state.isTrusted(channel.getPeer())
        && canJudgeRemoval(state, EntryId.fromMessage(removal))) {
      ByteString invitationId =
          Readmissions.findInvitationId(
              state.getMembership(), channel.getPeer(), probe.getSyncedGrantsList());
      channel.sendMessage(
          SyncMessage.newBuilder()
              .setReinstatement(removal)
              .setReadmittingInvitationId(invitationId == null ? ByteString.EMPTY : invitationId));
    } else {
      if (probe.getOffersKeys()) {
        sendHosts(state, channel);
      }
      channel.close();
    }
  }

  /** Stores {@code link} if it readmits the peer's new key, or else asks for a link that would. */
  private static void relinkPeer(ReplicaState state, Channel channel, ByteString link) {
    KeyLinks links = new KeyLinks(state.getMembership());
    ByteString grantId = links.findRelinkGrantId(channel.getPeer());
    if (grantId == null) {
      return;
    }
    ByteString record = links.createRelinkRecord(channel.getPeer(), link);
    if (record == null) {
      channel.sendMessage(SyncMessage.newBuilder().setRelinkGrant(grantId));
    } else {
      state.appendControl(record);
    }
  }

  /** Only a present host can release a device that has left; see {@link KeyHandover}. */
  private static void sendHosts(ReplicaState state, Channel channel) {
    if (!state.isHost()
        && state.canSync()
        && !state.getMembership().getHosts().isEmpty()
        && new KeyAccess(state.getMembership()).hasLeft(channel.getPeer())) {
      KeyGrantRequest.Builder request =
          KeyGrantRequest.newBuilder()
              .addAllHosts(EndpointMessages.toMessages(state.getMembership().getHosts()));
      channel.sendMessage(SyncMessage.newBuilder().setKeyGrantRequest(request));
    }
  }

  /** Makes the next {@link #updateProbes} ask the peers. */
  public void restart() {
    probes.forEach(Channel::close);
    probes.clear();
    deadlineMillis = loop.getNowMillis();
  }

  public boolean isAwaitingReply() {
    return probes.stream().anyMatch(probe -> !probe.isClosed() && !probe.hasDialFailed());
  }

  /** Alternates between asking peers and waiting for an exponentially growing interval. */
  public void updateProbes() {
    while (loop.pollDeadline(deadlineMillis)) {
      if (probes.isEmpty() && dialPeers()) {
        deadlineMillis = loop.getNowMillis() + ANSWER_TIMEOUT_MILLIS;
      } else {
        probes.forEach(Channel::close);
        probes.clear();
        deadlineMillis = loop.getNowMillis() + intervalMillis;
        intervalMillis = Math.min(2 * intervalMillis, MAX_INTERVAL_MILLIS);
      }
    }
  }

  private void handleReply(MachineId peer, SyncMessage message) {
    if (message.hasKeyGrantRequest()) {
      probes.stream()
          .filter(probe -> probe.getPeer().equals(peer))
          .findFirst()
          .ifPresent(probe -> handover.handleRequest(probe, message.getKeyGrantRequest()));
      if (state.getMembership().isWriter(peer)) {
        EndpointMessages.fromMessages(message.getKeyGrantRequest().getHostsList())
            .forEach(this::dialPeer);
      }
    }
    if (!message.getRelinkGrant().isEmpty()) {
      updateKeyLink(message.getRelinkGrant());
    }
    if (message.hasDeliveryReply()) {
      delivery.handleReply(peer, message.getDeliveryReply());
    }

    if (message.hasReinstatement() && state.getGate().getPhase() == GateRecord.Phase.REMOVED) {
      endRemoval(message.getReadmittingInvitationId());
      probes.forEach(Channel::close);
    }
  }

  private void updateKeyLink(ByteString grantId) {
    ByteString link =
        new KeyLinks(state.getMembership())
            .createRelink(
                grantId,
                state.getMachine().identity(),
                state.getMachine().listIdentities(),
                OwnAddresses.listAddresses(state.getMachine(), state));
    if (link == null) {
      return;
    }
    boolean isFirstLink = keyLink.isEmpty();
    keyLink = link;
    // Peers that name different grants must not cause a loop without delay.
    if (isFirstLink) {
      restart();
    }
  }

  private void endRemoval(ByteString readmittingInvitationId) {
    Gate gate = state.getGate();
    Invitation readmittingInvitation = gate.findInvitation(readmittingInvitationId);
    if (readmittingInvitationId.isEmpty()) {
      gate.markReinstated();
      gate.clearRejoinRejection();
      if (gate.isRemovedByOther()) {
        appendDeparture();
        if (state.getMembership().getRole(state.getSelf()) == null) {
          gate.markSendOnly();
        }
      }
    } else if (readmittingInvitation != null
        && state
            .listSyncedGrantIds()
            .containsAll(Readmissions.listGrantIds(state.getMembership(), state.getSelf()))) {
      state.beginJoin(readmittingInvitation);
    } else {
      // The log may hold an unsent record that voids the new admission, and a joiner sends none.
      // A device that was restored to before its readmission lacks that invitation. Either syncs
      // first, and RejectedRejoin then ends a rejection.
      gate.markReinstated();
    }
  }

  private final class ReplyHandler implements ChannelHandler {
    private final MachineId peer;

    ReplyHandler(MachineId peer) {
      this.peer = peer;
    }

    @Override
    public void handleMessage(SyncMessage message) {
      handleReply(peer, message);
    }

    @Override
    public void handleClose() {
      // A peer closes the stream when the removal is in effect, or when it cannot tell.
    }
  }

  private void appendDeparture() {
    MembershipEditor editor = new MembershipEditor(state.getMembership(), state.getSelf());
    try {
      state.appendControl(editor.createDeviceRemoval(state.getSelf()));
    } catch (NotFoundException | PermissionDeniedException | InvalidRequestException e) {
      // It has already left, is unconfirmed, or is the last admin.
      LOG.debug("Device {} cannot replace its void removal: {}", state.getSelf(), e.getMessage());
    }
  }

  /** A removed admin's last records may have reached nobody but the device that it removed. */
  private static boolean canJudgeRemoval(ReplicaState state, EntryId removal) {
    MachineId author = removal.chain().author();
    return state.getAncestry().containsEntry(removal)
        || (state.getMembership().couldCommit(author, true)
            && state.getMembership().getRole(author) != Role.ADMIN);
  }

  private boolean dialPeers() {
    Membership membership = state.getMembership();
    List<Endpoint> members = state.getMembership().listDialableDevices(state.getSelf());
    Collections.shuffle(members, state.getMachine().environment().random());
    List<Endpoint> peers = new ArrayList<>(membership.getHosts());
    peers.addAll(members.subList(0, Math.min(members.size(), MEMBER_SAMPLE_COUNT)));
    peers.forEach(this::dialPeer);
    return !probes.isEmpty();
  }

  private void dialPeer(Endpoint peer) {
    if (probes.size() == MAX_PROBE_COUNT
        || probes.stream().anyMatch(probe -> probe.getPeer().equals(peer.id()))) {
      return;
    }

    SyncMessage.Builder builder =
        SyncMessage.newBuilder()
            .setReinstatement(state.getGate().getRemoval())
            .addAllSyncedGrants(state.listSyncedGrantIds())
            .setOffersKeys(handover.canGrantKeys());
    delivery.addQuery(builder);
    if (state.getGate().isAwaitingConfirmation()) {
      builder.setKeyLink(keyLink);
    }
    SyncMessage probe = builder.build();
    probes.add(
        channels.dial(
            new ReplyHandler(peer.id()), new Candidate(peer, DialPriority.NORMAL), () -> probe));
  }
}
