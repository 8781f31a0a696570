package app.dunhollow.db.core.crypto;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.core.runtime.SpeculativeTask;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/**
 * Verifies many signatures, each by itself, on the free background threads. Nothing may rely on a
 * signature until {@link #verifyAll} or {@link #verifyFirst} has returned true.
 */
public final class SignatureBatch implements SignatureVerifier {
  /** About a millisecond of work, which outweighs waking a thread. */
  private static final int SIGNATURES_PER_TASK = 16;

  private record Check(MachineId signer, ByteString hash, ByteString signature) {}

  private final Scheduler scheduler;
  private final List<SpeculativeTask<Boolean>> tasks = new ArrayList<>(0);
  private final List<Check> unsubmitted = new ArrayList<>();
  private int verifiedCount;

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
      tasks.add(SpeculativeTask.submit(scheduler, () -> verifyChecks(checks)));
    }
    return true;
  }

  /** Returns whether every signature is valid. The caller's thread starts with the latest ones. */
  public boolean verifyAll() {
    boolean valid = verifyChecks(unsubmitted);
    for (int index = tasks.size() - 1; valid && index >= 0; index--) {
      valid = tasks.get(index).getResult();
    }
    return valid;
  }

  /**
   * Returns true only if the first {@code count} signatures are valid, and false only if the batch
   * has an invalid one. The other threads continue with the rest. Add no signature afterward.
   */
  public boolean verifyFirst(int count) {
    while (verifiedCount < count) {
      int index = verifiedCount / SIGNATURES_PER_TASK;
      if (!(index < tasks.size() ? tasks.get(index).getResult() : verifyChecks(unsubmitted))) {
        return false;
      }
      verifiedCount += SIGNATURES_PER_TASK;
    }
    return true;
  }

  public int getSignatureCount() {
    return tasks.size() * SIGNATURES_PER_TASK + unsubmitted.size();
  }

  private static boolean verifyChecks(List<Check> checks) {
    return checks.stream()
        .allMatch(
            check -> Identity.verifySignature(check.signer(), check.hash(), check.signature()));
  }
}
