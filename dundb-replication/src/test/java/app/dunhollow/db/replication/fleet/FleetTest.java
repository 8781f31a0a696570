package app.dunhollow.db.replication.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.fleet.wire.GroupAuthorization;
import app.dunhollow.db.replication.fleet.wire.HostingDocument;
import app.dunhollow.db.replication.membership.ControlGroup;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.Membership;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FleetTest {
  private final ControlGroup group = new ControlGroup(1);
  private final Random random = group.random;
  private final MachineId operator = group.operator.getId();
  private final List<Identity> hostKeys =
      Stream.generate(() -> Identity.generate(random)).limit(10).toList();

  @Test
  void addedHostTakesItsShareAndMovesNothingElse() {
    HostList before = ControlGroup.createHostList(group.operator, 1, hostKeys.subList(0, 9));
    HostList after = ControlGroup.createHostList(group.operator, 2, hostKeys);
    int movedCount = 0;
    for (int index = 0; index < 1_000; index++) {
      GroupId groupId = new GroupId(Bytes.generateRandom(random, GroupId.LENGTH));
      List<Endpoint> hosts = new ArrayList<>(after.selectHosts(groupId));
      movedCount += hosts.removeIf(host -> host.id().equals(hostKeys.get(9).getId())) ? 1 : 0;
      assertThat(before.selectHosts(groupId)).hasSize(3).containsSequence(hosts);
    }
    assertThat(movedCount).isBetween(250, 350);
  }

  @Test
  void newHostRecordsANewerListOfTheSameOperatorOnly() {
    Membership membership = group.founder.membership;
    HostList newer = ControlGroup.createHostList(group.operator, 2, hostKeys.subList(0, 3));
    ByteString record = membership.createHostListRecord(newer);

    assertThat(membership.acceptsRecord(hostKeys.get(0).getId(), record)).isTrue();
    assertThat(membership.acceptsRecord(hostKeys.get(3).getId(), record)).isFalse();
    group.founder.appendRecord(record);
    assertThat(membership.getHosts()).isEqualTo(newer.selectHosts(group.founding.getGroupId()));
    assertThat(membership.createHostListRecord(group.fleet.getHostList())).isNull();
    assertThat(
            membership.createHostListRecord(
                ControlGroup.createHostList(hostKeys.get(0), 3, hostKeys)))
        .isNull();
  }

  @Test
  void backendAuthorizationCoversOneGroupWithinTheIssuersQuota() {
    FleetCredential backend = FleetCredential.parse(group.fleet.encode());
    FleetCredential app =
        FleetCredential.forBackend(
            backend.getHostList(), groupId -> backend.authorizeGroup(groupId, 500));

    GroupHosting hosting = Founding.create(hostKeys.get(0), List.of(), app, random).getHosting();

    assertThat(hosting.isAuthorizedBy(operator)).isTrue();
    assertThat(hosting.getQuotaBytes()).isEqualTo(500);
    assertThat(
            new GroupHosting(group.founding.getGroupId(), hosting.toDocument())
                .isAuthorizedBy(operator))
        .isFalse();
    assertThat(new ControlGroup(2).founding.getHosting().isAuthorizedBy(operator)).isFalse();
    assertThatThrownBy(() -> backend.authorizeGroup(group.founding.getGroupId(), 1 << 21))
        .hasMessageContaining("expected 1 to 1048576");
  }

  @Test
  void raisedQuotaInvalidatesTheAuthorization() {
    HostingDocument.Builder document = group.founding.getHosting().toDocument().toBuilder();
    GroupAuthorization.Builder raised =
        document.getAuthorization().toBuilder().setQuotaBytes(1 << 30);
    raised.setCertificate(raised.getCertificate().toBuilder().setMaxQuotaBytes(1 << 30));

    assertThat(
            new GroupHosting(group.founding.getGroupId(), document.setAuthorization(raised).build())
                .isAuthorizedBy(operator))
        .isFalse();
  }

  @Test
  void everyChangedByteOfAFoundingRecordIsRefused() {
    ByteString bytes = group.founding.toByteString();
    for (int index = 0; index < bytes.size(); index++) {
      byte[] changed = bytes.toByteArray();
      changed[index] ^= 4;
      assertThatThrownBy(() -> Founding.parse(Bytes.wrap(changed)))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }
}
