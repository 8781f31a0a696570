package app.dunhollow.db.core.crypto;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.core.runtime.SpeculativeTask;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Verifies many signatures, each by itself, on the free background threads. Nothing may rely on a
 * signature until {@link #verifyAll} has returned true.
 */
public final class SignatureBatch implements SignatureVerifier {
  /** About a millisecond of work, which outweighs waking a thread. */
  private static final int SIGNATURES_PER_TASK = 16;

  private record Check(MachineId signer, ByteString hash, ByteString signature) {}

  private final Scheduler scheduler;
  private final Deque<SpeculativeTask<Boolean>> tasks = new ArrayDeque<>(0);
  private final List<Check> unsubmitted = new ArrayList<>();

  public SignatureBatch(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Adds a signature to the batch, and returns true. */
  @Override
  public boolean acceptSignature(MachineId signer, ByteString hash, ByteString signature) {
    unsubmitted.add(new Check(signer, hash, signature));
    if (unsubmitted.size() == SIGNATURES_PER_TASK) {
      List<Check> checks = List.copyOf(unsubmitted);
      unsubmitted.clear();
      tasks.push(SpeculativeTask.submit(scheduler, () -> verifyChecks(checks)));
    }
    return true;
  }

  /** Returns whether every signature is valid. The caller's thread starts with the latest ones. */
  public boolean verifyAll() {
    return verifyChecks(unsubmitted) && tasks.stream().allMatch(SpeculativeTask::getResult);
  }

  private static boolean verifyChecks(List<Check> checks) {
    return checks.stream()
        .allMatch(
            check -> Identity.verifySignature(check.signer(), check.hash(), check.signature()));
  }
}
