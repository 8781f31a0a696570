package app.dunhollow.db.server.host;

import app.dunhollow.db.replication.channel.OpeningMessage;
import app.dunhollow.db.replication.feature.FeatureSet;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** Counts the streams of devices by the highest feature level that their release reads. */
final class ReleaseMeters implements MeterBinder {
  private final LongAdder[] countsByLevel =
      Stream.generate(LongAdder::new).limit(FeatureSet.LATEST_LEVEL + 1).toArray(LongAdder[]::new);

  void countStream(ByteString openingMessage) {
    countsByLevel[OpeningMessage.readFeatures(openingMessage).getReadableLevel()].increment();
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    for (int level = FeatureSet.BASE_LEVEL; level <= FeatureSet.LATEST_LEVEL; level++) {
      FunctionCounter.builder("dundb.device.streams", countsByLevel[level], LongAdder::sum)
          .description("Streams that devices have opened, by the feature level of their release")
          .tag("feature_level", Integer.toString(level))
          .register(registry);
    }
  }
}
