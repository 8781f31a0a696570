package app.dunhollow.db.rig.fleetbench;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WriteCheckTest {
  private static final long TIMEOUT_MILLIS = 3_000;

  private final MachineId author = new MachineId(ByteString.copyFrom(new byte[MachineId.LENGTH]));
  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final LoadState state = new LoadState();

  @Test
  void distinguishesHeldLateAndMissingWrites() {
    state.createWrite(author);
    CompletableFuture<WriteCheck> first = awaitWrite(1);
    CompletableFuture<WriteCheck> second = awaitWrite(2);
    CompletableFuture<WriteCheck> third = awaitWrite(3);

    state.createWrite(author);
    scheduler.advanceTime(TIMEOUT_MILLIS);

    assertThat(first).isCompletedWithValue(WriteCheck.COMPLETE);
    assertThat(second).isCompletedWithValue(WriteCheck.LATE);
    assertThat(third).isCompletedWithValue(WriteCheck.MISSING);
  }

  private CompletableFuture<WriteCheck> awaitWrite(long writeNumber) {
    return WriteCheck.awaitWrites(state, Map.of(author, writeNumber), scheduler, TIMEOUT_MILLIS);
  }
}
