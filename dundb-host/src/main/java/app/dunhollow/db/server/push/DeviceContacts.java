package app.dunhollow.db.server.push;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.PeerLiveness;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.proto.PushContact;
import app.dunhollow.db.replication.proto.PushSubscription;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** When each device last sent a packet to this host, or opened a stream. Thread-safe. */
final class DeviceContacts {
  /** Longer than a wake can be deferred. */
  private static final long RETENTION_MILLIS = PushOutbox.MIN_INTERVAL_MILLIS + 10_000;

  /** The contacts that were recorded since {@code startMillis}, and before it. */
  private record Generations(
      long startMillis, Map<MachineId, Long> current, Map<MachineId, Long> previous) {}

  private final Machine machine;
  private final long startMillis;
  private volatile Generations generations;

  DeviceContacts(Machine machine) {
    this.machine = machine;
    startMillis = getNowMillis();
    generations = new Generations(startMillis, new ConcurrentHashMap<>(), Map.of());
  }

  /** Returns the time before which all contacts are unknown. */
  long getStartMillis() {
    return startMillis;
  }

  void recordStream(MachineId device) {
    recordContact(device, 0);
  }

  void recordLatestPacket(MachineId device) {
    PeerLiveness liveness = machine.network().findLiveness(device);
    if (liveness != null) {
      recordContact(device, liveness.silenceMillis());
    }
  }

  private void recordContact(MachineId device, long ageMillis) {
    long nowMillis = getNowMillis();
    if (nowMillis >= generations.startMillis() + RETENTION_MILLIS) {
      rotateGenerations(nowMillis);
    }
    generations.current().merge(device, nowMillis - ageMillis, Math::max);
  }

  /** Returns the contacts of those devices of {@code subscriptions} that have had one. */
  List<PushContact> listContacts(List<PushSubscription> subscriptions) {
    List<PushContact> contacts = new ArrayList<>(0);
    Generations present = generations;
    for (PushSubscription subscription : subscriptions) {
      MachineId device = new MachineId(subscription.getDeviceId());
      PushContact.Builder contact = PushContact.newBuilder().setDeviceId(device.bytes());
      Long contactMillis = present.current().getOrDefault(device, present.previous().get(device));
      PeerLiveness liveness = machine.network().findLiveness(device);
      if (liveness != null) {
        contacts.add(
            contact
                .setAgeMillis(liveness.silenceMillis())
                .setRoundTripMillis((int) liveness.roundTripMillis())
                .build());
      } else if (contactMillis != null) {
        contacts.add(contact.setAgeMillis(getNowMillis() - contactMillis).build());
      }
    }
    return contacts;
  }

  private synchronized void rotateGenerations(long nowMillis) {
    if (nowMillis >= generations.startMillis() + RETENTION_MILLIS) {
      generations = new Generations(nowMillis, new ConcurrentHashMap<>(), generations.current());
    }
  }

  private long getNowMillis() {
    return machine.environment().clock().getMonotonicMillis();
  }
}
