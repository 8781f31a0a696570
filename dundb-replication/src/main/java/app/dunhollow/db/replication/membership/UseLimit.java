package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.id.MachineId;
import com.google.protobuf.ByteString;
import java.util.List;

/**
 * The use limit of an invitation whose admitters must agree on each use.
 *
 * @param createdAtMillis when the inviter created the invitation, by its own clock
 * @param admittedDevices the devices that admission records name
 */
public record UseLimit(
    ByteString invitationRecordId,
    List<MachineId> admitters,
    int maxUses,
    long createdAtMillis,
    List<MachineId> admittedDevices) {}
