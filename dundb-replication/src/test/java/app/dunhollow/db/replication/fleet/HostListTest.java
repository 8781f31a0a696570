package app.dunhollow.db.replication.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.fleet.wire.SignedHostList;
import app.dunhollow.db.replication.membership.ControlGroup;
import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostListTest {
  private final Random random = new Random(1);
  private final Identity operator = Identity.generate(random);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 120})
  void placementFollowsTheDocumentedScore(int hostCount) {
    HostList list = createList(1, hostCount);
    for (int index = 0; index < 50; index++) {
      GroupId groupId = new GroupId(Bytes.generateRandom(random, GroupId.LENGTH));
      List<Endpoint> expected =
          list.getHosts().stream()
              .sorted(Comparator.comparing(host -> computeScore(groupId, host), Bytes.ORDER))
              .map(FleetHost::endpoint)
              .toList();

      assertThat(list.selectHosts(groupId)).isEqualTo(expected.stream().limit(3).toList());
      assertThat(list.selectHostIds(groupId))
          .isEqualTo(expected.stream().limit(3).map(Endpoint::id).toList());
      assertThat(list.selectSuccessors(groupId))
          .isEqualTo(expected.stream().skip(3).limit(3).toList());
    }
  }

  @Test
  void equalDocumentsShareOneListAndItsPlacements() {
    HostList list = createList(1, 9);
    GroupId groupId = new GroupId(Bytes.generateRandom(random, GroupId.LENGTH));

    HostList parsed = HostList.parse(list.toByteString());

    assertThat(parsed).isSameAs(list);
    assertThat(parsed.selectHosts(groupId)).isSameAs(list.selectHosts(groupId));
  }

  @Test
  void otherBodyUnderTheSignatureOfAVerifiedListIsRefused() {
    HostList list = createList(1, 3);
    SignedHostList altered =
        list.toDocument().toBuilder().setBody(createList(2, 3).toDocument().getBody()).build();

    assertThatThrownBy(() -> HostList.parse(altered.toByteString()))
        .hasMessageContaining("not signed by its operator");
    assertThat(HostList.parse(list.toByteString()).getVersion()).isEqualTo(1);
  }

  private HostList createList(long version, int hostCount) {
    return ControlGroup.createHostList(
        operator,
        version,
        Stream.generate(() -> Identity.generate(random)).limit(hostCount).toList());
  }

  private static ByteString computeScore(GroupId groupId, FleetHost host) {
    return Hashes.computeHash(
        "dundb/host-rank", groupId.bytes(), ByteString.copyFromUtf8(host.stableId()));
  }
}
