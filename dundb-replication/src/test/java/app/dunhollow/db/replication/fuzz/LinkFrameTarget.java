package app.dunhollow.db.replication.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Connection;
import app.dunhollow.db.core.net.ConnectionListener;
import app.dunhollow.db.core.net.VirtualNetwork;
import app.dunhollow.db.core.net.VirtualTransport;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.replication.link.MultiplexedNetwork;
import app.dunhollow.db.replication.link.wire.LinkFrame;
import app.dunhollow.db.replication.link.wire.LinkSegment;
import app.dunhollow.db.replication.sync.Channel;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;

/** The frames of one accepted connection. The machine must release it when it goes silent. */
final class LinkFrameTarget implements FuzzTarget {
  private static final class SilentListener implements ConnectionListener {
    private boolean opened;

    @Override
    public void onOpen() {
      opened = true;
    }

    @Override
    public void onFrame(ByteString frame) {}

    @Override
    public void onWritable() {}

    @Override
    public void onClose(String reason) {}
  }

  @Override
  public List<List<ByteString>> createSeedInputs() {
    LinkSegment data =
        LinkSegment.newBuilder().setStreamId(7).setData(ByteString.copyFromUtf8("data")).build();
    return List.of(
        List.of(
            encodeFrame(data.toBuilder().setOpen(true).setEndOfMessage(true)),
            encodeFrame(data.toBuilder()),
            encodeFrame(
                data.toBuilder().setEndOfMessage(true).setCredit(1_000).setAuthorized(true))));
  }

  @Override
  public void processMessages(List<ByteString> messages) {
    VirtualScheduler scheduler = new VirtualScheduler();
    Random random = new Random(1);
    VirtualNetwork network = new VirtualNetwork(scheduler, random);
    Address address = Address.parse("server:1");
    VirtualTransport server = network.attach(generateId(random), List.of(address));
    new MultiplexedNetwork(server, new Environment(scheduler, random, scheduler))
        .acceptStreams(
            (stream, openingMessage) -> {
              if (openingMessage.size() % 2 == 0) {
                stream.markAuthorized();
              }
              stream.sendMessage(openingMessage);
              return Channel.createIgnoringListener();
            });
    SilentListener listener = new SilentListener();
    Connection connection =
        network
            .attach(generateId(random), List.of())
            .dial(server.getId(), address, () -> messages.get(0), listener);
    if (scheduler.runUntil(() -> listener.opened, 1_000)) {
      messages.subList(1, messages.size()).forEach(connection::sendFrame);
    }
    scheduler.advanceTime(100);
    assertThat(scheduler.runUntil(() -> server.getConnectionCount() == 0, 3_600_000)).isTrue();
  }

  private static MachineId generateId(Random random) {
    return new MachineId(Bytes.generateRandom(random, MachineId.LENGTH));
  }

  private static ByteString encodeFrame(LinkSegment.Builder segment) {
    return ByteString.fromHex("01")
        .concat(LinkFrame.newBuilder().addSegments(segment).build().toByteString());
  }
}
