package app.dunhollow.db.internal.engine;

import app.dunhollow.db.QueryResult;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.sql.Parameters;
import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;

/**
 * What a device stores under an idempotency key. The results are stored separately, because a group
 * deletion erases them.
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

  static ByteString encodeResults(List<QueryResult> results) {
    BinaryWriter writer = new BinaryWriter();
    Runnable checkSize =
        () ->
            Limits.checkLimit(
                "Size of the results to keep with the idempotency key in bytes",
                writer.getSize(),
                Limits.MAX_STORED_RESULT_BYTES);
    for (QueryResult result : results) {
      ResultCodec.writeResult(writer, result, checkSize);
      checkSize.run();
    }
    return writer.takeBytes();
  }

  static IdempotencyRecord parse(ByteString bytes) {
    BinaryReader reader = new BinaryReader(bytes);
    return new IdempotencyRecord(reader.readBytes(), reader.readBytes());
  }

  static List<QueryResult> decodeResults(ByteString encodedResults) {
    List<QueryResult> results = new ArrayList<>();
    for (BinaryReader reader = new BinaryReader(encodedResults); reader.hasRemaining(); ) {
      results.add(ResultCodec.readResult(reader));
    }
    return results;
  }

  ByteString toByteString() {
    BinaryWriter writer = new BinaryWriter();
    writer.writeBytes(requestHash);
    writer.writeBytes(commitHash);
    return writer.takeBytes();
  }
}
