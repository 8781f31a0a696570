package app.dunhollow.db.rig.network.packet;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.rig.network.EmulatedMachine;
import app.dunhollow.db.rig.network.EmulatedMachine.Role;
import app.dunhollow.db.rig.network.LinkProfile;
import app.dunhollow.db.rig.network.LinkProfile.Site;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;

/**
 * Decides whether and when each packet arrives. It has no clock and does no I/O; times are
 * nanoseconds that start at 0. Thread-safe.
 */
final class PacketRouter {
  static final long NO_EVENT = Long.MAX_VALUE;

  /** 10.0.0.0/16 holds the interfaces; a change of address increments the second byte. */
  static final int NETWORK_ADDRESS = 10 << 24;

  private static final long LOCAL_DELAY_NANOS = LinkProfile.LOCAL_DELAY_MILLIS * 1_000_000L;

  /** A packet on its way. Each stage maps its entry time to its exit time, or drops it. */
  private static final class Transit {
    final Queue<LongUnaryOperator> stages = new ArrayDeque<>(5);
    final Runnable delivery;
    final long sequenceNumber;
    long dueNanos;

    Transit(long dueNanos, long sequenceNumber, Runnable delivery) {
      this.dueNanos = dueNanos;
      this.sequenceNumber = sequenceNumber;
      this.delivery = delivery;
    }

    void addBottleneck(Bottleneck bottleneck, IpPacket packet, double pathFraction) {
      stages.add(nanos -> bottleneck.admitPacket(nanos, packet.getLength(), pathFraction));
    }

    void addDelay(long delayNanos) {
      stages.add(nanos -> nanos + delayNanos);
    }
  }

  private final long seed;
  private final BiPredicate<EmulatedMachine, EmulatedMachine> isCut;
  private final Map<EmulatedMachine, AccessLink> links = new LinkedHashMap<>();
  private final Map<Integer, AccessLink> linksByHostNumber = new HashMap<>();
  private final Bottleneck sharedDownlink;
  private final Bottleneck sharedUplink;
  private final Queue<Transit> transits =
      new PriorityQueue<>(
          Comparator.<Transit>comparingLong(transit -> transit.dueNanos)
              .thenComparingLong(transit -> transit.sequenceNumber));
  private final SiteNat siteNat = new SiteNat();
  private long transitCount;

  PacketRouter(
      long seed, double siteMegabits, BiPredicate<EmulatedMachine, EmulatedMachine> isCut) {
    sharedDownlink = Bottleneck.createLossless(siteMegabits, LinkProfile.SITE_QUEUE_MILLIS);
    sharedUplink =
        Bottleneck.createLossless(
            siteMegabits / LinkProfile.SITE_ASYMMETRY, LinkProfile.SITE_QUEUE_MILLIS);
    this.seed = seed;
    this.isCut = isCut;
  }

  /** Returns the address of the new machine's interface. */
  synchronized int addMachine(EmulatedMachine machine, Consumer<IpPacket> receiver) {
    int hostNumber = links.size() + 1;
    AccessLink link = new AccessLink(machine, NETWORK_ADDRESS + hostNumber, seed, receiver);
    links.put(machine, link);
    linksByHostNumber.put(hostNumber, link);
    return link.interfaceAddress;
  }

  synchronized void addListener(EmulatedMachine machine) {
    requireNonNull(links.get(machine)).listening = true;
  }

  /** Gives a new public address to each matching machine that does not listen. */
  synchronized void changeAddresses(Predicate<EmulatedMachine> filter) {
    for (AccessLink link : links.values()) {
      if (!link.listening && filter.test(link.machine)) {
        link.publicAddress = link.interfaceAddress | ((link.publicAddress + 0x10000) & 0xff0000);
      }
    }
  }

