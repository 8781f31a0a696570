package app.dunhollow.db.transport.relay;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.transport.packet.ChannelDialer;
import app.dunhollow.db.transport.packet.Failures;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.path.ChannelSearch;
import app.dunhollow.db.transport.path.DeadlineTimer;
import app.dunhollow.db.transport.path.DialPolicy;
import app.dunhollow.db.transport.path.SearchOwner;
import app.dunhollow.db.transport.recovery.RttEstimator;
import app.dunhollow.db.transport.wire.Listing;
import app.dunhollow.db.transport.wire.Register;
import app.dunhollow.db.transport.wire.Response;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one machine registered at one relay. The monitor of this object guards its state. */
final class RelayRegistration implements SearchOwner {
  private static final Logger LOG = LoggerFactory.getLogger(RelayRegistration.class);
  private static final int MAX_TICKET_BYTES = 256;

  /** While sessions use the registration, its loss must be noticed as quickly as theirs. */
  private static final long BUSY_KEEPALIVE_MICROS = 1_000_000;

  private static final long BUSY_MICROS = 30_000_000;

  private static final long IDLE_KEEPALIVE_MICROS = 5_000_000;

  /** For all but the first working relay. Peers dial every relay, so one registration suffices. */
  private static final long REDUNDANT_KEEPALIVE_MICROS = 20_000_000;

  /** Forwarded packets do not show that the relay hears this machine. */
  private static final long MAX_UNCONFIRMED_MICROS = 2_000_000;

  private static final long ANSWER_MARGIN_MICROS = 300_000;
  private static final long MAX_UPGRADE_INTERVAL_MICROS = 120_000_000;

  /** What the registrations of one machine share. */
  record Context(
      Identity identity,
      int instance,
      ChannelDialer dialer,
      DialPolicy policy,
      PacketListener listener,
      NavigableSet<String> workingRelays,
      Runnable checkRelays) {}

  /** A dialer's channel as this machine sees it. It survives a change of the local leg. */
  private record AcceptedChannel(
      RelayRegistration registration, ByteString route, boolean fromStream)
      implements RelayedChannel {
    @Override
    public PacketChannel getLocalLeg() {
      return requireNonNull(registration.channel);
    }

    @Override
    public ByteString getRemoteRoute() {
      return route;
    }

    @Override
    public boolean isRemoteLegReliable() {
      return fromStream;
    }

    @Override
    public boolean isSourceValidated() {
      return fromStream;
    }
  }

  private final Context context;
  private final Address relay;
  private final ChannelSearch search;
  private final DeadlineTimer timer;

  /** Newest first. */
  private final List<Listing> listings = new ArrayList<>(0);

  private final List<ByteString> authorizations = new ArrayList<>(0);

  /** The fleet that the relay has claimed to belong to. */
  private ByteString operatorId = ByteString.EMPTY;

  private int listingRevision;
  private int confirmedListingRevision;

  /** The channel that the relay has confirmed last. */
  private volatile @Nullable PacketChannel channel;

  /** A second proof would move the registration, so one channel at a time may answer a ticket. */
  private @Nullable PacketChannel provingChannel;

  private ByteString ticket = ByteString.EMPTY;
  private long proofMicros;
  private long lastHeardMicros;
  private long confirmedMicros;
  private long lastForwardedMicros = Long.MIN_VALUE;
  private long keepaliveMicros = Long.MAX_VALUE;
  private long registeredMicros;
  private long upgradeMicros = Long.MAX_VALUE;
  private long rttMicros = RttEstimator.MAX_INITIAL_MICROS;
  private boolean searching;
  private boolean failureLogged;

  RelayRegistration(Context context, Address relay) {
    this.context = context;
    this.relay = relay;
    search = new ChannelSearch(this, context.policy(), context.dialer(), this);
    timer = new DeadlineTimer(context.policy().getEnvironment(), this, this::checkChannel);
    search.setAddresses(List.of(relay));
  }

  /** Registers on a new socket. */
  synchronized void restart() {
    search.getPool().closeChannels(other -> true);
    startSearch();
  }

  /** Applies a change of the machine's mode. */
  synchronized void refresh() {
    timer.runAfter(0);
  }

  /** Sends a keepalive, unless an answer is awaited already. */
  synchronized void requestAnswer() {
    if (!searching) {
      sendKeepalive(getNowMicros());
      checkChannel();
    }
  }

  /** The change travels in place of the next keepalive, so it costs no packet. */
  synchronized Cancellable addListing(ByteString secret) {
    Listing listing = Listings.createListing(secret, relay, context.identity().getId());
    listings.add(0, listing);
    listingRevision++;
    return Cancellable.forAction(() -> removeListing(listing));
  }

