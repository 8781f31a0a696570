package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.channel.OpeningMessage;
import app.dunhollow.db.replication.engine.ReplicaRouter;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.LogSummary;
import app.dunhollow.db.replication.proto.Route;
import app.dunhollow.db.replication.proto.SessionState;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.transport.session.SessionNetwork;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/** A peer that sends arbitrary sync messages to one machine of a {@link TestGroup}. */
public final class ModifiedPeer implements StreamListener {
  private static final long EFFECT_MILLIS = 200;

  public final List<SyncMessage> receivedMessages = new ArrayList<>();
  private final TestGroup group;
  private PeerStream stream;

  /** Opens a stream to {@code target} with the key {@code identity}. */
  public ModifiedPeer(TestGroup group, Identity identity, TestMachine target, SyncMessage opening) {
    this(group, identity, target, opening, OpeningMessage.PROTOCOL_VERSION);
  }

  /** Like the first constructor, but announces {@code protocolVersion}. */
  public ModifiedPeer(
      TestGroup group,
      Identity identity,
      TestMachine target,
      SyncMessage opening,
      int protocolVersion) {
    byte[] openingBytes = OpeningMessage.encode(group.groupId, opening).toByteArray();
    openingBytes[1] = (byte) protocolVersion;
    this.group = group;
    SessionNetwork network =
        group.network.attach(identity.getId(), List.of()).startProcess(identity, group.environment);
    network.acceptStreams(new ReplicaRouter(groupId -> null));
    stream =
        network.openStream(
            target.transport.getEndpoint(), () -> ByteString.copyFrom(openingBytes), this);
    group.scheduler.advanceTime(EFFECT_MILLIS);
  }

  /** Takes the key and address of {@code machine}, and accepts the first stream to it. */
  public ModifiedPeer(TestGroup group, TestMachine machine) {
    this.group = group;
    group
        .network
        .attach(machine.identity.getId(), machine.transport.getLocalAddresses())
        .startProcess(machine.identity, group.environment)
        .acceptStreams(
            (accepted, opening) -> {
              stream = stream == null ? accepted : stream;
              return this;
            });
  }

  /** Returns the opening of an active session by a peer that holds nothing. */
  public static SyncMessage createSessionOpening() {
    return SyncMessage.newBuilder()
        .setState(
            SessionState.newBuilder()
                .setRoute(Route.newBuilder().setNeeded(true).setActive(true))
                .setSummary(LogSummary.newBuilder().setComplete(true)))
        .build();
  }

  /** Sends {@code messages} 1 ms apart, so that each is committed, and waits for their effects. */
  public void sendMessages(List<ByteString> messages) {
    for (ByteString message : messages) {
      stream.sendMessage(message);
      group.scheduler.advanceTime(1);
    }
    group.scheduler.advanceTime(EFFECT_MILLIS);
  }

  /** Sends {@code message} and waits for its effects. */
  public void sendMessage(ByteString message) {
    stream.sendMessage(message);
    group.scheduler.advanceTime(EFFECT_MILLIS);
  }

  @Override
  public void onMessage(ByteString message) {
    receivedMessages.add(RefusedInputException.parseInput(SyncMessage.parser(), message));
    stream.releaseBytes(message.size());
  }

  @Override
  public void onConnected() {}

  @Override
  public void onDialFailed(String reason) {}

  @Override
  public void onWritable() {}

  @Override
  public void onClose(String reason) {}
}
