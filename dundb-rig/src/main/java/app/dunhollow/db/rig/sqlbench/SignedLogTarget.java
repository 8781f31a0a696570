package app.dunhollow.db.rig.sqlbench;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.tables.row.BinaryWriter;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/**
 * The least that any replicated commit costs: plain SQLite, plus one encrypted and signed log
 * record of the parameters. It captures no changes, and keeps no row versions and no index of its
 * log.
 */
final class SignedLogTarget extends SqliteTarget {
  private final Random random = new SecureRandom();
  private final Identity identity = Identity.generate(random);
  private final SymmetricKey key =
      new SymmetricKey(Bytes.generateRandom(random, SymmetricKey.LENGTH));

  SignedLogTarget(Path file) throws SQLException {
    super(file);
    getStatement("CREATE TABLE log (entry BLOB)").execute();
  }

  @Override
  void prepareCommit(List<Object[]> parameterRows) throws SQLException {
    BinaryWriter payload = new BinaryWriter();
    for (Object[] parameters : parameterRows) {
      Arrays.asList(parameters).forEach(payload::writeValue);
    }
    ByteString ciphertext = key.encrypt(payload.takeBytes(), ByteString.EMPTY, random);
    ByteString signature = identity.signHash(Hashes.computeHash("benchmark", ciphertext));
    PreparedStatement insert = getStatement("INSERT INTO log VALUES (?)");
    insert.setBytes(1, ciphertext.concat(signature).toByteArray());
    insert.execute();
  }
}
