package app.dunhollow.db.replication.membership;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.crypto.SignatureVerifier;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.error.FeatureLevelException;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.fleet.GroupHosting;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.membership.wire.AddressRecord;
import app.dunhollow.db.replication.membership.wire.AdmissionRecord;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import app.dunhollow.db.replication.membership.wire.DropRecord;
import app.dunhollow.db.replication.membership.wire.HostListRecord;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The members, roles, invitations and hosts of one group: a pure function of its founding record
 * and the set of its control records. Not thread-safe.
 *
 * <p>A record that interacts with no revocation is included in constant time, also an uncontested
 * removal. Any other marks the {@link Resolution} as out of date, and the next query recomputes it.
 */
public final class Membership {

  private final Founding founding;
  private final AuthorityGraph graph;
  private final RecordLinker linker;
  private final Map<ByteString, RecordNode> records = new LinkedHashMap<>();
  private @Nullable Resolution resolution;
  private long keyVersion;
  private int lastNonRemovalIndex;
  private final List<MachineId> unknownRecordAuthors = new ArrayList<>(0);

  public Membership(Founding founding) {
    this(founding, FeatureSet.LATEST_LEVEL);
  }

  /** A level record above {@code readableLevel} counts as a record of an unknown kind. */
  public Membership(Founding founding, int readableLevel) {
    this.founding = founding;
    graph = new AuthorityGraph(founding, readableLevel);
    linker = new RecordLinker(graph, this::includeRecord);
  }

  public Founding getFounding() {
    return founding;
  }

  /** Returns which formats the group's control records, commits and snapshots may have. */
  public int getFeatureLevel() {
    return graph.level.getLevel();
  }

  /** Throws {@link FeatureLevelException} below {@code level}; it names {@code operation}. */
  public void checkFeatureLevel(int level, String operation) {
    if (getFeatureLevel() < level) {
      throw new FeatureLevelException(
          operation
              + " needs feature level "
              + level
              + ": groupId="
              + graph.groupId
              + ", featureLevel="
              + getFeatureLevel()
              + "; upgrade the machines that the group's status names, or let an admin require the level");
    }
  }

  /** Returns an independent membership with the same records, in time linear in their number. */
  public Membership copy() {
    Membership copy = new Membership(founding, graph.level.getReadableLevel());
    copy.addRecordsOf(this);
    return copy;
  }

  public void addRecordsOf(Membership other) {
    other
        .records
        .values()
        .forEach(record -> addNode(new RecordNode(record.id, record.author, record.storedContent)));
  }

  /**
   * Adds a record that this machine wrote, or that has passed {@link #acceptsRecord}. Idempotent.
   * Verifies no signature. A malformed, unknown or unauthorized record has no effect.
   */
  public void addRecord(ByteString entryHash, MachineId author, ByteString payload) {
    ControlRecord content = parseStoredRecord(payload);
    if (content != null) {
      addNode(new RecordNode(RecordOrder.toId(entryHash), author, content));
    }
  }

  /** Returns whether a record has an action of a later release, which may have ended any grant. */
  public boolean hasUnknownRecord() {
    return findUnknownRecordAuthor() != null;
  }

  /**
   * Returns a present member or host that has written a record of an unknown kind, or null. A
   * member that has always been a reader does not count.
   */
  public @Nullable MachineId findUnknownRecordAuthor() {
    for (MachineId author : unknownRecordAuthors) {
      if ((getRole(author) != null && couldCommit(author, false)) || isHost(author)) {
        return author;
      }
    }
    return null;
  }

  /** Returns whether a control entry from the authenticated {@code forwarder} may be stored. */
  public boolean acceptsRecord(MachineId author, ByteString payload, MachineId forwarder) {
    ControlRecord content = parseRecord(payload);
    return content != null
        && new RecordFilter(this, Identity::verifySignature)
            .acceptsRecord(author, content, forwarder);
  }

  /** Checks a record whose forwarder is trusted, such as a donor that an invitation names. */
  public boolean acceptsRecord(MachineId author, ByteString payload) {
    return acceptsDonorRecord(author, payload, Identity::verifySignature);
  }

