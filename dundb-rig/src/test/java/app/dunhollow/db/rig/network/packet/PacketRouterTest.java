package app.dunhollow.db.rig.network.packet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import app.dunhollow.db.rig.cluster.LinkOptions;
import app.dunhollow.db.rig.network.EmulatedMachine;
import app.dunhollow.db.rig.network.EmulatedMachine.Role;
import app.dunhollow.db.rig.network.LinkProfile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class PacketRouterTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int FULL_BYTES = 1_500;
  private static final int SMALL_BYTES = 50;
  private static final int INDEX_OFFSET = 28;

  private record Arrival(long nanos, ByteBuffer bytes) {
    int getIndex() {
      return bytes.getInt(INDEX_OFFSET);
    }

    int getSource() {
      return bytes.getInt(12);
    }
  }

  private record Node(EmulatedMachine machine, int address, List<Arrival> arrivals) {}

  private boolean cut;
  private long nowNanos;
  private int sentCount;
  private final PacketRouter router =
      new PacketRouter(1, LinkProfile.DEFAULT_SITE_MEGABITS, (sender, receiver) -> cut);
  private final Node host = addNode("host", Role.HOST);

  @Test
  void packetTakesDelayPlusSerializationAtTheRateOfItsDirection() {
    Node device = addDevice("device", "broadband");
    sendPackets(host, device, FULL_BYTES, 1, 0);
    sendPackets(device, host, FULL_BYTES, 1, 0);
    deliverAll();
    assertThat(device.arrivals()).extracting(Arrival::nanos).containsExactly(50_600_000L);
    assertThat(host.arrivals()).extracting(Arrival::nanos).containsExactly(52_400_000L);
  }

  @Test
  void fullQueueDropsTheTailOfABurstWhichStillCountsAsOffered() {
    Node device = addDevice("device", "narrow --loss-percent 0");
    sendPackets(host, device, FULL_BYTES, 20, 0);
    deliverAll();
    // Each packet takes 12 ms, so the fifth waits 48 of the queue's 50 ms.
    assertThat(device.arrivals()).extracting(Arrival::getIndex).containsExactly(0, 1, 2, 3, 4);
    assertThat(device.machine().getOfferedByteCount()).isEqualTo(20L * FULL_BYTES);
    assertThat(device.machine().getReceivedByteCount()).isEqualTo(5L * FULL_BYTES);
  }

  @Test
  void mobileLosesOnePercentInBurstsOfThreeAndJitterKeepsTheOrder() {
    Node device = addDevice("device", "mobile");
    sendPackets(host, device, SMALL_BYTES, 200_000, MILLISECOND);
    deliverAll();
    int[] indexes = device.arrivals().stream().mapToInt(Arrival::getIndex).toArray();
    double lostCount = 200_000.0 - indexes.length;
    long burstCount =
        IntStream.range(1, indexes.length).filter(at -> indexes[at] > indexes[at - 1] + 1).count();
    assertThat(indexes).isSorted();
    assertThat(lostCount).isCloseTo(2_000, within(300.0));
    assertThat(lostCount / burstCount).isCloseTo(3, within(0.3));
    var delays =
        device.arrivals().stream()
            .mapToLong(arrival -> arrival.nanos() / MILLISECOND - arrival.getIndex())
            .summaryStatistics();
    assertThat(delays.getMin()).isBetween(50L, 60L);
    assertThat(delays.getMax()).isBetween(69L, 70L);
  }

  @Test
  void eachHopToARelayHasHalfOfTheDelayAndLoss() {
    Node relay = addNode("relay", Role.RELAY);
    sendPackets(addDevice("device", "worst"), relay, SMALL_BYTES, 50_000, MILLISECOND);
    deliverAll();
    assertThat(50_000 - relay.arrivals().size()).isCloseTo(750, within(90));
    Arrival first = relay.arrivals().get(0);
    assertThat(first.nanos() / MILLISECOND - first.getIndex()).isEqualTo(450);
  }

  @Test
  void reorderingDelaysSomePacketsAndLosesNone() {
    Node device = addDevice("device", "broadband --reorder-percent 5");
    sendPackets(host, device, SMALL_BYTES, 10_000, MILLISECOND);
    deliverAll();
    int[] indexes = device.arrivals().stream().mapToInt(Arrival::getIndex).toArray();
    assertThat(indexes).hasSize(10_000);
    assertThat(
            IntStream.range(1, indexes.length).filter(at -> indexes[at] < indexes[at - 1]).count())
        .isBetween(400L, 550L);
  }

  @Test
  void policerPassesItsBucketAndThenItsRate() {
    Node device = addDevice("device", "policed");
    sendPackets(host, device, FULL_BYTES, 2_000, MILLISECOND);
    deliverAll();
    assertThat(device.machine().getReceivedByteCount()).isCloseTo(600_000, within(2_000L));
  }

  @Test
  void schoolDevicesShareOneBottleneck() {
    List<Node> devices =
        IntStream.range(0, 20)
            .mapToObj(
                index -> addDevice("device-" + index, "school --delay-ms 50 --loss-percent 0"))
            .toList();
    Random random = new Random(1);
    for (int index = 0; index < 25_000; index++) {
      sendPackets(host, devices.get(random.nextInt(devices.size())), FULL_BYTES, 1, 40_000);
    }
    deliverAll();
    // 150 Mbit/s for the second of sending and the queue's 100 ms.
    assertThat(devices.stream().mapToInt(device -> device.arrivals().size()).sum())
        .isCloseTo(13_750, within(10));
  }

  @Test
  void schoolDevicesShareOnePublicAddress() {
    List<Node> devices =
        List.of(
            addDevice("first", "school --loss-percent 0"),
            addDevice("second", "school --loss-percent 0"));
    for (Node device : devices) {
      sendPacket(device, host.address(), SMALL_BYTES);
      deliverAll();
    }
    assertThat(host.arrivals())
        .extracting(Arrival::getSource)
        .containsExactly(SiteNat.ADDRESS, SiteNat.ADDRESS);
    byte[] request = host.arrivals().get(1).bytes().array();
    assertThat(request).isEqualTo(addChecksums(request.clone()));

    IpPacket reply = new IpPacket(request.clone());
    reply.setSource(host.address());
    reply.setDestination(SiteNat.ADDRESS);
    reply.setDestinationPort(reply.getSourcePort());
    router.routePacket(host.machine(), reply, nowNanos);
    deliverAll();

    assertThat(devices.get(0).arrivals()).isEmpty();
    assertThat(devices.get(1).arrivals())
        .extracting(arrival -> (int) arrival.bytes().getChar(22))
        .containsExactly(0x1000);
  }

  @Test
  void devicesReachEachOtherOnlyOnAConnectedSiteOrAsListeners() {
    Node isolated = addDevice("isolated", "school --loss-percent 0");
    Node connected = addDevice("connected", "school-local");
    Node sender = addDevice("sender", "school-local --loss-percent 0");
    sendPackets(sender, isolated, FULL_BYTES, 1, 0);
    sendPackets(sender, connected, FULL_BYTES, 1, 0);
    deliverAll();
    assertThat(connected.arrivals()).extracting(Arrival::nanos).containsExactly(6_200_000L);
    sendPacket(sender, 0xe00000fb, SMALL_BYTES);
    deliverAll();
    assertThat(connected.arrivals()).hasSize(2);
    assertThat(isolated.arrivals()).isEmpty();
    router.addListener(isolated.machine());
    sendPackets(sender, isolated, FULL_BYTES, 1, 0);
    deliverAll();
    assertThat(isolated.arrivals()).hasSize(1);
  }

  @Test
  void udpIsBlockedFromTheStartOrAfterTheFirstReceivedPackets() {
    Node blocked = addDevice("blocked", "broadband --block-udp-after 0");
    Node late = addDevice("late", "broadband --block-udp-after 2");
    for (Node device : List.of(blocked, late, late)) {
      sendPackets(device, host, SMALL_BYTES, 5, 0);
      sendPackets(host, device, SMALL_BYTES, 5, 0);
      deliverAll();
    }
    assertThat(blocked.arrivals()).isEmpty();
    assertThat(late.arrivals()).hasSize(2);
    assertThat(host.arrivals())
        .hasSize(5)
        .extracting(Arrival::getSource)
        .containsOnly(late.address());
  }

  @Test
  void cutDropsPacketsThatStartOrArriveDuringIt() {
    Node device = addDevice("device", "broadband");
    sendPackets(host, device, SMALL_BYTES, 1, 30 * MILLISECOND);
    cut = true;
    sendPackets(host, device, SMALL_BYTES, 1, 30 * MILLISECOND);
    cut = false;
    sendPackets(host, device, SMALL_BYTES, 1, 0);
    deliverAll();
    assertThat(device.arrivals()).extracting(Arrival::getIndex).containsExactly(2);
  }

  @Test
  void changedAddressIsTranslatedWithValidChecksumsAndTheOldOneIsDropped() {
    Node device = addDevice("device", "broadband");
    router.changeAddresses(machine -> true);
    sendPackets(device, host, SMALL_BYTES, 70_000, MILLISECOND);
    int publicAddress = host.arrivals().get(0).getSource();
    sendPacket(host, device.address(), SMALL_BYTES);
    sendPacket(host, publicAddress, SMALL_BYTES);
    deliverAll();
    assertThat(publicAddress).isNotEqualTo(device.address());
    assertThat(device.arrivals()).extracting(Arrival::getIndex).containsExactly(70_001);
    assertThat(device.arrivals().get(0).bytes().getInt(16)).isEqualTo(device.address());
    // The indexes make the UDP checksum take every value.
    assertThat(Stream.concat(host.arrivals().stream(), device.arrivals().stream()))
        .hasSize(70_001)
        .allMatch(
            arrival ->
                Arrays.equals(
                    arrival.bytes().array(), addChecksums(arrival.bytes().array().clone())));
  }

  private Node addNode(String name, Role role) {
    EmulatedMachine machine = new EmulatedMachine(name, role);
    List<Arrival> arrivals = new ArrayList<>();
    int address =
        router.addMachine(
            machine,
            packet -> arrivals.add(new Arrival(nowNanos, ByteBuffer.wrap(packet.getBytes()))));
    return new Node(machine, address, arrivals);
  }

  private Node addDevice(String name, String link) {
    LinkOptions options = new LinkOptions(0, 0);
    new CommandLine(CommandLine.Model.CommandSpec.create())
        .addMixin("link", options)
        .parseArgs(("--link " + link).split(" ", -1));
    Node node = addNode(name, Role.DEVICE);
    node.machine().configureLink(options.getProfile(), new Random(1));
    return node;
  }

  private void sendPackets(
      Node sender, Node receiver, int byteCount, int count, long intervalNanos) {
    for (int index = 0; index < count; index++) {
      sendPacket(sender, receiver.address(), byteCount);
      advanceTo(nowNanos + intervalNanos);
    }
  }

  private void sendPacket(Node sender, int destination, int byteCount) {
    ByteBuffer bytes = ByteBuffer.allocate(byteCount);
    bytes.putInt(0x4500_0000 + byteCount).putInt(0).putInt(0x4011_0000);
    bytes.putInt(sender.address()).putInt(destination);
    bytes.putInt(0x1000_1000).putInt((byteCount - 20) << 16).putInt(sentCount++);
    router.routePacket(sender.machine(), new IpPacket(addChecksums(bytes.array())), nowNanos);
  }

  private void deliverAll() {
    advanceTo(nowNanos + 10_000 * MILLISECOND);
  }

  private void advanceTo(long endNanos) {
    while (router.getNextEventNanos() <= endNanos) {
      nowNanos = router.getNextEventNanos();
      router.advanceTime(nowNanos);
    }
    nowNanos = endNanos;
  }

  /** Computes both checksums of a UDP packet in full, as in RFC 791 and RFC 768. */
  private static byte[] addChecksums(byte[] packet) {
    ByteBuffer bytes = ByteBuffer.wrap(packet).putChar(10, '\0').putChar(26, '\0');
    bytes.putChar(10, computeChecksum(bytes, 0, 20, 0));
    bytes.putChar(26, computeChecksum(bytes, 12, packet.length, 17 + packet.length - 20));
    return packet;
  }

  private static char computeChecksum(
      ByteBuffer bytes, int startOffset, int endOffset, int initialSum) {
    int sum = initialSum;
    for (int offset = startOffset; offset < endOffset; offset += 2) {
      sum += bytes.getChar(offset);
      sum = (sum & 0xffff) + (sum >> 16);
    }
    return (char) (sum == 0xffff ? sum : ~sum);
  }
}
