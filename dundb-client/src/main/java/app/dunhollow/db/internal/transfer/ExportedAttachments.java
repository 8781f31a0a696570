package app.dunhollow.db.internal.transfer;

import app.dunhollow.db.Attachments;
import app.dunhollow.db.core.attachment.AttachmentReference;
import app.dunhollow.db.error.AttachmentException;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.internal.engine.GroupEngine;
import app.dunhollow.db.tables.AttachmentValues;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The plaintext of a group's attachments in an exported file, in rows that SQLite's limits allow.
 */
final class ExportedAttachments {
  static final String TABLE = "dundb_exported_attachments";
  static final String DEFINITION =
      "CREATE TABLE "
          + TABLE
          + " (reference TEXT, part INTEGER, content BLOB, PRIMARY KEY (reference, part))";

  private static final int PART_BYTES = 1 << 20;

  private ExportedAttachments() {}

  /** Adds those that the rows of {@code source} refer to, except the erased ones. */
  static void exportAll(TableStore source, Attachments attachments, Connection target)
      throws SQLException, IOException {
    boolean hasTable = false;
    for (AttachmentReference reference : AttachmentValues.listReferences(source)) {
      String text = reference.encode(source.getGroupId());
      try (InputStream content = attachments.openAttachment(text)) {
        if (!hasTable) {
          try (Statement create = target.createStatement()) {
            create.execute(DEFINITION);
          }
          hasTable = true;
        }
        insertParts(text, reference.id().getSize(), content, target);
      } catch (AttachmentException e) {
        if (e.isRetryable()) {
          throw AttachmentException.forUnavailable(
              "Nothing was exported; retry, or export without attachments. " + e.getMessage());
        }
      } catch (IOException e) {
        if (e.getCause() instanceof DunDbException cause) {
          throw cause;
        }
        throw e;
      }
    }
  }

  /**
   * Adds the attachments of {@code source} to a new group. Returns their new references by the old.
   */
  static Map<String, String> importAll(SqlConnection source, GroupEngine engine) {
    Map<String, String> references = new HashMap<>();
    for (List<Object> row :
        source.queryRows(
            "SELECT reference, max(part) FROM "
                + TABLE
                + " WHERE typeof(reference) = 'text' AND typeof(part) = 'integer' GROUP BY reference")) {
      String reference = (String) row.get(0);
      try {
        InputStream content = new PartStream(source, reference, (Long) row.get(1));
        references.put(
            reference, engine.getAttachments().addAttachment(content).encode(engine.getGroupId()));
      } catch (IOException e) {
        throw new InvalidRequestException("Nothing was imported: " + e.getMessage(), e);
      }
    }
    return references;
  }

  private static void insertParts(
      String reference, long size, InputStream content, Connection target)
      throws SQLException, IOException {
    try (PreparedStatement insert =
        target.prepareStatement("INSERT INTO " + TABLE + " VALUES (?, ?, ?)")) {
      for (long offset = 0; offset == 0 || offset < size; offset += PART_BYTES) {
        byte[] part = new byte[(int) Math.min(PART_BYTES, size - offset)];
        new DataInputStream(content).readFully(part);
        insert.setString(1, reference);
        insert.setLong(2, offset / PART_BYTES);
        insert.setBytes(3, part);
        insert.executeUpdate();
      }
    }
  }

  /** Concatenates the parts of one attachment. */
  private static final class PartStream extends InputStream {
    private final SqlConnection source;
    private final String reference;
    private final long lastPart;
    private long nextPart;
    private InputStream part = ByteString.EMPTY.newInput();

    PartStream(SqlConnection source, String reference, long lastPart) {
      this.source = source;
      this.reference = reference;
      this.lastPart = lastPart;
    }

    @Override
    public int read() throws IOException {
      return getPart().read();
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      return getPart().read(target, offset, length);
    }

    private InputStream getPart() throws IOException {
      while (part.available() == 0 && nextPart <= lastPart) {
        if (!(source.queryValue(
                "SELECT content FROM " + TABLE + " WHERE reference = ? AND part = ?",
                reference,
                nextPart)
            instanceof ByteString bytes)) {
          throw new IOException(
              "Part " + nextPart + " of an attachment in " + TABLE + " is missing, or is no BLOB");
        }
        part = bytes.newInput();
        nextPart++;
      }
      return part;
    }
  }
}
