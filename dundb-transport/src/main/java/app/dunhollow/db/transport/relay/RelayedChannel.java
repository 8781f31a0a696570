package app.dunhollow.db.transport.relay;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.transport.packet.PacketChannel;
import com.google.protobuf.ByteString;

/** A channel of two legs: from this machine to a relay, and from there to another machine. */
interface RelayedChannel extends PacketChannel {
  PacketChannel getLocalLeg();

  ByteString getRemoteRoute();

  boolean isRemoteLegReliable();

  @Override
  default void sendPacket(byte[] packet) {
    getLocalLeg().sendPacket(RelayPackets.wrapPacket(getRemoteRoute(), packet));
  }

  @Override
  default boolean isReliable() {
    return isRemoteLegReliable() && getLocalLeg().isReliable();
  }

  @Override
  default boolean hasSlowStart() {
    return getLocalLeg().hasSlowStart();
  }

  @Override
  default boolean usesWebSocket() {
    return getLocalLeg().usesWebSocket();
  }

  @Override
  default int getCost() {
    return RELAY_COST + getLocalLeg().getCost() + (isRemoteLegReliable() ? 1 : 0);
  }

  @Override
  default Object getRemoteHost() {
    return getLocalLeg().getRemoteHost();
  }

  @Override
  default long getQueueMicros() {
    return getLocalLeg().getQueueMicros();
  }

  @Override
  default String getName() {
    return Bytes.encodeText(getRemoteRoute()) + " through " + getLocalLeg().getName();
  }

  @Override
  default boolean isWritable(Runnable onWritable) {
    return getLocalLeg().isWritable(onWritable);
  }
}
