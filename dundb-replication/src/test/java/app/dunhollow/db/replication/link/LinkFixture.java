package app.dunhollow.db.replication.link;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.VirtualNetwork;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Random;
import java.util.function.BooleanSupplier;

/** A client and a server, 900 ms apart in virtual time. */
abstract class LinkFixture {
  static final int MEBIBYTE = 1024 * 1024;

  final VirtualScheduler scheduler = new VirtualScheduler();
  final Random random = new Random(1);
  final Environment environment = new Environment(scheduler, random, scheduler);
  final VirtualNetwork network = new VirtualNetwork(scheduler, random);
  final LinkMachine client = addMachine("client:1");
  final LinkMachine server = addMachine("server:1");

  LinkFixture() {
    network.setDefaultDelayMillis(900);
  }

  final LinkMachine addMachine(String... addresses) {
    return addMachine(new MachineId(generateBytes(MachineId.LENGTH)), addresses);
  }

  final LinkMachine addMachine(MachineId id, String... addresses) {
    return new LinkMachine(
        network.attach(id, Arrays.stream(addresses).map(Address::parse).toList()), environment);
  }

  final ByteString generateBytes(int byteCount) {
    return Bytes.generateRandom(random, byteCount);
  }

  final RecordingListener connectClient() {
    RecordingListener opened = client.openStream(server);
    scheduler.advanceTime(8_000);
    assertThat(opened.connected).isTrue();
    return opened;
  }

  final void assertWithin(long timeoutMillis, BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, timeoutMillis))
        .as("condition holds within %d ms", timeoutMillis)
        .isTrue();
  }
}
