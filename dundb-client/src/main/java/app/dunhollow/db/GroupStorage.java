package app.dunhollow.db;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * How much a group stores, and what has been erased.
 *
 * @param localBytes the size of the group's files on this device
 * @param hostedBytes what the quota counts on a host; null without hosts, or until one has answered
 * @param quotaBytes null without hosts
 * @param retentionSeconds how long a deleted or overwritten value stays in the encrypted log
 * @param erasedBefore no value that was deleted or overwritten before this time is left on this
 *     device, or on a host that is reachable; null before the first erasure, and during a purge.
 *     Other devices erase when they sync.
 */
public record GroupStorage(
    long localBytes,
    @Nullable Long hostedBytes,
    @Nullable Long quotaBytes,
    long retentionSeconds,
    @Nullable Instant erasedBefore) {}
