package app.dunhollow.db.rig.bench;

import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;

import app.dunhollow.db.rig.cluster.LinkOptions;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.network.EmulatedMachine;
import app.dunhollow.db.rig.network.LinkProfile;
import app.dunhollow.db.rig.network.packet.BackgroundLoad;
import app.dunhollow.db.rig.network.packet.BulkDownload;
import app.dunhollow.db.rig.network.packet.PacketNetwork;
import app.dunhollow.db.rig.report.Distribution;
import app.dunhollow.db.rig.report.Report;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code dundb rig bench link}: calibrates a packet-level link with the kernel's UDP and TCP. */
@Command(
    name = "link",
    showDefaultValues = true,
    sortOptions = false,
    description = "Measures the delay, loss, rate and queue of a packet-level link, without DunDB.")
final class LinkBenchCommand implements Callable<Integer> {
  private static final int HEADER_BYTES = 28;
  private static final int SMALL_PACKET_BYTES = 40;
  private static final int FULL_PACKET_BYTES = 1_500;
  private static final double PROBE_MEGABITS = 0.32;
  private static final double OVERLOAD_FACTOR = 1.5;
  private static final int RECEIVE_BUFFER_BYTES = 1 << 22;

  private record Arrival(int index, long sentNanos, long receivedNanos) {}

  /** One stream of equally spaced datagrams; {@code megabits} is the received rate of IP bytes. */
  record StreamResult(
      String name,
      Distribution delayMillis,
      double lossPercent,
      double burstLength,
      double megabits) {
    String formatLine() {
      return delayMillis.formatLine(name + ", delay (ms)", 1)
          + String.format(
              Locale.ROOT,
              "  loss %.2f%% in bursts of %.1f, %.2f Mbit/s",
              lossPercent,
              burstLength,
              megabits);
    }
  }

  record LinkReport(
      long seed,
      LinkProfile link,
      List<StreamResult> streams,
      double tcpMegabits,
      double loadPacketsPerSecond,
      long emulatorLateMillis,
      List<String> failures)
      implements Report {
    @Override
    public List<String> formatLines() {
      List<String> lines = new ArrayList<>(List.of(link.formatLine() + ", seed " + seed));
      streams.forEach(stream -> lines.add(stream.formatLine()));
      lines.add(String.format(Locale.ROOT, "TCP CUBIC goodput: %.2f Mbit/s", tcpMegabits));
      lines.add(
          String.format(
              Locale.ROOT,
              "further load: %.0f packets/s; the emulator was late for %d ms",
              loadPacketsPerSecond,
              emulatorLateMillis));
      return lines;
    }
  }

  @Option(names = "--duration-s", description = "Duration of each measurement.")
  int durationSeconds = 10;

  @Option(names = "--seed", description = "Seed of the delay and the losses.")
  long seed = 1;

  @Option(names = "--load-devices", description = "Further devices that load the emulator.")
  int loadDeviceCount;

  @Option(
      names = "--load-packets-per-s",
      description = "Datagrams between those devices and two relays, in total.")
  int loadPacketsPerSecond = 100_000;

  @Mixin LinkOptions linkOptions = new LinkOptions(0, 0);

  @Override
  public Integer call() throws Exception {
    linkOptions.requirePacketLevel("The link benchmark");
    requireAtLeast("--duration-s", durationSeconds, 1);
    requireAtLeast("--load-devices", loadDeviceCount, 0);
    requireAtLeast("--load-packets-per-s", loadPacketsPerSecond, 1);
    return linkOptions.runCommand(this::runBenchmark);
  }

  private int runBenchmark() throws IOException {
    LinkProfile profile = linkOptions.getProfile();
    Duration duration = Duration.ofSeconds(durationSeconds);
    try (PacketNetwork network = linkOptions.createPacketNetwork(seed)) {
      EmulatedMachine device = network.createMachine("device", EmulatedMachine.Role.DEVICE);
      device.configureLink(profile, new Random(seed));
      List<StreamResult> streams;
      double packetsPerSecond;
      try (BackgroundLoad load =
          new BackgroundLoad(network, profile, loadDeviceCount, loadPacketsPerSecond)) {
        streams = measureStreams(network, device);
        packetsPerSecond = load.measurePacketsPerSecond();
      }
      long lateMillis = network.getLateTime().toMillis();
      List<String> failures =
          streams.stream()
              .filter(stream -> stream.delayMillis().min() < device.getDelay().toNanos() / 1e6)
              .map(stream -> "A packet was faster than the link's delay: " + stream)
              .toList();
      try (BulkDownload download = new BulkDownload(network, device)) {
        Tasks.sleep(duration);
        download.measureGoodput();
        Tasks.sleep(duration);
        return new LinkReport(
                seed,
                profile,
                streams,
                download.measureGoodput(),
                packetsPerSecond,
                lateMillis,
                failures)
            .publishTo(null);
      }
    }
  }

