package app.dunhollow.db.server.host;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.replication.channel.Candidate;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.ChannelHandler;
import app.dunhollow.db.replication.channel.ChannelTable;
import app.dunhollow.db.replication.channel.DialBackoff;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.channel.LastError;
import app.dunhollow.db.replication.expiry.ExpiryClock;
import app.dunhollow.db.replication.expiry.FleetTimeExchange;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.progress.PeerCursors;
import app.dunhollow.db.replication.progress.ProgressRecords;
import app.dunhollow.db.replication.proto.SessionState;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.state.ReplicaState;
import org.junit.jupiter.api.Test;

class FleetTimeExchangeTest {
  private final VirtualFleet fleet = new VirtualFleet(1);

  /** Two such hosts sent each other a state in every pass, without end. */
  @Test
  void peerThatBecomesAHostBeforeTheTimeIsKnownIsOwedNoUpdate() {
    VirtualFleet.VirtualHost host = fleet.hosts.get(0);
    GroupId groupId = fleet.foundOfflineGroups(1).get(0).groupId;
    HostList firstList = fleet.hostList;
    VirtualFleet.VirtualHost added = fleet.createHost("added");
    fleet.signHostList(fleet.hosts);
    // It has heard no clock of the other listed host.
    FleetPolicy policy = new FleetPolicy(fleet.hostList, fleet.environment, FeatureSet.ALL);
    ReplicaState state =
        new ReplicaState(host.machine, groupId, host.storage.getStore(groupId), null);
    EventLoop loop = new EventLoop(fleet.environment, task -> {});
    Channel channel =
        new ChannelTable(state, loop, new DialBackoff(loop), new LastError(), failure -> {})
            .dial(
                new ChannelHandler() {
                  @Override
                  public void handleMessage(SyncMessage message) {}

                  @Override
                  public void handleClose() {}
                },
                new Candidate(added.entry.endpoint(), DialPriority.NORMAL),
                SyncMessage::getDefaultInstance);
    ProgressRecords records = new ProgressRecords(state);
    Durability durability = new Durability(state, records, new PeerCursors(state, records));
    FleetTimeExchange exchange =
        new FleetTimeExchange(state, new ExpiryClock(state, loop, policy, durability), channel);
    exchange.addToState(SessionState.newBuilder());
    assertThat(exchange.isUpdateOwed()).isFalse();
    // A list of one host needs no other clock.
    policy.setHostList(firstList);
    assertThat(exchange.isUpdateOwed()).isTrue();

    state.appendControl(requireNonNull(state.getMembership().createHostListRecord(fleet.hostList)));
    exchange.addToState(SessionState.newBuilder());

    assertThat(exchange.isUpdateOwed()).isFalse();
  }
}
