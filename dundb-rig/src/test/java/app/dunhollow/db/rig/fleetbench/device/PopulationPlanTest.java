package app.dunhollow.db.rig.fleetbench.device;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.runtime.ThreadPoolScheduler;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.log.Entry;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PopulationPlanTest {
  @Test
  void hostDerivesTheLogsOfTheGeneratorAlthoughItSkipsGroups() {
    PopulationOptions options = new PopulationOptions();
    options.groupCount = 80;
    options.joinedPercent = 25;
    options.importsGroups = true;
    FleetCredential credential = createCredential();
    Map<GroupId, List<ByteString>> expectedLogs = new HashMap<>();
    Map<GroupId, List<ByteString>> exportedLogs = new HashMap<>();

    try (ThreadPoolScheduler scheduler = new ThreadPoolScheduler(1)) {
      PopulationPlan generator = new PopulationPlan(options, credential, 1, 2, scheduler);
      for (int index = 0; index < generator.getGroupCount(); index++) {
        InitialLog log = generator.createLog(index);
        if (generator.isImported(index)) {
          expectedLogs.put(log.group.id, log.entries.stream().map(Entry::toByteString).toList());
        }
      }
      assertThat(expectedLogs).hasSize(30);
      expectedLogs.keySet().removeIf(id -> id.bytes().byteAt(0) < 0);
      new PopulationPlan(options, credential, 1, 2, scheduler)
          .exportGroups(
              expectedLogs::containsKey, (id, copy) -> exportedLogs.put(id, copy.getEntriesList()));
    }

    assertThat(exportedLogs).isNotEmpty().isEqualTo(expectedLogs);
  }

  private static FleetCredential createCredential() {
    Random random = new Random(1);
    Identity operator = Identity.generate(random);
    Endpoint host =
        new Endpoint(Identity.generate(random).getId(), List.of(Address.parse("127.0.0.1:7400")));
    HostList list = HostList.create(operator, 1, List.of(new FleetHost("host-0", host)), List.of());
    return FleetCredential.create(operator, list, FleetCredential.DEFAULT_QUOTA_BYTES, random);
  }
}
