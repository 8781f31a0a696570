package app.dunhollow.db.tables.storage;

/**
 * What a row's metadata tells without the row's values.
 *
 * @param live whether the base is an insert of any kind
 * @param timestamp that of the base's version
 * @param digest see {@link RowDigests}
 */
public record RowSummary(boolean live, long timestamp, int checksum, long digest) {}
