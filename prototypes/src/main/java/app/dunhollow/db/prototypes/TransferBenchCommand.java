package app.dunhollow.db.prototypes;

import app.dunhollow.db.server.command.ParentWatchdog;
import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;
import static app.dunhollow.db.rig.cluster.OptionChecks.requireInRange;

import app.dunhollow.db.rig.cluster.LinkOptions;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.network.EmulatedMachine;
import app.dunhollow.db.rig.network.EmulatedMachine.Role;
import app.dunhollow.db.rig.network.LinkProfile;
import app.dunhollow.db.rig.network.packet.PacketNetwork;
import app.dunhollow.db.rig.report.Distribution;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times each {@link Candidate} on packet-level links, and prints one line per response size. */
@Command(name = "bench-prototypes", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class TransferBenchCommand implements Callable<Integer> {
  private static final int PORT = 7_400;
  private static final int WARMUP_COUNT = 5;

  @Option(names = "--candidate", split = ",", description = "They run at the same time.")
  List<String> candidateNames = Candidate.ALL.stream().map(Candidate::name).toList();

  @Option(names = "--bytes", split = ",", description = "Sizes of the response.")
  List<Integer> byteCounts = List.of(33_000, 150_000, 1_380_000);

  @Option(
      names = "--samples",
      description = "Transfers per candidate and size, each on its own link.")
  int sampleCount = 100;

  @Option(names = "--start-interval-ms", description = "Time between a candidate's transfers.")
  int startIntervalMillis = 400;

  @Option(names = "--timeout-s", description = "A longer transfer counts as infinite.")
  int timeoutSeconds = 150;

  @Option(names = "--seed", description = "Seed of the delays and losses.")
  long seed = 1;

  @Mixin LinkOptions linkOptions = new LinkOptions(0, 0);

  private record Sample(double seconds, long offeredByteCount) {}

  public static void main(String[] arguments) {
    ParentWatchdog.installIfRequested();
    System.exit(new CommandLine(new TransferBenchCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    linkOptions.requirePacketLevel("This benchmark");
    requireAtLeast("--samples", sampleCount, 1);
    byteCounts.forEach(count -> requireInRange("--bytes", count, 1, Response.MAX_BYTE_COUNT));
    List<Candidate> candidates = candidateNames.stream().map(Candidate::findByName).toList();
    return linkOptions.runCommand(
        () -> {
          try (PacketNetwork network = linkOptions.createPacketNetwork(seed)) {
            Tasks.runInParallel(candidates, candidate -> measureCandidate(network, candidate));
            System.out.println(
                "the emulator lacked CPU for " + network.getLateTime().toMillis() + " ms in total");
          }
          return 0;
        });
  }

  private void measureCandidate(PacketNetwork network, Candidate candidate) {
    EmulatedMachine warmupDevice = network.createMachine("warm-up", Role.DEVICE);
    measureTransfers(
        network,
        candidate,
        Collections.nCopies(WARMUP_COUNT, warmupDevice),
        Collections.max(byteCounts));
    LinkProfile profile = linkOptions.getProfile();
    Random random = new Random(seed);
    List<EmulatedMachine> devices = new ArrayList<>();
    for (int index = 0; index < sampleCount; index++) {
      devices.add(network.createMachine("device-" + index, Role.DEVICE));
      devices.get(index).configureLink(profile, random);
    }
    for (int byteCount : byteCounts) {
      List<Sample> samples = measureTransfers(network, candidate, devices, byteCount);
      String label = "%-10s %-20s %8d B".formatted(profile.name(), candidate.name(), byteCount);
      System.out.println(
          Distribution.of(samples, Sample::seconds).formatLine(label, 2)
              + String.format(
                  Locale.ROOT,
                  "  sent / B %.2f",
                  Distribution.of(samples, sample -> (double) sample.offeredByteCount() / byteCount)
                      .p50()));
    }
  }

  /** Uses a new server machine, so that no kernel has cached the properties of a path. */
  private List<Sample> measureTransfers(
      PacketNetwork network, Candidate candidate, List<EmulatedMachine> devices, int byteCount) {
    EmulatedMachine host = network.createMachine("server", Role.HOST, candidate.serverTcp());
    InetSocketAddress address = new InetSocketAddress(network.getAddress(host), PORT);
    try (TransferPrototype.Server server =
        network.getNamespace(host).callInside(() -> candidate.prototype().startServer(address))) {
      List<CompletableFuture<Sample>> samples = new ArrayList<>();
      for (EmulatedMachine device : devices) {
        Callable<Sample> transfer = () -> measureTransfer(server, device, byteCount);
        samples.add(Tasks.supplyAsync(() -> network.getNamespace(device).callInside(transfer)));
        Tasks.sleep(Duration.ofMillis(startIntervalMillis));
      }
      return Tasks.awaitAll(samples);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Sample measureTransfer(
      TransferPrototype.Server server, EmulatedMachine device, int byteCount) throws Exception {
    Response response = new Response(byteCount);
    try (TransferPrototype.Client client = server.createClient()) {
      device.resetCounters();
      long startNanos = System.nanoTime();
      client.sendRequest(response);
      long endNanos = response.getEndNanos().get(timeoutSeconds, TimeUnit.SECONDS);
      return new Sample((endNanos - startNanos) / 1e9, device.getOfferedByteCount());
    } catch (TimeoutException e) {
      return new Sample(Double.POSITIVE_INFINITY, device.getOfferedByteCount());
    }
  }
}
