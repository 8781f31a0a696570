package app.dunhollow.db.rig.fleetbench.device;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.transport.noise.NoiseHandshaker;
import app.dunhollow.db.transport.noise.TicketStore;
import app.dunhollow.db.transport.path.DialPolicy;
import app.dunhollow.db.transport.session.SessionNetwork;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A device with a real key, whose groups share a production {@link SessionNetwork} while any of
 * them is online. So its handshakes, padding, pings and retransmissions are those of an app.
 */
final class LoadDevice {
  final ShardContext context;
  final Identity key;
  final List<LoadMember> members = new ArrayList<>(1);
  final boolean ignoresBackoff;

  private final int number;
  private final boolean supportsDatagrams;
  private @Nullable NoiseHandshaker handshaker;
  private @Nullable SessionNetwork network;
  private int onlineMemberCount;
  private long instance;

  LoadDevice(ShardContext context, Identity key) {
    this.context = context;
    this.key = key;
    number = context.allocateDeviceNumber();
    supportsDatagrams = !context.drawPercent(context.options.tcpPercent);
    ignoresBackoff = context.drawPercent(context.options.noBackoffPercent);
  }

  /**
   * Starts all groups. {@code onCaughtUp} runs once each has received all that its host had.
   *
   * @param operation is marked if a host refuses the device
   */
  void connect(OperationLog.@Nullable Operation operation, Runnable onCaughtUp) {
    int[] pendingCount = {members.size()};
    for (LoadMember member : members) {
      member.start(
          operation,
          () -> {
            if (--pendingCount[0] == 0) {
              onCaughtUp.run();
            }
          });
    }
  }

  void disconnect() {
    members.forEach(LoadMember::stop);
  }

  boolean hasUnreplicatedEntries() {
    for (LoadMember member : members) {
      if (member.log.hasUnreplicatedEntries()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the random number of this start of the app. */
  long getInstance() {
    return instance;
  }

  SessionNetwork getNetwork() {
    return requireNonNull(network);
  }

  void acquireNetwork() {
    if (onlineMemberCount++ == 0) {
      if (handshaker == null) {
        handshaker = new NoiseHandshaker(key, context.random);
        handshaker.useTickets(new TicketStore(context.environment.clock(), List.of(), () -> {}));
      }
      instance = context.random.nextLong();
      network =
          new SessionNetwork(
              handshaker,
              context.sockets.createNetwork(number, supportsDatagrams),
              new DialPolicy(context.environment),
              context.handshakes);
    }
  }

  void releaseNetwork() {
    if (--onlineMemberCount == 0) {
      getNetwork().close();
      network = null;
    }
  }
}
