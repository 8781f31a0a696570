package app.dunhollow.db.core.attachment;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** What a row holds of an attachment: its id and the secret of its key. Valid in one group. */
public record AttachmentReference(AttachmentId id, ByteString secret) {
  public static final String PREFIX = "dba1";
  public static final int TEXT_LENGTH = 60;
  public static final int SECRET_LENGTH = 16;

  private static final int BODY_LENGTH = AttachmentId.LENGTH + SECRET_LENGTH;
  private static final int CHECKSUM_LENGTH = 2;

  /** Returns null unless {@code value} is a result of {@link #encode} for {@code groupId}. */
  public static @Nullable AttachmentReference tryParse(GroupId groupId, @Nullable Object value) {
    if (!(value instanceof String text)
        || text.length() != TEXT_LENGTH
        || !text.startsWith(PREFIX)) {
      return null;
    }
    try {
      ByteString bytes = Bytes.decodeText(text.substring(PREFIX.length()));
      AttachmentReference reference =
          new AttachmentReference(
              new AttachmentId(Bytes.wrap(bytes.substring(0, AttachmentId.LENGTH).toByteArray())),
              bytes.substring(AttachmentId.LENGTH, BODY_LENGTH));
      return reference.encode(groupId).equals(text) ? reference : null;
    } catch (IllegalArgumentException e) {
      return null;
    }
  }

  /** Returns URL-safe text, whose checksum reveals a typing error or a wrong group. */
  public String encode(GroupId groupId) {
    ByteString body = id.bytes().concat(secret);
    ByteString checksum = Hashes.computeHash("dundb/attachment-reference/1", groupId.bytes(), body);
    return PREFIX + Bytes.encodeText(body.concat(checksum.substring(0, CHECKSUM_LENGTH)));
  }

  @Override
  public String toString() {
    return "AttachmentReference[" + id + "]";
  }
}
