package app.dunhollow.db.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.storage.MemoryGroupStore;
import app.dunhollow.db.replication.store.RecordStore;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EntryLogTest {
  private final Random random = new Random(1);
  private final GroupId groupId = new GroupId(ByteString.copyFrom(new byte[32]));
  private final EntryLog log = new EntryLog(new RecordStore(new MemoryGroupStore()));

  @Test
  void controlItemsIncludeThoseOfTheNextCommit() {
    appendEntry(Entry.KIND_CONTROL);
    log.commit();
    appendEntry(Entry.KIND_COMMIT);
    appendEntry(Entry.KIND_CONTROL);

    assertThat(log.readControlItems()).extracting(LogItem::getPosition).containsExactly(1L, 3L);
  }

  private void appendEntry(int kind) {
    Identity author = Identity.generate(random);
    ByteString payload = ByteString.copyFromUtf8("payload");
    log.appendEntry(Entry.sign(groupId, author, kind, List.of(), ByteString.EMPTY, payload), false);
  }
}
