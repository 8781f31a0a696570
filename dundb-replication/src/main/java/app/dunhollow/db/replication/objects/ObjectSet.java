package app.dunhollow.db.replication.objects;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.ObjectSetId;
import app.dunhollow.db.replication.store.CorruptRecordException;
import com.google.protobuf.ByteString;
import java.util.BitSet;

/** The objects that one id names, as far as this machine stores them. */
public interface ObjectSet {
  ObjectSetId getId();

  int getObjectCount();

  int getObjectBytes(int index);

  /** Returns a new set with the indexes of the objects that this machine lacks. */
  BitSet listMissing();

  /** Like {@link #listMissing}, without the objects that this machine may yet derive itself. */
  default BitSet listRequestable() {
    return listMissing();
  }

  /** Throws {@link CorruptRecordException} if the object is missing or corrupt. */
  ByteString readObject(int index);

  /** Stores {@code content} from a peer, or throws {@link RefusedInputException} if it is wrong. */
  void storeObject(int index, ByteString content);

  /** Protects the objects from a routine deletion until the result is cancelled. */
  default Cancellable retain() {
    return () -> {};
  }

  default boolean isDeleted() {
    return false;
  }

  default long countBytes(BitSet indexes) {
    return indexes.stream().mapToLong(this::getObjectBytes).sum();
  }
}
