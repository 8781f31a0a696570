package app.dunhollow.db.replication.log;

import static app.dunhollow.db.replication.log.RefusedInputException.decodeInput;
import static app.dunhollow.db.replication.log.RefusedInputException.parseInput;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.proto.SignedEntry;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Collectors;

/** An entry with the hash of its payload in place of the payload; see {@link Entry#toHeader}. */
public final class EntryHeader {
  private final SignedEntry message;
  private final ByteString signedHash;

  public EntryHeader(GroupId groupId, ByteString bytes) {
    message = parseInput(SignedEntry.parser(), bytes);
    signedHash = Entry.computeSignedHash(groupId, message, message.getPayload());
  }

  public MachineId getAuthor() {
    return decodeInput(() -> new MachineId(message.getAuthor()));
  }

  /** Returns the hash in the entry's id. */
  public ByteString computeHash() {
    return Entry.computeIdHash(signedHash, message.getSignature());
  }

  public List<ByteString> listParentHashes() {
    return message.getParentsList().stream()
        .map(SignedEntry.Parent::getHash)
        .collect(Collectors.toList());
  }

  /** See {@link Entry#getHeldTips}. */
  public List<ByteString> getHeldTips() {
    return message.getHeldTipsList();
  }

  public boolean hasValidSignature() {
    return Identity.verifySignature(getAuthor(), signedHash, message.getSignature());
  }
}
