package app.dunhollow.db.replication.channel;

import static app.dunhollow.db.replication.log.RefusedInputException.checkInput;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.PackedEntries;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.InflaterInputStream;

/** Reverses an {@link EntryPacker}. The result is as unverified as any other batch. */
final class EntryUnpacker {
  private final PackingHistory history;

  EntryUnpacker(GroupId groupId) {
    history = new PackingHistory(groupId);
  }

  /** Adds the entries of {@code packed} to {@code batch}. */
  void unpackEntries(PackedEntries packed, Batch.Builder batch) {
    try (InputStream inflated = new InflaterInputStream(packed.getTokens().newInput())) {
      CodedInputStream tokens = CodedInputStream.newInstance(inflated);
      CodedInputStream literals = packed.getLiterals().newCodedInput();
      for (int index = 0; index != packed.getEntryCount(); index++) {
        batch.addEntries(unpackEntry(tokens, literals));
      }
      for (int index = 0; index != packed.getStagedEntryCount(); index++) {
        batch.addStagedEntries(unpackEntry(tokens, literals));
      }
    } catch (IOException e) {
      throw RefusedInputException.forViolation("Packed entries are malformed: " + e.getMessage());
    }
  }

  private ByteString unpackEntry(CodedInputStream tokens, CodedInputStream literals)
      throws IOException {
    int start = history.getSize();
    while (true) {
      int literalLength = tokens.readRawVarint32();
      checkInput(literalLength >= 0, "A packed literal has a negative length");
      CodedInputStream source =
          literalLength > EntryPacker.MAX_INLINE_LITERAL_LENGTH ? literals : tokens;
      history.appendBytes(Bytes.wrap(source.readRawBytes(literalLength)));
      int matchLength = tokens.readRawVarint32();
      if (matchLength == 0) {
        break;
      }
      history.appendMatch(matchLength, tokens.readRawVarint32());
    }
    ByteString entry = ByteString.copyFrom(history.getArray(), start, history.getSize() - start);
    history.appendDerivedIds(entry);
    return entry;
  }
}
