package app.dunhollow.db.replication.quota;

/**
 * What a group stores on one host.
 *
 * @param usedBytes the bytes that count against the quota
 * @param authorizedQuotaBytes the quota unless the operator has ordered another
 */
public record QuotaUsage(long usedBytes, long authorizedQuotaBytes) {}
