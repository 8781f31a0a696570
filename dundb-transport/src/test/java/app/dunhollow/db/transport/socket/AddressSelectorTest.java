package app.dunhollow.db.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class AddressSelectorTest {
  @Test
  void concurrentDialsShareAnAddressAndRedialsMovePastAFailedOne() throws Exception {
    List<InetAddress> candidates =
        List.of(
            InetAddress.getByAddress(new byte[] {127, 0, 0, 1}),
            InetAddress.getByAddress(new byte[] {127, 0, 0, 2}));
    AddressSelector selector = new AddressSelector();
    long redialNanos = 2 * AddressSelector.GRACE_NANOS;

    assertThat(selector.selectAddress(candidates, 0)).isEqualTo(candidates.get(0));
    for (int round = 0; round < 4; round++) {
      assertThat(selector.selectAddress(candidates, round * redialNanos + 1))
          .isEqualTo(candidates.get(round % 2));
    }
    selector.recordSuccess(candidates.get(1));
    assertThat(selector.selectAddress(candidates, 4 * redialNanos)).isEqualTo(candidates.get(1));
  }
}
