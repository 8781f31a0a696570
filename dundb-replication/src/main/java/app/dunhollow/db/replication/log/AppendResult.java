package app.dunhollow.db.replication.log;

import java.util.List;

/**
 * What an owner has done with the entries and the {@link FrontierClaim} of another.
 *
 * @param stored whether all of the claimed log is on its disk
 * @param tips its frontier if that differs from the claimed hash, so that the sender can try again
 */
public record AppendResult(boolean stored, List<EntryId> tips) {
  public static final AppendResult STORED = new AppendResult(true, List.of());

  /** The group needs a session. */
  public static final AppendResult REFUSED = new AppendResult(false, List.of());
}
