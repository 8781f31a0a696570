package app.dunhollow.db.tables.merge;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.MigrationStage;
import app.dunhollow.db.tables.storage.SqlConnection;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Recognizes the writes of this device, under its present key and its former ones. */
public final class OwnAuthors implements Predicate<MachineId> {
  private final SqlConnection connection;
  private final LossSealer sealer;
  private MachineId self;
  private boolean recovering;
  private Predicate<MachineId> isOwnAuthor;

  public OwnAuthors(SqlConnection connection, MachineId self) {
    this(connection, self, self::equals, new LossSealer());
  }

  private OwnAuthors(
      SqlConnection connection,
      MachineId self,
      Predicate<MachineId> isOwnAuthor,
      LossSealer sealer) {
    this.connection = connection;
    this.self = self;
    this.isOwnAuthor = isOwnAuthor;
    this.sealer = sealer;
  }

  /** Returns the present keys, for a merge into the copy that {@code copyConnection} writes. */
  OwnAuthors createForCopy(SqlConnection copyConnection) {
    return new OwnAuthors(copyConnection, self, isOwnAuthor, sealer);
  }

  public void setKeys(MachineId newSelf, Predicate<MachineId> newIsOwnAuthor) {
    if (!newSelf.equals(self)) {
      connection.getWriteTracker().stop();
    }
    self = newSelf;
    isOwnAuthor = newIsOwnAuthor;
  }

  public LossSealer getSealer() {
    return sealer;
  }

  @Override
  public boolean test(MachineId author) {
    return isOwnAuthor.test(author);
  }

  /** While {@code recovering}, the commits of the present key arrive from a damaged file. */
  public void setRecovering(boolean recovering) {
    this.recovering = recovering;
  }

  /** Returns whether a commit of {@code author} is one that this device has written and lost. */
  boolean isRestoredAuthor(MachineId author) {
    return (recovering || !author.equals(self)) && test(author);
  }

  /**
   * Returns the totals of this device among {@code totals}. The sessions of earlier releases name
   * no author, so if none is recognized, the author of the latest increment gets all.
   */
  List<Increments.SessionTotal> selectOwnTotals(List<Increments.SessionTotal> totals) {
    List<Increments.SessionTotal> own = new ArrayList<>(totals);
    own.removeIf(total -> !ownsSession(total.sessionId()));
    if (own.isEmpty()) {
      own.addAll(totals);
      own.removeIf(
          total ->
              !test(total.highestVersion().author())
                  || MigrationStage.isResult(total.highestVersion()));
    }
    return own;
  }

  private boolean ownsSession(long sessionId) {
    ByteString prefix = Increments.getAuthorPrefix(sessionId);
    return self.bytes().startsWith(prefix)
        || connection
            .queryRows(
                "SELECT id FROM _dundb_ids WHERE substr(id, 1, ?) = ? AND length(id) = ?",
                (long) prefix.size(),
                prefix,
                (long) MachineId.LENGTH)
            .stream()
            .anyMatch(row -> test(new MachineId((ByteString) row.get(0))));
  }
}