  /** Accepts a packet that {@code machine} sends at {@code nowNanos}. */
  synchronized void routePacket(EmulatedMachine machine, IpPacket packet, long nowNanos) {
    AccessLink sender = requireNonNull(links.get(machine));
    machine.countSentPacket(packet.getLength());
    boolean isRepeatedSyn =
        packet.isTcpConnectionRequest() && machine.countSyn(packet.getTcpSequenceNumber());
    if (packet.isMulticast()) {
      links.values().stream()
          .filter(receiver -> !receiver.equals(sender) && areNeighbors(sender, receiver))
          .forEach(receiver -> routeLocally(sender, receiver, packet, nowNanos));
      return;
    }
    siteNat.restoreDestination(packet);
    int destination = packet.getDestination();
    AccessLink receiver = linksByHostNumber.get(destination & 0xffff);
    if (receiver == null || isCut.test(machine, receiver.machine)) {
      return;
    }
    if (destination == receiver.interfaceAddress && areNeighbors(sender, receiver)) {
      routeLocally(sender, receiver, packet, nowNanos);
    } else if (destination == receiver.publicAddress && (sender.listening || receiver.listening)) {
      if (sender.filterOutgoing(packet, receiver)) {
        routeRemotely(sender, receiver, packet, nowNanos);
      }
    } else {
      return;
    }
    if (!isRepeatedSyn) {
      machine.recordContact();
      receiver.machine.recordContact();
    }
    if (machine.getRole() != Role.CROSS_TRAFFIC) {
      receiver.machine.countOfferedBytes(packet.getLength());
    }
  }

  /** Returns the time of the next event, or {@link #NO_EVENT}. */
  synchronized long getNextEventNanos() {
    return transits.isEmpty() ? NO_EVENT : transits.element().dueNanos;
  }

  /** Runs each due event at its own time, so that a late call changes no queue's behavior. */
  synchronized void advanceTime(long nowNanos) {
    while (getNextEventNanos() <= nowNanos) {
      Transit transit = transits.remove();
      LongUnaryOperator stage = transit.stages.poll();
      if (stage == null) {
        transit.delivery.run();
      } else {
        transit.dueNanos = stage.applyAsLong(transit.dueNanos);
        if (transit.dueNanos != Bottleneck.DROPPED) {
          transits.add(transit);
        }
      }
    }
  }

  private void routeLocally(
      AccessLink sender, AccessLink receiver, IpPacket packet, long nowNanos) {
    Transit transit =
        new Transit(nowNanos, transitCount++, () -> deliverPacket(sender, receiver, packet));
    transit.addBottleneck(sender.localUplink, packet, 1);
    transit.addDelay(LOCAL_DELAY_NANOS);
    transit.addBottleneck(receiver.localDownlink, packet, 1);
    transits.add(transit);
  }

  private void routeRemotely(
      AccessLink sender, AccessLink receiver, IpPacket packet, long nowNanos) {
    packet.setSource(sender.publicAddress);
    Runnable delivery =
        () -> {
          if (packet.getDestination() == receiver.publicAddress
              && receiver.filterIncoming(packet, sender)) {
            packet.setDestination(receiver.interfaceAddress);
            deliverPacket(sender, receiver, packet);
          }
        };
    Transit transit = new Transit(nowNanos, transitCount++, delivery);
    transit.addBottleneck(
        sender.getUplink(), packet, sender.machine.getPathFractionTo(receiver.machine));
    if (sender.getSite() != Site.NONE) {
      siteNat.translateSource(packet, sender.publicAddress);
      transit.addBottleneck(sharedUplink, packet, 1);
    }
    transit.addDelay(sender.machine.getDelayNanosTo(receiver.machine));
    if (receiver.getSite() != Site.NONE) {
      transit.addBottleneck(sharedDownlink, packet, 1);
    }
    transit.addBottleneck(
        receiver.getDownlink(), packet, receiver.machine.getPathFractionTo(sender.machine));
    transits.add(transit);
  }

  private void deliverPacket(AccessLink sender, AccessLink receiver, IpPacket packet) {
    if (!isCut.test(sender.machine, receiver.machine)
        && receiver.machine.acceptPacket(packet.getLength())) {
      receiver.receiver.accept(packet);
    }
  }

  private static boolean areNeighbors(AccessLink first, AccessLink second) {
    return first.getSite() == Site.CONNECTED && second.getSite() == Site.CONNECTED;
  }
}
