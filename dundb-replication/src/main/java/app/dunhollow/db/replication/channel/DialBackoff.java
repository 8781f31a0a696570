package app.dunhollow.db.replication.channel;

import app.dunhollow.db.core.id.MachineId;
import java.util.HashMap;
import java.util.Map;

/** The earliest time at which each peer may be dialed again. */
public final class DialBackoff {
  private static final long INITIAL_BACKOFF_MILLIS = 250;
  private static final int MAX_BACKOFF_EXPONENT = 8;

  private final EventLoop loop;
  private final Map<MachineId, Long> earliestDialMillis = new HashMap<>();

  /** How many streams in a row each peer has closed without an answer. */
  private final Map<MachineId, Integer> unansweredStreamCounts = new HashMap<>();

  public DialBackoff(EventLoop loop) {
    this.loop = loop;
  }

  public boolean isDialDue(MachineId peer) {
    Long earliestMillis = earliestDialMillis.get(peer);
    return earliestMillis == null || loop.pollDeadline(earliestMillis);
  }

  public void postponeDial(MachineId peer, long delayMillis) {
    earliestDialMillis.merge(peer, loop.getNowMillis() + delayMillis, Math::max);
  }

  public void allowDial(MachineId peer) {
    earliestDialMillis.remove(peer);
  }

  public void recordUnansweredStream(MachineId peer) {
    int streamCount = unansweredStreamCounts.merge(peer, 1, Integer::sum);
    postponeDial(peer, INITIAL_BACKOFF_MILLIS << Math.min(streamCount, MAX_BACKOFF_EXPONENT));
  }

  public void recordAnswer(MachineId peer) {
    unansweredStreamCounts.remove(peer);
  }
}
