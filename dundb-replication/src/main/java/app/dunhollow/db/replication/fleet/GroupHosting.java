package app.dunhollow.db.replication.fleet;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.fleet.wire.HostingDocument;

/** The fleet that was chosen for one group, and that fleet's authorization. Immutable. */
public final class GroupHosting {
  private final GroupId groupId;
  private final HostingDocument document;
  private final HostList hostList;

  /** Decodes {@code document} and verifies nothing; throws {@link IllegalArgumentException}. */
  public GroupHosting(GroupId groupId, HostingDocument document) {
    this.groupId = groupId;
    hostList = HostList.fromTrustedDocument(document.getHostList());
    // Keeps the shared copy of the list, and not one for each group.
    this.document = document.toBuilder().setHostList(hostList.toDocument()).build();
  }

  /** Returns the list that was current when the fleet was chosen. */
  public HostList getHostList() {
    return hostList;
  }

  /** Returns how many bytes each host stores for this group at most. */
  public long getQuotaBytes() {
    return document.getAuthorization().getQuotaBytes();
  }

  /** Returns whether {@code operator} authorized this group and quota. Verifies two signatures. */
  public boolean isAuthorizedBy(MachineId operator) {
    return hostList.getOperator().equals(operator)
        && Authorizations.isAuthorized(document.getAuthorization(), groupId, operator);
  }

  public HostingDocument toDocument() {
    return document;
  }
}
