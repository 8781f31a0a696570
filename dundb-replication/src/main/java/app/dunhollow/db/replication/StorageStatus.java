package app.dunhollow.db.replication;

import org.jspecify.annotations.Nullable;

/**
 * What the hosts store of a group, and what is erased.
 *
 * @param hostedBytes what the quota counts, by a host's latest report; null without one
 * @param quotaBytes null without hosts
 * @param erasedBeforeMillis neither this device nor a reachable host stores a value that was
 *     deleted before it
 */
public record StorageStatus(
    @Nullable Long hostedBytes,
    @Nullable Long quotaBytes,
    long retentionSeconds,
    @Nullable Long erasedBeforeMillis) {}
