package app.dunhollow.db.tables.storage;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.core.DB;

/** Copies all pages between an open database and a file, through SQLite's backup API. */
final class PageCopies {
  private interface PageCopy {
    int run(DB.ProgressObserver observer) throws SQLException;
  }

  private PageCopies() {}

  static void copyToFile(DB database, Path target) {
    copyPages(target, observer -> database.backup("main", target.toUri().toString(), observer));
  }

  static void copyFromFile(DB database, Path source) {
    copyPages(source, observer -> database.restore("main", source.toUri().toString(), observer));
  }

  /** The driver can return SQLITE_OK after a failed step, but reports no progress for that step. */
  private static void copyPages(Path file, PageCopy copy) {
    AtomicBoolean complete = new AtomicBoolean();
    try {
      int resultCode = copy.run((remainingCount, pageCount) -> complete.set(remainingCount == 0));
      if (resultCode != 0 || !complete.get()) {
        boolean lacksSpace =
            resultCode == 0 && file.toFile().getUsableSpace() < file.toFile().length();
        throw new SQLException(
            "Cannot copy the pages of the database",
            null,
            lacksSpace ? SQLiteErrorCode.SQLITE_FULL.code : resultCode);
      }
    } catch (SQLException e) {
      throw SqlErrors.toStorageException(e);
    }
  }
}
