package app.dunhollow.db.rig.bench;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.membership.AdmissionDecision;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.rig.report.Distribution;
import com.google.protobuf.ByteString;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code dundb rig bench membership}: the CPU cost of control records, without disk or network. */
@Command(
    name = "membership",
    description = "Times admission, group load and removal on one thread.")
final class MembershipBenchCommand implements Runnable {
  private static final int HOST_COUNT = 30;
  private static final int LOAD_COUNT = 2_000;
  private static final List<Address> ADDRESSES =
      List.of(Address.parse("relay.dunhollow.example:7400").toRelayed());

  private record ControlEntry(ByteString hash, MachineId author, ByteString payload) {}

  private final Random random = new SecureRandom();
  private final Identity founder = Identity.generate(random);
  private final List<ControlEntry> entries = new ArrayList<>();

  @Spec private @Nullable CommandSpec spec;

  @Option(names = "--members", description = "Members to admit (default: ${DEFAULT-VALUE}).")
  private int memberCount = 1_000;

  @Option(names = "--removals", description = "Members to remove (default: ${DEFAULT-VALUE}).")
  private int removalCount = 5;

  @Override
  public void run() {
    if (removalCount < 1 || removalCount > memberCount) {
      throw new ParameterException(
          requireNonNull(spec).commandLine(),
          "--removals=" + removalCount + ", expected 1 to " + memberCount);
    }
    Membership membership =
        new Membership(Founding.create(founder, ADDRESSES, createFleet(), random));
    ByteString founding = membership.getFounding().toByteString();
    KeyRing keyRing = new KeyRing(membership, founder, List.of());
    VirtualScheduler clock = new VirtualScheduler();
    IssuedInvitation issued =
        IssuedInvitation.create(
            membership,
            founder.getId(),
            ADDRESSES,
            keyRing.getHeadKeys(),
            InvitationOptions.DEFAULT,
            new Environment(clock, random, clock));
    appendRecord(membership, founder.getId(), issued.controlRecord());
    getOutput()
        .printf(
            "founding record %d bytes, invitation %d characters%n",
            founding.size(), issued.invitation().encode().length());

    Deque<Map.Entry<MachineId, ByteString>> proofs = new ArrayDeque<>();
    while (proofs.size() < memberCount) {
      MachineId joiner = Identity.generate(random).getId();
      proofs.add(Map.entry(joiner, issued.invitation().createJoinProof(joiner)));
    }
    MachineId host = membership.getHosts().get(0).id();
    measureOperation(
        "admission",
        memberCount,
        () -> {
          Map.Entry<MachineId, ByteString> proof = proofs.remove();
          AdmissionDecision decision =
              membership.decideAdmission(
                  host, proof.getKey(), proof.getValue(), ADDRESSES, clock.getWallMillis());
          appendRecord(membership, host, ((AdmissionDecision.Admit) decision).controlRecord());
        });
    measureOperation(
        "load", LOAD_COUNT, () -> replayRecords(Founding.parseTrusted(founding), false));
    measureOperation(
        "removal and rotation",
        removalCount,
        () -> {
          String memberId = membership.getMembers().get(1).memberId();
          appendRecord(
              membership,
              founder.getId(),
              new MembershipEditor(membership, founder.getId()).createMemberRemoval(memberId));
          appendRecord(membership, founder.getId(), keyRing.createRotationRecord(random));
          requireNonNull(keyRing.getEncryptionKeyId());
        });
    measureOperation(
        "verification by a joiner", 5, () -> replayRecords(Founding.parse(founding), true));
  }

  private void replayRecords(Founding founding, boolean verifying) {
    Membership membership = new Membership(founding);
    for (ControlEntry entry : entries) {
      if (verifying
          && !membership.acceptsRecord(entry.author(), entry.payload(), founder.getId())) {
        throw new IllegalStateException("A valid record was refused: author=" + entry.author());
      }
      membership.addRecord(entry.hash(), entry.author(), entry.payload());
    }
    requireNonNull(membership.getRole(founder.getId()));
  }

  private void measureOperation(String name, int repeatCount, Runnable operation) {
    int entryCount = entries.size();
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long startCpuNanos = threads.getCurrentThreadCpuTime();
    List<Double> millis = new ArrayList<>();
    for (int index = 0; index < repeatCount; index++) {
      long startNanos = System.nanoTime();
      operation.run();
      millis.add((System.nanoTime() - startNanos) / 1e6);
    }
    double cpuMillis = (threads.getCurrentThreadCpuTime() - startCpuNanos) / 1e6 / repeatCount;
    Distribution latency = Distribution.of(millis, Double::doubleValue);
    long byteCount =
        entries.stream().skip(entryCount).mapToLong(entry -> entry.payload().size()).sum();
    getOutput()
        .printf(
            Locale.ROOT,
            "%-26s p50 %9.3f ms   max %9.3f ms   mean CPU %9.3f ms   %7d bytes each%n",
            name,
            latency.p50(),
            latency.max(),
            cpuMillis,
            byteCount / repeatCount)
        .flush();
  }

  private void appendRecord(Membership membership, MachineId author, ByteString payload) {
    ByteString hash = Hashes.computeHash("dundb/benchmark-entry", author.bytes(), payload);
    entries.add(new ControlEntry(hash, author, payload));
    membership.addRecord(hash, author, payload);
  }

  private FleetCredential createFleet() {
    List<FleetHost> hosts = new ArrayList<>();
    for (int index = 0; index < HOST_COUNT; index++) {
      Address address = Address.parse("host-" + index + ".dunhollow.example:7401");
      hosts.add(
          new FleetHost(
              "host-" + index, new Endpoint(Identity.generate(random).getId(), List.of(address))));
    }
    Identity operator = Identity.generate(random);
    return FleetCredential.create(
        operator,
        HostList.create(operator, 1, hosts, List.of()),
        FleetCredential.DEFAULT_QUOTA_BYTES,
        random);
  }

  private PrintWriter getOutput() {
    return requireNonNull(spec).commandLine().getOut();
  }
}