  /**
   * Checks a record from a trusted forwarder, and passes its join proof to {@code proofVerifier}.
   */
  public boolean acceptsDonorRecord(
      MachineId author, ByteString payload, SignatureVerifier proofVerifier) {
    ControlRecord content = parseRecord(payload);
    return content != null
        && new RecordFilter(this, proofVerifier).acceptsRecord(author, content, null);
  }

  /**
   * Returns whether a commit or snapshot of {@code author} may be stored. If the author is no
   * longer a writer, {@code forwarder} must be a writer or a present or former host, which attests
   * that it accepted the entry before it learned of that.
   */
  public boolean acceptsCommit(MachineId author, boolean needsAdmin, MachineId forwarder) {
    return couldCommit(author, needsAdmin)
        && (isTrustedForwarder(author) || isWriter(forwarder) || hasBeenHost(forwarder));
  }

  /** Returns whether {@code author} has ever been granted the role that a commit needs. */
  public boolean couldCommit(MachineId author, boolean needsAdmin) {
    for (DeviceGrant device : graph.getGrants(author)) {
      for (RoleGrant grant : device.member.roles) {
        if (needsAdmin ? grant.role == Role.ADMIN : grant.role.canWrite()) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether {@code machine} is a host or a present writer or admin. */
  public boolean isTrustedForwarder(MachineId machine) {
    return isWriter(machine) || isHost(machine);
  }

  /** Returns whether {@code device} belongs to a present writer or admin. */
  public boolean isWriter(MachineId device) {
    Role role = getRole(device);
    return role != null && role.canWrite();
  }

  /** Returns null unless {@code device} belongs to a present member. */
  public @Nullable Role getRole(MachineId device) {
    Authority authority = getResolution().findAuthority(device);
    return authority == null ? null : getResolution().getRole(authority);
  }

  /** Returns null unless {@code device} belongs to a present member. */
  public @Nullable String getMemberId(MachineId device) {
    Authority authority = getResolution().findAuthority(device);
    return authority == null ? null : authority.device().member.getMemberId();
  }

  /**
   * Returns whether {@code device} was admitted and is no longer a member. A new admission reverses
   * that, and so does a senior admin's concurrent removal of the remover.
   */
  public boolean isRemoved(MachineId device) {
    return !graph.getGrants(device).isEmpty() && getResolution().findAuthority(device) == null;
  }

  /**
   * Returns whether a valid removal by another device names every grant of {@code device}, and no
   * proposal of {@code device} can still reverse it.
   */
  public boolean isRemovedByOther(MachineId device) {
    return graph.revocations.stream()
        .filter(removal -> !removal.isResignation() && getResolution().isValid(removal.source()))
        .filter(removal -> !hasProposedRemoval(device, removal.author().device()))
        .anyMatch(removal -> removal.devices().containsAll(graph.getGrants(device)));
  }

  /** Returns whether {@code device} is one of {@link MemberView#unconfirmedDevices}. */
  public boolean isUnconfirmed(MachineId device) {
    Authority authority = getResolution().findAuthority(device);
    return authority != null && !getResolution().isConfirmed(authority);
  }

  /** Returns the public key of the recovery key that is in effect, or null. */
  public @Nullable MachineId getRecoveryKey() {
    InvitationGrant key = getResolution().findRecoveryKey();
    return key == null ? null : key.publicKey;
  }

  /**
   * Returns whether {@code peer} is a member or a present or former host, and so may read the log.
   */
  public boolean isTrusted(MachineId peer) {
    return getRole(peer) != null || hasBeenHost(peer);
  }

  public List<Endpoint> listOtherHosts(MachineId self) {
    List<Endpoint> hosts = new ArrayList<>(getHosts());
    hosts.removeIf(host -> host.id().equals(self));
    return hosts;
  }

  /** Returns the devices that have an address, except {@code self}. */
  public List<Endpoint> listDialableDevices(MachineId self) {
    List<Endpoint> devices = new ArrayList<>(getDevices());
    devices.removeIf(device -> device.addresses().isEmpty() || device.id().equals(self));
    return devices;
  }

  public boolean isHost(MachineId machine) {
    for (Endpoint host : getHosts()) {
      if (host.id().equals(machine)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code machine} is a present or former host, which may exchange ciphertext. */
  public boolean hasBeenHost(MachineId machine) {
    HostGrant grant = graph.hostGrants.get(machine.bytes());
    return grant != null && getResolution().isValid(grant);
  }

  /** Returns whether a deletion is in effect. The removal of its author can still void it. */
  public boolean isDeleted() {
    return !graph.deletions.isEmpty()
        && graph.deletions.stream().anyMatch(getResolution()::isValid);
  }

  /** Returns the present hosts, best rank first. */
  public List<Endpoint> getHosts() {
    FleetChoice fleet = findFleet();
    return fleet == null ? List.of() : fleet.getHosts();
  }

  /** Returns the latest hosts in the fleet of {@code list}, which the group may have left. */
  public List<Endpoint> getHostsInFleet(HostList list) {
    FleetChoice fleet = findFleet(each -> each.hasOperatorOf(list));
    return fleet == null ? List.of() : fleet.getHosts();
  }

  /** Returns the present fleet, or null if the group has no hosts. */
  public @Nullable GroupHosting getHosting() {
    FleetChoice fleet = findFleet();
    return fleet == null ? null : fleet.hosting;
  }

  /** Returns the change to the present fleet once for each other fleet, with that fleet's hosts. */
  public List<FleetChange> listReplacedFleets() {
    FleetChoice present = findFleet();
    List<FleetChange> changes = new ArrayList<>();
    for (FleetChoice fleet : graph.fleets.values()) {
      if (present != null && !fleet.equals(present)) {
        List<Endpoint> hosts = new ArrayList<>(fleet.getHosts());
        hosts.removeIf(host -> !hasBeenHost(host.id()) || isHost(host.id()));
        changes.add(new FleetChange(present.source.author, present.source.id, hosts));
      }
    }
    return changes;
  }

  /** Returns the fleet changes that a revocation has made void. */
  public List<FleetChange> listVoidFleetChanges() {
    return graph.fleets.values().stream()
        .filter(fleet -> !getResolution().isValid(fleet.source))
        .map(fleet -> new FleetChange(fleet.source.author, fleet.source.id, fleet.getHosts()))
        .collect(toList());
  }

  /** Returns the present devices in the order of their ids. */
  public Collection<Endpoint> getDevices() {
    List<Endpoint> devices = new ArrayList<>();
    for (MachineId device : graph.grantsByDevice.keySet()) {
      Endpoint endpoint = getDevice(device);
      if (endpoint != null) {
        devices.add(endpoint);
      }
    }
    return devices;
  }

  /** Returns null unless {@code device} belongs to a present member. */
  public @Nullable Endpoint getDevice(MachineId device) {
    return getRole(device) == null ? null : graph.addresses.getEndpoint(device);
  }

  /** Returns the present members, most senior first. */
  public List<MemberView> getMembers() {
    return MembershipViews.listMembers(graph, getResolution());
  }

  /** Returns every invitation, oldest first. */
  public List<InvitationView> getInvitations() {
    return MembershipViews.listInvitations(graph, getResolution());
  }

  public int countLimitedInvitations() {
    return graph.limitedInvitations.size();
  }

  /** Returns whether a table has been dropped, so that a revocation can change the visible rows. */
  public boolean hasDrops() {
    return !graph.drops.isEmpty();
  }

  /** Returns the authorizations of drops that no removal or demotion has made void. */
  public List<DropRecord> getValidDrops() {
    return graph.drops.stream()
        .filter(getResolution()::isValid)
        .map(record -> record.content.getDrop())
        .collect(toList());
  }

  /**
   * Returns the id of the device grant that {@code payload} issues if it is an admission, else
   * nothing.
   */
  public static ByteString deriveAdmittedGrantId(ByteString payload) {
    ControlRecord content = parseStoredRecord(payload);
    AdmissionRecord admission =
        content == null ? AdmissionRecord.getDefaultInstance() : content.getAdmission();
    return admission.getDevice().size() == MachineId.LENGTH
        ? DeviceGrant.deriveId(
            admission.getInvitationRecord(),
            new MachineId(admission.getDevice()),
            admission.getGeneration())
        : ByteString.EMPTY;
  }

  public static boolean isInvitationRecord(ByteString payload) {
    ControlRecord content = parseRecord(payload);
    return content != null && content.hasInvitation();
  }

  /**
   * Returns whether {@code payload} is a deletion or, while the group exists, a revocation or a
   * proposal.
   */
  public boolean endsAccess(ByteString payload) {
    ControlRecord content = parseRecord(payload);
    return content != null
        && (isDeleted()
            ? content.hasDeletion()
            : content.hasRevocation() || content.hasSeniorRemoval() || content.hasRecoveryKey());
  }

  /** Returns null unless the record is an invitation whose admitters must agree on each use. */
  public @Nullable UseLimit findUseLimit(ByteString invitationRecordId) {
    InvitationGrant invitation = graph.invitationsByRecord.get(invitationRecordId);
    return invitation == null ? null : invitation.findUseLimit();
  }

  public boolean isInvitationRevoked(ByteString invitationId) {
    InvitationGrant invitation = graph.invitationsById.get(invitationId);
    return invitation != null && getResolution().isRevoked(invitation);
  }

  public boolean hasInvitation(ByteString invitationId) {
    return graph.invitationsById.containsKey(invitationId);
  }

  /** Returns the record of an invitation for which {@link #hasInvitation} holds. */
  public InvitationRecord getInvitationRecord(ByteString invitationId) {
    return requireNonNull(graph.invitationsById.get(invitationId)).getFullTerms();
  }

  /** Returns the invitation with which the member of {@code device} joined, if there is one. */
  public @Nullable InvitationRecord findInvitationOf(MachineId device) {
    Authority authority = getResolution().findAuthority(device);
    InvitationGrant invitation =
        authority == null ? null : authority.device().member.devices.get(0).invitation;
    return invitation == null ? null : invitation.getFullTerms();
  }

  /** Returns the author of an invitation for which {@link #hasInvitation} holds. */
  public MachineId getInviter(ByteString invitationId) {
    return requireNonNull(graph.invitationsById.get(invitationId)).source.author;
  }

  /** Returns the present and the former devices. */
  public List<MachineId> listAdmittedDevices() {
    return List.copyOf(graph.grantsByDevice.keySet());
  }

  /**
   * Returns a record that publishes {@code addresses} and {@code features}, or null if the
   * addresses are already recorded.
   */
  public @Nullable ByteString createAddressRecord(
      MachineId self, List<Address> addresses, FeatureSet features) {
    List<String> uris = AddressBook.encodeAddresses(addresses);
    if (getRole(self) == null || uris.equals(graph.addresses.getUris(self))) {
      return null;
    }
    return createRecordBuilder(null)
        .setAddresses(AddressRecord.newBuilder().addAllAddresses(uris).setFeatures(features.bits()))
        .build()
        .toByteString();
  }

  /**
   * Returns a record that adopts {@code list}, or null unless that list is newer and changes this
   * group's hosts in a present or former fleet. The operator's signature certifies the record, so a
   * new host may write it.
   */
  public @Nullable ByteString createHostListRecord(HostList list) {
    FleetChoice fleet = findFleet(each -> each.hasOperatorOf(list));
    if (fleet == null
        || list.getVersion() <= fleet.getVersion()
        || list.selectHosts(graph.groupId).equals(fleet.getHosts())) {
      return null;
    }
    return createRecordBuilder(null)
        .setHostList(
            HostListRecord.newBuilder()
                .setFleetRecord(fleet.source.id)
                .setHostList(list.getRecordedList(graph.groupId).toDocument()))
        .build()
        .toByteString();
  }

  /** Decides the request of {@code joiner}, whose key the connection has authenticated. */
  public AdmissionDecision decideAdmission(
      MachineId donor,
      MachineId joiner,
      ByteString joinProof,
      List<Address> joinerAddresses,
      long wallMillis) {
    return new AdmissionRequest(
            this, donor, new Endpoint(joiner, joinerAddresses), joinProof, wallMillis)
        .decide();
  }

  /** Prefers the recovery key, which its author could otherwise hide behind a second record. */
  @Nullable InvitationGrant findInvitation(ByteString invitationId) {
    InvitationGrant key = getResolution().findRecoveryKey();
    return key != null && key.getInvitationId().equals(invitationId)
        ? key
        : graph.invitationsById.get(invitationId);
  }

  boolean hasUnlinkedRecord() {
    return linker.hasWaitingRecord();
  }

  AuthorityGraph getGraph() {
    return graph;
  }

  Resolution getResolution() {
    if (resolution == null) {
      resolution = ProposalResolver.resolve(graph);
    }
    return resolution;
  }

  /**
   * Returns the arrival index of the latest record of a member that is no revocation or receipt.
   */
  int getLastNonRemovalIndex() {
    return lastNonRemovalIndex;
  }

  long getKeyVersion() {
    return keyVersion;
  }

  ControlRecord.Builder createRecordBuilder(@Nullable Authority authority) {
    ControlRecord.Builder builder = ControlRecord.newBuilder().setSequence(records.size() + 1L);
    if (authority != null) {
      builder.setDeviceGrant(authority.device().id);
      if (!authority.role().id.equals(authority.device().id)) {
        builder.setRoleGrant(authority.role().id);
      }
    }
    return builder;
  }

  private boolean hasProposedRemoval(MachineId author, DeviceGrant target) {
    return graph.proposals.stream()
        .anyMatch(
            proposal ->
                proposal.source().author.equals(author)
                    && proposal.removal() != null
                    && proposal.removal().devices().contains(target));
  }

  private void addNode(RecordNode record) {
    if (records.putIfAbsent(record.id, record) == null) {
      record.arrivalIndex = records.size();
      if (!record.content.getDeviceGrant().isEmpty()
          && !record.content.hasRevocation()
          && !record.content.hasRevocationReceipt()) {
        lastNonRemovalIndex = record.arrivalIndex;
      }
      if ((record.content.getActionCase() == ControlRecord.ActionCase.ACTION_NOT_SET
              || graph.level.isUnreadable(record))
          && !unknownRecordAuthors.contains(record.author)) {
        unknownRecordAuthors.add(record.author);
      }
      linker.addRecord(record);
    }
  }

  private void includeRecord(RecordNode record) {
    if (record.content.hasAddresses() || record.content.hasDeletionReceipt()) {
      return;
    }
    if (resolution != null && !resolution.tryInclude(record)) {
      resolution = null;
    }
    if (resolution == null || !isOrdinaryAdmission(record)) {
      keyVersion++;
    }
  }

  /** Returns whether {@code record} admits a device that gets every key through its invitation. */
  private boolean isOrdinaryAdmission(RecordNode record) {
    InvitationGrant invitation =
        graph.invitationsByRecord.get(record.content.getAdmission().getInvitationRecord());
    return invitation != null
        && invitation
            == graph.findHeldInvitation(new MachineId(record.content.getAdmission().getDevice()))
        && !invitation.isExhausted()
        && !graph.closedInvitationIds.contains(invitation.source.id)
        && (graph.revocations.isEmpty() || new KeyAccess(this).isEntitled(invitation));
  }

  private @Nullable FleetChoice findFleet() {
    return findFleet(fleet -> true);
  }

  private @Nullable FleetChoice findFleet(Predicate<FleetChoice> filter) {
    FleetChoice latest = null;
    for (FleetChoice fleet : graph.fleets.values()) {
      if (filter.test(fleet)
          && getResolution().isValid(fleet.source)
          && (latest == null || fleet.source.getOrder().compareTo(latest.source.getOrder()) > 0)) {
        latest = fleet;
      }
    }
    return latest;
  }

  static @Nullable ControlRecord parseRecord(ByteString payload) {
    ControlRecord content = parseStoredRecord(payload);
    return content == null ? null : RecordNode.convertLegacyAction(content);
  }

  private static @Nullable ControlRecord parseStoredRecord(ByteString payload) {
    try {
      return ControlRecord.parseFrom(payload);
    } catch (InvalidProtocolBufferException e) {
      return null;
    }
  }
}
