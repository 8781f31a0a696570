package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.server.proto.GroupSummary;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlacedGroupsTest {
  private final Random random = new Random(1);
  private final HostList list = new VirtualFleet(5).hostList;
  private final MachineId self = list.getHosts().get(0).endpoint().id();
  private final MachineId peer = list.getHosts().get(4).endpoint().id();

  @Test
  void anySequenceOfChangesEqualsThePeersIndexOfTheResult() {
    // Two buckets, so that rows move.
    List<GroupId> groupIds =
        Stream.generate(() -> ByteString.copyFrom(new byte[] {-1, (byte) (16 * random.nextInt(2))}))
            .map(prefix -> new GroupId(prefix.concat(Bytes.generateRandom(random, 30))))
            .limit(200)
            .toList();
    PlacedGroups changed = new PlacedGroups(list, self);
    Map<GroupId, ByteString> digests = new HashMap<>();
    for (int count = 0; count < 2_000; count++) {
      GroupId groupId = groupIds.get(random.nextInt(groupIds.size()));
      ByteString digest = random.nextInt(3) == 0 ? null : Bytes.generateRandom(random, 16);
      digests.compute(groupId, (id, old) -> digest);
      changed.putGroup(groupId, digest);
    }
    PlacedGroups loaded = new PlacedGroups(list, peer);
    digests.forEach(loaded::putGroup);

    assertThat(changed.computeRangeDigests(peer, 4_096))
        .isEqualTo(loaded.computeRangeDigests(self, 4_096))
        .isNotEqualTo(new long[4_096]);
    assertThat(changed.countSharedGroups(peer)).isEqualTo(loaded.countSharedGroups(self));
    assertThat(changed.listForeignGroups())
        .containsExactlyInAnyOrderElementsOf(
            digests.keySet().stream()
                .filter(id -> !list.selectHostIds(id).contains(self))
                .toList());
    assertThat(changed.countGroupsWithOwner(peer::equals))
        .isEqualTo(
            digests.keySet().stream().filter(id -> list.selectHostIds(id).contains(peer)).count());
    for (GroupId groupId : groupIds) {
      GroupSummary summary =
          GroupSummary.newBuilder()
              .setGroupId(groupId.bytes())
              .setDigest(digests.getOrDefault(groupId, ByteString.EMPTY))
              .build();
      assertThat(changed.containsSummary(summary)).isEqualTo(digests.containsKey(groupId));
      assertThat(changed.listOwners(groupId))
          .containsExactlyInAnyOrderElementsOf(list.selectHostIds(groupId));
    }
  }
}
