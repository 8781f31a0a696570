package app.dunhollow.db.replication.join;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.channel.Candidate;
import app.dunhollow.db.replication.channel.EarlyStream;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.proto.JoinRequest;
import app.dunhollow.db.replication.proto.LogPosition;
import app.dunhollow.db.replication.proto.LogSummary;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.state.OwnAddresses;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends the first request of a {@link Joiner} with an empty log, so that it travels while the
 * device creates the group's file. After a crash in between, the donor has admitted a key that is
 * on disk, and accepts the same invitation from it again.
 */
public final class EarlyJoinRequest {
  private EarlyJoinRequest() {}

  /**
   * Returns null without a donor to dial, and on a restored device, whose replica selects a key.
   */
  public static @Nullable EarlyStream sendRequest(Machine machine, Invitation invitation) {
    MachineId self = machine.identity().getId();
    for (Endpoint donor : invitation.getDonors()) {
      if (machine.keys().isEmpty()
          && Joiner.isDialable(donor, self)
          && !invitation.getStandbyWriters().contains(donor)) {
        return new EarlyStream(
            machine,
            invitation.getGroupId(),
            new Candidate(donor, DialPriority.BULK),
            SyncMessage.newBuilder().setJoinRequest(createRequest(machine, invitation)).build());
      }
    }
    return null;
  }

  private static JoinRequest.Builder createRequest(Machine machine, Invitation invitation) {
    JoinRequest.Builder request =
        JoinRequest.newBuilder()
            .setProof(invitation.createJoinProof(machine.identity().getId(), 0))
            .setSummary(
                LogSummary.newBuilder()
                    .setComplete(true)
                    .setLogEnd(LogPosition.getDefaultInstance()));
    OwnAddresses.listAddresses(machine, List.of(), List.of(invitation))
        .forEach(address -> request.addAddresses(address.uri()));
    return request;
  }
}
