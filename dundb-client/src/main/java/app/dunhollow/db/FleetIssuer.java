package app.dunhollow.db;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.internal.Arguments;
import app.dunhollow.db.replication.fleet.FleetCredential;

/** The backend's side of a {@link FleetAuthorizer}: it holds the secret that apps then do not. */
public final class FleetIssuer {
  private final FleetCredential credential;

  /** Creates an issuer from the {@code credential} field of the fleet's {@code client.json}. */
  public FleetIssuer(String credential) {
    this.credential = Arguments.parseFleetCredential(credential);
  }

  /** Returns the signed host list for {@link DeviceBuilder#fleetAuthorizer}. */
  public String getHostList() {
    return Bytes.encodeText(credential.getHostList().toByteString());
  }

  /**
   * Returns text that lets the group {@code groupId}, and no other, store {@code quotaBytes}. It is
   * the result of a {@link FleetAuthorizer}, or the argument of {@link Group#changeFleet}.
   */
  public String authorizeGroup(String groupId, long quotaBytes) {
    GroupId id = Arguments.parseArgument("groupId", () -> GroupId.parse(groupId));
    return credential.authorizeGroup(id, quotaBytes);
  }
}
