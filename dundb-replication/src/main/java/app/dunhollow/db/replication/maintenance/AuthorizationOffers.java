package app.dunhollow.db.replication.maintenance;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.replication.fleet.GroupHosting;
import app.dunhollow.db.replication.fleet.RelayAuthorizations;
import app.dunhollow.db.replication.state.OwnAddresses;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Offers the group's authorization to the relays that a device uses for it. */
final class AuthorizationOffers {
  private final ReplicaState state;
  private final List<Cancellable> offers = new ArrayList<>(0);
  private @Nullable GroupHosting offeredHosting;

  AuthorizationOffers(ReplicaState state) {
    this.state = state;
  }

  /** Runs after each change of the membership. */
  void updateOffers() {
    GroupHosting hosting = state.getMembership().getHosting();
    if (Objects.equals(hosting, offeredHosting)) {
      return;
    }
    cancelOffers();
    offeredHosting = hosting;
    for (Address address : OwnAddresses.listAddresses(state.getMachine(), state)) {
      if (address.isRelayed()) {
        offers.add(
            state
                .getMachine()
                .network()
                .getRelayDirectory()
                .addAuthorization(
                    address, RelayAuthorizations.createAuthorization(state.getGroupId(), hosting)));
      }
    }
  }

  void cancelOffers() {
    offers.forEach(Cancellable::cancel);
    offers.clear();
    offeredHosting = null;
  }
}
