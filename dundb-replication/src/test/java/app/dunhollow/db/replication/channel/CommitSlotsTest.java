package app.dunhollow.db.replication.channel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.SignedEntry;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CommitSlotsTest {
  private final Random random = new Random(1);
  private final GroupId groupId = new GroupId(Bytes.generateRandom(random, 32));
  private final CommitSlots sender = new CommitSlots(groupId);
  private final CommitSlots receiver = new CommitSlots(groupId);
  private final ByteString keyId = Bytes.generateRandom(random, 32);

  @Test
  void nextCommitOfAnAuthorOmitsAuthorKeyIdAndParent() {
    Identity author = Identity.generate(random);
    Entry first = signEntry(author, Entry.KIND_COMMIT, List.of(), keyId, 100);
    Entry second = signEntry(author, Entry.KIND_COMMIT, List.of(first.getId()), keyId, 100);

    transferEntry(first);

    assertThat(transferEntry(second)).isLessThan(second.toByteString().size() - 3 * 32);
  }

  @Test
  void forksSkippedCommitsAndNewKeysArriveUnchanged() {
    List<Identity> authors = Stream.generate(() -> Identity.generate(random)).limit(3).toList();
    List<ByteString> keyIds =
        List.of(keyId, keyId, Bytes.generateRandom(random, 32), ByteString.EMPTY);
    Map<Identity, List<EntryId>> ids = new HashMap<>();
    for (int count = 0; count < 1_000; count++) {
      Identity author = authors.get(random.nextInt(authors.size()));
      List<EntryId> earlier = ids.computeIfAbsent(author, key -> new ArrayList<>());
      List<EntryId> parents =
          earlier.subList(Math.max(0, earlier.size() - random.nextInt(3)), earlier.size());
      Entry entry =
          signEntry(
              author,
              1 + random.nextInt(3),
              List.copyOf(parents),
              keyIds.get(random.nextInt(keyIds.size())),
              1_780 + random.nextInt(200));
      earlier.add(entry.getId());
      if (random.nextInt(4) > 0) {
        transferEntry(entry);
      }
    }
  }

  @Test
  void authorsBeyondTheLastSlotTravelWhole() {
    for (int count = 0; count < 1_030; count++) {
      transferEntry(signEntry(Identity.generate(random), Entry.KIND_COMMIT, List.of(), keyId, 1));
    }
  }

  @Test
  void unknownSlotIsRefused() {
    for (int slot : List.of(1, -1)) {
      assertThatThrownBy(
              () ->
                  receiver.restoreEntry(
                      SignedEntry.newBuilder().setSlot(slot).build().toByteString()))
          .isInstanceOf(RefusedInputException.class)
          .hasMessageContaining("slot " + slot);
    }
  }

  private Entry signEntry(
      Identity author, int kind, List<EntryId> parents, ByteString key, int payloadBytes) {
    return Entry.sign(
        groupId, author, kind, parents, key, Bytes.generateRandom(random, payloadBytes));
  }

  /** Returns the size on the wire. */
  private int transferEntry(Entry entry) {
    ByteString sent = sender.shortenEntry(entry.toByteString());
    assertThat(receiver.restoreEntry(sent)).isEqualTo(entry.toByteString());
    return sent.size();
  }
}
