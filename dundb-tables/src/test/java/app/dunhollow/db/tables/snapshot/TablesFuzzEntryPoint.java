package app.dunhollow.db.tables.snapshot;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.core.state.SnapshotInstaller;
import app.dunhollow.db.tables.TestDevice;
import app.dunhollow.db.tables.capture.LocalTransaction;
import app.dunhollow.db.tables.row.Compression;
import app.dunhollow.db.tables.snapshot.format.ColumnBlock;
import app.dunhollow.db.tables.snapshot.format.HeaderChunk;
import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;

/**
 * The Jazzer targets {@code commit-payload} and {@code snapshot}. Each merges its input into a real
 * database and rolls back. Any exception that escapes is a finding.
 *
 * <p>A snapshot input is a type byte, and a header body or a chunk without compression, so that
 * mutations reach the decoders behind Zstandard.
 */
public final class TablesFuzzEntryPoint {
  private static final ByteString HEADER_TYPE = ByteString.fromHex("00");
  private static final ByteString CHUNK_TYPE = ByteString.fromHex("01");

  private static TestDevice author;
  private static TestDevice receiver;
  private static TestSnapshot snapshot;

  private TablesFuzzEntryPoint() {}

  /**
   * Writes the seed inputs of the target {@code arguments[0]} to the directory {@code
   * arguments[1]}.
   */
  public static void main(String[] arguments) throws IOException {
    fuzzerInitialize();
    List<ByteString> inputs =
        arguments[0].equals("snapshot")
            ? List.of(
                HEADER_TYPE.concat(snapshot.decodeHeader().toByteString()),
                CHUNK_TYPE.concat(
                    mapFrames(
                        snapshot.chunks().get(1),
                        frame ->
                            Bytes.wrap(
                                Compression.decompressBytes(frame, ChunkLimits.MAX_VALUE_BYTES)))))
            : author.commits.stream().map(LocalTransaction.Output::payload).toList();
    Path directory = Files.createDirectories(Path.of(arguments[1]));
    for (int index = 0; index < inputs.size(); index++) {
      Files.write(directory.resolve("seed-" + index), inputs.get(index).toByteArray());
    }
  }

  public static void fuzzerInitialize() throws IOException {
    Path directory = Files.createTempDirectory("database-");
    VirtualScheduler scheduler = new VirtualScheduler();
    Environment environment = new Environment(scheduler, new Random(1), scheduler);
    author = new TestDevice(directory, environment);
    receiver = new TestDevice(directory, environment);
    author.execute("CREATE TABLE notes (id TEXT PRIMARY KEY, body TEXT, score REAL DEFAULT 1.5)");
    receiver.receiveFrom(author);
    author.runTransaction(transaction -> transaction.setGroupName("Family"));
    List.of(
            "INSERT INTO notes VALUES ('a', 'Buy milk', 2), (uuid(), 'Buy eggs', 0.1), ('b', x'00ff', NULL)",
            "CREATE TABLE links (id INTEGER, part BLOB, note TEXT REFERENCES notes (id), size CHECK (size > 0), PRIMARY KEY (id, part))",
            "INSERT OR IGNORE INTO links VALUES (1, x'01', 'a', 7)",
            "ALTER TABLE notes ADD COLUMN done INTEGER NOT NULL DEFAULT 0",
            "CREATE INDEX notes_by_score ON notes (score)",
            "UPDATE notes SET done = 1 WHERE id = 'a'",
            "DELETE FROM notes WHERE id = 'b'",
            "DROP TABLE links")
        .forEach(author::execute);
    snapshot = TestSnapshot.build(author, Integer.MAX_VALUE);
  }

  public static void fuzzerTestOneInput(byte[] bytes) {
    ByteString input = ByteString.copyFrom(bytes);
    if (System.getProperty("fuzz.target").equals("commit-payload")) {
      receiver.database.applyCommit(author.id, input, true);
    } else if (input.startsWith(HEADER_TYPE)) {
      HeaderChunk.Builder header =
          HeaderChunk.newBuilder()
              .setFormatVersion(1)
              .setCompressedBody(compressFrame(input.substring(1)));
      installSnapshot(header.build().toByteString(), snapshot.chunks().get(1));
    } else if (input.startsWith(CHUNK_TYPE)) {
      installSnapshot(snapshot.chunks().get(0), compressChunk(input.substring(1)));
    }
    receiver.database.rollback();
  }

  private static void installSnapshot(ByteString header, ByteString chunk) {
    SnapshotInstaller installer = receiver.database.beginSnapshot(header, BigInteger.ZERO);
    installer.installChunk(1, chunk);
    installer.finish();
  }

  private static ByteString compressChunk(ByteString chunk) {
    try {
      return mapFrames(chunk, TablesFuzzEntryPoint::compressFrame);
    } catch (InvalidProtocolBufferException e) {
      return chunk;
    }
  }

  private static ByteString compressFrame(ByteString content) {
    return Bytes.wrap(Zstd.compress(content.toByteArray(), 1));
  }

  private static ByteString mapFrames(ByteString chunk, UnaryOperator<ByteString> mapFrame)
      throws InvalidProtocolBufferException {
    ColumnBlock block = ColumnBlock.parseFrom(chunk);
    return block.toBuilder()
        .setCodes(mapFrame.apply(block.getCodes()))
        .setLiterals(mapFrame.apply(block.getLiterals()))
        .setBlobs(mapFrame.apply(block.getBlobs()))
        .build()
        .toByteString();
  }
}
