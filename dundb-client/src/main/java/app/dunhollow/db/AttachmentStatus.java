package app.dunhollow.db;

/**
 * The progress of one attachment on this device.
 *
 * @param size its bytes
 * @param localBytes how many of them can be read offline
 * @param unsentBytes how many this device has yet to upload; it is the size while no peer answers
 * @param replicated whether this device waits for no confirmation of it
 */
public record AttachmentStatus(long size, long localBytes, long unsentBytes, boolean replicated) {}
