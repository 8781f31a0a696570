package app.dunhollow.db.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.transport.packet.PacketChannel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class FirewallTest extends SlowLinkFixture {
  @ParameterizedTest
  @ValueSource(ints = {50, 900})
  void openerThatClosesSuspectedStreamsPassesAFilterOfEachUdpFlow(int delayMillis) {
    virtualNetwork.setDefaultDelayMillis(delayMillis);
    RecordedStream opened = connectClient();
    Map<PacketChannel, Integer> packetCounts = new HashMap<>();
    server.packets.firewall =
        channel -> channel.isReliable() || packetCounts.merge(channel, 1, Integer::sum) == 1;

    int dialCount = 0;
    for (; dialCount < 10; dialCount++) {
      RecordedStream present = opened;
      if (!scheduler.runUntil(() -> present.suspected, 20_000)) {
        break;
      }
      opened.stream.close();
      opened = client.open(server);
    }

    assertThat(dialCount).isLessThanOrEqualTo(1);
    assertThat(opened.isAnswered()).isTrue();
    assertThat(opened.closeReason).isNull();
  }

  @ParameterizedTest
  @EnumSource(names = {"NORMAL", "LOW"})
  void dialTriesTcpPromptlyWhereUdpOnceWorked(DialPriority priority) {
    connectClient().stream.close();
    scheduler.advanceTime(20_000);
    getLink(client, server).blockDatagramsAfter(0);

    RecordedStream opened = client.open(server.transport.getEndpoint(), priority, () -> REPLY);

    waitUntil(opened::isAnswered, 300 + 2 * ROUND_TRIP_MILLIS);
  }

  @Test
  void responderLeavesASilentConnectionWhileThePingsUseAnother() {
    virtualNetwork.blockDatagrams();
    serve(generateBytes(MEBIBYTE));
    List<PacketChannel> channels = new ArrayList<>();
    client.packets.firewall = channels::add;
    RecordedStream opened = request(client);
    waitUntil(() -> opened.receivedBytes == MEBIBYTE, 60_000);
    PacketChannel pingChannel = channels.get(0);
    List<PacketChannel> silentChannels = new ArrayList<>();
    client.packets.firewall =
        channel -> {
          if (silentChannels.isEmpty() && !channel.equals(pingChannel)) {
            silentChannels.add(channel);
          }
          return !silentChannels.contains(channel);
        };
    // The acknowledgement of this message moves the responder to its next connection.
    opened.stream.sendMessage(REPLY);
    waitUntil(() -> !silentChannels.isEmpty(), 2 * ROUND_TRIP_MILLIS);
    opened.messages.clear();

    getAccepted().stream.sendMessage(REPLY);

    waitUntil(opened::isAnswered, 2 * ROUND_TRIP_MILLIS);
  }
}
