package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.id.MachineId;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;

/**
 * A valid request for one use of a limited invitation whose admitters must agree on it.
 *
 * @param invitationRecordId identifies the invitation among {@code admitters}
 * @param recordedUseNumbers the uses, from 1 to {@code maxUses}, that admission records have taken
 */
public record UseClaim(
    ByteString invitationRecordId,
    List<MachineId> admitters,
    int maxUses,
    Set<Integer> recordedUseNumbers) {}
