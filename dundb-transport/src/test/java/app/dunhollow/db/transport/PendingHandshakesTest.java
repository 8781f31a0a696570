package app.dunhollow.db.transport;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.transport.PendingHandshakes.Target;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PendingHandshakesTest {
  private final PendingHandshakes handshakes = new PendingHandshakes();
  private final MachineId peer = Identity.generate(new Random(1)).getId();
  private final Target target = new Target(peer, Address.parse("first.invalid:1"));

  @Test
  void laterAttemptWaitsOnlyUntilTheEarlierOneIsOverdue() {
    assertThat(handshakes.beginHandshake(target, "first", 0, 1_800)).isZero();
    assertThat(handshakes.beginHandshake(target, "second", 1_000, 2_800)).isEqualTo(900);
    assertThat(handshakes.beginHandshake(target, "third", 2_000, 3_800)).isZero();
  }

  @Test
  void otherAddressesAndEndedHandshakesCauseNoWait() {
    handshakes.beginHandshake(target, "first", 0, 1_800);
    Target other = new Target(peer, Address.parse("second.invalid:1"));
    assertThat(handshakes.beginHandshake(other, "second", 0, 1_800)).isZero();

    handshakes.endHandshake(target, "first");
    assertThat(handshakes.beginHandshake(target, "third", 100, 1_900)).isZero();
  }
}
