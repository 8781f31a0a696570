package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.proto.PushQuery;
import app.dunhollow.db.replication.proto.PushRequest;
import app.dunhollow.db.replication.proto.PushResponse;
import app.dunhollow.db.replication.proto.PushSubscription;
import app.dunhollow.db.replication.proto.PushWake;
import app.dunhollow.db.replication.push.PushCall;
import app.dunhollow.db.server.host.VirtualFleet.VirtualHost;
import app.dunhollow.db.server.proto.GroupAccess;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Push through production hosts in virtual time. */
class PushTest extends PushFixture {
  @Test
  void commitFromTheHeadWakesAStoppedDeviceOnce() {
    stopDevice(phone);
    double loadCount = countEngineLoads();

    writeAndExpect(TOKEN);
    advanceTime(180_000);

    assertThat(tokens).isEmpty();
    assertThat(countEngineLoads()).isEqualTo(loadCount);
  }

  @Test
  void commitThroughTheEngineWakesAStoppedDevice() {
    stopDevice(phone);
    double loadCount = countEngineLoads();

    writer.writeText("x".repeat(2_000_000));
    writer.awaitReplicated();
    advanceTime(PUSH_TIMEOUT_MILLIS);

    assertThat(countEngineLoads()).isGreaterThan(loadCount);
    assertThat(tokens).containsExactly(TOKEN);
  }

