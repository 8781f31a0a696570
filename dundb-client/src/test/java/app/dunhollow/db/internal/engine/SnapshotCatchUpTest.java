package app.dunhollow.db.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.tables.merge.TableConflict;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A writer whose only reachable peer holds the missed commits in a snapshot. */
class SnapshotCatchUpTest extends VirtualGroupFixture {
  @Test
  void counterConflictOmitsTheIncrementsThatTheDeleterSaw() {
    founder.execute(
        "CREATE TABLE scores (id INTEGER PRIMARY KEY, points INTEGER COUNTER DEFAULT 0)");
    founder.execute("INSERT INTO scores VALUES (1, 0)");
    writer.execute("UPDATE scores SET points = points + 100");
    AtomicBoolean hasMergedSnapshot = new AtomicBoolean();
    writer.afterSnapshotStart = () -> hasMergedSnapshot.set(true);
    network.isolateMachine(writer.transport);
    writer.execute("UPDATE scores SET points = points + 5");
    founder.execute("DELETE FROM scores");
    founder.execute("INSERT INTO files VALUES ('large', randomblob(40000))");
    joinGroup();
    founder.stop();

    network.healAllLinks();
    scheduler.advanceTime(120_000);

    assertThat(hasMergedSnapshot).isTrue();
    assertThat(writer.database.listConflicts())
        .extracting(TableConflict::lostValues)
        .containsExactly(Map.of("points", 5L));
  }
}
