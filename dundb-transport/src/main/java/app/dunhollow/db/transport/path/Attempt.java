package app.dunhollow.db.transport.path;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.Protocol;

/** A channel that a {@link ChannelSearch} has dialed. */
final class Attempt {
  final Address address;
  final Protocol protocol;
  final PacketChannel channel;
  final long startMicros;
  long refusedMicros = Long.MIN_VALUE;

  /** When this channel has been refused for so long that a new one replaces it. */
  long replacementMicros = Long.MAX_VALUE;

  long probedMicros;

  /** When the first probe left, which in a new process is long after the start. */
  long openedMicros = Long.MIN_VALUE;

  /** When the other machine last sent a packet that is no refusal. */
  long answeredMicros = Long.MIN_VALUE;

  /** Whether the latest probe asks only if the other machine is there. */
  boolean probesPresence;

  /** How long TCP took to connect; -1 until then, for UDP and through a proxy. */
  long connectMicros = -1;

  /** When a {@link HostSearch} closes this connection unless it has connected. */
  long connectDeadlineMicros = Long.MAX_VALUE;

  /** Whether this connection has shown that a host is there, and carries the next flight. */
  boolean awaitsFlight;

  boolean open;
  boolean answered;

  Attempt(Address address, Protocol protocol, PacketChannel channel, long startMicros) {
    this.address = address;
    this.protocol = protocol;
    this.channel = channel;
    this.startMicros = startMicros;
    probedMicros = startMicros;
  }

  long getConnectedMicros() {
    return startMicros + connectMicros;
  }
}
