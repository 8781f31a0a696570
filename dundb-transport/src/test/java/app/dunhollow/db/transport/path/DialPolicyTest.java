package app.dunhollow.db.transport.path;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.transport.packet.ChannelDialer;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.relay.RelayRegistrations;
import app.dunhollow.db.transport.virtual.VirtualLink;
import app.dunhollow.db.transport.virtual.VirtualNetwork;
import app.dunhollow.db.transport.virtual.VirtualTransport;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DialPolicyTest {
  private static final Address RELAY = Address.parse("relay+tcp://relay:1");

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final Random random = new Random(1);
  private final VirtualNetwork network = new VirtualNetwork(scheduler, random);
  private final DialPolicy policy = new DialPolicy(new Environment(scheduler, random, scheduler));
  private final Identity identity = Identity.generate(random);
  private final VirtualTransport device = network.attach(identity.getId(), List.of());
  private final ProbeCounter probes = new ProbeCounter();

  @ParameterizedTest
  @ValueSource(ints = {5, 50})
  void cutOffMachineKeepsProbingItsRelayWhateverItsPeerCount(int peerCount) {
    VirtualTransport relay = network.attach(Identity.generate(random).getId(), List.of(RELAY));
    network.isolateMachine(device);
    for (int index = 0; index < peerCount; index++) {
      startSearch(device.getDialer(relay.getId()), probes, DialPriority.NORMAL, RELAY);
    }
    new RelayRegistrations(identity, device.getDialer(relay.getId()), policy, probes)
        .addRequest(RELAY);
    scheduler.advanceTime(60_000);
    VirtualLink link = network.getLink(device, relay);
    long initialPacketCount = link.getPacketCount();
    probes.probeCount = 0;

    scheduler.advanceTime(600_000);

    assertThat((link.getPacketCount() - initialPacketCount) / 10).isBetween(50L, 60L);
    assertThat(probes.probeCount / 10).isBetween(120, 185);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 300})
  void cutOffMachineMakesAtMost300AttemptsAMinuteWhileItsSearchesChange(int peerCount) {
    Address host = Address.parse("host:1");
    Address secondRelay = Address.parse("relay+tcp://relay:2");
    VirtualTransport server =
        network.attach(Identity.generate(random).getId(), List.of(host, RELAY, secondRelay));
    ChannelDialer dialer = device.getDialer(server.getId());
    network.isolateMachine(device);
    RelayRegistrations registrations = new RelayRegistrations(identity, dialer, policy, probes);
    List.of(RELAY, secondRelay).forEach(registrations::addRequest);
    ProbeCounter hostProbes = new ProbeCounter();
    startSearch(dialer, hostProbes, DialPriority.HIGH, host);
    startSearch(dialer, probes, DialPriority.NORMAL, host);
    scheduler.advanceTime(10_000);
    VirtualLink link = network.getLink(device, server);
    // A datagram on a new socket counts twice here.
    LongSupplier countAttempts =
        () ->
            link.getPacketCount()
                + probes.probeCount
                + hostProbes.probeCount
                + device.getDialCount();
    hostProbes.probeCount = 0;
    long initialCount = countAttempts.getAsLong();

    for (int sampleIndex = 0; sampleIndex < 6; sampleIndex++) {
      List<ChannelSearch> sample =
          Stream.generate(() -> startSearch(dialer, probes, DialPriority.LOW, RELAY, secondRelay))
              .limit(peerCount)
              .toList();
      scheduler.advanceTime(10_000);
      sample.forEach(ChannelSearch::close);
    }

    assertThat(countAttempts.getAsLong() - initialCount).isLessThanOrEqualTo(300);
    assertThat(hostProbes.probeCount).isEqualTo(120);
  }

  private ChannelSearch startSearch(
      ChannelDialer dialer, ProbeCounter owner, DialPriority priority, Address... addresses) {
    ChannelSearch search = new ChannelSearch(this, policy, dialer, owner);
    search.setAddresses(List.of(addresses));
    search.start(priority);
    return search;
  }

  /** Sends nothing, so that only the registration's packets cross the link. */
  private static final class ProbeCounter implements SearchOwner {
    int probeCount;

    @Override
    public void sendProbe(PacketChannel channel) {
      probeCount++;
    }

    @Override
    public void onPacket(PacketChannel channel, byte[] packet) {}

    @Override
    public void onClose(PacketChannel channel, String reason) {}
  }
}
