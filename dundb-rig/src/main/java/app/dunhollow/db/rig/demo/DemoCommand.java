package app.dunhollow.db.rig.demo;

import app.dunhollow.db.rig.cluster.DeviceClient;
import app.dunhollow.db.rig.cluster.EmulatedDevice;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.cluster.Testbed;
import app.dunhollow.db.rig.cluster.TestbedOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code dundb demo}: runs the main job on real processes, and checks each step. */
@Command(
    name = "demo",
    description =
        "Start a relay, 3 hosts and 3 devices, join over slow links, check the rows, and clean up.")
public final class DemoCommand implements Callable<Integer> {
  private static final int HOST_COUNT = 3;
  private static final List<String> DEVICE_NAMES = List.of("founder", "phone", "laptop");

  /** More than the handshakes and the founding record, and less than the rows. */
  private static final int STALL_OFFSET_BYTES = 20_000;

  @Option(
      names = "--delay-ms",
      paramLabel = "N",
      description = "The one-way delay of the joiners' links. Default: ${DEFAULT-VALUE}.")
  private int delayMillis = 450;

  @Mixin private final TestbedOptions testbedOptions = new TestbedOptions();
  private final long startNanos = System.nanoTime();

  @Override
  public Integer call() throws IOException {
    if (delayMillis < 0) {
      throw new IllegalArgumentException(
          "Option --delay-ms is " + delayMillis + ", expected at least 0");
    }
    try (Testbed testbed = new Testbed(testbedOptions)) {
      printStep("cluster", "starting a relay, 3 hosts and 3 devices as separate processes");
      testbed.startRelays(1);
      testbed.startHosts(HOST_COUNT);
      runMainJob(
          Tasks.mapInParallel(
              DEVICE_NAMES.size(),
              index -> testbed.startNode(DEVICE_NAMES.get(index), testbed.getFleetOptions())));
    }
    printStep("cluster", "stopped and deleted; demo passed");
    return 0;
  }

  private void runMainJob(List<EmulatedDevice> devices) {
    EmulatedDevice founder = devices.get(0);
    EmulatedDevice phone = devices.get(1);
    EmulatedDevice laptop = devices.get(2);
    phone.machine().setDelay(Duration.ofMillis(delayMillis));
    laptop.machine().setDelay(Duration.ofMillis(delayMillis));

    DemoGroup group = new DemoGroup(founder.client());
    founder.awaitReplicated(group.getId());
    printStep(
        "founder",
        "created %d tables, %d rows and an invitation; the hosts have stored them"
            .formatted(DemoGroup.TABLE_COUNT, group.getRowCount()));

    joinWithStall(phone, group);

    printStep(
        "laptop",
        "redeems the invitation over a link with " + delayMillis + " ms of one-way delay");
    long joinStartNanos = System.nanoTime();
    laptop.joinAndAwaitWritable(group.getInvitation(), EmulatedDevice.SETUP_TIMEOUT);
    group.insertChore(laptop.client(), "Water the plants").requireSuccess();
    printStep(
        "laptop",
        "first write acknowledged after "
            + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - joinStartNanos)
            + " ms");

    for (EmulatedDevice device : devices) {
      checkCondition(
          group.awaitExpectedRows(device.client()),
          device.getName() + " does not hold the expected rows");
      printStep(
          device.getName(),
          "holds all " + group.getRowCount() + " rows, both first writes included");
    }
  }

  private void joinWithStall(EmulatedDevice phone, DemoGroup group) {
    printStep(
        "phone", "redeems the invitation over a link that stalls in the middle of the transfer");
    DeviceClient client = phone.client();
    phone.machine().stallAfter(STALL_OFFSET_BYTES);
    client.joinGroup(group.getInvitation());
    showRefusedWrite(client, group);
    checkCondition(
        Tasks.waitUntil(
            EmulatedDevice.SETUP_TIMEOUT,
            () ->
                client
                    .getStatus(group.getId())
                    .path("state")
                    .asText()
                    .equals("FETCHING_HISTORIES")),
        "phone did not reach FETCHING_HISTORIES");
    printStep("phone", "has the founding record, but not yet the tables' histories");
    showRefusedWrite(client, group);

    phone.machine().endStall();
    client.awaitStatus(group.getId(), "writable", EmulatedDevice.SETUP_TIMEOUT);
    group.insertChore(client, "Feed the cat").requireSuccess();
    printStep("phone", "the link has recovered: state WRITABLE, first write acknowledged");
  }

  private void showRefusedWrite(DeviceClient client, DemoGroup group) {
    DeviceClient.Response response = group.insertChore(client, "Feed the cat");
    checkCondition(
        response.getErrorCode().equals("NOT_YET_SYNCED"),
        "an early write got " + response + ", expected NOT_YET_SYNCED");
    printStep(
        "phone",
        "write refused: HTTP %d %s in state %s"
            .formatted(
                response.statusCode(),
                response.getErrorCode(),
                response.body().at("/status/state").asText()));
  }

  private static void checkCondition(boolean condition, String problem) {
    if (!condition) {
      throw new IllegalStateException("Check failed: " + problem);
    }
  }

  private void printStep(String machine, String text) {
    System.out.printf(
        Locale.ROOT, "%5.1f s  %-8s %s%n", (System.nanoTime() - startNanos) / 1e9, machine, text);
  }
}
