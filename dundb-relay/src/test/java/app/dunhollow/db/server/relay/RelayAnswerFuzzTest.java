package app.dunhollow.db.server.relay;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.transport.relay.RelayPackets;
import app.dunhollow.db.transport.wire.Response;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.Size;

/** A Jazzer target for the packets that a relay sends to a registration and to a dialer. */
public class RelayAnswerFuzzTest {
  private static final Identity TARGET = Identity.generate(new Random(1));
  private static final Identity DIALER = Identity.generate(new Random(2));

  /** Both machines must work again once the relay does. */
  public static void fuzzerTestOneInput(byte[] input) {
    VirtualRelay relay = new VirtualRelay();
    VirtualRelay.Machine target = relay.new Machine(TARGET);
    VirtualRelay.Machine dialer = relay.new Machine(DIALER);
    target.registerAtRelay(VirtualRelay.ADDRESS);
    dialer.dial(target);
    relay.scheduler.advanceTime(1);
    ByteBuffer buffer = ByteBuffer.wrap(input);
    while (buffer.remaining() >= 2) {
      int mode = Byte.toUnsignedInt(buffer.get());
      byte[] bytes = new byte[Math.min(Byte.toUnsignedInt(buffer.get()) % 256, buffer.remaining())];
      buffer.get(bytes);
      List<Consumer<byte[]>> deliveries = (mode % 2 == 0 ? target : dialer).deliveries;
      deliveries.get(deliveries.size() - 1).accept(createPacket(mode, bytes));
      relay.scheduler.advanceTime(relay.scheduler.getMonotonicMillis() < 5_000 ? mode : 0);
    }
    relay.scheduler.advanceTime(10_000);
    RecordingStream outgoing = dialer.dial(target);
    outgoing.sendText("probe");
    relay.waitUntil(() -> target.accepted.stream().anyMatch(RecordingStream::hasMessage), 10_000);
  }

  @Property(seed = "1", tries = 100, shrinking = ShrinkingMode.OFF)
  void machinesRecoverFromArbitraryPackets(@ForAll @Size(max = 1_000) byte[] input)
      throws Exception {
    fuzzerTestOneInput(input);
  }

  private static byte[] createPacket(int mode, byte[] bytes) {
    return switch (mode % 5) {
      case 0 -> bytes;
      case 1 -> Response.newBuilder().setRegistered(Bytes.wrap(bytes)).build().toByteArray();
      case 2 -> Response.newBuilder().setRetryTicket(Bytes.wrap(bytes)).build().toByteArray();
      case 3 ->
          Response.newBuilder().setRefusal(Bytes.wrap(bytes).toStringUtf8()).build().toByteArray();
      default -> RelayPackets.wrapPacket(Bytes.wrap(new byte[RelayPackets.ROUTE_BYTES]), bytes);
    };
  }
}
