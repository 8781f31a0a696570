package app.dunhollow.db.replication.state;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.state.ReplicatedState;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.wire.DropIds;
import app.dunhollow.db.replication.membership.wire.DropRecord;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells the tables which drops an admin has authorized. A drop takes effect only while a valid
 * control record names it, whether it arrives in a commit or in a snapshot. So a demotion voids the
 * drops that it had not seen, alike on every device. See journal/late-entries.md.
 */
final class DropAuthorizations {
  private final GroupId groupId;
  private final ReplicatedState tables;
  private final Map<DropRecord, List<ByteString>> idsByRecord = new HashMap<>();

  private final Set<ByteString> authorizedIds = new HashSet<>();

  DropAuthorizations(GroupId groupId, ReplicatedState tables) {
    this.groupId = groupId;
    this.tables = tables;
  }

  /**
   * Returns a record for the drops of the open local transaction, or null if it has none. The ids
   * are encrypted, because a host could test guessed definitions against them.
   */
  @Nullable DropRecord createRecord(KeyRing keyRing, ByteString keyId, Random random) {
    List<ByteString> ids = new ArrayList<>(tables.listEffectiveDrops());
    ids.removeAll(authorizedIds);
    if (ids.isEmpty()) {
      return null;
    }
    ByteString plaintext = DropIds.newBuilder().addAllIds(ids).build().toByteString();
    return DropRecord.newBuilder()
        .setKeyId(keyId)
        .setCiphertext(
            requireNonNull(keyRing.findKey(keyId)).encrypt(plaintext, groupId.bytes(), random))
        .build();
  }

  /**
   * Call after each change of the membership or the keys, and directly after each merge that can
   * contain a drop, because a local transaction may follow it.
   */
  void readRecords(Membership membership, KeyRing keyRing) {
    authorizedIds.clear();
    for (DropRecord record : membership.getValidDrops()) {
      SymmetricKey key = keyRing.findKey(record.getKeyId());
      if (key != null) {
        authorizedIds.addAll(
            idsByRecord.computeIfAbsent(record, unused -> decryptIds(record, key)));
      }
    }

    tables.restrictDrops(authorizedIds);
  }

  private List<ByteString> decryptIds(DropRecord record, SymmetricKey key) {
    ByteString plaintext = key.decrypt(record.getCiphertext(), groupId.bytes());
    try {
      return plaintext == null ? List.of() : DropIds.parseFrom(plaintext).getIdsList();
    } catch (InvalidProtocolBufferException e) {
      return List.of();
    }
  }
}
