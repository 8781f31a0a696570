package app.dunhollow.db.transport;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.transport.noise.NoiseHandshaker;
import app.dunhollow.db.transport.noise.TicketStore;
import app.dunhollow.db.transport.virtual.VirtualNetwork;
import app.dunhollow.db.transport.virtual.VirtualTransport;
import app.dunhollow.db.transport.wire.Ticket;
import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TicketFileTest {
  private final Random random = new Random(1);
  private final Identity device = Identity.generate(random);
  private final Identity host = Identity.generate(random);

  @TempDir Path directory;

  @Test
  void ticketOutlivesTheProcessAndOpensOnlyWithItsKey() throws Exception {
    Path path = directory.resolve("tickets");
    Files.writeString(path, "damaged");
    VirtualScheduler scheduler = new VirtualScheduler();
    VirtualNetwork network = new VirtualNetwork(scheduler, random);
    Environment environment = new Environment(scheduler, random, scheduler);
    VirtualTransport hostMachine = network.attach(host.getId(), List.of(Address.parse("host:1")));
    NoiseHandshaker responder = new NoiseHandshaker(host, random);
    responder.issueTickets(scheduler);
    StreamListener listener = new IgnoringListener();
    hostMachine.startProcess(responder, environment).acceptStreams((stream, opening) -> listener);
    NoiseHandshaker initiator = new NoiseHandshaker(device, random);
    TicketStore store = new TicketFile(path, device, environment, scheduler).getStore();
    initiator.useTickets(store);

    network
        .attach(device.getId(), List.of())
        .startProcess(initiator, environment)
        .openStream(hostMachine.getEndpoint(), DialPriority.HIGH, () -> ByteString.EMPTY, listener);
    scheduler.advanceTime(2_000);

    List<Ticket> tickets = store.listTickets();
    assertThat(tickets).hasSize(1);
    assertThat(new TicketFile(path, device, environment, scheduler).getStore().listTickets())
        .isEqualTo(tickets);
    assertThat(new TicketFile(path, host, environment, scheduler).getStore().listTickets())
        .isEmpty();
    assertThat(Files.readAllBytes(path))
        .asHexString()
        .doesNotContainIgnoringCase(
            HexFormat.of().formatHex(tickets.get(0).getSecret().toByteArray()));
  }

  private static final class IgnoringListener implements StreamListener {
    @Override
    public void onConnected() {}

    @Override
    public void onDialFailed(String reason) {}

    @Override
    public void onWritable() {}

    @Override
    public void onMessage(ByteString message) {}

    @Override
    public void onClose(String reason) {}
  }
}
