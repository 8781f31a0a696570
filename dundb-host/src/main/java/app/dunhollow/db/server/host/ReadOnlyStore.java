package app.dunhollow.db.server.host;

import app.dunhollow.db.core.storage.GroupStore;
import com.google.protobuf.ByteString;
import java.util.SortedMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Lets a background task read a group whose replica may be loaded. */
record ReadOnlyStore(GroupStore store) implements GroupStore {
  @Override
  public @Nullable ByteString get(ByteString key) {
    return store.get(key);
  }

  @Override
  public void scan(
      ByteString startKey, ByteString endKey, BiPredicate<ByteString, ByteString> visitor) {
    store.scan(startKey, endKey, visitor);
  }

  @Override
  public void commit(SortedMap<ByteString, ByteString> changes) {
    throw new UnsupportedOperationException("Only the group's replica may write");
  }
}
