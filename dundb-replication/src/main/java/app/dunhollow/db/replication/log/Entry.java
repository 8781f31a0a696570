package app.dunhollow.db.replication.log;

import static app.dunhollow.db.replication.log.RefusedInputException.checkInput;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.crypto.SignatureVerifier;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.proto.ObjectReference;
import app.dunhollow.db.replication.proto.PartList;
import app.dunhollow.db.replication.proto.SignedEntry;
import app.dunhollow.db.replication.proto.SignedEntryOrBuilder;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A signed commit or control record.
 *
 * <p>The signature covers the hash of the payload, so that a payload can be erased. The id's hash
 * covers the signature too, so a verified child proves that its parents are unaltered.
 */
public final class Entry {
  public static final int KIND_CONTROL = 1;
  public static final int KIND_COMMIT = 2;
  public static final int KIND_ADMIN_COMMIT = 3;

  /** The payload of these two kinds is a {@link PartList}. */
  public static final int KIND_SPLIT_COMMIT = 4;

  public static final int KIND_SPLIT_ADMIN_COMMIT = 5;

  /** A plaintext {@code CheckpointNotice} in a writer's chain of commits. It changes no row. */
  public static final int KIND_NOTICE = 6;

  /** The limit for the plaintext of a commit. */
  public static final int MAX_COMMIT_BYTES = 32 * 1024 * 1024;

  /** The limit for a control record; it fits a message on a stream that is not yet authorized. */
  public static final int MAX_CONTROL_BYTES = 384 * 1024;

  public static final int MAX_HELD_TIP_COUNT = 256;

  private static final int HELD_TIP_LENGTH = 20;
  private static final int MAX_ENCRYPTION_OVERHEAD_BYTES = 64;
  private static final int MAX_PARENT_COUNT = 64;
  private static final int MAX_PART_COUNT = 1_024;

  private final SignedEntry message;
  private final List<EntryId> parents = new ArrayList<>(1);
  private final ByteString signedHash;
  private final EntryId id;
  private final List<ObjectReference> parts;
  private final int partBytes;

  private Entry(SignedEntry message, ByteString signedHash) {
    this.message = message;
    this.signedHash = signedHash;
    parts =
        isSplit()
            ? RefusedInputException.parseInput(PartList.parser(), message.getPayload())
                .getPartsList()
            : List.of();
    partBytes = countPartBytes(parts);
    MachineId author = RefusedInputException.decodeInput(() -> new MachineId(message.getAuthor()));
    ChainId chain = new ChainId(author, message.getKind() == KIND_CONTROL);
    long sequence = 1;
    for (SignedEntry.Parent parent : message.getParentsList()) {
      parents.add(new EntryId(chain, parent.getSequence(), parent.getHash()));
      sequence = Math.max(sequence, parent.getSequence() + 1);
    }
    id = new EntryId(chain, sequence, computeIdHash(signedHash, message.getSignature()));
  }

  /** Creates the entry that follows {@code tips}, the present tips of the author's chain. */
  public static Entry sign(
      GroupId groupId,
      Identity author,
      int kind,
      List<EntryId> tips,
      ByteString keyId,
      ByteString payload) {
    return sign(groupId, author, kind, tips, keyId, payload, List.of());
  }

  /** Creates a commit that also names {@code heldTips}, which are commits of other authors. */
  public static Entry sign(
      GroupId groupId,
      Identity author,
      int kind,
      List<EntryId> tips,
      ByteString keyId,
      ByteString payload,
      List<EntryId> heldTips) {
    SignedEntry.Builder builder =
        SignedEntry.newBuilder()
            .setAuthor(author.getId().bytes())
            .setKind(kind)
            .setKeyId(keyId)
            .setPayload(payload);
    for (EntryId tip : tips.subList(0, Math.min(tips.size(), MAX_PARENT_COUNT))) {
      addParent(builder, tip.sequence(), tip.hash());
    }
    heldTips.forEach(tip -> builder.addHeldTips(toHeldTip(tip.hash())));
    ByteString signedHash = computeSignedHash(groupId, builder);
    return new Entry(builder.setSignature(author.signHash(signedHash)).build(), signedHash);
  }

  /** Parses an entry and checks its limits, but not its signature. */
  public static Entry parse(GroupId groupId, ByteString bytes) {
    SignedEntry parsed = RefusedInputException.parseInput(SignedEntry.parser(), bytes);
    int maxPayloadBytes =
        parsed.getKind() == KIND_CONTROL
            ? MAX_CONTROL_BYTES
            : MAX_COMMIT_BYTES + MAX_ENCRYPTION_OVERHEAD_BYTES;
    checkInput(parsed.getPayload().size() <= maxPayloadBytes, "Entry payload is too large");
    checkInput(parsed.getParentsCount() <= MAX_PARENT_COUNT, "Entry has too many parents");
    checkInput(parsed.getHeldTipsCount() <= MAX_HELD_TIP_COUNT, "Entry has too many held_tips");
    checkInput(parsed.getKeyId().size() <= Hashes.LENGTH, "Entry key id is too long");
    // Copying the known fields drops any that a forwarder added outside the signature.
    SignedEntry.Builder builder =
        SignedEntry.newBuilder()
            .setAuthor(parsed.getAuthor())
            .setKind(parsed.getKind())
            .setKeyId(parsed.getKeyId())
            .setPayload(parsed.getPayload())
            .addAllHeldTips(parsed.getHeldTipsList())
            .setSignature(parsed.getSignature());
    parsed
        .getParentsList()
        .forEach(parent -> addParent(builder, parent.getSequence(), parent.getHash()));
    ByteString signedHash = computeSignedHash(groupId, builder);
    return new Entry(builder.build(), signedHash);
  }

