package app.dunhollow.db.rig.network;

import static app.dunhollow.db.rig.cluster.TestbedOptions.requireAtLeast;

import app.dunhollow.db.server.command.ServerCommand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * {@code dundb rig proxy}: any TCP server behind a {@link NetworkEmulator}, so that other systems
 * can be timed on the links of the join benchmark. Each connection counts as one machine.
 */
@Command(
    name = "proxy",
    showDefaultValues = true,
    sortOptions = false,
    description = "Forwards a new loopback port to each target, with a delay and a bandwidth cap.")
public final class RigProxyCommand extends ServerCommand {
  @Option(
      names = "--target",
      required = true,
      paramLabel = "ADDR",
      description = "Address of a TCP server; repeatable.")
  List<String> targetAddresses = new ArrayList<>();

  @Option(names = "--delay-ms", description = "One-way delay.")
  int delayMillis = 50;

  @Option(names = "--bandwidth-mbit", description = "Cap per connection, each way; 0 is unlimited.")
  double bandwidthMegabits = 20;

  @Override
  protected String start() {
    requireAtLeast("--delay-ms", delayMillis, 0);
    requireAtLeast("--bandwidth-mbit", bandwidthMegabits, 0);
    NetworkEmulator network = closeOnStop(new NetworkEmulator());
    List<String> listenAddresses = new ArrayList<>();
    for (String targetAddress : targetAddresses) {
      network.addMachine(targetAddress, targetAddress);
      listenAddresses.add(
          "127.0.0.1:" + network.forwardPort("127.0.0.1:0", targetAddress, this::configureLink));
    }
    return "listen=" + String.join(",", listenAddresses);
  }

  private void configureLink(EmulatedMachine client) {
    client.setDelay(Duration.ofMillis(delayMillis));
    client.setBandwidth(bandwidthMegabits, bandwidthMegabits);
  }
}
