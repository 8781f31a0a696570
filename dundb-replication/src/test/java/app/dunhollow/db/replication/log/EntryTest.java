package app.dunhollow.db.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class EntryTest {
  private final Identity author = new Identity(repeatByte(1));
  private final GroupId groupId = new GroupId(repeatByte(2));
  private final EntryId parent = new EntryId(new ChainId(author.getId(), false), 7, repeatByte(3));
  private final Entry entry =
      Entry.sign(
          groupId,
          author,
          Entry.KIND_COMMIT,
          List.of(parent),
          ByteString.copyFromUtf8("key"),
          ByteString.copyFromUtf8("payload"));

  @Test
  void hashMatchesTheDocumentedVector() throws IOException {
    assertThat(entry.getId().sequence()).isEqualTo(8);
    assertThat(Files.readString(Path.of("../docs/format-replication.md")))
        .contains("entry hash: " + HexFormat.of().formatHex(entry.getId().hash().toByteArray()));
  }

  @Test
  void everyAlteredByteIsDetected() {
    byte[] bytes = entry.toByteString().toByteArray();
    assertThat(isAuthentic(groupId, bytes)).isTrue();
    for (int index = 0; index < bytes.length; index++) {
      byte[] altered = bytes.clone();
      altered[index] ^= 8;
      assertThat(isAuthentic(groupId, altered)).as("byte %d", index).isFalse();
    }
  }

  @Test
  void entryIsInvalidInAnotherGroup() {
    assertThat(isAuthentic(new GroupId(repeatByte(9)), entry.toByteString().toByteArray()))
        .isFalse();
  }

  @Test
  void fieldsOutsideTheSignatureAreNotForwarded() {
    ByteString unknownField = ByteString.copyFrom(new byte[] {0x78, 1});

    assertThat(Entry.parse(groupId, entry.toByteString().concat(unknownField)).toByteString())
        .isEqualTo(entry.toByteString());
  }

  private static boolean isAuthentic(GroupId groupId, byte[] bytes) {
    try {
      return Entry.parse(groupId, ByteString.copyFrom(bytes)).hasValidSignature();
    } catch (RefusedInputException e) {
      return false;
    }
  }

  private static ByteString repeatByte(int value) {
    byte[] bytes = new byte[32];
    Arrays.fill(bytes, (byte) value);
    return ByteString.copyFrom(bytes);
  }
}
