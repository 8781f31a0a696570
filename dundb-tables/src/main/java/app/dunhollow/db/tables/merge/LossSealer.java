package app.dunhollow.db.tables.merge;

import app.dunhollow.db.core.crypto.AgreementKeys;
import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.Increments;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts a lost value for its author, so that snapshots can carry it without revealing it to
 * other members. See journal/bugs/restored-device-unlisted-increment.md.
 */
public final class LossSealer {
  private static final int RECIPIENT_PREFIX_BYTES = 4;
  private static final int HEADER_BYTES = RECIPIENT_PREFIX_BYTES + MachineId.LENGTH;

  /** {@code isFormerKey} tells whether this device was restored since it created {@code author}. */
  record OpenedValue(MachineId author, boolean isFormerKey, ByteString values, int valueIndex) {
    BinaryReader readContent() {
      BinaryReader reader = new BinaryReader(values);
      for (int index = 0; index < valueIndex; index++) {
        reader.readBytes();
      }
      return new BinaryReader(reader.readBytes());
    }
  }

  /** By own and other id. A secret is empty if the other id is no valid key. */
  private final Map<List<MachineId>, ByteString> sharedSecrets = new HashMap<>();

  private List<Identity> identities = List.of();
  private Supplier<Collection<MachineId>> listDevices = List::of;

  /** See {@code ReplicatedState.setIdentities}. */
  public void setIdentities(
      List<Identity> newIdentities, Supplier<Collection<MachineId>> newListDevices) {
    identities = newIdentities;
    listDevices = newListDevices;
  }

  /**
   * A session of an earlier release names no author, and belongs to that of the latest increment.
   */
  MachineId findAuthor(Increments.SessionTotal total) {
    ByteString prefix = Increments.getAuthorPrefix(total.sessionId());
    MachineId latest = total.highestVersion().author();
    return latest.bytes().startsWith(prefix)
        ? latest
        : listDevices.get().stream()
            .filter(id -> id.bytes().startsWith(prefix))
            .findFirst()
            .orElse(latest);
  }

  /** Returns an empty result if {@code author} has no valid key. */
  ByteString sealValues(MachineId author, ByteString rowId, ByteString content) {
    if (identities.isEmpty()) {
      return ByteString.EMPTY;
    }
    Identity sender = identities.get(identities.size() - 1);
    SymmetricKey key = deriveKey(sender, author, rowId);
    if (key == null) {
      return ByteString.EMPTY;
    }
    ByteString header =
        author.bytes().substring(0, RECIPIENT_PREFIX_BYTES).concat(sender.getId().bytes());
    // The nonce is a keyed hash of the content, so a replay of the log yields the same record.
    long nonceSeed =
        Hashes.computeHash("dundb/loss-nonce/1", key.getSecret(), header, content)
            .asReadOnlyByteBuffer()
            .getLong();
    return header.concat(key.encrypt(content, header, new Random(nonceSeed)));
  }

  /** Returns null unless {@code loss} has a value that is sealed for this device. */
  @Nullable OpenedValue openValue(ByteString rowId, RowHistory.@Nullable Loss loss) {
    if (loss == null || loss.sealedValues().size() < HEADER_BYTES) {
      return null;
    }
    ByteString header = loss.sealedValues().substring(0, HEADER_BYTES);
    for (int index = 0; index < identities.size(); index++) {
      Identity identity = identities.get(index);
      if (identity.getId().bytes().startsWith(header.substring(0, RECIPIENT_PREFIX_BYTES))) {
        MachineId sender =
            new MachineId(Bytes.wrap(header.substring(RECIPIENT_PREFIX_BYTES).toByteArray()));
        SymmetricKey key = deriveKey(identity, sender, rowId);
        ByteString content =
            key == null ? null : key.decrypt(loss.sealedValues().substring(HEADER_BYTES), header);
        if (content != null) {
          return new OpenedValue(
              identity.getId(), index < identities.size() - 1, content, loss.valueIndex());
        }
      }
    }
    return null;
  }

  private @Nullable SymmetricKey deriveKey(Identity own, MachineId other, ByteString rowId) {
    ByteString secret =
        sharedSecrets.computeIfAbsent(
            List.of(own.getId(), other), ids -> computeSecret(own, other));
    return secret.isEmpty()
        ? null
        : new SymmetricKey(Hashes.computeHash("dundb/loss-key/1", secret, rowId));
  }

  private static ByteString computeSecret(Identity own, MachineId other) {
    byte[] secret =
        AgreementKeys.computeSecret(
            AgreementKeys.derivePrivateKey(own), AgreementKeys.derivePublicKey(other));
    return secret == null ? ByteString.EMPTY : Bytes.wrap(secret);
  }
}
