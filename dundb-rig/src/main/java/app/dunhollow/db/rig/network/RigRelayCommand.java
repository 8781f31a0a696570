package app.dunhollow.db.rig.network;

import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;
import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.server.command.ServerCommand;
import app.dunhollow.db.server.relay.RelayServer;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * {@code dundb rig relay}: the production relay behind a {@link NetworkEmulator}. A relay does not
 * learn who dials, so each socket counts as one machine. A relayed path crosses two sockets, each
 * of which adds half of its delay.
 */
@Command(
    name = "relay",
    showDefaultValues = true,
    sortOptions = false,
    description = "Runs a relay with seeded delay, bandwidth caps, link drops and partitions.")
public final class RigRelayCommand extends ServerCommand {
  @Option(
      names = "--listen",
      required = true,
      paramLabel = "ADDR",
      description = "Address to listen on.")
  @Nullable String listenAddress;

  @Option(
      names = "--delay-ms",
      paramLabel = "N|MIN-MAX",
      converter = DelayRange.Converter.class,
      description = "One-way delay between two machines, end to end.")
  DelayRange delayRange = new DelayRange(0, 0);

  @Option(names = "--bandwidth-mbit", description = "Cap per connection, each way; 0 is unlimited.")
  double bandwidthMegabits;

  @Option(
      names = "--drop-after-s",
      description = "Mean time until a connection is reset; 0 is never.")
  double dropAfterSeconds;

  @Option(
      names = "--partition-every-s",
      description = "Time from the start, or a heal, to the next partition; 0 is never.")
  double partitionIntervalSeconds;

  @Option(names = "--partition-s", description = "Duration of a partition.")
  double partitionSeconds = 10;

  @Option(
      names = "--partition-fraction",
      description = "Probability that a partition silences a connection, old or new.")
  double partitionFraction = 1;

  @Option(names = "--seed", description = "Seed of delays, drops and partitions.")
  long seed;

  @Override
  protected String start() throws Exception {
    requireAtLeast("--bandwidth-mbit", bandwidthMegabits, 0);
    requireAtLeast("--drop-after-s", dropAfterSeconds, 0);
    requireAtLeast("--partition-every-s", partitionIntervalSeconds, 0);
    requireAtLeast("--partition-s", partitionSeconds, 0);
    String frontAddress = requireNonNull(listenAddress);
    String host = Address.parse(frontAddress).getServerUri().getHost();
    RelayServer relay = closeOnStop(RelayServer.builder(Address.parse("127.0.0.1:0")).start());
    String relayAddress = relay.getAddress().getServerUri().getAuthority();
    NetworkEmulator network = closeOnStop(new NetworkEmulator());
    network.addRelay("relay", relayAddress);
    Random random = new Random(seed);
    if (partitionIntervalSeconds > 0) {
      schedulePartition(network, new Random(random.nextLong()));
    }
    int port =
        network.forwardPort(
            frontAddress, relayAddress, machine -> configureLink(network, machine, random));
    return "listen=" + host + ":" + port;
  }

  private void configureLink(NetworkEmulator network, EmulatedMachine machine, Random random) {
    machine.configureLink(delayRange, bandwidthMegabits, random);
    if (dropAfterSeconds > 0) {
      network.scheduleTask(
          random.nextExponential() * dropAfterSeconds, () -> network.resetLinks(machine::equals));
    }
  }

  private void schedulePartition(NetworkEmulator network, Random random) {
    network.scheduleTask(partitionIntervalSeconds, () -> startPartition(network, random));
  }

  private void startPartition(NetworkEmulator network, Random random) {
    Map<EmulatedMachine, Boolean> cutByMachine = new ConcurrentHashMap<>();
    Cancellable partition =
        network.cutLinks(
            (sender, receiver) ->
                cutByMachine.computeIfAbsent(
                    sender.isRelay() ? receiver : sender,
                    machine -> random.nextDouble() < partitionFraction));
    network.scheduleTask(
        partitionSeconds,
        () -> {
          partition.cancel();
          schedulePartition(network, random);
        });
  }
}
