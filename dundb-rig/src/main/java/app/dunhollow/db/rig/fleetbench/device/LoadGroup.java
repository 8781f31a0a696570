package app.dunhollow.db.rig.fleetbench.device;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.membership.ContentKey;
import app.dunhollow.db.replication.membership.Founding;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** A group of load devices, and all that any of them has written or received in it. */
final class LoadGroup {
  /** The size of a commit that inserts one row. */
  static final int WRITE_BYTES = 160;

  /** Encrypted, this fits one object of a snapshot, and a commit that is not split. */
  private static final int BLOCK_BYTES = 60 * 1024;

  private static final ByteString BLOCK = Bytes.generateRandom(new Random(1), BLOCK_BYTES);

  /** One author's chain of commits or of control records. */
  static final class Chain {
    final int index;
    EntryId latest;

    /** When the load scheduled {@link #latest}, or null if it is no timed commit. */
    @Nullable Long latestNanos;

    /** A host has confirmed that a majority stores the entries up to this sequence. */
    long replicatedSequence;

    /** The member that writes this chain, or null for a host's. */
    @Nullable LoadMember writer;

    private Chain(int index, EntryId latest) {
      this.index = index;
      this.latest = latest;
    }
  }

  final GroupId id;
  final ByteString founding;
  final Invitation invitation;
  final ContentKey key;
  final int contentBytes;
  final List<Chain> chains = new ArrayList<>();

  private final Map<ChainId, Chain> chainsById = new HashMap<>();

  LoadGroup(Founding founding, Invitation invitation, ContentKey key, int contentBytes) {
    this.founding = founding.toByteString();
    this.invitation = invitation;
    this.key = key;
    this.contentBytes = contentBytes;
    id = founding.getGroupId();
  }

  /** Returns the chain of {@code entryId}, whose latest entry is then at least that one. */
  Chain recordEntry(EntryId entryId) {
    Chain chain = chainsById.get(entryId.chain());
    if (chain == null) {
      chain = new Chain(chains.size(), entryId);
      chains.add(chain);
      chainsById.put(entryId.chain(), chain);
    } else if (entryId.sequence() > chain.latest.sequence()) {
      chain.latest = entryId;
      chain.latestNanos = null;
    }
    return chain;
  }

  /** Returns the group's rows, as opaque blocks. */
  List<ByteString> listContentBlocks() {
    List<ByteString> blocks = new ArrayList<>();
    for (int offset = 0; offset < contentBytes; offset += BLOCK_BYTES) {
      blocks.add(BLOCK.substring(0, Math.min(BLOCK_BYTES, contentBytes - offset)));
    }
    return blocks;
  }

  static ByteString getRow() {
    return BLOCK.substring(0, WRITE_BYTES);
  }

  /** Signs the commit that follows {@code parent}, or {@code author}'s first one. */
  Entry signCommit(
      Identity author, @Nullable EntryId parent, int kind, ByteString plaintext, Random random) {
    List<EntryId> parents = parent == null ? List.of() : List.of(parent);
    return Entry.sign(id, author, kind, parents, key.getId(), encrypt(plaintext, random));
  }

  ByteString encrypt(ByteString plaintext, Random random) {
    return key.getKey().encrypt(plaintext, id.bytes(), random);
  }

  /** Returns whether a member of this group has encrypted {@code ciphertext}. */
  boolean isAuthentic(ByteString ciphertext) {
    return key.getKey().decrypt(ciphertext, id.bytes()) != null;
  }
}
