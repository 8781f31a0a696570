package app.dunhollow.db.replication.state;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.storage.MemoryGroupStore;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.proto.CheckpointNotice;
import app.dunhollow.db.replication.proto.PendingCheckpoint;
import app.dunhollow.db.replication.store.RecordStore;
import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;

class CheckpointStoreTest {
  private final TestGroup group = new TestGroup(0, 50);
  private final CheckpointStore store =
      new CheckpointStore(new RecordStore(new MemoryGroupStore()), group.scheduler);

  @Test
  void replacesUnusableCheckpointsBeforeTheLatestOne() {
    for (int count = 0; count < 8; count++) {
      store.setReview(addCertifiedProposal(), PendingCheckpoint.Review.UNUSABLE);
    }

    List<ByteString> ids = List.of(addCertifiedProposal(), addCertifiedProposal());

    assertThat(store.listPending()).map(CheckpointStore::getId).hasSize(8).containsAll(ids);
  }

  private ByteString addCertifiedProposal() {
    ByteString id = Bytes.generateRandom(group.random, Hashes.LENGTH);
    for (CheckpointNotice.Kind kind :
        List.of(CheckpointNotice.Kind.PROPOSAL, CheckpointNotice.Kind.CERTIFICATE)) {
      store.addNotice(
          Entry.sign(
              group.groupId,
              group.founder.identity,
              Entry.KIND_NOTICE,
              List.of(),
              ByteString.EMPTY,
              CheckpointNotice.newBuilder().setKind(kind).setSnapshotId(id).build().toByteString()),
          group.founder.replica.getMembership());
    }
    return id;
  }
}
