package app.dunhollow.db.transport.recovery;

import app.dunhollow.db.transport.wire.Ack;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Measures the rate of a path's bottleneck from the gaps between packets that left together. */
final class TrainMeter {
  private static final long MAX_TRAIN_GAP_MICROS = 1_000_000;

  private static final int MAX_GAP_COUNT = 32;

  private static final int MIN_TRIMMED_GAP_COUNT = 5;

  /** The gap before a smaller packet measures only the jitter. */
  private static final int MIN_PACKET_BYTES = 400;

  private record Gap(int byteCount, long micros) {}

  private final List<Gap> gaps = new ArrayList<>(0);
  private long previousNumber = -1;
  private long previousMicros;
  private long lastGapEndMicros;

  void recordPacket(long number, boolean inTrain, int packetBytes, long arrivalMicros) {
    if (arrivalMicros - lastGapEndMicros > MAX_TRAIN_GAP_MICROS) {
      gaps.clear();
    }
    if (inTrain
        && packetBytes >= MIN_PACKET_BYTES
        && previousNumber >= 0
        && number == previousNumber + 1) {
      if (gaps.size() == MAX_GAP_COUNT) {
        gaps.remove(0);
      }
      gaps.add(new Gap(packetBytes, Math.max(0, arrivalMicros - previousMicros)));
      lastGapEndMicros = arrivalMicros;
    }
    previousNumber = number;
    previousMicros = arrivalMicros;
  }

  /** Jitter or a pause of either process lengthens one gap, so the rate is a trimmed mean. */
  void addReport(Ack.Builder ack) {
    if (gaps.isEmpty()) {
      return;
    }
    List<Gap> sorted = new ArrayList<>(gaps);
    sorted.sort(Comparator.comparingLong(Gap::micros));
    int trimCount = gaps.size() < MIN_TRIMMED_GAP_COUNT ? 0 : 1;
    long bytesPerSecond = computeRate(sorted.subList(trimCount, sorted.size() - trimCount));
    ack.setTrainGapCount(gaps.size())
        .setTrainBytesPerSecond((int) Math.min(bytesPerSecond, Integer.MAX_VALUE));
  }

  private static long computeRate(List<Gap> sample) {
    long byteCount = 0;
    long micros = 0;
    for (Gap gap : sample) {
      byteCount += gap.byteCount();
      micros += gap.micros();
    }
    return byteCount * 1_000_000 / Math.max(1, micros);
  }
}
