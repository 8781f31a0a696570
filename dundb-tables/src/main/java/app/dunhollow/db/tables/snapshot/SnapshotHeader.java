package app.dunhollow.db.tables.snapshot;

import static app.dunhollow.db.tables.row.MalformedDataException.checkData;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.merge.LostWrites;
import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.Compression;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.snapshot.format.Author;
import app.dunhollow.db.tables.snapshot.format.HeaderBody;
import app.dunhollow.db.tables.snapshot.format.HeaderChunk;
import app.dunhollow.db.tables.snapshot.format.TableManifest;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The encoding of a snapshot's first chunk. */
public final class SnapshotHeader {
  private static final int FORMAT_VERSION = 1;

  /** The version of a snapshot whose catalog has an extended definition. */
  private static final int EXTENDED_VERSION = 2;

  /** The version of a snapshot with a migration or with increments. */
  private static final int REVISED_VERSION = 3;

  /** The version of a snapshot whose catalog does not fit in the header's body. */
  private static final int FRAMED_VERSION = 4;

  /**
   * The version of a snapshot whose chunks a later snapshot can reuse. It needs feature level 2.
   */
  private static final int REUSABLE_VERSION = 5;

  private static final int MAX_BODY_BYTES = 8 * 1024 * 1024;

  /** A catalog frame ends once it reaches this size. */
  private static final int CATALOG_FRAME_BYTES = 1024 * 1024;

  private SnapshotHeader() {}

  private static ByteString encodeCatalog(List<SchemaChange> changes, HeaderIndexes indexes) {
    BinaryWriter writer = new BinaryWriter();
    for (SchemaChange change : changes) {
      writer.writeNumber(indexes.assignAuthorIndex(change.version().author()));
      change.writeTo(writer);
    }
    return writer.toByteString();
  }

  /**
   * Returns the schema changes of {@code chunk}, whose decoded body is {@code body}. Only distinct
   * changes take memory, as they do when commits deliver them.
   */
  static List<SchemaChange> decodeCatalog(
      ByteString chunk, HeaderBody body, List<MachineId> authors) {
    Set<SchemaChange> changes = new LinkedHashSet<>(decodeChanges(body.getCatalog(), authors));
    HeaderChunk header = parseChunk(chunk);
    if (header.getFormatVersion() >= FRAMED_VERSION) {
      for (ByteString frame : header.getCatalogFramesList()) {
        changes.addAll(
            decodeChanges(Bytes.wrap(Compression.decompressBytes(frame, MAX_BODY_BYTES)), authors));
      }
    }
    return new ArrayList<>(changes);
  }

  private static List<SchemaChange> decodeChanges(ByteString catalog, List<MachineId> authors) {
    List<SchemaChange> changes = new ArrayList<>();
    BinaryReader reader = new BinaryReader(catalog);
    while (reader.hasRemaining()) {
      changes.add(SchemaChange.readFrom(reader, authors.get(reader.readIndex(authors.size()))));
    }
    return changes;
  }

  /**
   * Adds the catalog and the other properties of {@code store} to {@code header}, and encodes it.
   * Unless its chunks are {@code reusable}, it gets the lowest possible version.
   */
  static ByteString encodeHeader(
      TableStore store, HeaderBody.Builder header, HeaderIndexes indexes, boolean reusable) {
    List<SchemaChange> changes = store.getCatalog().getChanges();
    header.setCatalog(encodeCatalog(changes, indexes));
    new LostWrites(store.getConnection())
        .readAll()
        .forEach((id, timestamp) -> header.addLossIds(id).addLossTimestamps(timestamp));
    Optional.ofNullable(store.readGroupName()).ifPresent(header::setGroupName);
    HeaderBody body = header.build();
    if (body.getSerializedSize() <= MAX_BODY_BYTES) {
      return encodeHeader(body, reusable ? REUSABLE_VERSION : selectVersion(body, changes));
    }
    HeaderChunk.Builder chunk =
        createChunk(
            body.toBuilder().clearCatalog().build(), reusable ? REUSABLE_VERSION : FRAMED_VERSION);
    ByteString frame = ByteString.EMPTY;
    for (SchemaChange change : changes) {
      if (frame.size() >= CATALOG_FRAME_BYTES) {
        chunk.addCatalogFrames(Compression.compressBytes(frame.toByteArray()));
        frame = ByteString.EMPTY;
      }
      frame = frame.concat(encodeCatalog(List.of(change), indexes));
    }
    ByteString encoded =
        chunk
            .addCatalogFrames(Compression.compressBytes(frame.toByteArray()))
            .build()
            .toByteString();
    Limits.checkLimit(
        "Compressed snapshot header size in bytes", encoded.size(), ChunkLimits.MAX_ENCODED_BYTES);
    return encoded;
  }

  static ByteString encodeHeader(HeaderBody body, int formatVersion) {
    return createChunk(body, formatVersion).build().toByteString();
  }

  private static HeaderChunk.Builder createChunk(HeaderBody body, int formatVersion) {
    Limits.checkLimit("Snapshot header size in bytes", body.getSerializedSize(), MAX_BODY_BYTES);
    return HeaderChunk.newBuilder()
        .setFormatVersion(formatVersion)
        .setCompressedBody(Compression.compressBytes(body.toByteArray()));
  }

  /** Returns the lowest format version that can hold {@code body} and its {@code changes}. */
  private static int selectVersion(HeaderBody body, List<SchemaChange> changes) {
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
          > REUSABLE_VERSION;
    } catch (InvalidProtocolBufferException e) {
      return false;
    }
  }

  static boolean hasReusableChunks(ByteString chunk) {
    return parseChunk(chunk).getFormatVersion() == REUSABLE_VERSION;
  }

  /** Checks the lengths of the ids in {@code body}, and returns its authors. */
  static List<MachineId> decodeAuthors(HeaderBody body) {
    for (TableManifest manifest : body.getTablesList()) {
      checkData(
          manifest.getGenesis().size() == CatalogTable.ID_LENGTH, "Genesis has a wrong length");
    }
    List<MachineId> authors = new ArrayList<>();
    for (Author author : body.getAuthorsList()) {
      checkData(author.getMachineId().size() == MachineId.LENGTH, "Author id has a wrong length");
      authors.add(new MachineId(author.getMachineId()));
    }
    return authors;
  }

  /** Throws {@link MalformedDataException} if {@code chunk} is malformed or of another version. */
  static HeaderBody decodeHeader(ByteString chunk) {
    HeaderChunk header = parseChunk(chunk);
    if (header.getFormatVersion() < FORMAT_VERSION
        || header.getFormatVersion() > REUSABLE_VERSION) {
      throw new MalformedDataException(
          "Format version is "
              + header.getFormatVersion()
              + ", expected "
              + FORMAT_VERSION
              + " to "
              + REUSABLE_VERSION);
    }

    try {
      return HeaderBody.parseFrom(
          Compression.decompressBytes(header.getCompressedBody(), MAX_BODY_BYTES));
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("Malformed header", e);
    }
  }

  private static HeaderChunk parseChunk(ByteString chunk) {
    try {
      return HeaderChunk.parseFrom(chunk);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("Malformed header", e);
    }
  }
}
