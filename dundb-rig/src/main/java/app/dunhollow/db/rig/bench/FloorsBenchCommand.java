package app.dunhollow.db.rig.bench;

import app.dunhollow.db.core.crypto.AgreementKeys;
import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.rig.cluster.LocalCluster;
import app.dunhollow.db.server.command.NativeCrypto;
import app.dunhollow.db.server.host.HostStorage;
import app.dunhollow.db.server.host.RocksDbEngine;
import app.dunhollow.db.transport.noise.X25519Agreement;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Provider;
import java.security.PublicKey;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.conscrypt.Conscrypt;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code dundb rig bench floors}. */
@Command(
    name = "floors",
    description =
        "Measures a host's indivisible operations on one thread: curves and group commit.")
public final class FloorsBenchCommand implements Callable<Integer> {
  private static final long ROUND_NANOS = 300_000_000;
  private static final int ROUND_COUNT = 4;
  private static final int RECORD_BYTES = 400;

  private interface Operation {
    /** Returns whether the result is right. */
    boolean runOperation() throws GeneralSecurityException;
  }

  @Option(names = "--data-dir", description = "Parent of the temporary data directory.")
  @Nullable Path dataDirectory;

  private final Random random = new Random(1);

  @Override
  public Integer call() throws GeneralSecurityException, IOException {
    measureSignatures();
    measureAgreements();
    measureRanking(9);
    measureRanking(300);
    try (LocalCluster cluster = LocalCluster.createTemporary(dataDirectory);
        RocksDbEngine storage = new RocksDbEngine(cluster.getDirectory().resolve("groups"))) {
      for (int groupCount : new int[] {1, 8, 64}) {
        measureGroupCommit(storage, groupCount);
      }
    }
    return 0;
  }

  private void measureSignatures() throws GeneralSecurityException {
    Identity key = Identity.generate(random);
    ByteString hash = Bytes.generateRandom(random, Hashes.LENGTH);
    ByteString signature = key.signHash(hash);
    printTimes("Ed25519 signature", () -> key.signHash(hash).equals(signature));
    printTimes(
        "Ed25519 verification", () -> Identity.verifySignature(key.getId(), hash, signature));

    Provider provider = Conscrypt.newProvider();
    KeyPair pair = KeyPairGenerator.getInstance("EdDSA", provider).generateKeyPair();
    Signature engine = Signature.getInstance("EdDSA", provider);
    KeyFactory keys = KeyFactory.getInstance("EdDSA", provider);
    engine.initSign(pair.getPrivate());
    engine.update(hash.toByteArray());
    byte[] nativeSignature = engine.sign();
    byte[] encodedKey = pair.getPublic().getEncoded();
    printTimes(
        "Ed25519 verification, BoringSSL",
        () -> {
          PublicKey publicKey = keys.generatePublic(new X509EncodedKeySpec(encodedKey));
          engine.initVerify(publicKey);
          engine.update(hash.toByteArray());
          return engine.verify(nativeSignature);
        });
  }

  private void measureAgreements() throws GeneralSecurityException {
    byte[] privateKey = AgreementKeys.derivePrivateKey(Identity.generate(random));
    byte[] ownKey = AgreementKeys.computePublicKey(privateKey);
    MachineId peer = Identity.generate(random).getId();
    byte[] peerKey = AgreementKeys.derivePublicKey(peer);
    byte[] secret = AgreementKeys.computeSecret(privateKey, peerKey);
    X25519Agreement boringSsl = new NativeCrypto();
    printTimes(
        "X25519 key generation",
        () -> Arrays.equals(AgreementKeys.computePublicKey(privateKey), ownKey));
    printTimes(
        "X25519 key of a machine id",
        () -> Arrays.equals(AgreementKeys.derivePublicKey(peer), peerKey));
    printTimes(
        "X25519 agreement",
        () -> Arrays.equals(AgreementKeys.computeSecret(privateKey, peerKey), secret));
    printTimes(
        "X25519 agreement, BoringSSL",
        () -> Arrays.equals(boringSsl.computeSecret(privateKey, peerKey), secret));
  }

  private void measureRanking(int hostCount) throws GeneralSecurityException {
    List<FleetHost> hosts =
        IntStream.range(0, hostCount)
            .mapToObj(
                index ->
                    new FleetHost(
                        "host-" + index,
                        new Endpoint(Identity.generate(random).getId(), List.of())))
            .toList();
    HostList list = HostList.create(Identity.generate(random), 1, hosts, List.of());
    printTimes(
        "placement of a new group among " + hostCount + " hosts",
        () -> list.selectHostIds(createGroupId()).size() == HostList.HOSTS_PER_GROUP);
  }

  /** Each group gets three records and a digest, as for a commit. */
  private void measureGroupCommit(RocksDbEngine storage, int groupCount)
      throws GeneralSecurityException {
    List<GroupStore> stores =
        Stream.generate(() -> storage.getStore(createGroupId())).limit(groupCount).toList();
    printTimes(
        "synced batch of " + groupCount + " commits",
        () -> {
          storage.commitBatch(
              stores.stream().map(store -> new HostStorage.Write(store, createChanges())).toList(),
              true);
          return true;
        });
  }

  private SortedMap<ByteString, ByteString> createChanges() {
    SortedMap<ByteString, ByteString> changes = new TreeMap<>(Bytes.ORDER);
    changes.put(HostStorage.DIGEST_KEY, Bytes.generateRandom(random, 16));
    for (int valueBytes : new int[] {RECORD_BYTES, RECORD_BYTES / 8, RECORD_BYTES / 8}) {
      changes.put(Bytes.generateRandom(random, 9), Bytes.wrap(new byte[valueBytes]));
    }
    return changes;
  }

  private GroupId createGroupId() {
    return new GroupId(Bytes.generateRandom(random, GroupId.LENGTH));
  }

  /** Prints the fastest of several rounds, the first of which includes the compilation. */
  private static void printTimes(String name, Operation operation) throws GeneralSecurityException {
    double cpuMicros = Double.MAX_VALUE;
    double wallMicros = Double.MAX_VALUE;
    for (int round = 0; round < ROUND_COUNT; round++) {
      long startCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      long startNanos = System.nanoTime();
      long count = 0;
      for (; System.nanoTime() - startNanos < ROUND_NANOS; count++) {
        if (!operation.runOperation()) {
          throw new IllegalStateException("Wrong result: operation=" + name);
        }
      }
      long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNanos;
      cpuMicros = Math.min(cpuMicros, cpuNanos / 1e3 / count);
      wallMicros = Math.min(wallMicros, (System.nanoTime() - startNanos) / 1e3 / count);
    }
    System.out.printf(
        Locale.ROOT, "%-42s cpu %7.1f us, wall %7.1f us%n", name, cpuMicros, wallMicros);
  }
}
