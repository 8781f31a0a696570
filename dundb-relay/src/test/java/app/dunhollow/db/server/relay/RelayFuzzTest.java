package app.dunhollow.db.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.transport.packet.Protocol;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.relay.RelayPackets;
import app.dunhollow.db.transport.wire.Register;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;

/** A Jazzer target for the packets that reach a relay. */
public class RelayFuzzTest {
  private static final Identity OWNER = Identity.generate(new Random(1));

  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    VirtualRelay relay = new VirtualRelay();
    VirtualRelay.Client machine = relay.new Client(Protocol.STREAM);
    VirtualRelay.Client sender = relay.new Client(Protocol.STREAM);
    VirtualRelay.Client forged = relay.new Client(Protocol.DATAGRAM);
    machine.register(OWNER, 1);
    sender.register(OWNER, 3);
    List<VirtualRelay.Client> clients = List.of(sender, forged, relay.new Client(Protocol.STREAM));
    List<ByteString> prefixes =
        List.of(
            ByteString.EMPTY,
            Requests.createRequest().build().toByteString(),
            Requests.createRequest()
                .setRegister(
                    Register.newBuilder()
                        .setMachineId(OWNER.getId().bytes())
                        .setTicket(forged.requestTicket()))
                .build()
                .toByteString(),
            Bytes.wrap(
                RelayPackets.wrapPacket(
                    RelayPackets.createRoute(
                        OWNER.getId(), VirtualRelay.ADDRESS.uri(), RelayPackets.ANY_INSTANCE),
                    new byte[0])));
    ByteBuffer buffer = ByteBuffer.wrap(input);
    while (buffer.remaining() >= 2) {
      int mode = Byte.toUnsignedInt(buffer.get());
      byte[] bytes = new byte[Math.min(Byte.toUnsignedInt(buffer.get()) % 256, buffer.remaining())];
      buffer.get(bytes);
      clients
          .get(mode % 3)
          .sendToRelay(prefixes.get(mode % 4).concat(Bytes.wrap(bytes)).toByteArray());
    }
    machine.sendToRelay(RelayPackets.createKeepalive());
    assertThat(machine.readResponse().hasRegistered()).isTrue();
    assertThat(forged.receivedBytes).isLessThanOrEqualTo(3 * forged.sentBytes);
    assertThat(relay.readGauge("registrations")).isLessThanOrEqualTo(2);
    relay.scheduler.advanceTime(RelayPackets.IDLE_TIMEOUT_MILLIS + 1);
    assertThat(relay.readGauge("registrations") + relay.readGauge("streams")).isZero();
  }

  @Property(seed = "1", tries = 200)
  void retainsNothingAfterArbitraryInput(@ForAll @Size(max = 1_000) byte[] input) throws Exception {
    fuzzerTestOneInput(input);
  }
}
