package app.dunhollow.db;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The latest change of a row.
 *
 * @param deviceId the author
 * @param memberId the author's member; null if the author is no longer in the group
 * @param changedAt the time by the author's clock, raised above the change that it overwrote
 */
public record RowChange(String deviceId, @Nullable String memberId, Instant changedAt) {}
