package app.dunhollow.db.replication.membership;

/**
 * The invitation whose limited uses a join request would reduce.
 *
 * @param createdAtMillis when the inviter created the invitation, by its own clock
 * @param arrivalIndex how many limited invitations this machine had stored before this one
 * @param hasSoleAdmitter whether one machine counts the uses alone
 */
public record LimitedUse(long createdAtMillis, int arrivalIndex, boolean hasSoleAdmitter) {}
