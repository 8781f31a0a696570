package app.dunhollow.db.replication.session;

import app.dunhollow.db.replication.log.EntryItem;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/** Divides entries among messages. */
public final class EntryBatches {
  /** A message ends with the entry that reaches this size. */
  public static final int MAX_BYTES = 32 * 1024;

  private EntryBatches() {}

  /** Splits the entries of {@code items} into lists that each fit one message. */
  public static List<List<ByteString>> splitEntries(List<EntryItem> items) {
    List<List<ByteString>> parts = new ArrayList<>();
    int byteCount = MAX_BYTES;
    for (EntryItem item : items) {
      if (byteCount >= MAX_BYTES) {
        parts.add(new ArrayList<>());
        byteCount = 0;
      }
      parts.get(parts.size() - 1).add(item.getEntry());
      byteCount += item.getEntry().size();
    }
    return parts;
  }
}
