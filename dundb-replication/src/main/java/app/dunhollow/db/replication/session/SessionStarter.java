package app.dunhollow.db.replication.session;

import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.channel.LastError;
import app.dunhollow.db.replication.expiry.ExpiryClock;
import app.dunhollow.db.replication.fetch.FetchScheduler;
import app.dunhollow.db.replication.fetch.ObjectServer;
import app.dunhollow.db.replication.fetch.OfferSender;
import app.dunhollow.db.replication.fetch.OrderedMessages;
import app.dunhollow.db.replication.fetch.RecordRepair;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.proto.Route;
import app.dunhollow.db.replication.quota.HostQuota;
import app.dunhollow.db.replication.state.ObjectLookup;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.List;

/** Builds a session's parts from the parts of its group, and adds the session to the group. */
public record SessionStarter(
    ReplicaState state,
    EventLoop loop,
    LastError lastError,
    SyncSessionTable sessions,
    Durability durability,
    LogSummarizer summarizer,
    FetchScheduler fetchScheduler,
    RecordRepair repair,
    HostQuota quota,
    BacklogScheduler backlogs,
    ExpiryClock expiryClock,
    SnapshotDemand snapshotDemand,
    HiddenAncestors hiddenAncestors,
    StorageReceipts receipts,
    List<SyncComponent> components)
    implements SessionFactory {

  @Override
  public SyncSession startSession(Channel channel, Route route, Route peerRoute) {
    SyncSession.Sending sending = createSending(channel);
    SyncSession.Receiving receiving = createReceiving(channel, sending.log());
    SyncSession session =
        new SyncSession(
            state,
            loop,
            sessions,
            durability,
            fetchScheduler,
            backlogs,
            channel,
            sending,
            receiving,
            owner ->
                new StateExchange(
                    state,
                    loop,
                    durability.getCursors(),
                    summarizer,
                    quota,
                    backlogs,
                    expiryClock,
                    owner,
                    receiving.log(),
                    route,
                    peerRoute),
            components);

    sessions.add(session);
    loop.markTopologyChanged();
    return session;
  }

  private SyncSession.Sending createSending(Channel channel) {
    Confirmations confirmations =
        new Confirmations(state, loop, durability, snapshotDemand, channel.getPeer());
    ObjectServer server =
        new ObjectServer(channel, id -> ObjectLookup.findById(state, id), repair::scheduleRepair);
    OfferSender offers = new OfferSender(channel, server);
    LogSender sender =
        new LogSender(
            state, loop, sessions, snapshotDemand, hiddenAncestors, channel, confirmations, offers);
    return new SyncSession.Sending(
        sender,
        new SendPolicy(state, loop, sessions, summarizer, backlogs, durability, sender),
        offers,
        server,
        confirmations,
        new RefusedItems(state, loop, lastError, sessions, receipts, channel));
  }

  private SyncSession.Receiving createReceiving(Channel channel, LogSender sender) {
    OrderedMessages messages = new OrderedMessages(channel, fetchScheduler);
    CommitFilter filter = new CommitFilter(state, loop, summarizer, quota, receipts, channel);
    SnapshotReceiver snapshots =
        new SnapshotReceiver(
            state,
            sessions,
            durability,
            fetchScheduler,
            quota,
            snapshotDemand,
            channel,
            sender,
            filter,
            messages);
    return new SyncSession.Receiving(
        messages,
        new LogReceiver(state, sessions, durability, channel, sender, snapshots, filter, messages),
        snapshots,
        filter);
  }
}
