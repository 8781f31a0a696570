package app.dunhollow.db.tables.storage;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.error.StorageException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies all rows and indexes of a group's file, because a statement verifies only the rows that
 * it changes. See journal/bugs/damaged-row-spreads.md. Thread-safe.
 */
public final class FileVerifier implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FileVerifier.class);

  /** A larger file is verified in the background, which bounds the time of a start. */
  private static final long MAX_BLOCKING_BYTES = 16 * 1024 * 1024;

  /** The other findings of SQLite concern constraints, which merged rows may violate. */
  private static final Pattern DAMAGE_FINDING =
      Pattern.compile("\\*\\*\\*|row \\d+ .*from index|wrong # of entries|malformed|fts5");

  private final Path file;
  private final GroupId groupId;
  private final Environment environment;
  private final DamageListener damageListener;
  private volatile boolean closed;

  public FileVerifier(
      Path file, GroupId groupId, Environment environment, DamageListener damageListener) {
    this.file = file;
    this.groupId = groupId;
    this.environment = environment;
    this.damageListener = damageListener;
  }

  /** Reports damage to the listener, for a small file before this method returns. */
  public void startVerification() {
    if (file.toFile().length() <= MAX_BLOCKING_BYTES) {
      verifyFile();
    } else {
      environment.scheduler().executeInBackground(this::verifyFile);
    }
  }

  /** Interrupts the verification, and waits until it has closed the file. */
  @Override
  public void close() {
    closed = true;
    synchronized (this) {
      LOG.trace("No verification is running: groupId={}", groupId);
    }
  }

  private synchronized void verifyFile() {
    if (closed) {
      return;
    }
    try (SqlConnection reader = new SqlConnection(file, true, environment, damageListener);
        RowCursor unusedPin = reader.pinReadTransaction()) {
      reader.setInterruptCondition(() -> closed);
      reader.prepareForLargeTransaction();
      TableStore store = new TableStore(groupId, reader);
      VerifiedScan scan = new VerifiedScan(store);
      VerifiedScan.listTableIds(store).forEach(tableId -> scan.scanTable(tableId, row -> {}));
      scan.finish();
      String finding = findDamagedStructure(reader);
      if (finding != null) {
        throw reader.reportDamage(finding, null);
      }
    } catch (StorageException e) {
      if (!closed && !e.isDamage()) {
        LOG.warn("Cannot verify the group's file: groupId={}, cause={}", groupId, e.getMessage());
      }
    }
  }

  private static @Nullable String findDamagedStructure(SqlConnection reader) {
    reader.setPragma("ignore_check_constraints", 1);
    for (List<Object> row : reader.queryRows("PRAGMA integrity_check")) {
      if (DAMAGE_FINDING.matcher(row.get(0).toString()).lookingAt()) {
        return row.get(0).toString();
      }
    }
    return null;
  }
}
