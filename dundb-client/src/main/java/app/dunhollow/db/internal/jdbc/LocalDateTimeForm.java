package app.dunhollow.db.internal.jdbc;

import app.dunhollow.db.error.FeatureLevelException;
import app.dunhollow.db.error.NotYetSyncedException;
import app.dunhollow.db.internal.engine.GroupEngine;
import app.dunhollow.db.replication.FeatureLevelStatus;
import org.jspecify.annotations.Nullable;

/**
 * Tells the module dundb-hibernate how a connection's group stores a {@code LocalDateTime}. The two
 * forms do not compare with each other, so a group keeps the one of its founding record.
 */
final class LocalDateTimeForm {
  /** The name of the client info property whose value is {@code text} or {@code instant}. */
  static final String PROPERTY_NAME = "dundb.localDateTimeForm";

  private final GroupEngine engine;

  /** The latest answer to the connection's user, or null. */
  private volatile @Nullable Boolean reportedText;

  LocalDateTimeForm(GroupEngine engine) {
    this.engine = engine;
  }

  String reportForm() {
    boolean storesText = getLevelStatus().storesLocalDateTimesAsText();
    if (reportedText == null) {
      reportedText = storesText;
    }
    return storesText ? "text" : "instant";
  }

  /** Call before each write, on the group's executor. */
  void prepareWrite() {
    Boolean wasText = reportedText;
    if (wasText == null) {
      return;
    }
    FeatureLevelStatus status = getLevelStatus();
    if (wasText != status.storesLocalDateTimesAsText()) {
      reportedText = null;
      throw new NotYetSyncedException(
          "A LocalDateTime was bound before the group's founding record arrived; retry the statement");
    }
    // The previous release would add values in the other form, so the level keeps it out.
    if (wasText
        && status.level() < 2
        && engine.getReplica().getMembership().isWriter(engine.getReplica().getId())) {
      try {
        engine.getReplica().ensureFeatureLevel(2, "Hibernate's LocalDateTime");
      } catch (FeatureLevelException e) {
        if (!status.outdatedDevices().isEmpty()) {
          throw e;
        }
      }
    }
  }

  private FeatureLevelStatus getLevelStatus() {
    return engine.getReplica().getStatus().featureLevel();
  }
}