  public EntryId getId() {
    return id;
  }

  public MachineId getAuthor() {
    return id.chain().author();
  }

  public int getKind() {
    return message.getKind();
  }

  /** Returns whether this is a commit of a kind that this release can apply. */
  public boolean isKnownCommit() {
    return getKind() >= KIND_COMMIT && getKind() <= KIND_SPLIT_ADMIN_COMMIT;
  }

  public boolean isNotice() {
    return getKind() == KIND_NOTICE;
  }

  public boolean needsAdmin() {
    return getKind() == KIND_ADMIN_COMMIT || getKind() == KIND_SPLIT_ADMIN_COMMIT;
  }

  /** Returns whether this commit's ciphertext is outside the entry, in {@link #getParts}. */
  public boolean isSplit() {
    return getKind() == KIND_SPLIT_COMMIT || getKind() == KIND_SPLIT_ADMIN_COMMIT;
  }

  public List<ObjectReference> getParts() {
    return parts;
  }

  public int getPartBytes() {
    return partBytes;
  }

  public boolean isControl() {
    return id.chain().control();
  }

  public List<EntryId> getParents() {
    return parents;
  }

  public ByteString getKeyId() {
    return message.getKeyId();
  }

  public ByteString getPayload() {
    return message.getPayload();
  }

  /** Returns {@link #toHeldTip} of commits that the author held when it signed this one. */
  public List<ByteString> getHeldTips() {
    return message.getHeldTipsList();
  }

  /** Returns the form in which a commit names the entry with {@code hash}. */
  public static ByteString toHeldTip(ByteString hash) {
    return hash.substring(0, HELD_TIP_LENGTH);
  }

  /** Returns the serialized {@link EntryHeader}. */
  public ByteString toHeader() {
    return message.toBuilder().setPayload(computePayloadHash(getPayload())).build().toByteString();
  }

  public boolean hasValidSignature() {
    return checkSignature(Identity::verifySignature);
  }

  public boolean checkSignature(SignatureVerifier verifier) {
    return verifier.acceptSignature(getAuthor(), signedHash, message.getSignature());
  }

  public ByteString toByteString() {
    return message.toByteString();
  }

  private static int countPartBytes(List<ObjectReference> parts) {
    long byteCount = 0;
    for (ObjectReference part : parts) {
      byteCount += Integer.toUnsignedLong(part.getByteCount());
    }
    if (parts.size() > MAX_PART_COUNT
        || byteCount > MAX_COMMIT_BYTES + MAX_PART_COUNT * MAX_ENCRYPTION_OVERHEAD_BYTES) {
      throw RefusedInputException.forViolation(
          "Split commit is too large: partCount=" + parts.size() + ", byteCount=" + byteCount);
    }
    return (int) byteCount;
  }

  private static void addParent(SignedEntry.Builder builder, long sequence, ByteString hash) {
    builder.addParents(SignedEntry.Parent.newBuilder().setSequence(sequence).setHash(hash));
  }

  private static ByteString computeSignedHash(GroupId groupId, SignedEntry.Builder entry) {
    return computeSignedHash(groupId, entry, computePayloadHash(entry.getPayload()));
  }

  static ByteString computeSignedHash(
      GroupId groupId, SignedEntryOrBuilder entry, ByteString payloadHash) {
    ByteBuffer header =
        ByteBuffer.allocate(Integer.BYTES + entry.getParentsCount() * (Long.BYTES + Hashes.LENGTH));
    header.putInt(entry.getKind());
    for (SignedEntry.Parent parent : entry.getParentsList()) {
      checkInput(parent.getHash().size() == Hashes.LENGTH, "Parent hash has the wrong length");
      parent.getHash().copyTo(header.putLong(parent.getSequence()));
    }
    ByteString hash =
        Hashes.computeHash(
            "dundb/entry/1",
            groupId.bytes(),
            entry.getAuthor(),
            Bytes.wrap(header.array()),
            entry.getKeyId(),
            payloadHash);
    if (entry.getHeldTipsCount() == 0) {
      return hash;
    }

    checkInput(
        entry.getHeldTipsList().stream().allMatch(tip -> tip.size() == HELD_TIP_LENGTH),
        "An element of held_tips has the wrong length");
    return Hashes.computeHash(
        "dundb/held-tips/1", hash, ByteString.copyFrom(entry.getHeldTipsList()));
  }

  static ByteString computeIdHash(ByteString signedHash, ByteString signature) {
    return Hashes.computeHash("dundb/entry-id/1", signedHash, signature);
  }

  private static ByteString computePayloadHash(ByteString payload) {
    return Hashes.computeHash("dundb/payload/1", payload);
  }
}
