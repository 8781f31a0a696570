package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.proto.PushState;
import app.dunhollow.db.replication.push.PushRegistrar;
import app.dunhollow.db.server.host.VirtualFleet.VirtualHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;

/** A group with a writer and a phone that has a token, on production hosts in virtual time. */
abstract class PushFixture {
  static final String TOKEN = "token";
  static final long PUSH_TIMEOUT_MILLIS = 1_000;

  final VirtualFleet fleet = new VirtualFleet(5);
  final List<String> tokens = new ArrayList<>();
  private final List<PushState> savedStates = new ArrayList<>();
  VirtualDevice writer;
  VirtualDevice phone;
  List<VirtualHost> owners;
  private int writeCount;

  @BeforeEach
  void joinGroup() {
    for (VirtualHost host : fleet.hosts) {
      host.kill();
      host.pushReceiver =
          posted -> {
            tokens.addAll(posted);
            return CompletableFuture.completedFuture(null);
          };
      host.start();
    }
    writer = VirtualDevice.found(fleet, fleet.credential, "first");
    writer.awaitReplicated();
    phone = writer.startJoiner().awaitWritable();
    owners = fleet.listOwners(writer.groupId);
    registerToken(phone, TOKEN);
    advanceTime(15_000);
  }

  PushRegistrar registerToken(VirtualDevice device, String token) {
    PushRegistrar registrar =
        device == phone && !savedStates.isEmpty()
            ? resumeRegistrar(device)
            : createRegistrar(device, PushState.getDefaultInstance());
    registrar.setToken(token);
    fleet.waitUntil(registrar.whenRegistered()::isDone);
    return registrar;
  }

  PushRegistrar resumeRegistrar(VirtualDevice device) {
    return createRegistrar(device, savedStates.get(savedStates.size() - 1));
  }

  private PushRegistrar createRegistrar(VirtualDevice device, PushState state) {
    Machine machine = device.replica.getMachine();
    PushRegistrar registrar =
        new PushRegistrar(machine.environment(), state, Set.of(device.groupId), savedStates::add);
    List<Endpoint> hosts = device.replica.getMembership().getHosts();
    registrar.setGroup(device.groupId, machine, hosts);
    return registrar;
  }

  void writeText() {
    writer.writeText("text " + writeCount++);
  }

  /** Writes, and takes exactly {@code expectedTokens} from the receiver within a second. */
  void writeAndExpect(String... expectedTokens) {
    assertThat(tokens).as("Posts before the write").isEmpty();
    writeText();
    advanceTime(PUSH_TIMEOUT_MILLIS);
    assertThat(tokens).containsExactly(expectedTokens);
    tokens.clear();
  }

  void syncPhone() {
    phone.start();
    fleet.waitUntil(() -> phone.texts.equals(writer.texts));
    stopDevice(phone);
  }

  void stopDevice(VirtualDevice device) {
    device.stop();
    advanceTime(200);
  }

  void advanceTime(long millis) {
    fleet.scheduler.advanceTime(millis);
  }
}
