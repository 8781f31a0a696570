package app.dunhollow.db.rig.network.packet;

import app.dunhollow.db.rig.network.EmulatedMachine;
import app.dunhollow.db.rig.network.LinkProfile;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** What lies between one machine and the {@link PacketRouter}: queues, a NAT and a UDP filter. */
final class AccessLink {
  private record UdpFlow(int localPort, AccessLink peer, int peerPort) {}

  private record Queues(LinkProfile profile, Bottleneck uplink, Bottleneck downlink) {}

  final EmulatedMachine machine;
  final int interfaceAddress;
  final Consumer<IpPacket> receiver;
  final Bottleneck localUplink =
      Bottleneck.createLossless(LinkProfile.LOCAL_MEGABITS, LinkProfile.SITE_QUEUE_MILLIS);
  final Bottleneck localDownlink =
      Bottleneck.createLossless(LinkProfile.LOCAL_MEGABITS, LinkProfile.SITE_QUEUE_MILLIS);

  /** The address that machines outside the local network see. */
  int publicAddress;

  /** Whether a device outside the local network can reach this machine. */
  boolean listening;

  private final SplittableRandom random;
  private final Map<UdpFlow, Integer> receivedCountsByFlow = new HashMap<>();
  private Queues queues;

  AccessLink(EmulatedMachine machine, int address, long seed, Consumer<IpPacket> receiver) {
    this.machine = machine;
    this.receiver = receiver;
    interfaceAddress = address;
    publicAddress = address;
    listening = machine.getRole() != EmulatedMachine.Role.DEVICE;
    random = machine.createRandom(seed);
    queues = createQueues(machine.getProfile(), random);
  }

  Bottleneck getUplink() {
    return getQueues().uplink();
  }

  Bottleneck getDownlink() {
    return getQueues().downlink();
  }

  LinkProfile.Site getSite() {
    return machine.getProfile().site();
  }

  boolean filterOutgoing(IpPacket packet, AccessLink peer) {
    return !isFiltered(packet)
        || isOpen(new UdpFlow(packet.getSourcePort(), peer, packet.getDestinationPort()));
  }

  /** Returns whether the UDP filter passes {@code packet}, and counts it if so. */
  boolean filterIncoming(IpPacket packet, AccessLink peer) {
    if (!isFiltered(packet)) {
      return true;
    }
    UdpFlow flow = new UdpFlow(packet.getDestinationPort(), peer, packet.getSourcePort());
    boolean open = isOpen(flow);
    if (open) {
      receivedCountsByFlow.merge(flow, 1, Integer::sum);
    }
    return open;
  }

  private boolean isFiltered(IpPacket packet) {
    return machine.getProfile().udpPacketLimit() != LinkProfile.UDP_UNLIMITED && packet.isUdp();
  }

  private boolean isOpen(UdpFlow flow) {
    return receivedCountsByFlow.getOrDefault(flow, 0) < machine.getProfile().udpPacketLimit();
  }

  private Queues getQueues() {
    LinkProfile profile = machine.getProfile();
    if (!profile.equals(queues.profile())) {
      queues = createQueues(profile, random);
    }
    return queues;
  }

  private static Queues createQueues(LinkProfile profile, SplittableRandom random) {
    return new Queues(
        profile,
        new Bottleneck(
            profile.rates().upMegabits(),
            profile.queueMillis(),
            0,
            profile.impairments(),
            random.split()),
        new Bottleneck(
            profile.rates().downMegabits(),
            profile.queueMillis(),
            profile.policerMegabits(),
            profile.impairments(),
            random.split()));
  }
}
