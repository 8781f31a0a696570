package app.dunhollow.db.server.push;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.SerialExecutor;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.replication.proto.PushWake;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The batches, retries and limits of the requests to the push URL, in virtual time. */
class PushOutboxTest {
  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final MeterRegistry meters = new SimpleMeterRegistry();
  private final List<List<String>> requests = new ArrayList<>();
  private Function<List<String>, CompletableFuture<Void>> responder =
      tokens -> CompletableFuture.completedFuture(null);
  private final PushOutbox outbox =
      new PushOutbox(
          scheduler,
          new SerialExecutor(scheduler),
          tokens -> {
            requests.add(tokens);
            return responder.apply(tokens);
          });

  @BeforeEach
  void bindMeters() {
    outbox.bindTo(meters);
  }

  @Test
  void tokensShareRequestsOfBoundedSize() {
    IntStream.range(0, 1_200).forEach(index -> offerToken("token " + index % 1_100));
    scheduler.advanceTime(PushOutbox.BATCH_DELAY_MILLIS + 1);

    assertThat(requests).map(List::size).containsExactly(500, 500, 100);
    assertThat(countTokens("posted")).isEqualTo(1_100);
  }

  @Test
  void onlyAContactAfterThePostEndsTheMinute() {
    offerToken("a");
    scheduler.advanceTime(PushOutbox.BATCH_DELAY_MILLIS + 10_000);
    PushWake.Builder wake = PushWake.newBuilder().setToken("a");

    assertThat(outbox.offerWake(wake.build())).isEqualTo(50_000);
    assertThat(outbox.offerWake(wake.setContactAgeMillis(10_001).build())).isEqualTo(50_000);
    assertThat(outbox.offerWake(wake.clone().setChangeAgeMillis(10_001).build())).isZero();
    scheduler.advanceTime(100);
    assertThat(requests).hasSize(1);

    assertThat(outbox.offerWake(wake.setContactAgeMillis(5_000).build())).isZero();
    scheduler.advanceTime(100);
    assertThat(requests).hasSize(2);
  }

  @Test
  void failedRequestIsRetriedAndItsSuccessStartsTheMinute() {
    responder = tokens -> CompletableFuture.failedFuture(new IOException("503"));
    offerToken("a");
    scheduler.advanceTime(100_000);
    offerToken("a");
    int failureCount = requests.size();
    responder = tokens -> CompletableFuture.completedFuture(null);

    scheduler.advanceTime(30_000);

    assertThat(failureCount).isBetween(5, 12);
    assertThat(requests).hasSize(failureCount + 1).containsOnly(List.of("a"));
    assertThat(meters.get("dundb.push.failures").functionCounter().count()).isEqualTo(failureCount);
    assertThat(offerToken("a")).isGreaterThanOrEqualTo(30_000);
  }

  @Test
  void rejectedTokenDelaysNoLaterOneAndIsGivenUp() {
    responder =
        tokens ->
            tokens.contains("rejected")
                ? CompletableFuture.failedFuture(new IOException("400"))
                : CompletableFuture.completedFuture(null);
    offerToken("rejected");
    scheduler.advanceTime(20_000);

    offerToken("a");
    scheduler.advanceTime(100);
    assertThat(requests).last().isEqualTo(List.of("a"));

    scheduler.advanceTime(PushOutbox.RETRY_TIMEOUT_MILLIS + 30_000);
    assertThat(countTokens("dropped")).isOne();
    assertThat(meters.get("dundb.push.pending.tokens").gauge().value()).isZero();
  }

  @Test
  void receiverThatHangsLimitsTheRequestsAndTheMemory() {
    responder = tokens -> new CompletableFuture<>();
    for (int index = 0; index < 100; index++) {
      offerToken("early " + index);
      scheduler.advanceTime(100);
    }
    IntStream.range(0, PushOutbox.MAX_PENDING_COUNT).forEach(index -> offerToken("late " + index));

    assertThat(requests).hasSize(PushOutbox.MAX_REQUEST_COUNT);
    assertThat(countTokens("dropped")).isEqualTo(100 - PushOutbox.MAX_REQUEST_COUNT);
  }

  private int offerToken(String token) {
    return outbox.offerWake(PushWake.newBuilder().setToken(token).build());
  }

  private double countTokens(String result) {
    return meters.get("dundb.push.tokens").tag("result", result).functionCounter().count();
  }
}
