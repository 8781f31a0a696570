package app.dunhollow.db.internal.engine;

import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.ReplicaStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that exists while this device cannot write and peers hold all of its commits, so that no
 * damage can destroy one. The caller owns the group's executor.
 */
final class DeliveryMarker {
  private static final Logger LOG = LoggerFactory.getLogger(DeliveryMarker.class);

  private final Path file;
  private boolean present;

  DeliveryMarker(Path databaseFile) {
    file = databaseFile.resolveSibling(databaseFile.getFileName() + "-delivered");
    present = Files.exists(file);
  }

  boolean isPresent() {
    return present;
  }

  void handleStatus(ReplicaStatus status) {
    try {
      if (present && status.state() == JoinState.WRITABLE) {
        Files.deleteIfExists(file);
        present = false;
      } else if (!present
          && (status.state() == JoinState.READ_ONLY || status.state() == JoinState.REMOVED)
          && status.replicated()) {
        PrivateFiles.createFile(file);
        present = true;
      }
    } catch (IOException e) {
      LOG.debug("Cannot update {}: {}", file, e.toString());
    }
  }
}
