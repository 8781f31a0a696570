package app.dunhollow.db.replication.state;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.invitation.Invitation;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The addresses that a device announces to its group. */
public final class OwnAddresses {
  public static final int MAX_ADDRESSES = 8;

  private OwnAddresses() {}

  /** Returns the configured addresses, and the relays that the device's invitations named. */
  public static List<Address> listAddresses(Machine machine, Gate gate) {
    Set<Address> addresses = new LinkedHashSet<>(machine.network().getLocalAddresses());
    machine.keys().stream()
        .filter(key -> key.getIdentity().getId().equals(machine.identity().getId()))
        .forEach(key -> addresses.addAll(key.getConfiguredAddresses()));
    for (Invitation invitation : gate.getInvitations()) {
      invitation
          .getDonors()
          .forEach(
              donor ->
                  donor.addresses().stream().filter(Address::isRelayed).forEach(addresses::add));
    }
    return new ArrayList<>(addresses).subList(0, Math.min(addresses.size(), MAX_ADDRESSES));
  }
}
