package app.dunhollow.db.rig.handshake;

import app.dunhollow.db.core.id.Bytes;
import com.google.protobuf.ByteString;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** {@code dundb rig bench handshake}. */
@Command(
    name = "handshake",
    description = "Measures the CPU time of a responder's handshake and of a 4 KiB frame.")
public final class HandshakeBenchCommand implements Callable<Integer> {
  private static final int WARM_UP_ROUND_COUNT = 2;
  private static final int ROUND_COUNT = 3;
  private static final int HANDSHAKE_COUNT = 2_000;
  private static final int FRAME_COUNT = 10_000;

  @Override
  public Integer call() throws Exception {
    ByteString frame = Bytes.generateRandom(new Random(), 4_096);
    ByteString payload = frame.substring(0, 300);
    Map<String, NoiseVariant> variants = new LinkedHashMap<>();
    variants.put("production", new NoiseVariant.Production(payload));
    variants.put("unmodified-aesgcm", new NoiseVariant.Unmodified("AESGCM", payload));
    variants.put("unmodified-chachapoly", new NoiseVariant.Unmodified("ChaChaPoly", payload));
    for (int round = 1 - WARM_UP_ROUND_COUNT; round <= ROUND_COUNT; round++) {
      for (Map.Entry<String, NoiseVariant> entry : variants.entrySet()) {
        NoiseVariant variant = entry.getValue();
        double handshakeMicros = measureMicros(variant::acceptHandshake, payload, HANDSHAKE_COUNT);
        double frameMicros = measureMicros(() -> variant.transferFrame(frame), frame, FRAME_COUNT);
        if (round > 0) {
          System.out.printf(
              Locale.ROOT,
              "round=%d variant=%s handshake_us=%.0f frame_us=%.1f%n",
              round,
              entry.getKey(),
              handshakeMicros,
              frameMicros);
        }
      }
    }
    return 0;
  }

  private static double measureMicros(
      Callable<ByteString> operation, ByteString expected, int count) throws Exception {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int index = 0; index < count; index++) {
      if (!operation.call().equals(expected)) {
        throw new IllegalStateException(
            "The decrypted bytes differ from those sent: index=" + index);
      }
    }
    return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos)
        / 1e3
        / count;
  }
}
