package app.dunhollow.db.replication.log;

import static app.dunhollow.db.replication.log.RefusedInputException.checkInput;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.proto.EntryReference;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Identifies an entry. The hash is essential: a restored or cloned disk repeats sequences. */
public record EntryId(ChainId chain, long sequence, ByteString hash) {
  /** Leaves room for sums of sequences, and is out of reach for a real chain. */
  private static final long MAX_SEQUENCE = 1L << 40;

  public EntryId {
    checkInput(sequence >= 1 && sequence <= MAX_SEQUENCE, "Entry sequence is out of range");
    checkInput(hash.size() == Hashes.LENGTH, "Entry hash has the wrong length");
  }

  public static EntryId fromMessage(EntryReference reference) {
    MachineId author =
        RefusedInputException.decodeInput(() -> new MachineId(reference.getAuthor()));
    return new EntryId(
        new ChainId(author, reference.getControl()), reference.getSequence(), reference.getHash());
  }

  public static List<EntryId> fromMessages(List<EntryReference> references) {
    List<EntryId> ids = new ArrayList<>(references.size());
    references.forEach(reference -> ids.add(fromMessage(reference)));
    return ids;
  }

  public static List<EntryReference> toMessages(Collection<EntryId> ids) {
    List<EntryReference> references = new ArrayList<>(ids.size());
    ids.forEach(id -> references.add(id.toMessage()));
    return references;
  }

  public EntryReference toMessage() {
    return EntryReference.newBuilder()
        .setAuthor(chain.author().bytes())
        .setControl(chain.control())
        .setSequence(sequence)
        .setHash(hash)
        .build();
  }
}
