package app.dunhollow.db.replication.channel;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.SignedEntry;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The latest small commit of each author in one direction of a stream. The next one omits what it
 * has in common with that, which is a fifth of a one-row commit. See journal/neighbor-rings.md.
 */
public final class CommitSlots {
  private static final int MAX_SLOT_COUNT = 1_024;

  /** A larger commit would gain too little for the cost of its hash. */
  private static final int MAX_ENTRY_BYTES = 2_048;

  private record Slot(ByteString author, ByteString keyId, SignedEntry.Parent id) {}

  private final GroupId groupId;
  private final List<Slot> slots = new ArrayList<>(0);

  /** Only the sender needs it. */
  private final Map<ByteString, Integer> indexesByAuthor = new HashMap<>(0);

  public CommitSlots(GroupId groupId) {
    this.groupId = groupId;
  }

  /** On the sender: returns the form in which the next {@code entry} of the stream travels. */
  ByteString shortenEntry(ByteString entry) {
    if (entry.size() > MAX_ENTRY_BYTES) {
      return entry;
    }
    SignedEntry message = RefusedInputException.parseInput(SignedEntry.parser(), entry);
    int index = indexesByAuthor.getOrDefault(message.getAuthor(), slots.size());
    if (message.getKind() == Entry.KIND_CONTROL || index == MAX_SLOT_COUNT) {
      return entry;
    }
    SignedEntry.Builder shortened = message.toBuilder().setSlot(index + 1);
    if (index < slots.size() && message.getParentsCount() > 0 && !message.getKeyId().isEmpty()) {
      Slot slot = slots.get(index);
      shortened.clearAuthor();
      if (message.getKeyId().equals(slot.keyId())) {
        shortened.clearKeyId();
      }
      if (message.getParentsList().equals(List.of(slot.id()))) {
        shortened.clearParents();
      }
    }
    indexesByAuthor.put(message.getAuthor(), index);
    replaceSlot(index, entry);
    return shortened.build().toByteString();
  }

  /** On the receiver: reverses {@link #shortenEntry} for the next {@code entry} of the stream. */
  public ByteString restoreEntry(ByteString entry) {
    SignedEntry message = RefusedInputException.parseInput(SignedEntry.parser(), entry);
    if (message.getSlot() == 0) {
      return entry;
    }
    int index = message.getSlot() - 1;
    boolean hasAuthor = !message.getAuthor().isEmpty();
    RefusedInputException.checkInput(
        index >= 0 && index < Math.min(slots.size() + (hasAuthor ? 1 : 0), MAX_SLOT_COUNT),
        "Entry names slot " + message.getSlot() + " of " + slots.size());
    SignedEntry.Builder restored = message.toBuilder().clearSlot();
    if (!hasAuthor) {
      Slot slot = slots.get(index);
      restored.setAuthor(slot.author());
      if (message.getKeyId().isEmpty()) {
        restored.setKeyId(slot.keyId());
      }
      if (message.getParentsCount() == 0) {
        restored.addParents(slot.id());
      }
    }
    ByteString bytes = restored.build().toByteString();
    replaceSlot(index, bytes);
    return bytes;
  }

  private void replaceSlot(int index, ByteString bytes) {
    Entry entry = Entry.parse(groupId, bytes);
    Slot slot =
        new Slot(
            entry.getAuthor().bytes(),
            entry.getKeyId(),
            SignedEntry.Parent.newBuilder()
                .setSequence(entry.getId().sequence())
                .setHash(entry.getId().hash())
                .build());
    if (index == slots.size()) {
      slots.add(slot);
    } else {
      slots.set(index, slot);
    }
  }
}
