package app.dunhollow.db.replication.session;

import app.dunhollow.db.replication.channel.ExchangeTracker;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.membership.KeyAccess;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/**
 * Delays a departure until this device has granted its keys, because a peer that stores the
 * departure ends the session. With an unreplicated key, it must first learn which members lack it.
 */
final class DepartureDelay {
  private final ReplicaState state;
  private final Durability durability;
  private long membershipVersion = -1;

  /** The position of the departure, or 0. */
  private long departurePosition;

  /** The position of this device's last key record before the departure, or 0. */
  private long keyPosition;

  private final List<ByteString> laterRecords = new ArrayList<>(0);

  DepartureDelay(ReplicaState state, Durability durability) {
    this.state = state;
    this.durability = durability;
  }

  /** Returns the last position that {@code session} may send now. */
  long computeSendLimit(SyncSession session) {
    ExchangeTracker exchanges = session.getChannel().getExchanges();
    findDeparture();
    if (departurePosition == 0) {
      return Long.MAX_VALUE;
    }
    // A session stays caught up during an outage that it outlasts. A send-only device never catches
    // up.
    boolean caughtUp =
        session.isCaughtUp() && exchanges.getAnsweredNumber() >= exchanges.getLatestNumber();
    // This device can neither grant keys to a peer whose admission it lacks, nor dial it later.
    boolean awaitsRecords =
        !session.isTrusted() || (!caughtUp && keyPosition > durability.getReplicatedPosition());
    if (durability.isKeyGrantOwed() || (awaitsRecords && !state.getGate().isSendOnly())) {
      return departurePosition - 1;
    }
    session.getSender().attachEntries(departurePosition, laterRecords);
    return Long.MAX_VALUE;
  }

  /** A proof of membership with the departure would end the session before it delivers commits. */
  List<EntryItem> listControlItemsBeforeDeparture() {
    findDeparture();
    List<EntryItem> items = new ArrayList<>(state.getLog().readControlItems());
    items.removeIf(item -> departurePosition != 0 && item.getPosition() >= departurePosition);
    return items;
  }

  private void findDeparture() {
    if (state.isHost() || membershipVersion == state.getMembershipVersion()) {
      return;
    }
    membershipVersion = state.getMembershipVersion();
    departurePosition = 0;
    laterRecords.clear();
    Membership membership = state.getMembership();
    if (!state.canSync() || !new KeyAccess(membership).hasLeft(state.getSelf())) {
      return;
    }

    long lastKeyPosition = 0;
    for (EntryItem item : state.getLog().readControlItems()) {
      Entry entry = item.parseEntry(state.getGroupId());
      if (!entry.getAuthor().equals(state.getSelf())) {
        continue;
      }
      if (membership.endsAccess(entry.getPayload())) {
        departurePosition = item.getPosition();
        keyPosition = lastKeyPosition;
        laterRecords.clear();
      } else {
        laterRecords.add(item.getEntry());
      }
      if (KeyAccess.isKeyRecord(entry.getPayload())) {
        lastKeyPosition = item.getPosition();
      }
    }
  }
}