  synchronized Cancellable addAuthorization(ByteString authorization) {
    boolean lacked = findAuthorization().isEmpty();
    authorizations.add(authorization);
    if (lacked) {
      announceAuthorization();
    }
    return Cancellable.forAction(() -> removeAuthorization(authorization));
  }

  synchronized void close() {
    if (!searching) {
      requireNonNull(channel)
          .sendPacket(Requests.createRequest().setUnregister(ticket).build().toByteArray());
    }
    searching = true;
    reportLoss();
    search.close();
    timer.cancel();
  }

  @Override
  public boolean isRegistration() {
    return true;
  }

  @Override
  public void sendProbe(PacketChannel target) {
    sendRegister(target, createProof());
  }

  @Override
  public void onPacket(PacketChannel source, byte[] packet) {
    long nowMicros = getNowMicros();
    context.policy().recordPacket(nowMicros);
    if (RelayPackets.isForwarded(packet)) {
      if (source.equals(channel)) {
        lastHeardMicros = Math.min(nowMicros, confirmedMicros + MAX_UNCONFIRMED_MICROS);
        lastForwardedMicros = nowMicros;
        timer.runAt(getNextKeepaliveMicros(nowMicros));
        context
            .listener()
            .onPacket(
                new AcceptedChannel(
                    this, RelayPackets.readRoute(packet), RelayPackets.isFromStream(packet)),
                RelayPackets.unwrapPacket(packet));
      }
      return;
    }
    try {
      Response response = Response.parseFrom(packet);
      if (response.getOperatorId().size() == MachineId.LENGTH
          && !response.getOperatorId().equals(operatorId)) {
        operatorId = response.getOperatorId();
        announceAuthorization();
      }
      if (response.hasRegistered()) {
        setTicket(response.getRegistered());
        if (response.hasListingRevision()) {
          confirmedListingRevision = response.getListingRevision();
        }
        confirmChannel(source, nowMicros);
      } else if (response.hasRetryTicket()) {
        answerTicket(source, response.getRetryTicket(), nowMicros);
      }
    } catch (IOException e) {
      onRefusal(relay, Failures.describeFailure(e));
    }
  }

  @Override
  public void onClose(PacketChannel source, String reason) {
    if (source.equals(channel) && !searching) {
      // Not at once if the registration is new, so a relay that drops each one causes no busy loop.
      keepaliveMicros = registeredMicros - rttMicros;
      timer.runAfter(0);
    }
  }

  @Override
  public void onRefusal(Address address, String reason) {
    if (!searching) {
      // The relay has restarted, or a NAT has given this socket another address.
      requestAnswer();
    } else if (!failureLogged) {
      failureLogged = true;
      LOG.info("Not registered at relay {}, retrying: {}", relay, reason);
    }
  }

  private synchronized void removeListing(Listing listing) {
    listings.remove(listing);
    listingRevision++;
  }

  private synchronized void removeAuthorization(ByteString authorization) {
    authorizations.remove(authorization);
  }

  /** It travels in place of the next keepalive, unless a proof carries it earlier. */
  private void announceAuthorization() {
    listingRevision += findAuthorization().isEmpty() ? 0 : 1;
  }

  /** Returns the oldest, so that the relay sees only one group of this machine. */
  private ByteString findAuthorization() {
    for (ByteString authorization : authorizations) {
      if (!operatorId.isEmpty() && authorization.startsWith(operatorId)) {
        return authorization;
      }
    }
    return ByteString.EMPTY;
  }

  private Register.Builder createProof() {
    return RegistrationProofs.createProof(context.identity(), relay, ticket, context.instance())
        .toBuilder();
  }

  private void sendRegister(PacketChannel target, Register.Builder register) {
    ByteString authorization = findAuthorization();
    int maxListingCount =
        authorization.isEmpty()
            ? Listings.MAX_LISTING_COUNT
            : Listings.MAX_AUTHORIZED_LISTING_COUNT;
    register
        .setAuthorization(authorization)
        .addAllListings(listings.subList(0, Math.min(listings.size(), maxListingCount)))
        .setListingRevision(listingRevision);
    target.sendPacket(Requests.createRequest().setRegister(register).build().toByteArray());
  }

  private void answerTicket(PacketChannel source, ByteString newTicket, long nowMicros)
      throws ProtocolException {
    boolean proving =
        provingChannel != null && nowMicros - proofMicros < rttMicros + ANSWER_MARGIN_MICROS;
    if (!proving) {
      setTicket(newTicket);
      provingChannel = source;
      proofMicros = nowMicros;
      sendProbe(source);
      if (!searching && source.equals(channel)) {
        checkOtherRelays();
      }
    }
  }

