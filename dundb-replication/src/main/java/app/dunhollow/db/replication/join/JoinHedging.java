package app.dunhollow.db.replication.join;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.channel.EventLoop;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Decides which donors a joiner dials and asks. The fleet benchmark's devices use it too.
 *
 * <p>The best available donor gets the request in the first flight. If it is slow, the others are
 * dialed without a request, and one is asked only when it proves faster. So hedging needs no
 * estimate of the link's delay, and does not start several transfers that compete for the downlink.
 */
public final class JoinHedging {
  static final long HEDGE_DELAY_MILLIS = 300;

  /** Postpones the hedge while all hosts are overloaded. */
  private static final long OVERLOAD_DELAY_MILLIS = 3_000;

  /**
   * A busy donor's answer waits for its uplink, and a second donor would admit the joiner again.
   */
  private static final long BUSY_HEDGE_DELAY_MILLIS = 2_000;

  /** What a joiner knows about one donor. */
  public enum DonorState {
    /** It has no stream, and may be dialed. */
    IDLE,
    /** It has no stream and is backing off, or it is the donor of a stalled transfer. */
    EXCLUDED,
    CONNECTING,
    CONNECTED,
    /** It has refused the connection, and says that the other hosts are overloaded too. */
    FLEET_OVERLOADED,
    /** It has refused the connection or deferred the request, and its stream is still open. */
    UNAVAILABLE
  }

  /** The streams of a joiner. */
  public interface Donors {
    DonorState getState(MachineId donor);

    void dialDonor(Endpoint donor, boolean withRequest);

    /** {@code donor} is connected, and was dialed without a request. */
    void sendRequest(MachineId donor);
  }

  private static final class Attempt {
    final long startMillis;
    boolean requested;

    /** When the request was on a connected stream; unknown until then. */
    long awaitedSinceMillis = Long.MAX_VALUE;

    long connectedMillis = Long.MAX_VALUE;

    Attempt(long startMillis, boolean requested) {
      this.startMillis = startMillis;
      this.requested = requested;
    }
  }

  private final EventLoop loop;
  private final Donors donors;
  private final Map<MachineId, Attempt> attempts = new LinkedHashMap<>();
  private long hedgeMillis;
  private boolean donorsBusy;

  public JoinHedging(EventLoop loop, Donors donors) {
    this.loop = loop;
    this.donors = donors;
  }

  /**
   * Dials and asks {@code candidates}, best first, as far as needed.
   *
   * @param resuming whether a part of the transfer is stored
   */
  public void updateAttempts(Collection<Endpoint> candidates, boolean resuming) {
    attempts
        .keySet()
        .removeIf(
            donor -> hasState(donor, DonorState.IDLE) || hasState(donor, DonorState.EXCLUDED));
    dialDonors(candidates);
    boolean answerExpected = false;
    for (Map.Entry<MachineId, Attempt> entry : attempts.entrySet()) {
      answerExpected |= isAnswerExpected(entry.getKey(), entry.getValue());
    }
    for (Map.Entry<MachineId, Attempt> entry : attempts.entrySet()) {
      Attempt attempt = entry.getValue();
      if (!answerExpected
          && !attempt.requested
          && hasState(entry.getKey(), DonorState.CONNECTED)
          && (!resuming || hasProvedFaster(attempt))) {
        attempt.requested = true;
        donors.sendRequest(entry.getKey());
        answerExpected = isAnswerExpected(entry.getKey(), attempt);
      }
    }
  }

  /** Records that a donor has deferred the request because of other joiners. */
  void markDonorsBusy() {
    donorsBusy = true;
  }

  boolean areDonorsBusy() {
    return donorsBusy;
  }

  private long getHedgeDelayMillis() {
    return donorsBusy ? BUSY_HEDGE_DELAY_MILLIS : HEDGE_DELAY_MILLIS;
  }

  private void dialDonors(Collection<Endpoint> candidates) {
    boolean waiting = false;
    boolean overloaded = false;
    for (MachineId donor : attempts.keySet()) {
      waiting |= !hasState(donor, DonorState.UNAVAILABLE);
      overloaded |= hasState(donor, DonorState.FLEET_OVERLOADED);
    }
    boolean hedging =
        waiting && loop.pollDeadline(hedgeMillis + (overloaded ? OVERLOAD_DELAY_MILLIS : 0));
    for (Endpoint candidate : candidates) {
      if ((hedging || !waiting) && hasState(candidate.id(), DonorState.IDLE)) {
        attempts.put(candidate.id(), new Attempt(loop.getNowMillis(), !hedging));
        donors.dialDonor(candidate, !hedging);
        if (!hedging) {
          waiting = true;
          hedgeMillis = loop.getNowMillis() + getHedgeDelayMillis();
          loop.runAgainBy(hedgeMillis);
        }
      }
    }
  }

  /**
   * Returns whether a connected donor has the request and its answer is not overdue. The time that
   * the connection took, about two round trips, scales the timeout to the link.
   */
  private boolean isAnswerExpected(MachineId donor, Attempt attempt) {
    if (!hasState(donor, DonorState.CONNECTED)) {
      return false;
    }
    attempt.connectedMillis = Math.min(attempt.connectedMillis, loop.getNowMillis());
    if (!attempt.requested) {
      return false;
    }
    attempt.awaitedSinceMillis = Math.min(attempt.awaitedSinceMillis, loop.getNowMillis());
    return !loop.pollDeadline(
        attempt.awaitedSinceMillis
            + getHedgeDelayMillis()
            + Math.min(
                attempt.connectedMillis - attempt.startMillis,
                TransferMonitor.STALL_TIMEOUT_MILLIS));
  }

  /**
   * When a transfer resumes after an outage, all dials succeed together, so the first has no head
   * start. A second request would fill the downlink with a stream that is then discarded.
   */
  private boolean hasProvedFaster(Attempt standby) {
    for (Map.Entry<MachineId, Attempt> entry : attempts.entrySet()) {
      if (entry.getValue().requested && hasState(entry.getKey(), DonorState.CONNECTING)) {
        return loop.pollDeadline(standby.connectedMillis + HEDGE_DELAY_MILLIS);
      }
    }
    return true;
  }

  private boolean hasState(MachineId donor, DonorState state) {
    return donors.getState(donor) == state;
  }
}
