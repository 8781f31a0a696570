package app.dunhollow.db.replication.maintenance;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.net.PeerNetwork;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.join.MemberRedemption;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.state.OwnAddresses;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Keeps a synced device reachable, and the content keys with exactly those entitled to them. */
public final class MemberMaintenance {

  /** Members grant after a random delay that grows with the group, so that few grant at once. */
  private static final int GRANT_DELAY_MILLIS_PER_DEVICE = 20;

  private static final int MAX_GRANT_DELAY_MILLIS = 5_000;

  /** Up to this many devices, a needless rotation costs less than a few concurrent ones. */
  private static final int MAX_IMMEDIATE_ROTATION_DEVICE_COUNT = 8;

  /** Outlasts the pause between two removals of a series. See journal/former-members.md. */
  private static final long ROTATION_DELAY_MILLIS = 100;

  private final ReplicaState state;
  private final EventLoop loop;
  private final MemberRedemption redemption;
  private final InvitationCloser closer;
  private final List<Cancellable> relayRegistrations = new ArrayList<>();
  private final WriterListings listings;
  private final AttestationDelay attestations;
  private final AuthorizationOffers authorizations;
  private boolean started;

  /** The local addresses at the latest {@link #publishAddresses}. */
  private List<Address> localAddresses = List.of();

  private List<Address> invitationRelays = List.of();
  private long grantMillis = Long.MAX_VALUE;
  private long rotationMillis = Long.MAX_VALUE;

  public MemberMaintenance(
      ReplicaState state,
      EventLoop loop,
      MemberRedemption redemption,
      InvitationCloser closer,
      Durability durability,
      BooleanSupplier hasOutdatedHost) {
    this.state = state;
    this.loop = loop;
    this.redemption = redemption;
    this.closer = closer;
    listings = new WriterListings(state);
    attestations = new AttestationDelay(state, loop, durability, hasOutdatedHost);
    authorizations = new AuthorizationOffers(state);
  }

  /** Runs when the device has synced or loaded, and after each change of the membership. */
  public void scheduleDuties() {
    closer.updateInvitations();
    listings.updateListings();
    attestations.reviewJoiners();
    if (state.getMembership().getRole(state.getSelf()) == null) {
      scheduleGrant();
      return;
    }
    if (!started) {
      started = true;
      invitationRelays = state.getInvitationDonors().listRelays();
      redemption.eraseRecoveryKey();
      List<Address> addresses = OwnAddresses.listAddresses(state.getMachine(), state);
      publishAddresses();
      registerAtRelays(state.getMachine().network(), addresses);
      // A peer that lacks the link to the present key dials an earlier one.
      state.getMachine().keys().stream()
          .filter(
              key ->
                  !key.getIdentity().getId().equals(state.getSelf())
                      && state.isTrusted(key.getIdentity().getId()))
          .forEach(key -> registerAtRelays(key.getNetwork(), addresses));
    }
    authorizations.updateOffers();
    redemption.retryEarlyInvitation();
    appendIfPresent(state.getKeyRing().createRequestRecord());
    scheduleGrant();
  }

  private void scheduleGrant() {

    if (grantMillis == Long.MAX_VALUE && state.getKeyRing().isGrantNeeded()) {
      int rangeMillis =
          Math.min(
              MAX_GRANT_DELAY_MILLIS,
              GRANT_DELAY_MILLIS_PER_DEVICE * state.getMembership().getDevices().size());
      grantMillis =
          loop.getNowMillis() + state.getMachine().environment().random().nextInt(rangeMillis);
    }
  }

  /** Appends changed addresses, and the records whose delay has passed. */
  public void appendDueRecords() {
    attestations.pollTimeout();
    if (started && !invitationRelays.equals(state.getInvitationDonors().listRelays())) {
      started = false;
      listings.cancelListings();
      authorizations.cancelOffers();
      scheduleDuties();
    }
    // Not compared with the log, or two clones of one disk would overwrite each other without end.
    if (started && !localAddresses.equals(state.getMachine().network().getLocalAddresses())) {
      publishAddresses();
    }
    if (rotationMillis != Long.MAX_VALUE && loop.pollDeadline(rotationMillis)) {
      rotationMillis = Long.MAX_VALUE;
      if (state.canSync() && !state.hasSwitchedKey()) {
        state.rotateKeyEarly();
      }
    }
    closer.closeIfDue();
    grantKeysIfDue();
  }

  /** Follows each record of the app. A larger group waits for the end of a series of removals. */
  public void scheduleEarlyRotation() {
    if (rotationMillis == Long.MAX_VALUE
        && state.getMembership().getDevices().size() <= MAX_IMMEDIATE_ROTATION_DEVICE_COUNT) {
      state.rotateKeyEarly();
    } else if (rotationMillis != Long.MAX_VALUE
        || state.getKeyRing().getEncryptionKeyId() == null) {
      rotationMillis = loop.getNowMillis() + ROTATION_DELAY_MILLIS;
    }
  }

  public void rotateKey() {
    closer.closeEndedInvitations();
    state.appendControl(
        state.getKeyRing().createRotationRecord(state.getMachine().environment().random()));
  }

  /** Grants the keys that no other member has granted during the delay. */
  private void grantKeysIfDue() {

    // An unknown record may have removed a recipient.
    if (grantMillis != Long.MAX_VALUE
        && !state.getMembership().hasUnknownRecord()
        && loop.pollDeadline(grantMillis)) {
      grantMillis = Long.MAX_VALUE;
      appendIfPresent(
          state.getKeyRing().createGrantRecord(state.getMachine().environment().random()));
    }
  }

  public void stop() {
    relayRegistrations.forEach(Cancellable::cancel);
    relayRegistrations.clear();
    listings.cancelListings();
    authorizations.cancelOffers();
    started = false;
  }

  private void publishAddresses() {
    localAddresses = state.getMachine().network().getLocalAddresses();
    Endpoint published = state.getMembership().getDevice(state.getSelf());
    if (published != null) {
      List<Address> addresses =
          OwnAddresses.listAddressesToPublish(state.getMachine(), state, published.addresses());
      appendIfPresent(
          state
              .getMembership()
              .createAddressRecord(state.getSelf(), addresses, state.getMachine().features()));
    }
  }

  private void registerAtRelays(PeerNetwork network, List<Address> addresses) {
    addresses.stream()
        .filter(Address::isRelayed)
        .forEach(relay -> relayRegistrations.add(network.registerAtRelay(relay)));
  }

  private void appendIfPresent(@Nullable ByteString record) {
    if (record != null) {
      state.appendControl(record);
    }
  }
}
