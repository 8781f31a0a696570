package app.dunhollow.db.core.net;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** One direction between two machines of a {@link VirtualNetwork}, shared by their connections. */
public final class VirtualLink {
  private final VirtualBandwidth bandwidth = new VirtualBandwidth();
  private final List<Runnable> stalledSenders = new ArrayList<>();
  private LongSupplier delayMillis;
  private boolean cut;
  private long bytesUntilStall = Long.MAX_VALUE;
  private long byteCount;
  private long frameCount;

  VirtualLink(LongSupplier defaultDelayMillis) {
    delayMillis = defaultDelayMillis;
  }

  public long getDelayMillis() {
    return delayMillis.getAsLong();
  }

  public void setDelayMillis(long oneWayMillis) {
    delayMillis = () -> oneWayMillis;
  }

  public void setBytesPerSecond(long bytesPerSecond) {
    bandwidth.setBytesPerSecond(bytesPerSecond);
  }

  /**
   * Silently discards whatever departs or arrives until {@link #heal}. A connection that has lost a
   * frame never delivers another one in that direction.
   */
  public void cut() {
    cut = true;
  }

  public boolean isCut() {
    return cut;
  }

  /** Holds back every frame that is not complete within {@code limitBytes} more bytes. */
  public void stallAfterBytes(long limitBytes) {
    bytesUntilStall = limitBytes;
  }

  /** Ends a cut or a stall. Frames that a stall held back are delivered. */
  public void heal() {
    cut = false;
    bytesUntilStall = Long.MAX_VALUE;
    List<Runnable> senders = new ArrayList<>(stalledSenders);
    stalledSenders.clear();
    senders.forEach(Runnable::run);
  }

  /** Returns the size of all frames sent, without the overhead of a real transport. */
  public long getByteCount() {
    return byteCount;
  }

  public long getFrameCount() {
    return frameCount;
  }

  VirtualBandwidth getBandwidth() {
    return bandwidth;
  }

  /** Counts a frame; or, in a stall, returns false and runs {@code retry} when the stall ends. */
  boolean admitFrame(int frameBytes, Runnable retry) {
    if (frameBytes > bytesUntilStall) {
      bytesUntilStall = -1;
      stalledSenders.add(retry);
      return false;
    }
    bytesUntilStall -= frameBytes;
    byteCount += frameBytes;
    frameCount += frameBytes > 0 ? 1 : 0;
    return true;
  }
}
