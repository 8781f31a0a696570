package app.dunhollow.db.replication.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.fleet.wire.HostListBody;
import app.dunhollow.db.replication.fleet.wire.SignedHostList;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.Membership;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ZonedHostListTest {
  private final Random random = new Random(1);
  private final Identity operator = Identity.generate(random);

  /** Each letter is one host's zone. */
  @ParameterizedTest
  @ValueSource(
      strings = {"abc", "abcabcabc", "aaaabbc", "abcdabcde", "aaaaaaaaaabbbbbbbbbbcccccccccc"})
  void ownersAreTheBestHostsOfThreeZonesByEveryList(String zones) {
    HostList list = createList(5, zones);
    for (int index = 0; index < 200; index++) {
      GroupId groupId = createGroupId();
      List<FleetHost> ranked = new ArrayList<>(list.getHosts());
      ranked.sort(
          Comparator.comparing(
              host ->
                  Hashes.computeHash(
                      "dundb/host-rank", groupId.bytes(), ByteString.copyFromUtf8(host.stableId())),
              Bytes.ORDER));
      List<Endpoint> owners = selectBestOfThreeZones(ranked);
      ranked.removeIf(host -> owners.contains(host.endpoint()));

      HostList recorded = list.getRecordedList(groupId);
      recorded.verify();

      assertThat(list.selectHosts(groupId)).isEqualTo(owners);
      assertThat(recorded.getVersion()).isEqualTo(5);
      assertThat(recorded.getHosts()).map(FleetHost::endpoint).hasSameElementsAs(owners);
      assertThat(recorded.selectHosts(groupId)).isEqualTo(owners);
      assertThat(recorded.selectSuccessors(groupId)).isEqualTo(selectBestOfThreeZones(ranked));
    }
  }

  @Test
  void addedHostTakesGroupsOnlyFromItsOwnZone() {
    HostList larger = createList(2, "abcabca");
    HostList smaller = HostList.create(operator, 1, larger.getHosts().subList(0, 6), List.of());
    int movedCount = 0;
    for (int index = 0; index < 900; index++) {
      GroupId groupId = createGroupId();
      List<Endpoint> leaving = new ArrayList<>(smaller.selectHosts(groupId));
      leaving.removeAll(larger.selectHosts(groupId));
      assertThat(leaving).allMatch(host -> smaller.findHost(host.id()).zone().equals("a"));
      movedCount += leaving.size();
    }

    assertThat(movedCount).isBetween(250, 350);
  }

  @Test
  void recordIgnoresTheZonesOfItsListUntilAHostRecordsTheOwners() {
    HostList list = createList(1, "aaabbbccc");
    HostList fallback = HostList.fromTrustedDocument(list.toDocument());
    fallback.verify();
    HostList unzoned =
        HostList.create(
            operator,
            1,
            list.getHosts().stream()
                .map(host -> new FleetHost(host.stableId(), host.endpoint()))
                .toList(),
            List.of());
    FleetCredential previousRelease = FleetCredential.create(operator, fallback, 1000, random);
    int recordCount = 0;
    for (int index = 0; index < 30; index++) {
      Identity founder = Identity.generate(random);
      Founding founding = Founding.create(founder, List.of(), previousRelease, random);
      Membership membership = new Membership(Founding.parse(founding.toByteString()));
      GroupId groupId = founding.getGroupId();
      assertThat(membership.getHosts()).isEqualTo(unzoned.selectHosts(groupId));

      ByteString record = membership.createHostListRecord(list);
      if (record != null) {
        MachineId author = list.selectHostIds(groupId).get(2);
        assertThat(membership.acceptsRecord(author, record)).isTrue();
        membership.addRecord(Bytes.generateRandom(random, 32), author, record);
        recordCount++;
      }

      assertThat(membership.getHosts()).isEqualTo(list.selectHosts(groupId));
    }
    assertThat(recordCount).isGreaterThan(10);
  }

  @Test
  void founderWithAStoredCredentialNamesTheOwnersAtOnce() {
    HostList list = createList(1, "aaabbbccc");
    FleetCredential credential =
        FleetCredential.parse(FleetCredential.create(operator, list, 1000, random).encode());
    for (int index = 0; index < 10; index++) {
      Founding founding = Founding.create(Identity.generate(random), List.of(), credential, random);
      Membership membership = new Membership(Founding.parse(founding.toByteString()));

      assertThat(membership.getHosts()).isEqualTo(list.selectHosts(founding.getGroupId()));
      assertThat(membership.createHostListRecord(list)).isNull();
    }
  }

  @Test
  void noPartOfAZonedListPassesForAFleetsOwnList() throws Exception {
    HostList list = createList(2, "abcabc");
    SignedHostList zoned = SignedHostList.parseFrom(list.toDocument().getZonedList());

    for (SignedHostList part :
        List.of(
            list.getRecordedList(createGroupId()).toDocument(),
            list.toDocument().toBuilder().clearZonedList().build(),
            zoned,
            zoned.toBuilder().setFormatVersion(1).build())) {
      assertThatThrownBy(() -> HostList.parse(part.toByteString()))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void onlyTheSignedContentOfADocumentCounts() throws Exception {
    HostList list = createList(2, "abcabc");
    SignedHostList zoned = SignedHostList.parseFrom(list.toDocument().getZonedList());
    HostListBody.Builder body = HostListBody.parseFrom(zoned.getBody()).toBuilder();
    body.setHosts(0, body.getHosts(0).toBuilder().setZone("b"));
    SignedHostList otherZone =
        list.toDocument().toBuilder()
            .setZonedList(
                zoned.toBuilder().setBody(body.build().toByteString()).build().toByteString())
            .build();
    SignedHostList otherFallback = list.toDocument().toBuilder().clearBody().build();

    assertThatThrownBy(() -> HostList.parse(otherZone.toByteString()))
        .hasMessageContaining("not signed");
    assertThat(HostList.parse(otherFallback.toByteString()).toDocument())
        .isEqualTo(list.toDocument());
  }

  @ParameterizedTest
  @CsvSource({
    "aabb, in 2 zones",
    "abc?, host-3 has no zone",
    "abc/, letters",
    "aaaaaaaaaaabbbbbbbbbbcccccccccc, more than 1000 triples"
  })
  void invalidZonesAreRefused(String zones, String expectedMessage) {
    assertThatThrownBy(() -> createList(1, zones))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static List<Endpoint> selectBestOfThreeZones(List<FleetHost> ranked) {
    Set<String> zones = new HashSet<>();
    return ranked.stream()
        .filter(host -> zones.add(host.zone()))
        .limit(3)
        .map(FleetHost::endpoint)
        .toList();
  }

  private GroupId createGroupId() {
    return new GroupId(Bytes.generateRandom(random, GroupId.LENGTH));
  }

  private HostList createList(long version, String zones) {
    List<FleetHost> hosts = new ArrayList<>();
    for (String zone : zones.split("", zones.length())) {
      Endpoint endpoint =
          new Endpoint(
              Identity.generate(random).getId(),
              List.of(Address.parse("machine-" + hosts.size() + ":1")));
      hosts.add(new FleetHost("host-" + hosts.size(), endpoint, zone.replace("?", "")));
    }
    return HostList.create(operator, version, hosts, List.of());
  }
}
