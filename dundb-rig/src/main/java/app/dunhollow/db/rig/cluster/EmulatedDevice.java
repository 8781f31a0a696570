package app.dunhollow.db.rig.cluster;

import app.dunhollow.db.rig.network.EmulatedMachine;
import java.nio.file.Path;
import java.time.Duration;

/**
 * One device of a {@link Testbed}: its HTTP API, its network links and the process that runs it.
 */
public record EmulatedDevice(
    DeviceClient client, EmulatedMachine machine, ChildProcess process, Path dataDirectory) {
  /** Limits the waits during the untimed preparation and verification of a run. */
  public static final Duration SETUP_TIMEOUT = Duration.ofMinutes(2);

  public String getName() {
    return machine.getName();
  }

  /**
   * Redeems {@code invitation}, and throws unless the device is writable within {@code timeout}.
   */
  public void joinAndAwaitWritable(String invitation, Duration timeout) {
    String groupId = client.joinGroup(invitation).path("group_id").asText();
    requireStatus(groupId, "writable", "state", "WRITABLE", timeout);
  }

  public void awaitReplicated(String groupId) {
    requireStatus(groupId, "replicated", "replicated", "true", SETUP_TIMEOUT);
  }

  public void awaitCaughtUp(String groupId) {
    requireStatus(groupId, "caught_up", "caught_up", "true", SETUP_TIMEOUT);
  }

  private void requireStatus(
      String groupId, String condition, String field, String expected, Duration timeout) {
    var status = client.awaitStatus(groupId, condition, timeout);
    if (!status.path(field).asText().equals(expected)) {
      throw new IllegalStateException(
          "Device %s is not %s within %d s: %s"
              .formatted(getName(), condition, timeout.toSeconds(), status));
    }
  }
}
