package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.RecoveryKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** A group of {@link ControlReplica}s with a recovery key and three hosts. */
public final class ControlGroup {
  public final Random random;
  public final Environment environment;
  public final Identity operator;
  public final FleetCredential fleet;
  public final Founding founding;
  public final Invitation recoveryInvitation;
  public final ControlReplica founder;
  public final List<ControlReplica> hosts = new ArrayList<>();

  public ControlGroup(long seed) {
    this(seed, true);
  }

  /** Unless {@code hosted} is set, the hosts only carry records between the devices. */
  public ControlGroup(long seed, boolean hosted) {
    random = new Random(seed);
    VirtualScheduler scheduler = new VirtualScheduler();
    environment = new Environment(scheduler, random, scheduler);
    operator = Identity.generate(random);
    List<Identity> hostKeys =
        List.of(Identity.generate(random), Identity.generate(random), Identity.generate(random));
    fleet =
        FleetCredential.create(operator, createHostList(operator, 1, hostKeys), 1 << 20, random);
    Identity founderKey = Identity.generate(random);
    RecoveryKey recoveryKey = RecoveryKey.generate(random);
    founding =
        Founding.create(
            founderKey, List.of(), hosted ? fleet : null, recoveryKey.getPublicKey(), random);
    recoveryInvitation = recoveryKey.toInvitation(founding);
    founder = new ControlReplica(founderKey, founding, environment);
    hostKeys.forEach(key -> hosts.add(new ControlReplica(key, founding, environment)));
  }

  public static HostList createHostList(Identity operator, long version, List<Identity> hostKeys) {
    List<FleetHost> hosts = new ArrayList<>();
    for (Identity key : hostKeys) {
      String stableId = "host-" + hosts.size();
      Address address = Address.parse(stableId + ".eu-west-1.db.dunhollow.example:7401");
      hosts.add(new FleetHost(stableId, new Endpoint(key.getId(), List.of(address))));
    }
    return HostList.create(operator, version, hosts, List.of());
  }

  public static void syncAll(ControlReplica... replicas) {
    replicas[0].syncFrom(replicas);
    for (ControlReplica replica : replicas) {
      replica.syncFrom(replicas[0]);
    }
  }

  public ControlReplica createDevice() {
    return new ControlReplica(Identity.generate(random), founding, environment);
  }

  public ControlReplica admitDevice(Invitation invitation, ControlReplica donor) {
    ControlReplica device = createDevice();
    assertThat(device.redeemInvitation(invitation, donor))
        .isInstanceOf(AdmissionDecision.Admit.class);
    return device;
  }

  public ControlReplica addMember(ControlReplica inviter, Role role) {
    return admitDevice(inviter.createInvitation(role), inviter);
  }

  public ControlReplica linkDevice(ControlReplica inviter) {
    return admitDevice(inviter.createLinkInvitation(), inviter);
  }

  /** The hosts store and review the records of {@code devices} in order, and return all of them. */
  public void syncThroughHosts(ControlReplica... devices) {
    for (ControlReplica device : devices) {
      for (ControlReplica host : hosts) {
        host.syncFrom(device);
        host.reviewRevocations();
      }
      syncAll(hosts.toArray(ControlReplica[]::new));
    }
    for (ControlReplica device : devices) {
      device.syncFrom(hosts.get(0));
    }
  }
}
