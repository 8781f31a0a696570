package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.channel.OpeningMessage;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.proto.JoinRequest;
import app.dunhollow.db.replication.proto.SyncMessage;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.junit.jupiter.api.Test;

class ReleaseMetersTest {
  @Test
  void countsEachStreamByTheLevelThatItsDeviceReads() {
    ReleaseMeters meters = new ReleaseMeters();
    MeterRegistry registry = new SimpleMeterRegistry();
    meters.bindTo(registry);
    ByteString latest = createOpening(FeatureSet.ALL);

    meters.countStream(latest);
    meters.countStream(createOpening(FeatureSet.ALL.withMaxLevel(1)));
    meters.countStream(createOpening(new FeatureSet(-1)));
    meters.countStream(createOpening(FeatureSet.NONE));
    meters.countStream(latest.substring(0, latest.size() - 1));

    assertThat(countStreams(registry, "1")).isEqualTo(2);
    assertThat(countStreams(registry, "2")).isEqualTo(3);
  }

  private static double countStreams(MeterRegistry registry, String level) {
    return registry
        .get("dundb.device.streams")
        .tag("feature_level", level)
        .functionCounter()
        .count();
  }

  private static ByteString createOpening(FeatureSet features) {
    return OpeningMessage.encode(
        new GroupId(Bytes.wrap(new byte[GroupId.LENGTH])),
        SyncMessage.newBuilder()
            .setJoinRequest(JoinRequest.newBuilder().addAddresses("tcp://device:1"))
            .setFeatures(features.bits())
            .build());
  }
}