  private List<StreamResult> measureStreams(PacketNetwork network, EmulatedMachine machine) {
    LinkProfile.Rates rates = machine.getProfile().rates();
    try (DatagramSocket device = openSocket(network, machine);
        DatagramSocket host =
            openSocket(network, network.createMachine("host", EmulatedMachine.Role.HOST))) {
      return List.of(
          measureStream("down", host, device, SMALL_PACKET_BYTES, PROBE_MEGABITS),
          measureStream("up", device, host, SMALL_PACKET_BYTES, PROBE_MEGABITS),
          measureStream(
              "full down", host, device, FULL_PACKET_BYTES, OVERLOAD_FACTOR * rates.downMegabits()),
          measureStream(
              "full up", device, host, FULL_PACKET_BYTES, OVERLOAD_FACTOR * rates.upMegabits()));
    }
  }

  private StreamResult measureStream(
      String name,
      DatagramSocket sender,
      DatagramSocket receiver,
      int packetBytes,
      double megabits) {
    int packetCount = (int) (megabits * 1e6 / 8 * durationSeconds / packetBytes);
    CompletableFuture<Void> sending =
        Tasks.runAsync(
            () -> sendPackets(sender, receiver.getLocalSocketAddress(), packetBytes, packetCount));
    List<Arrival> arrivals = receivePackets(receiver);
    sending.join();
    BitSet lostIndexes = new BitSet();
    lostIndexes.set(0, packetCount);
    arrivals.forEach(arrival -> lostIndexes.clear(arrival.index()));
    long burstCount = lostIndexes.stream().filter(index -> !lostIndexes.get(index + 1)).count();
    var times = arrivals.stream().mapToLong(Arrival::receivedNanos).summaryStatistics();
    return new StreamResult(
        name,
        Distribution.of(arrivals, arrival -> (arrival.receivedNanos() - arrival.sentNanos()) / 1e6),
        100.0 * lostIndexes.cardinality() / packetCount,
        (double) lostIndexes.cardinality() / Math.max(1, burstCount),
        (arrivals.size() - 1) * 8e3 * packetBytes / (times.getMax() - times.getMin()));
  }

  private void sendPackets(
      DatagramSocket sender, SocketAddress target, int packetBytes, int packetCount) {
    ByteBuffer payload = ByteBuffer.allocate(packetBytes - HEADER_BYTES);
    long startNanos = System.nanoTime();
    try {
      for (int index = 0; index < packetCount; index++) {
        Tasks.sleepUntil(
            startNanos + TimeUnit.SECONDS.toNanos(durationSeconds) / packetCount * index);
        payload.clear().putInt(index).putLong(System.nanoTime());
        sender.send(new DatagramPacket(payload.array(), payload.capacity(), target));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns when no packet has arrived for a second longer than the greatest delay. */
  private List<Arrival> receivePackets(DatagramSocket receiver) {
    List<Arrival> arrivals = new ArrayList<>();
    ByteBuffer payload = ByteBuffer.allocate(FULL_PACKET_BYTES);
    try {
      receiver.setSoTimeout(linkOptions.getProfile().delay().maxMillis() + 1_000);
      while (true) {
        receiver.receive(new DatagramPacket(payload.array(), payload.capacity()));
        arrivals.add(new Arrival(payload.clear().getInt(), payload.getLong(), System.nanoTime()));
      }
    } catch (SocketTimeoutException e) {
      return arrivals;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static DatagramSocket openSocket(PacketNetwork network, EmulatedMachine machine) {
    return network
        .getNamespace(machine)
        .callInside(
            () -> {
              DatagramSocket socket =
                  new DatagramSocket(new InetSocketAddress(network.getAddress(machine), 0));
              socket.setReceiveBufferSize(RECEIVE_BUFFER_BYTES);
              return socket;
            });
  }
}
