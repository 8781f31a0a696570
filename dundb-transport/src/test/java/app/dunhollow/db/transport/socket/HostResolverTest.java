package app.dunhollow.db.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.runtime.VirtualScheduler;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostResolverTest {
  private static final InetAddress ADDRESS = InetAddress.getLoopbackAddress();

  /** Like the JVM's cache of failures, but without an expiry. */
  private final Set<String> failedNames = ConcurrentHashMap.newKeySet();

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final HostResolver resolver = createResolver(Runnable::run);
  private boolean serverReachable = true;
  private int lookupCount;

  @Test
  void failureDoesNotOutlastTheOutage() {
    serverReachable = false;
    for (int attempt = 0; attempt < 5; attempt++) {
      lookupCount = 0;
      CompletableFuture<List<InetAddress>> result = resolver.resolveHost("host.example");
      scheduler.advanceTime(5_000);
      assertThatThrownBy(() -> result.getNow(null))
          .hasRootCauseMessage("Cannot resolve the host host.example");
    }
    assertThat(lookupCount).as("lookups per attempt during a long outage").isEqualTo(2);
    serverReachable = true;

    assertThat(resolver.resolveHost("host.example").getNow(null)).containsExactly(ADDRESS);
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 700, 2_500})
  void lookupSucceedsShortlyAfterAnOutage(int outageMillis) {
    serverReachable = false;
    CompletableFuture<List<InetAddress>> result = resolver.resolveHost("host.example");
    scheduler.advanceTime(outageMillis);
    serverReachable = true;

    scheduler.advanceTime(outageMillis / 4);

    assertThat(result.getNow(null)).containsExactly(ADDRESS);
  }

  @Test
  void lastKnownAddressesAreUsedDuringAnOutage() {
    resolver.resolveHost("host.example").join();
    serverReachable = false;

    assertThat(resolver.resolveHost("host.example").join()).containsExactly(ADDRESS);
  }

  @Test
  void lostQueryIsRepeatedBeforeItsTimeout() {
    // A lookup that starts during the outage never returns.
    HostResolver lossy =
        createResolver(
            lookup -> {
              if (serverReachable) {
                lookup.run();
              }
            });
    serverReachable = false;
    List<CompletableFuture<List<InetAddress>>> attempts =
        List.of(lossy.resolveHost("host.example"), lossy.resolveHost("host.example"));
    scheduler.advanceTime(300);
    serverReachable = true;

    scheduler.advanceTime(100);

    attempts.forEach(attempt -> assertThat(attempt.getNow(null)).containsExactly(ADDRESS));
  }

  private HostResolver createResolver(Executor executor) {
    return new HostResolver(
        executor, (task, delayMillis) -> scheduler.schedule(delayMillis, task), this::lookUpHost);
  }

  private InetAddress[] lookUpHost(String host) throws UnknownHostException {
    lookupCount++;
    if (!serverReachable) {
      failedNames.add(host);
    }
    if (failedNames.contains(host) || !host.equalsIgnoreCase("host.example")) {
      throw new UnknownHostException(host);
    }
    return new InetAddress[] {ADDRESS};
  }
}
