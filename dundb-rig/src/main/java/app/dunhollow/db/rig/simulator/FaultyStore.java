package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.storage.GroupStore;
import com.google.protobuf.ByteString;
import java.util.SortedMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Lets a machine intercept the commits of its store, to fail them or to crash around them. */
record FaultyStore(GroupStore store, SimulatedMachine machine) implements GroupStore {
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
    machine.runCommit(changes.hashCode(), () -> store.commit(changes));
  }

  @Override
  public boolean hasUncommittedRows() {
    return store.hasUncommittedRows();
  }

  @Override
  public void rollback() {
    store.rollback();
  }
}
