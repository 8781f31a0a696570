package app.dunhollow.db.tables.snapshot;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.Compression;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.snapshot.format.HeaderBody;
import app.dunhollow.db.tables.snapshot.format.HeaderChunk;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;

/** The encoding of a snapshot's first chunk. */
public final class SnapshotHeader {
  private static final int FORMAT_VERSION = 1;

  /** The version of a snapshot whose catalog has an extended definition. */
  private static final int EXTENDED_VERSION = 2;

  /** The version of a snapshot with a migration or with increments. */
  private static final int REVISED_VERSION = 3;

  private static final int MAX_BODY_BYTES = 8 * 1024 * 1024;

  private SnapshotHeader() {}

  static ByteString encodeCatalog(List<SchemaChange> changes, HeaderIndexes indexes) {
    BinaryWriter writer = new BinaryWriter();
    for (SchemaChange change : changes) {
      writer.writeNumber(indexes.assignAuthorIndex(change.version().author()));
      change.writeTo(writer);
    }
    return writer.toByteString();
  }

  static List<SchemaChange> decodeCatalog(ByteString catalog, List<MachineId> authors) {
    List<SchemaChange> changes = new ArrayList<>();
    BinaryReader reader = new BinaryReader(catalog);
    while (reader.hasRemaining()) {
      changes.add(SchemaChange.readFrom(reader, authors.get(reader.readIndex(authors.size()))));
    }
    return changes;
  }

  static ByteString encodeHeader(HeaderBody body, int formatVersion) {
    Limits.checkLimit("Snapshot header size in bytes", body.getSerializedSize(), MAX_BODY_BYTES);
    return HeaderChunk.newBuilder()
        .setFormatVersion(formatVersion)
        .setCompressedBody(Compression.compressBytes(body.toByteArray()))
        .build()
        .toByteString();
  }

  /** Returns the lowest format version that can hold {@code body} and its {@code changes}. */
  static int selectVersion(HeaderBody body, List<SchemaChange> changes) {
    if (SchemaChange.hasRevision(changes)
        || body.getColumnIdsList().contains(Increments.COLUMN_ID)) {
      return REVISED_VERSION;
    }
    return SchemaChange.hasExtendedDefinition(changes) ? EXTENDED_VERSION : FORMAT_VERSION;
  }

  /** Returns whether {@code chunk} has the format version of a later release. */
  public static boolean hasUnknownFormat(ByteString chunk) {
    try {
      return Integer.toUnsignedLong(HeaderChunk.parseFrom(chunk).getFormatVersion())
          > REVISED_VERSION;
    } catch (InvalidProtocolBufferException e) {
      return false;
    }
  }

  /** Throws {@link MalformedDataException} if {@code chunk} is malformed or of another version. */
  static HeaderBody decodeHeader(ByteString chunk) {
    try {
      HeaderChunk header = HeaderChunk.parseFrom(chunk);
      if (header.getFormatVersion() < FORMAT_VERSION
          || header.getFormatVersion() > REVISED_VERSION) {
        throw new MalformedDataException(
            "Format version is "
                + header.getFormatVersion()
                + ", expected "
                + FORMAT_VERSION
                + " to "
                + REVISED_VERSION);
      }
      return HeaderBody.parseFrom(
          Compression.decompressBytes(header.getCompressedBody(), MAX_BODY_BYTES));
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("Malformed header", e);
    }
  }
}
