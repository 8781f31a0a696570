package app.dunhollow.db.replication.invitation;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.wire.JoinTicket;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The texts of an account, and the invitations with which its devices join its groups. */
public final class AccountInvitations {
  /** The kinds of invitation to an account's directory. Neither text parses as an invitation. */
  public enum TextKind {
    ACCOUNT_KEY("an account key", "dundbaccount"),
    LINK_CODE("a link code", "dundblink");

    private final String description;
    private final String prefix;

    TextKind(String description, String prefix) {
      this.description = description;
      this.prefix = prefix;
    }

    public String encode(Invitation invitation) {
      return InvitationCodec.replacePrefix(invitation.encode(), prefix);
    }

    /** Accepts what {@link Invitation#parse} does, with this kind's prefix. */
    public Invitation parse(String text) {
      return InvitationCodec.decode(text, prefix, description);
    }
  }

  private static final String TICKET_PREFIX = "ticket:";

  private AccountInvitations() {}

  /** Returns the machines that admit another device of the member of {@code self}, as text. */
  public static String describeDonors(Membership membership, MachineId self) {
    List<Endpoint> donors = new ArrayList<>(membership.getHosts());
    // With hosts, a device's changing addresses would only cause writes to the directory.
    donors.add(
        donors.isEmpty()
            ? requireNonNull(membership.getDevice(self))
            : new Endpoint(self, List.of()));
    List<Endpoint> fallbacks = IssuedInvitation.selectFallbacks(membership, self);
    donors.addAll(fallbacks);
    return InvitationCodec.encode(
        membership.getFounding().getGroupId(), Invitation.NO_SECRET, donors, fallbacks.size());
  }

  /**
   * Returns {@code accountKey} in a form that leaves no secret in the directory's file or WAL. A
   * host of {@code fleet} takes its author's place, because all hosts in the key may have been
   * replaced.
   */
  public static Invitation forDirectory(Invitation accountKey, @Nullable HostList fleet) {
    String text =
        addHost(
            accountKey.withoutSecret().encode(),
            fleet == null ? List.of() : fleet.selectHosts(accountKey.getGroupId()));
    Invitation donors = Invitation.parse(text);
    JoinTicket ticket = createTicket(text, accountKey.getId());
    return donors.withTicket(ticket.toBuilder().setRecovery(true).build(), accountKey);
  }

  /**
   * Returns hosted {@code donors} with one of {@code presentHosts} in their author's place. Any
   * host of a fleet names a group's present owners.
   */
  public static String addHost(String donors, List<Endpoint> presentHosts) {
    Invitation parsed = Invitation.parse(donors);
    List<Endpoint> hosts = new ArrayList<>(parsed.listHosts());
    Endpoint added =
        presentHosts.stream().filter(host -> !hosts.contains(host)).findFirst().orElse(null);
    if (hosts.isEmpty() || added == null) {
      return donors;
    }
    hosts.add(added);
    return InvitationCodec.encode(parsed.getGroupId(), Invitation.NO_SECRET, hosts, 0);
  }

  /** Returns the invitation of the registration {@code registrationId} of {@code accountKey}. */
  public static Invitation forRegistration(
      String donors, ByteString registrationId, Invitation accountKey) {
    return Invitation.parse(donors).withTicket(createTicket(donors, registrationId), accountKey);
  }

  /**
   * Returns the invitation of a device that the direct link {@code linkId} has already admitted.
   */
  public static Invitation forDirectLink(String donors, ByteString linkId) {
    return fromTicket(createTicket(donors, linkId));
  }

  /** Reverses {@link Invitation#encode}, also for a ticket. Only for a device's own storage. */
  public static Invitation parseStored(String text) {
    if (!text.startsWith(TICKET_PREFIX)) {
      return Invitation.parse(text);
    }
    try {
      return fromTicket(
          JoinTicket.parseFrom(Bytes.decodeText(text.substring(TICKET_PREFIX.length()))));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("Malformed join ticket", e);
    }
  }

  static String encodeTicket(JoinTicket ticket) {
    return TICKET_PREFIX + Bytes.encodeText(ticket.toByteString());
  }

  private static Invitation fromTicket(JoinTicket ticket) {
    Invitation donors = Invitation.parse(ticket.getDonors()).withoutSecret();
    return donors.withTicket(ticket, donors);
  }

  /**
   * A donor that lacks the invitation's record defers a proof only if it has a signature's length.
   */
  private static JoinTicket createTicket(String donors, ByteString invitationId) {
    return JoinTicket.newBuilder()
        .setDonors(donors)
        .setInvitationId(invitationId)
        .setSignature(Bytes.wrap(new byte[Identity.SIGNATURE_LENGTH]))
        .build();
  }
}
