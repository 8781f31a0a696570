package app.dunhollow.db;

import org.jspecify.annotations.Nullable;

/**
 * A host or a device to which this device is connected for one group.
 *
 * @param id the URL-safe id of the machine
 * @param memberId the member that owns the device; null for a host, and while a join has not yet
 *     delivered the device's admission
 * @param host whether the machine is known as a present or former host of the group
 * @param active whether the connection carries commits; otherwise it is a standby
 */
public record Peer(String id, @Nullable String memberId, boolean host, boolean active) {}
