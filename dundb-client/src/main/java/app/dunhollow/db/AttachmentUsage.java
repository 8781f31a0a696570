package app.dunhollow.db;

/**
 * The attachments of one group on this device.
 *
 * @param localBytes what they take on its disk
 * @param cachedBytes the part that it may evict
 * @param cacheLimitBytes the limit on the sum of {@code cachedBytes} over all groups
 * @param unreplicatedCount those that keep the group from being replicated
 * @param unsentBytes what it has yet to upload of those
 */
public record AttachmentUsage(
    long localBytes,
    long cachedBytes,
    long cacheLimitBytes,
    int unreplicatedCount,
    long unsentBytes) {}
