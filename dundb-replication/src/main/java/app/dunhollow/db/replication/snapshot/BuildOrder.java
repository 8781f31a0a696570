package app.dunhollow.db.replication.snapshot;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.replication.log.EntryId;
import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of one snapshot build.
 *
 * @param frontier the tables hold exactly the commits up to it
 * @param replayedTips see {@link Manifest#hasReplayed}
 * @param reusable whether to use the format of feature level 2
 * @param base the reusable snapshot whose chunks to take where they are equal, if any
 * @param urgent whether a peer waits for the snapshot
 */
public record BuildOrder(
    List<EntryId> frontier,
    List<EntryId> replayedTips,
    ByteString keyId,
    SymmetricKey key,
    boolean reusable,
    @Nullable Base base,
    boolean urgent) {
  /** A snapshot, with its content key and the ciphertext of its header. It need not be stored. */
  public record Base(Manifest manifest, SymmetricKey key, ByteString header) {}
}
