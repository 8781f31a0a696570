package app.dunhollow.db.replication.snapshot;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.storage.MemoryGroupStore;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.proto.ManifestBody;
import app.dunhollow.db.replication.store.RecordStore;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SnapshotTieTest {
  private final Random random = new Random(1);
  private final GroupId groupId = new GroupId(Bytes.generateRandom(random, GroupId.LENGTH));

  @Test
  void currentOfTwoEqualWeightsSurvivesALoad() {
    RecordStore store = new RecordStore(new MemoryGroupStore());
    EntryLog log = new EntryLog(store);
    SnapshotStore snapshots = new SnapshotStore(groupId, store);
    StoredSnapshot first = snapshots.openSnapshot(createManifest(), /* forLog= */ false);
    StoredSnapshot second = snapshots.openSnapshot(createManifest(), /* forLog= */ false);
    snapshots.markComplete(second, log);
    snapshots.markComplete(first, log);
    store.commit();

    StoredSnapshot loaded = requireNonNull(new SnapshotStore(groupId, store).getCurrent());

    assertThat(loaded.getSlot()).isEqualTo(requireNonNull(snapshots.getCurrent()).getSlot());
  }

  private Manifest createManifest() {
    ManifestBody.Chunk header = Manifest.describeChunk(List.of(Bytes.generateRandom(random, 16)));
    return Manifest.sign(
        groupId, Identity.generate(random), ManifestBody.newBuilder().addChunks(header));
  }
}
