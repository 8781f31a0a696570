package app.dunhollow.db.replication.session;

import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.proto.StandbyQuery;
import app.dunhollow.db.replication.proto.StandbyReport;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.List;

/** Names each device's latest commits on a passive session, which does not carry them. */
public final class StandbyExchange {
  /** A smaller backlog reaches the peer through the upstream about as soon as a report would. */
  private static final long MAX_UNREPORTED_BYTES = 64 * 1024;

  private final ReplicaState state;
  private final Durability durability;
  private final Channel channel;
  private long requestedNumber;
  private long answeredNumber;
  private long peerNumber;
  private boolean reportOwed;
  private long reportedPosition;
  private List<EntryId> peerTips = List.of();

  StandbyExchange(ReplicaState state, Durability durability, Channel channel) {
    this.state = state;
    this.durability = durability;
    this.channel = channel;
    reportedPosition = state.getLog().getEnd();
  }

  /** Sends what is due on a passive session between two devices. */
  void sendPending() {
    long number = channel.getExchanges().getLatestNumber();
    if (Math.max(requestedNumber, getAnsweredNumber()) < number) {
      requestedNumber = number;
      channel.sendMessage(
          SyncMessage.newBuilder()
              .setStandbyQuery(StandbyQuery.newBuilder().setExchangeNumber(number)));
    }

    if (reportOwed || hasUnreportedBacklog()) {
      reportOwed = false;
      reportedPosition = state.getLog().getEnd();
      StandbyReport.Builder report = StandbyReport.newBuilder().setExchangeNumber(peerNumber);
      for (ChainId chain : state.listOwnChains(false)) {
        report.addAllTips(EntryId.toMessages(state.getAncestry().getTips(chain)));
      }
      channel.sendMessage(SyncMessage.newBuilder().setStandbyReport(report));
    }
  }

  void handleQuery(StandbyQuery query) {
    peerNumber = query.getExchangeNumber();
    reportOwed = true;
  }

  void handleReport(StandbyReport report) {
    answeredNumber = Math.min(report.getExchangeNumber(), requestedNumber);
    peerTips = EntryId.fromMessages(report.getTipsList());
  }

  /** Returns the latest exchange after whose request the peer has named its commits. */
  public long getAnsweredNumber() {
    return Math.max(answeredNumber, channel.getExchanges().getOpeningNumber());
  }

  List<EntryId> getPeerTips() {
    return peerTips;
  }

  private boolean hasUnreportedBacklog() {
    long startPosition = Math.max(reportedPosition, durability.getStoredPosition());
    long endPosition = state.getLastOwnPosition(false);
    return startPosition < endPosition
        && state.getLog().countBytes(startPosition, endPosition) > MAX_UNREPORTED_BYTES;
  }
}