  @Test
  void deviceThatLosesPowerIsWokenAlthoughItsSessionIsStillOpen() {
    phone.transport.powerOff();

    writeAndExpect(TOKEN);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 200, 900})
  void connectedDeviceIsNotWoken(int delayMillis) {
    phone.stop();
    fleet.network.setDefaultDelayMillis(delayMillis);
    phone.start();
    fleet.network.setDefaultDelayMillis(20);
    fleet.hosts.forEach(
        host -> fleet.network.setDelayMillis(phone.transport, host.transport, delayMillis));
    advanceTime(30_000);

    for (int index = 0; index < 40; index++) {
      writeText();
      advanceTime(index < 30 ? 130 : 3_700);
    }

    assertThat(phone.texts).isEqualTo(writer.texts);
    assertThat(tokens).isEmpty();
  }

  @Test
  void deviceThatIsConnectedToAnotherOwnerIsNotWoken() {
    fleet.network.cutLinks(phone.transport, owners.get(0).transport);
    advanceTime(40_000);

    writeAndExpect();

    assertThat(phone.texts).isEqualTo(writer.texts);
  }

  @Test
  void authorIsNotWokenByItsOwnCommit() {
    registerToken(writer, "author");
    writeText();
    writer.awaitReplicated();
    writer.stop();

    advanceTime(120_000);

    assertThat(tokens).isEmpty();
  }

  @Test
  void laterChangesWaitUntilAMinuteHasPassed() {
    stopDevice(phone);
    writeAndExpect(TOKEN);

    for (int index = 0; index < 58; index++) {
      writeAndExpect();
    }
    advanceTime(2_500);
    assertThat(tokens).containsExactly(TOKEN);

    advanceTime(180_000);
    assertThat(tokens).containsExactly(TOKEN);
  }

  @Test
  void syncEndsTheMinuteAndCancelsTheDeferredPush() {
    stopDevice(phone);
    writeAndExpect(TOKEN);
    writeAndExpect();

    syncPhone();
    writeAndExpect(TOKEN);
    writeAndExpect();
    syncPhone();

    advanceTime(180_000);
    assertThat(tokens).isEmpty();
  }

  @Test
  void groupsOnDifferentHostsShareTheMinuteOfAToken() {
    List<VirtualDevice> writers = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      VirtualDevice founder = VirtualDevice.found(fleet, fleet.credential, "first");
      founder.awaitReplicated();
      VirtualDevice member = founder.startJoiner().awaitWritable();
      registerToken(member, TOKEN);
      advanceTime(3_000);
      stopDevice(member);
      writers.add(founder);
    }
    assertThat(writers.stream().map(each -> fleet.listOwners(each.groupId).get(0)).distinct())
        .hasSizeGreaterThan(1);

    for (VirtualDevice each : writers) {
      each.writeText("second");
      advanceTime(PUSH_TIMEOUT_MILLIS);
      assertThat(tokens).containsExactly(TOKEN);
    }
  }

  /** Each host is the group's upstream, another owner or the token's host in one of the runs. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void oneHostPostsWhileAnotherHasJustStoppedAnswering(int hostIndex) {
    stopDevice(phone);
    fleet.hosts.get(hostIndex).setPaused(true);

    writeText();
    if (fleet.hosts.get(hostIndex) == owners.get(0)) {
      // The writer must first find another upstream.
      writer.awaitReplicated();
    }
    advanceTime(PUSH_TIMEOUT_MILLIS);
    assertThat(tokens).containsExactly(TOKEN);

    advanceTime(90_000);
    assertThat(tokens).containsExactly(TOKEN);
    tokens.clear();
    writeAndExpect(TOKEN);
  }

  /** For some of the tokens, the host that remembers the first push survives. */
  @ParameterizedTest
  @CsvSource({"a, false", "b, false", "c, false", "a, true", "b, true", "c, true"})
  void syncAtAHostThatThenFailsStillEndsTheMinute(String token, boolean restarts) {
    registerToken(phone, token);
    advanceTime(3_000);
    stopDevice(phone);
    writeAndExpect(token);
    syncPhone();
    advanceTime(5_000);

    owners.get(0).kill();
    if (restarts) {
      owners.get(0).start();
    }
    advanceTime(10_000);

    writeAndExpect(token);
    writeAndExpect();
  }

  @Test
  void returningHostPostsNothingForTheCommitsThatItMissed() {
    stopDevice(phone);
    owners.get(0).kill();
    advanceTime(10_000);
    writeAndExpect(TOKEN);

    owners.get(0).start();
    fleet.awaitSettled(List.of(writer));
    advanceTime(180_000);

    assertThat(tokens).isEmpty();
  }

  @Test
  void tokenReachesAllOwnersAndSurvivesTheirRestart() {
    stopDevice(phone);

    fleet.hosts.forEach(VirtualHost::kill);
    fleet.hosts.forEach(VirtualHost::start);
    advanceTime(20_000);

    owners.forEach(owner -> assertThat(readTokens(owner)).containsExactly(TOKEN));
    writeAndExpect(TOKEN);
  }

  @Test
  void ownerThatLostItsDiskGetsTheTokensFromTheOthers() {
    stopDevice(phone);
    owners.get(0).restartEmpty();
    fleet.awaitSettled(List.of(writer));
    writer.stop();
    writer.start();
    advanceTime(20_000);
    assertThat(readTokens(owners.get(0))).isEmpty();

    writeAndExpect(TOKEN);

    assertThat(readTokens(owners.get(0))).containsExactly(TOKEN);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "replacement"})
  void ownerThatMissedAChangeOfTheTokenDoesNotPostTheOldOne(String token) {
    owners.get(0).kill();
    registerToken(phone, token).close();
    stopDevice(phone);
    owners.get(0).start();
    writer.stop();
    advanceTime(20_000);
    writer.start();
    advanceTime(20_000);

    writeAndExpect(token.isEmpty() ? new String[0] : new String[] {token});

    assertThat(readTokens(owners.get(0))).containsExactly(token);
  }

  @Test
  void deviceRetriesAnOwnerThatWasDown() {
    owners.get(2).kill();
    registerToken(phone, "replacement");
    advanceTime(30_000);

    owners.get(2).start();
    advanceTime(120_000);

    assertThat(readTokens(owners.get(2))).containsExactly("replacement");
  }

  @Test
  void restartedDeviceCallsNoHostUntilTheRefreshIsDue() {
    owners.forEach(owner -> owner.setWorkersPaused(true));
    CompletableFuture<Void> registered = resumeRegistrar(phone).whenRegistered();
    advanceTime(100);
    assertThat(registered).isDone();

    phone.clock.offsetMillis += TimeUnit.DAYS.toMillis(7);
    registered = resumeRegistrar(phone).whenRegistered();
    advanceTime(100);
    assertThat(registered).isNotDone();

    owners.forEach(owner -> owner.setWorkersPaused(false));
    fleet.waitUntil(registered::isDone);
  }

  @Test
  void removedDeviceIsNotWokenAndItsTokenIsErased() {
    stopDevice(phone);
    writeAndExpect(TOKEN);
    // This change leaves a deferred push.
    writeAndExpect();

    writer.removeDevice(phone);
    writeAndExpect();
    advanceTime(180_000);

    assertThat(tokens).isEmpty();
    owners.forEach(owner -> assertThat(readTokens(owner)).isEmpty());
  }

  @Test
  void deletionOfTheGroupErasesItsTokens() {
    stopDevice(phone);

    writer.deleteGroup();
    advanceTime(180_000);

    assertThat(tokens).isEmpty();
    owners.forEach(owner -> assertThat(readTokens(owner)).isEmpty());
  }

  @Test
  void blockedGroupStoresNoTokenAndWakesNobody() {
    stopDevice(phone);
    writeAndExpect(TOKEN);
    writeAndExpect();

    assertThat(
            new VirtualOperator(fleet)
                .setAccess(writer.groupId, GroupAccess.GROUP_ACCESS_BLOCKED)
                .complete())
        .isTrue();
    advanceTime(180_000);

    assertThat(tokens).isEmpty();
    assertThat(callOwner(writer.replica.getMachine(), createRegistration("other")).getStoredList())
        .containsExactly(false);
  }

  @Test
  void hostStoresNothingForAStrangerOrAnUnknownGroup() {
    Identity key = Identity.generate(fleet.random);
    Machine stranger = fleet.createMachine(key, fleet.network.attach(key.getId(), List.of()));
    PushRequest request =
        createRegistration("stranger").toBuilder().addGroupIds(key.getId().bytes()).build();

    assertThat(callOwner(stranger, request).getStoredList()).containsExactly(false, false);

    assertThat(readTokens(owners.get(0))).containsExactly(TOKEN);
    assertThat(owners.get(0).storage.findDigest(new GroupId(key.getId().bytes()))).isNull();
  }

  @Test
  void hostRefusesRequestsBeyondTheLimitsAndThoseThatOnlyAHostMaySend() {
    PushRequest.Builder manyGroups = createRegistration("other").toBuilder();
    IntStream.range(0, PushCall.MAX_GROUP_COUNT)
        .forEach(index -> manyGroups.addGroupIds(writer.groupId.bytes()));
    PushRequest.Builder wake = PushRequest.newBuilder();
    wake.addWakes(PushWake.newBuilder().setToken("other"));
    wake.addQueries(PushQuery.newBuilder().setGroupId(writer.groupId.bytes()));

    for (PushRequest request :
        List.of(
            createRegistration("x".repeat(PushCall.MAX_TOKEN_BYTES + 1)),
            manyGroups.build(),
            createRegistration("other").toBuilder()
                .setGroupIds(0, writer.groupId.bytes().substring(1))
                .build(),
            wake.build())) {
      assertThat(callOwner(phone.replica.getMachine(), request))
          .isEqualTo(PushResponse.getDefaultInstance());
    }

    advanceTime(PUSH_TIMEOUT_MILLIS);
    assertThat(tokens).isEmpty();
    assertThat(readTokens(owners.get(0))).containsExactly(TOKEN);
  }

  @Test
  void memberCannotSetTheTokenOfAnotherDevice() {
    PushRequest.Builder request = createRegistration("other").toBuilder();
    request.setSubscription(
        request.getSubscription().toBuilder().setDeviceId(phone.key.getId().bytes()));
    callOwner(writer.replica.getMachine(), request.build());
    stopDevice(phone);

    writeAndExpect(TOKEN);
  }

  @Test
  void upstreamPostsItselfIfNoOtherHostHasAPushUrl() {
    stopDevice(phone);
    for (VirtualHost host : fleet.hosts) {
      if (host != owners.get(0)) {
        host.kill();
        host.pushReceiver = null;
        host.start();
      }
    }
    advanceTime(20_000);

    writeAndExpect(TOKEN);
  }

  private PushRequest createRegistration(String token) {
    return PushRequest.newBuilder()
        .setSubscription(PushSubscription.newBuilder().setToken(token).setVersion(Long.MAX_VALUE))
        .addGroupIds(writer.groupId.bytes())
        .build();
  }

  private PushResponse callOwner(Machine caller, PushRequest request) {
    CompletableFuture<Optional<PushResponse>> response =
        PushCall.callHost(caller, owners.get(0).entry.endpoint(), request, 5_000);
    fleet.waitUntil(response::isDone);
    return response.join().orElseThrow();
  }

  private List<String> readTokens(VirtualHost host) {
    return new HostedSubscriptions(host.storage, null, null)
        .readSubscriptions(writer.groupId).stream().map(PushSubscription::getToken).toList();
  }

  private double countEngineLoads() {
    return fleet.hosts.stream()
        .mapToDouble(host -> host.meters.get("dundb.engine.loads").functionCounter().count())
        .sum();
  }
}
