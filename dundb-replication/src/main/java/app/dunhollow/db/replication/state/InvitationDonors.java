package app.dunhollow.db.replication.state;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.proto.InvitationDonorsRecord;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Stores the donors of an invitation that a member has redeemed. Until the log holds that
 * invitation, their addresses may be newer than those in the log.
 */
public final class InvitationDonors {
  private static final ByteString KEY = RecordType.INVITATION_DONORS.createKey();

  private final RecordStore store;
  private InvitationDonorsRecord stored;

  InvitationDonors(RecordStore store) {
    this.store = store;
    stored =
        store.isReadable(KEY)
            ? store.getMessage(KEY, InvitationDonorsRecord.parser())
            : InvitationDonorsRecord.getDefaultInstance();
  }

  public void saveDonors(Invitation invitation, MachineId self) {
    InvitationDonorsRecord.Builder record =
        InvitationDonorsRecord.newBuilder().setInvitationId(invitation.getId());
    for (Endpoint donor : invitation.getDonors()) {
      InvitationDonorsRecord.Donor.Builder message =
          InvitationDonorsRecord.Donor.newBuilder().setId(donor.id().bytes());
      donor.addresses().forEach(address -> message.addAddresses(address.uri()));
      if (!donor.id().equals(self) && !donor.addresses().isEmpty()) {
        record.addDonors(message);
      }
    }
    stored = record.build();
    store.putMessage(KEY, stored);
  }

  /** Returns the relays in the latest invitation, whether or not the log holds it. */
  public List<Address> listRelays() {
    return stored.getDonorsList().stream()
        .flatMap(donor -> donor.getAddressesList().stream())
        .map(Address::new)
        .filter(Address::isRelayed)
        .collect(Collectors.toList());
  }

  /** Returns no donor once the log holds their invitation. */
  public List<Endpoint> listDonors(Membership membership) {
    List<Endpoint> donors = new ArrayList<>();
    if (!membership.hasInvitation(stored.getInvitationId())) {
      for (InvitationDonorsRecord.Donor donor : stored.getDonorsList()) {
        List<Address> addresses = new ArrayList<>();
        donor.getAddressesList().forEach(uri -> addresses.add(new Address(uri)));
        donors.add(new Endpoint(new MachineId(donor.getId()), addresses));
      }
    }
    return donors;
  }
}
