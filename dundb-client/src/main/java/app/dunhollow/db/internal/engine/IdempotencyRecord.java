package app.dunhollow.db.internal.engine;

import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.sql.Parameters;
import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.util.List;

/**
 * What a device stores under an idempotency key.
 *
 * @param requestHash distinguishes a retry from another request that reuses the key
 * @param commitHash empty if the transaction changed nothing
 */
record IdempotencyRecord(ByteString requestHash, ByteString commitHash) {
  static ByteString hashStatements(List<SqlStatement> statements) {
    MessageDigest digest = Hashes.createDigest();
    BinaryWriter writer = new BinaryWriter();
    for (SqlStatement statement : statements) {
      writer.writeText(statement.sql());
      writer.writeNumber(statement.parameters().size());
      statement.parameters().forEach(value -> writer.writeValue(Parameters.toValue(value)));
      writer.drainTo(digest);
    }
    return ByteString.copyFrom(digest.digest());
  }

  static IdempotencyRecord parse(ByteString bytes) {
    return new IdempotencyRecord(bytes.substring(0, Hashes.LENGTH), bytes.substring(Hashes.LENGTH));
  }

  ByteString toByteString() {
    return requestHash.concat(commitHash);
  }
}
