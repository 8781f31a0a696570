package app.dunhollow.db.tables.capture;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.tables.merge.CounterSessions;
import app.dunhollow.db.tables.row.MigrationStage;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.row.VersionBoundary;
import java.util.function.UnaryOperator;

/**
 * Creates this device's versions. The salt is drawn once per open, so that it compresses in a
 * snapshot, and changes only when a timestamp could repeat.
 */
public final class VersionSource {
  private MachineId self;
  private final Environment environment;
  private final Clock clock;
  private final CounterSessions sessions;
  private long salt;
  private long highestTimestamp;
  private int stage;

  public VersionSource(MachineId self, Environment environment) {
    this.self = self;
    this.environment = environment;
    this.clock = environment.clock();
    sessions = new CounterSessions(environment);
    this.salt = Integer.toUnsignedLong(environment.random().nextInt());
  }

  public void setAuthor(MachineId author) {
    if (!author.equals(self)) {
      endSession();
    }
    self = author;
  }

  /**
   * Call when the tables may have lost a commit of this session, whose totals then must not
   * continue.
   */
  public void endSession() {
    sessions.endSession();
  }

  public CounterSessions getSessions() {
    return sessions;
  }

  /** Sets the {@link MigrationStage} of the following versions. */
  void setStage(int stage) {
    this.stage = stage;
  }

  int getStage() {
    return stage;
  }

  Environment getEnvironment() {
    return environment;
  }

  MachineId getAuthor() {
    return self;
  }

  /** Returns the point between the versions so far and all later ones. */
  VersionBoundary getBoundary() {
    return new VersionBoundary(salt, highestTimestamp);
  }

  /** Returns a function that gives a version directly after its argument, with a new salt. */
  UnaryOperator<Version> createSuccessorSource() {
    long reservedSalt = MigrationStage.addToSalt(stage, salt + 1);
    salt += 2;
    return held -> held.createNext(0, self, reservedSalt);
  }

  /** Returns a new version that is after {@code held} and at least the wall time. */
  Version createVersion(Version held) {
    long wallMillis = clock.getWallMillis();
    if (held.createNext(wallMillis, self, salt).timestamp() <= highestTimestamp) {
      salt++;
    }
    Version version = held.createNext(wallMillis, self, MigrationStage.addToSalt(stage, salt));
    highestTimestamp = version.timestamp();
    return version;
  }
}
