package app.dunhollow.db.internal.startup;

import app.dunhollow.db.InvitationOptions;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.files.Directories;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.ResourceStack;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.internal.engine.CommitReceipt;
import app.dunhollow.db.internal.engine.EngineListener;
import app.dunhollow.db.internal.engine.GroupEngine;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.engine.ReplicaRouter;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.transport.noise.NoiseHandshaker;
import app.dunhollow.db.transport.virtual.VirtualNetwork;
import app.dunhollow.db.transport.virtual.VirtualTransport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Runs a join between two temporary engines on one thread and a virtual network, so that the JVM
 * has linked and compiled that code when the real join begins.
 */
final class JoinWarmUp {
  private static final long VIRTUAL_STEP_MILLIS = 2_000;

  private final Path directory;
  private final BooleanSupplier isCancelled;
  private final ResourceStack resources = new ResourceStack();
  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final Environment environment = new Environment(scheduler, new SecureRandom(), scheduler);
  private final VirtualNetwork network = new VirtualNetwork(scheduler, environment.random());

  private JoinWarmUp(Path directory, BooleanSupplier isCancelled) {
    this.directory = directory;
    this.isCancelled = isCancelled;
  }

  /** Returns true after the joiner's first write, or false soon after {@code isCancelled} holds. */
  static boolean runJoin(Path parentDirectory, BooleanSupplier isCancelled) throws IOException {
    JoinWarmUp warmUp =
        new JoinWarmUp(Files.createTempDirectory(parentDirectory, "dundb-warm-up-"), isCancelled);
    try (ResourceStack resources = warmUp.resources) {
      resources.addResource(() -> Directories.deleteTree(warmUp.directory));
      return warmUp.runSteps();
    }
  }

  private boolean runSteps() {
    Machine machine = createMachine("founder");
    Founding founding =
        Founding.create(
            machine.identity(), machine.network().getLocalAddresses(), null, environment.random());
    GroupEngine founder = openEngine("founder", machine, founding.getGroupId());
    founder.foundGroup(founding, "Warm-up", JoinWorkload.SCHEMA);
    founder.getMembership().requireFeatureLevel(FeatureSet.LATEST_LEVEL);
    for (String sql : JoinWorkload.HISTORY) {
      if (isCancelled.getAsBoolean()) {
        return false;
      }
      commitStatement(founder, sql);
    }
    String invitation = founder.getMembership().createInvitation(InvitationOptions.DEFAULT).text();
    if (scheduler.runUntil(isCancelled, VIRTUAL_STEP_MILLIS)) {
      return false;
    }
    GroupEngine joiner = openEngine("joiner", createMachine("joiner"), founding.getGroupId());
    joiner.joinGroup(Invitation.parse(invitation));
    if (scheduler.runUntil(isCancelled, VIRTUAL_STEP_MILLIS)) {
      return false;
    }
    commitStatement(joiner, JoinWorkload.FIRST_WRITE);
    return true;
  }

  private Machine createMachine(String name) {
    Identity identity = Identity.generate(environment.random());
    VirtualTransport transport =
        network.attach(identity.getId(), List.of(Address.parse(name + ".invalid:1")));
    return new Machine(
        identity,
        environment,
        transport.startProcess(new NoiseHandshaker(identity, environment.random()), environment));
  }

  private GroupEngine openEngine(String name, Machine machine, GroupId groupId) {
    GroupEngine engine =
        new GroupEngine(
            machine, groupId, directory.resolve(name), store -> store, EngineListener.NONE);
    resources.addResource(engine::close);
    machine.network().acceptStreams(new ReplicaRouter(id -> engine.getReplica()));
    return engine;
  }

  private static void commitStatement(GroupEngine engine, String sql) {
    CommitReceipt.awaitReceipt(
        engine.runTransaction(null, transaction -> transaction.execute(sql)));
  }
}
