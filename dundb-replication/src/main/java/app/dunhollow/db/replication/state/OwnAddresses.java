package app.dunhollow.db.replication.state;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.invitation.Invitation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The addresses that a device announces to its group. */
public final class OwnAddresses {
  public static final int MAX_ADDRESSES = 8;

  private static final Set<String> LOOPBACK_HOSTS = Set.of("127.0.0.1", "[0:0:0:0:0:0:0:1]");

  private OwnAddresses() {}

  /** Returns the configured addresses, and the relays that the device's invitations named. */
  public static List<Address> listAddresses(Machine machine, ReplicaState state) {
    return listAddresses(
        machine, state.getInvitationDonors().listRelays(), state.getGate().getInvitations());
  }

  /** Returns the configured addresses, {@code relays}, and the relays of {@code invitations}. */
  public static List<Address> listAddresses(
      Machine machine, Collection<Address> relays, List<Invitation> invitations) {
    Set<Address> addresses = new LinkedHashSet<>(machine.network().getLocalAddresses());
    machine.keys().stream()
        .filter(key -> key.getIdentity().getId().equals(machine.identity().getId()))
        .forEach(key -> addresses.addAll(key.getConfiguredAddresses()));
    addresses.addAll(relays);
    for (Invitation invitation : invitations) {
      invitation
          .getDonors()
          .forEach(
              donor ->
                  donor.addresses().stream().filter(Address::isRelayed).forEach(addresses::add));
    }
    return new ArrayList<>(addresses).subList(0, Math.min(addresses.size(), MAX_ADDRESSES));
  }

  /**
   * Returns the addresses that replace the {@code published} ones. A machine without an active
   * interface has only a loopback address, and probably returns to the direct addresses that it
   * had.
   */
  public static List<Address> listAddressesToPublish(
      Machine machine, ReplicaState state, List<Address> published) {
    List<Address> addresses = listAddresses(machine, state);
    if (addresses.stream().noneMatch(OwnAddresses::isLoopback)
        || addresses.stream().anyMatch(OwnAddresses::isInterfaceAddress)) {
      return addresses;
    }
    return Stream.concat(
            addresses.stream(), published.stream().filter(OwnAddresses::isInterfaceAddress))
        .limit(MAX_ADDRESSES)
        .collect(Collectors.toList());
  }

  private static boolean isLoopback(Address address) {
    return !address.isRelayed() && LOOPBACK_HOSTS.contains(address.getServerUri().getHost());
  }

  private static boolean isInterfaceAddress(Address address) {
    return !address.isRelayed() && !isLoopback(address);
  }
}
