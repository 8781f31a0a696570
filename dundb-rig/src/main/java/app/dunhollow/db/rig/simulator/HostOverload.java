package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.server.host.LoadSignals;
import app.dunhollow.db.transport.session.HandshakeAdmission;
import app.dunhollow.db.transport.wire.DialPurpose;
import org.jspecify.annotations.Nullable;

/**
 * The load of other groups on a {@link SimulatedHost}. The production controller then delays the
 * messages of devices, and this class refuses the handshakes that such load would displace.
 */
final class HostOverload {
  private static final long QUEUE_DELAY_MILLIS = 1_000;
  private static final int REFUSED_PERCENT = 70;

  /** Within a round of the dialer, so that a heal has its whole budget. */
  private static final int MAX_RETRY_AFTER_MILLIS = 1_000;

  private final World world;
  private final SimulatedHost host;
  private @Nullable Choices choices;
  private long endMillis;

  HostOverload(World world, SimulatedHost host) {
    this.world = world;
    this.host = host;
  }

  void start(Choices newChoices) {
    choices = newChoices;
    endMillis = world.scheduler.getMonotonicMillis() + newChoices.drawInt(1_000, 20_000);
    world.trace.logEvent(host + " is overloaded until " + endMillis);
  }

  void stop() {
    endMillis = 0;
  }

  LoadSignals getSignals() {
    return new LoadSignals(() -> isActive() ? QUEUE_DELAY_MILLIS : 0, () -> 0, 1);
  }

  HandshakeAdmission wrapAdmission(HandshakeAdmission admission) {
    return (purpose, start, refuse) -> {
      if (!isActive()
          || purpose == DialPurpose.DIAL_PURPOSE_FLEET
          || !requireNonNull(choices).drawPercent(REFUSED_PERCENT)) {
        return admission.submitHandshake(purpose, start, refuse);
      }
      world.trace.countState(RareState.HANDSHAKE_REFUSED);
      refuse.refuse(choices.drawInt(1, MAX_RETRY_AFTER_MILLIS), choices.drawPercent(20));
      return true;
    };
  }

  private boolean isActive() {
    return world.scheduler.getMonotonicMillis() < endMillis;
  }
}
