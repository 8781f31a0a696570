package app.dunhollow.db.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A dial whose name has resolved to another machine, which refuses every handshake. */
class StaleAddressTest extends SessionFixture {
  StaleAddressTest() {
    super(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusedDialResolvesTheNameAgain(boolean blocksDatagrams) {
    if (blocksDatagrams) {
      getLink(client, server).blockDatagramsAfter(0);
    }
    dialAnotherMachine();

    waitUntil(() -> !server.accepted.isEmpty(), 10_000);
  }

  @Test
  void networkChangeReplacesARefusedChannelAtOnce() {
    dialAnotherMachine();

    client.network.notifyNetworkChanged();

    waitUntil(() -> !server.accepted.isEmpty(), 200);
  }

  private void dialAnotherMachine() {
    TestPeer otherMachine = addPeer("server:1");
    client.packets.resolver = peer -> otherMachine.identity.getId();
    client.open(server);
    scheduler.advanceTime(60_500);
    assertThat(server.accepted).isEmpty();
    client.packets.resolver = peer -> peer;
  }
}
