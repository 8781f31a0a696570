package app.dunhollow.db.rig.groupbench;

import app.dunhollow.db.rig.network.LinkProfile;
import app.dunhollow.db.transport.virtual.Bottleneck;
import app.dunhollow.db.transport.virtual.Impairments;
import app.dunhollow.db.transport.virtual.VirtualLink;
import app.dunhollow.db.transport.virtual.VirtualNetwork;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Gives the machines of a virtual classroom the links that the packet emulator would. */
final class ClassroomLinks {
  private static final int HOST_DELAY_MILLIS = 1;

  private record Device(
      LinkProfile profile,
      int delayMillis,
      Bottleneck downlink,
      Bottleneck localUplink,
      Bottleneck localDownlink) {}

  private final VirtualNetwork network;
  private final Map<VirtualMachine, Device> devices = new LinkedHashMap<>();
  private final List<VirtualLink> localLinks = new ArrayList<>();
  private final Bottleneck siteDownlink;
  private final Bottleneck siteUplink;

  ClassroomLinks(VirtualNetwork network, double siteMegabits) {
    this.network = network;
    siteDownlink = createBottleneck(siteMegabits, LinkProfile.SITE_QUEUE_MILLIS);
    siteUplink =
        createBottleneck(siteMegabits / LinkProfile.SITE_ASYMMETRY, LinkProfile.SITE_QUEUE_MILLIS);
  }

  /** Connects {@code machine} to {@code hosts} and to the devices that were added before. */
  void addDevice(
      VirtualMachine machine, LinkProfile profile, int delayMillis, List<VirtualMachine> hosts) {
    machine
        .transport
        .getUplink()
        .setBytesPerSecond((long) (profile.rates().upMegabits() * 125_000));
    machine.transport.getUplink().setQueueMillis(profile.queueMillis());
    if (profile.site() != LinkProfile.Site.NONE) {
      machine.transport.setPublicHost(this);
    }
    machine.transport.setDirectlyReachable(profile.site() == LinkProfile.Site.CONNECTED);
    devices.put(
        machine,
        new Device(
            profile,
            delayMillis,
            createBottleneck(profile.rates().downMegabits(), profile.queueMillis()),
            createBottleneck(LinkProfile.LOCAL_MEGABITS, LinkProfile.SITE_QUEUE_MILLIS),
            createBottleneck(LinkProfile.LOCAL_MEGABITS, LinkProfile.SITE_QUEUE_MILLIS)));
    Stream.concat(hosts.stream(), devices.keySet().stream())
        .filter(other -> !other.equals(machine))
        .forEach(
            other -> {
              configureLink(machine, other, profile);
              configureLink(other, machine, profile);
            });
  }

  long countLocalBytes() {
    return localLinks.stream().mapToLong(VirtualCluster::countBytes).sum();
  }

  private void configureLink(VirtualMachine sender, VirtualMachine receiver, LinkProfile profile) {
    Device from = devices.get(sender);
    Device to = devices.get(receiver);
    VirtualLink link = network.getLink(sender.transport, receiver.transport);
    link.setDelayMillis(
        (long)
            Stream.of(from, to)
                .filter(Objects::nonNull)
                .mapToInt(Device::delayMillis)
                .average()
                .orElse(HOST_DELAY_MILLIS));
    LinkProfile.Impairments impairments = profile.impairments();
    link.setImpairments(
        new Impairments(
            impairments.lossPercent() / 100,
            impairments.burstLength(),
            impairments.jitterMillis(),
            0));
    if (to != null) {
      link.addBottleneck(to.downlink());
    }
    if (to != null && to.profile().site() != LinkProfile.Site.NONE) {
      link.addBottleneck(siteDownlink);
    }
    if (from != null && from.profile().site() != LinkProfile.Site.NONE) {
      link.addBottleneck(siteUplink);
    }
    if (from != null && to != null && profile.site() == LinkProfile.Site.CONNECTED) {
      VirtualLink local =
          network.addLocalLink(sender.transport, receiver.transport, from.localUplink());
      local.setDelayMillis(LinkProfile.LOCAL_DELAY_MILLIS);
      local.addBottleneck(to.localDownlink());
      localLinks.add(local);
    }
  }

  private static Bottleneck createBottleneck(double megabits, int queueMillis) {
    Bottleneck bottleneck = new Bottleneck();
    bottleneck.setBytesPerSecond((long) (megabits * 125_000));
    bottleneck.setQueueMillis(queueMillis);
    return bottleneck;
  }
}
