package app.dunhollow.db.replication.maintenance;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.RelayDirectory;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.InvitationView;
import app.dunhollow.db.replication.state.OwnAddresses;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Lists a synced writer at its relays while it holds an invitation that any writer may admit. */
public final class WriterListings {
  private final ReplicaState state;
  private final Map<MachineId, List<Cancellable>> listingsByInviter = new LinkedHashMap<>();

  WriterListings(ReplicaState state) {
    this.state = state;
  }

  /** Returns the secrets under which the device is listed at each of its relays. */
  public static List<ByteString> listSecrets(ReplicaState state) {
    return listInviters(state).stream()
        .map(inviter -> Invitation.deriveListingSecret(state.getGroupId(), inviter))
        .collect(Collectors.toList());
  }

  private static Set<MachineId> listInviters(ReplicaState state) {
    Set<MachineId> inviters = new LinkedHashSet<>();
    if (state.getMembership().isWriter(state.getSelf())) {
      state.getMembership().getInvitations().stream()
          .filter(InvitationView::isOpenToAnyWriter)
          .forEach(invitation -> inviters.add(invitation.inviter()));
    }
    return inviters;
  }

  /** Runs after each change of the membership. */
  void updateListings() {
    Set<MachineId> inviters = listInviters(state);
    retainListings(inviters);
    inviters.forEach(inviter -> listingsByInviter.computeIfAbsent(inviter, this::addListings));
  }

  void cancelListings() {
    retainListings(Set.of());
  }

  private void retainListings(Set<MachineId> inviters) {
    listingsByInviter.forEach(
        (inviter, listings) -> {
          if (!inviters.contains(inviter)) {
            listings.forEach(Cancellable::cancel);
          }
        });
    listingsByInviter.keySet().retainAll(inviters);
  }

  private List<Cancellable> addListings(MachineId inviter) {
    RelayDirectory directory = state.getMachine().network().getRelayDirectory();
    ByteString secret = Invitation.deriveListingSecret(state.getGroupId(), inviter);
    return OwnAddresses.listAddresses(state.getMachine(), state).stream()
        .filter(Address::isRelayed)
        .map(relay -> directory.addListing(relay, secret))
        .collect(Collectors.toList());
  }
}
