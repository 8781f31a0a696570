package app.dunhollow.db.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class DescriptorBudgetTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void connectionsStayBelowTheOpenFileLimit() {
    long limit =
        ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
            .getMaxFileDescriptorCount();

    assertThat(DescriptorBudget.forThisProcess().limit()).isEqualTo(Math.min(limit, 1 << 18));
    assertThat(new DescriptorBudget(1_024).getConnectionCount()).isEqualTo(480);
  }
}
