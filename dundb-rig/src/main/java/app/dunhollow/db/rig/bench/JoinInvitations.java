package app.dunhollow.db.rig.bench;

import app.dunhollow.db.rig.bench.JoinBenchCommand.Donor;
import app.dunhollow.db.rig.bench.JoinReport.InviterSample;
import app.dunhollow.db.rig.cluster.EmulatedDevice;
import app.dunhollow.db.rig.cluster.Tasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Creates the invitations of each batch of joins. They are settled, or follow updates and are
 * redeemed while the inviter may still be at work; then its cost is measured too.
 */
final class JoinInvitations {
  private final JoinBenchCommand options;
  private final List<EmulatedDevice> inviters;
  private final List<InviterSample> samples = new ArrayList<>();
  private CpuMeter cpu = new CpuMeter(List.of());
  private long startByteCount;

  JoinInvitations(JoinBenchCommand options, List<EmulatedDevice> inviters) {
    this.options = options;
    this.inviters = inviters;
  }

  /** Returns when the joins are to start. */
  void createInvitations(List<DatasetGroup> groups) {
    boolean hosted = options.donor == Donor.HOSTS;
    if (options.updateCount == 0) {
      Tasks.runInParallel(groups, group -> group.renewInvitation(hosted));
      return;
    }
    for (DatasetGroup group : groups) {
      group.updateRows(options.updateCount, options.datasetOptions.editPattern);
      if (hosted) {
        group.getFounder().awaitReplicated(group.getGroupId());
      }
    }
    cpu = new CpuMeter(inviters.stream().map(EmulatedDevice::process).toList());
    cpu.start();
    startByteCount = countSentBytes();
    Tasks.runInParallel(groups, group -> group.renewInvitation(/* hosted= */ false));
    Tasks.sleep(Duration.ofMillis(options.invitationAgeMillis));
    if (options.inviterPaused) {
      inviters.forEach(inviter -> inviter.process().pause());
    }
  }

  /** Call when the joins of the batch have ended. */
  void finishBatch() {
    if (options.updateCount > 0) {
      cpu.stop();
      samples.add(
          new InviterSample(
              (countSentBytes() - startByteCount) / options.groupCount,
              cpu.getMillisPer(options.groupCount)));
    }
    if (options.inviterPaused) {
      inviters.forEach(inviter -> inviter.process().resume());
    }
  }

  List<InviterSample> getSamples() {
    return List.copyOf(samples);
  }

  private long countSentBytes() {
    return inviters.stream().mapToLong(inviter -> inviter.machine().getSentByteCount()).sum();
  }
}
