package app.dunhollow.db.rig.network;

import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;

import app.dunhollow.db.server.command.ServerCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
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

  @Option(
      names = "--delay-ms",
      paramLabel = "N|MIN-MAX",
      converter = DelayRange.Converter.class,
      description = "One-way delay, drawn per connection.")
  DelayRange delayRange = new DelayRange(50, 50);

  @Option(names = "--seed", description = "Seed of the delays.")
  long seed;

  @Option(names = "--bandwidth-mbit", description = "Cap per connection, each way; 0 is unlimited.")
  double bandwidthMegabits = 20;

  @Override
  protected String start() {
    requireAtLeast("--bandwidth-mbit", bandwidthMegabits, 0);
    NetworkEmulator network = closeOnStop(new NetworkEmulator());
    Random random = new Random(seed);
    List<String> listenAddresses = new ArrayList<>();
    for (String targetAddress : targetAddresses) {
      network.addMachine(targetAddress, targetAddress);
      listenAddresses.add(
          "127.0.0.1:"
              + network.forwardPort(
                  "127.0.0.1:0", targetAddress, client -> configureLink(client, random)));
    }
    return "listen=" + String.join(",", listenAddresses);
  }

  private void configureLink(EmulatedMachine client, Random random) {
    client.configureLink(delayRange, bandwidthMegabits, random);
  }
}
