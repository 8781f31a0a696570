package app.dunhollow.db.replication;

import static java.util.stream.Collectors.toList;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.PeerNetwork;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.feature.FeatureSet;
import java.util.List;

/**
 * What all replicas of one process share.
 *
 * @param startedAtMillis the wall time since which the process has owned its disk
 * @param diskCreatedAtMillis the wall time at which its files were found restored or, on a host,
 *     absent
 * @param confirmedClock measures the retention periods before an erasure
 * @param keys all keys of a restored device, oldest first; else empty. A client can add one while
 *     it runs.
 * @param features what the machine announces; it uses no other optional feature
 */
public record Machine(
    Identity identity,
    Environment environment,
    PeerNetwork network,
    long startedAtMillis,
    long diskCreatedAtMillis,
    ConfirmedClock confirmedClock,
    List<DeviceKey> keys,
    FeatureSet features) {
  /** Describes a process that starts now, on a disk of unknown age. */
  public Machine(Identity identity, Environment environment, PeerNetwork network) {
    this(
        identity,
        environment,
        network,
        environment.clock().getWallMillis(),
        Long.MIN_VALUE,
        new ConfirmedClock(environment.clock()),
        List.of(),
        FeatureSet.ALL);
  }

  public Machine withDiskCreatedAt(long wallMillis) {
    return new Machine(
        identity,
        environment,
        network,
        Math.max(startedAtMillis, wallMillis),
        wallMillis,
        confirmedClock,
        keys,
        features);
  }

  public Machine withFeatures(FeatureSet newFeatures) {
    return new Machine(
        identity,
        environment,
        network,
        startedAtMillis,
        diskCreatedAtMillis,
        confirmedClock,
        keys,
        newFeatures);
  }

  public Machine withKeys(List<DeviceKey> deviceKeys) {
    return new Machine(
        identity,
        environment,
        network,
        startedAtMillis,
        diskCreatedAtMillis,
        confirmedClock,
        deviceKeys,
        features);
  }

  /** Returns this machine as it acts under the one of its {@code keys} that has {@code id}. */
  public Machine selectKey(MachineId id) {
    for (DeviceKey key : keys) {
      if (key.getIdentity().getId().equals(id)) {
        return new Machine(
            key.getIdentity(),
            environment,
            key.getNetwork(),
            startedAtMillis,
            diskCreatedAtMillis,
            confirmedClock,
            keys,
            features);
      }
    }
    throw StorageException.forFailure(
        "The data directory lacks the key of a group: deviceId=" + id, null);
  }

  /** Returns this machine under its newest reachable key. */
  public Machine selectFoundingKey() {
    return keys.stream()
        .filter(DeviceKey::isReachable)
        .reduce((older, newer) -> newer)
        .map(key -> selectKey(key.getIdentity().getId()))
        .orElse(this);
  }

  /** Returns every identity under which this machine may have written, oldest first. */
  public List<Identity> listIdentities() {
    return keys.isEmpty()
        ? List.of(identity)
        : keys.stream().map(DeviceKey::getIdentity).collect(toList());
  }

  public boolean hasKey(MachineId id) {
    return listIdentities().stream().anyMatch(key -> key.getId().equals(id));
  }
}