  private void confirmChannel(PacketChannel source, long nowMicros) {
    if (source.equals(provingChannel)) {
      rttMicros = nowMicros - proofMicros;
    } else if (!searching && keepaliveMicros != Long.MAX_VALUE) {
      rttMicros = nowMicros - keepaliveMicros;
    }
    rttMicros = Math.min(rttMicros, RttEstimator.MAX_INITIAL_MICROS);
    if (searching || !source.equals(channel)) {
      LOG.debug("Registered at relay {}", relay);
      // A firewall that passes only the start of each UDP flow would end the next upgrade too.
      boolean hasFailedEarly =
          channel != null
              && !channel.isReliable()
              && nowMicros - registeredMicros < MAX_UPGRADE_INTERVAL_MICROS;
      upgradeMicros =
          search.listUpgrades(source).isEmpty()
              ? Long.MAX_VALUE
              : nowMicros + (hasFailedEarly ? MAX_UPGRADE_INTERVAL_MICROS : 0);
      registeredMicros = nowMicros;
      channel = source;
      searching = false;
      context.workingRelays().add(relay.uri());
      failureLogged = false;
      search.stop();
      search.getPool().recordSuccess(source);
      search.getPool().closeChannels(other -> !other.equals(source));
    }
    provingChannel = null;
    confirmedMicros = nowMicros;
    lastHeardMicros = nowMicros;
    keepaliveMicros = Long.MAX_VALUE;
    timer.cancel();
    checkChannel();
  }

  private void checkChannel() {
    if (searching) {
      return;
    }
    long nowMicros = getNowMicros();
    long dueMicros = getNextKeepaliveMicros(nowMicros);
    if (keepaliveMicros == Long.MAX_VALUE && nowMicros >= dueMicros) {
      sendKeepalive(nowMicros);
    }
    if (nowMicros >= upgradeMicros) {
      tryUpgrade(nowMicros);
    }
    if (keepaliveMicros != Long.MAX_VALUE) {
      dueMicros = keepaliveMicros + rttMicros + ANSWER_MARGIN_MICROS;
    }
    if (nowMicros < dueMicros) {
      timer.runAt(Math.min(dueMicros, upgradeMicros));
    } else {
      startSearch();
    }
  }

  /** An attempt takes two round trips. The interval doubles from there. */
  private void tryUpgrade(long nowMicros) {
    long intervalMicros = nowMicros - registeredMicros + 2 * (rttMicros + ANSWER_MARGIN_MICROS);
    upgradeMicros = nowMicros + Math.min(intervalMicros, MAX_UPGRADE_INTERVAL_MICROS);
    search.getPool().closeChannels(other -> !other.equals(channel));
    search.listUpgrades(requireNonNull(channel)).forEach(Runnable::run);
  }

  private void sendKeepalive(long nowMicros) {
    if (keepaliveMicros == Long.MAX_VALUE) {
      keepaliveMicros = nowMicros;
      if (listingRevision == confirmedListingRevision) {
        requireNonNull(channel).sendPacket(RelayPackets.createKeepalive());
      } else {
        // With a signature, an eavesdropper could redeem the unused ticket on its own connection.
        sendRegister(requireNonNull(channel), createProof().clearSignature());
      }
    }
  }

  private long getNextKeepaliveMicros(long nowMicros) {
    return context.policy().isForeground()
        ? lastHeardMicros + getKeepaliveIntervalMicros(nowMicros)
        : DialPolicy.getBackgroundKeepaliveMicros(lastHeardMicros);
  }

  private long getKeepaliveIntervalMicros(long nowMicros) {
    if (lastForwardedMicros > nowMicros - BUSY_MICROS) {
      return BUSY_KEEPALIVE_MICROS;
    }
    return context.workingRelays().lower(relay.uri()) != null
        ? REDUNDANT_KEEPALIVE_MICROS
        : IDLE_KEEPALIVE_MICROS;
  }

  private void startSearch() {
    searching = true;
    reportLoss();
    search.start(DialPriority.NORMAL);
  }

  /** Another registration takes over the frequent keepalives, unless it is lost too. */
  private void reportLoss() {
    if (context.workingRelays().remove(relay.uri())) {
      checkOtherRelays();
    }
  }

  private void checkOtherRelays() {
    context.policy().getEnvironment().scheduler().execute(context.checkRelays());
  }

  private void setTicket(ByteString newTicket) throws ProtocolException {
    if (newTicket.size() > MAX_TICKET_BYTES) {
      throw new ProtocolException(
          "Ticket has " + newTicket.size() + " bytes, limit " + MAX_TICKET_BYTES);
    }
    ticket = newTicket;
  }

  private long getNowMicros() {
    return context.policy().getEnvironment().clock().getMonotonicMicros();
  }
}
