package app.dunhollow.db;

/**
 * A failure of a join or of sync.
 *
 * @param code a stable name, such as {@code INVITATION_EXPIRED}
 * @param message an explanation for developers
 */
public record SyncError(String code, String message) {}
