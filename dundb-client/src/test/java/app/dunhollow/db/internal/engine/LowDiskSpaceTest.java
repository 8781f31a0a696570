package app.dunhollow.db.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.snapshot.SnapshotStore;
import app.dunhollow.db.replication.store.RecordStore;
import org.junit.jupiter.api.Test;

class LowDiskSpaceTest extends VirtualGroupFixture {
  @Test
  void snapshotBuildWaitsForFreeSpace() {
    founder.freeBytes = 1_500_000;

    founder.execute("INSERT INTO files VALUES ('large', randomblob(900000))");

    assertThat(loadSnapshots().getCurrent()).isNull();
    founder.freeBytes = 5_000_000;
    scheduler.advanceTime(120_000);
    assertThat(loadSnapshots().getCurrent()).isNotNull();
  }

  @Test
  void rebuildWhileSyncWaitsForSpaceKeepsTheError() {
    writer.freeBytes = 50_000;
    founder.execute("INSERT INTO files VALUES ('large', randomblob(900000))");

    writer.engine.getLock().runExclusively(() -> writer.engine.replaceFile(() -> {}));

    assertThat(writer.engine.getStatus().lastError().code()).isEqualTo("STORAGE_FULL");
    writer.freeBytes = Long.MAX_VALUE;
    scheduler.advanceTime(120_000);
    assertThat(writer.queryColumn("SELECT id FROM files")).containsExactly("large");
  }

  private SnapshotStore loadSnapshots() {
    return new SnapshotStore(founding.getGroupId(), new RecordStore(founder.database));
  }
}
