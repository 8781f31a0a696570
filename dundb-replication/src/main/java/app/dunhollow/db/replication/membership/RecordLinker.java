package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.fleet.GroupHosting;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.membership.wire.AccountKeyRecord;
import app.dunhollow.db.replication.membership.wire.AdmissionRecord;
import app.dunhollow.db.replication.membership.wire.AttestationRecord;
import app.dunhollow.db.replication.membership.wire.ClockCorrectionRecord;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import app.dunhollow.db.replication.membership.wire.EndorsementRecord;
import app.dunhollow.db.replication.membership.wire.HostListRecord;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import app.dunhollow.db.replication.membership.wire.KeyRecord;
import app.dunhollow.db.replication.membership.wire.KeyShares;
import app.dunhollow.db.replication.membership.wire.RecoveryKeyRecord;
import app.dunhollow.db.replication.membership.wire.RevocationReceipt;
import app.dunhollow.db.replication.membership.wire.RevocationRecord;
import app.dunhollow.db.replication.membership.wire.SeniorRemovalRecord;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds control records to an {@link AuthorityGraph}. It applies the rules that do not depend on
 * revocations: which role may write which record. A record that breaks one is ignored for good, and
 * one that names an unknown id waits for it, so the graph does not depend on arrival order.
 */
final class RecordLinker {
  private static final Logger LOG = LoggerFactory.getLogger(RecordLinker.class);

  /** Aborts the linking of a record. Every check precedes the first change of the graph. */
  private static final class UnknownIdException extends Exception {
    private static final long serialVersionUID = 1L;

    private final ByteString id;

    UnknownIdException(ByteString id) {
      super(null, null, false, false);
      this.id = id;
    }
  }

  private final AuthorityGraph graph;
  private final Consumer<RecordNode> listener;
  private final RecoveryLinker recoveryLinker;
  private final Map<ByteString, List<RecordNode>> waitingById = new HashMap<>();
  private final Deque<RecordNode> ready = new ArrayDeque<>();

  /** Calls {@code listener} after each record that becomes part of {@code graph}. */
  RecordLinker(AuthorityGraph graph, Consumer<RecordNode> listener) {
    this.graph = graph;
    this.listener = listener;
    recoveryLinker = new RecoveryLinker(graph);
  }

  static ByteString getRoleGrantId(ControlRecord content) {
    return content.getRoleGrant().isEmpty() ? content.getDeviceGrant() : content.getRoleGrant();
  }

  void addRecord(RecordNode added) {
    ready.add(added);
    for (RecordNode record = ready.poll(); record != null; record = ready.poll()) {
      try {
        linkRecord(record);
        listener.accept(record);
        resumeWaiting(record.id);
      } catch (UnknownIdException e) {
        waitingById.computeIfAbsent(e.id, id -> new ArrayList<>()).add(record);
      } catch (IllegalArgumentException e) {
        LOG.debug("Ignoring a control record of author {}: {}", record.author, e.getMessage());
      }
    }
  }

  private void linkRecord(RecordNode record) throws UnknownIdException {
    ControlRecord content = record.content;
    switch (content.getActionCase()) {
      case INVITATION -> linkInvitation(record, content.getInvitation());
      case ACCOUNT_KEY -> linkAccountKey(record, content.getAccountKey());
      case ADMISSION -> linkAdmission(record, content.getAdmission());
      case CLOSURE -> {
        findAuthority(record, Role.WRITER);
        graph.closedInvitationIds.addAll(content.getClosure().getInvitationRecordsList());
      }
      case CLOCK_CORRECTION -> linkClockCorrection(record, content.getClockCorrection());
      case ADDRESSES ->
          graph.addresses.addAddresses(
              record.author,
              true,
              record.getOrder(),
              content.getAddresses().getAddressesList(),
              content.getAddresses().getFeatures());
      case REVOCATION, LEGACY_REVOCATION -> linkRevocation(record, content.getRevocation());
      case SENIOR_REMOVAL, LEGACY_SENIOR_REMOVAL ->
          linkSeniorRemoval(record, content.getSeniorRemoval());
      case RECOVERY_KEY -> linkRecoveryKey(record, content.getRecoveryKey());
      case RECOVERY ->
          resumeWaiting(
              recoveryLinker.linkRecovery(
                  record,
                  findById(graph.invitationsByRecord, content.getRecovery().getKeyRecord())));
      case KEY_LINK ->
          resumeWaiting(
              KeyLinks.linkRecord(
                  graph,
                  record,
                  findById(graph.deviceGrants, content.getKeyLink().getOldDeviceGrant())));
      case ENDORSEMENT -> linkEndorsement(record, content.getEndorsement());
      case CONFIRMATION -> {
        attachRecord(record, findAuthority(record, Role.ADMIN));
        graph.confirmations.add(record);
      }
      case ATTESTATION -> linkAttestation(record, content.getAttestation());
      case REVOCATION_RECEIPT -> linkRevocationReceipt(record, content.getRevocationReceipt());
      case DROP -> {
        attachRecord(record, findAuthority(record, Role.ADMIN));
        graph.drops.add(record);
      }
      case KEY_REQUEST ->
          graph
              .presentedInvitationIds
              .computeIfAbsent(
                  new MachineId(content.getKeyRequest().getDevice()), device -> new HashSet<>())
              .add(content.getKeyRequest().getInvitationId());
      case INVALID_SHARE ->
          graph
              .reportedDistributors
              .computeIfAbsent(record.author, device -> new HashSet<>())
              .add(new MachineId(content.getInvalidShare().getDistributor()));
      case KEYS -> linkKeys(record, content.getKeys());
      case FLEET_CHANGE -> {
        Authority authority = findAuthority(record, Role.ADMIN);
        GroupHosting hosting = new GroupHosting(graph.groupId, content.getFleetChange());
        addHostList(new FleetChoice(record, hosting), record, hosting.getHostList());
        attachRecord(record, authority);
      }
      case HOST_LIST -> linkHostList(record, content.getHostList());
      case DELETION -> {
        attachRecord(record, findAuthority(record, Role.ADMIN));
        graph.deletions.add(record);
      }
      case RETENTION, PURGE -> linkRetention(record);
      case DELETION_RECEIPT -> linkDeletionReceipt(record);
      case FEATURE_LEVEL -> {
        findAuthority(record, Role.WRITER);
        graph.level.addRecord(record);
      }
      case ACTION_NOT_SET -> throw new IllegalArgumentException("unknown action");
    }
  }

  private void linkRetention(RecordNode record) throws UnknownIdException {
    boolean purge = record.content.hasPurge();
    checkRule(
        purge || Retention.isValid(record.content.getRetention().getSeconds()),
        "retention out of range");
    attachRecord(record, findAuthority(record, Role.ADMIN));
    (purge ? graph.purges : graph.retentions).add(record);
  }

  private void linkDeletionReceipt(RecordNode record) {
    for (ByteString id : record.content.getDeletionReceipt().getDeletionRecordsList()) {
      graph.deletionReceipts.computeIfAbsent(id, unused -> new HashSet<>()).add(record.author);
    }
  }

  private void linkKeys(RecordNode record, KeyRecord content) throws UnknownIdException {
    findAllById(graph.removalsByRecord, content.getRemovalRecordsList());
    boolean hasPrevious = !content.getPreviousRotation().isEmpty();
    if (hasPrevious) {
      findById(graph.rotationsByRecord, content.getPreviousRotation());
    }
    attachRecord(record, findAuthority(record, Role.READER));
    if (hasPrevious || content.getRemovalRecordsCount() > 0) {
      graph.rotationsByRecord.put(record.id, record);
      graph.latestRotation = record;
    }
    // Other devices rely on a valid key record that names a writer's role.
    record.requiredRole = Role.WRITER;
    addKeys(record, content.getKeysList());
  }

  private void linkInvitation(RecordNode record, InvitationRecord terms) throws UnknownIdException {
    Authority authority = findAuthority(record, terms.getLinkDevice() ? Role.READER : Role.ADMIN);
    if (!terms.getLinkDevice()) {
      Role.fromCode(terms.getRole());
    }
    checkRule(terms.getMaxUses() >= 0, "use limit out of range");
    checkRule(
        terms.getAdmittersCount() <= HostList.HOSTS_PER_GROUP
            && terms.getAdmittersList().stream().allMatch(id -> id.size() == MachineId.LENGTH),
        "invalid admitters");
    checkSealedOnlyTo(terms.getPublicKey(), terms.getKeysList());
    InvitationGrant invitation = new InvitationGrant(record, terms);
    if (!terms.getSequencesBase().isEmpty()) {
      invitation.sequencesBase = findById(graph.invitationsByRecord, terms.getSequencesBase());
    }
    attachRecord(record, authority);
    graph.addInvitation(invitation);
    addKeys(record, terms.getKeysList());
  }

  private void linkAccountKey(RecordNode record, AccountKeyRecord content)
      throws UnknownIdException {
    Authority authority = findAuthority(record, Role.READER);
    checkSealedOnlyTo(content.getPublicKey(), content.getKeysList());
    InvitationGrant registration = InvitationGrant.forAccountKey(record);
    attachRecord(record, authority);
    graph.addInvitation(registration);
    addKeys(record, content.getKeysList());
  }

  private void linkRecoveryKey(RecordNode record, RecoveryKeyRecord content)
      throws UnknownIdException {
    Authority author = findAuthority(record, Role.ADMIN);
    checkSealedOnlyTo(content.getPublicKey(), content.getKeysList());
    recoveryLinker.linkRecoveryKey(
        record,
        author,
        content.getPreviousRecord().isEmpty()
            ? null
            : findById(graph.invitationsByRecord, content.getPreviousRecord()));
    attachRecord(record, author);
    addKeys(record, content.getKeysList());
  }

  private static void checkSealedOnlyTo(ByteString publicKey, List<KeyShares> keys) {
    for (KeyShares key : keys) {
      checkRule(
          key.getPredecessorsCount() == 0
              && key.getSharesCount() == 1
              && key.getShares(0).getRecipient().equals(publicKey),
          "an invitation distributes keys only to itself");
    }
  }

  private void linkClockCorrection(RecordNode record, ClockCorrectionRecord correction)
      throws UnknownIdException {
    InvitationGrant invitation =
        findById(graph.invitationsByRecord, correction.getInvitationRecord());
    Authority authority = findAuthority(record, Role.READER);
    checkRule(authority.equals(invitation.source.authority), "invitation of another device");
    checkRule(correction.getOffsetMillis() != 0, "offset out of range");
    attachRecord(record, authority);
    invitation.clockCorrections.add(record);
  }

  private void linkAdmission(RecordNode record, AdmissionRecord admission)
      throws UnknownIdException {
    InvitationGrant invitation =
        findById(graph.invitationsByRecord, admission.getInvitationRecord());
    MachineId device = new MachineId(admission.getDevice());
    int generation = admission.getGeneration();
    boolean donorIsHost = record.content.getDeviceGrant().isEmpty();
    checkRule(
        invitation.allowsDonor(record.author, donorIsHost)
            || (!donorIsHost
                && KeyLinks.inheritsInvitation(
                    graph, findAuthority(record, Role.READER).device(), invitation)),
        "author may not admit");
    checkRule(
        generation == 0 || (generation > 0 && !invitation.isOrdinary()), "invalid generation");

    // An admission by the recovery key does not depend on its donor, whom a thief could remove.
    if (!invitation.isRecovery()) {
      boolean isOwnLink = invitation.isOrdinary() && invitation.terms.getLinkDevice();
      attachToHostOrMember(record, isOwnLink ? Role.READER : Role.WRITER);
    }
    record.addDependency(invitation.source);
    ByteString grantId = DeviceGrant.deriveId(invitation.source.id, device, generation);
    DeviceGrant grant = graph.deviceGrants.get(grantId);
    if (grant == null) {
      grant = createGrant(grantId, device, invitation, generation);
      graph.addDeviceGrant(grant);
      resumeWaiting(grantId);
    }
    graph.addIssuer(grant, record, admission.getAddressesList());
  }

  private DeviceGrant createGrant(
      ByteString id, MachineId device, InvitationGrant invitation, int generation) {
    Authority inviter = invitation.findInviter();
    if (inviter != null && invitation.terms.getLinkDevice()) {
      return inviter.device().createLinkedGrant(id, device, invitation);
    }
    MemberGrants member = new MemberGrants();
    long depth = inviter == null ? -generation : inviter.role().depth + 1;
    graph.addRoleGrant(
        new RoleGrant(
            id, member, Role.fromCode(invitation.terms.getRole()), invitation.source, depth));
    return new DeviceGrant(id, device, member, invitation, 0, null);
  }

  private void linkSeniorRemoval(RecordNode record, SeniorRemovalRecord content)
      throws UnknownIdException {
    Authority author = findAuthority(record, Role.ADMIN);
    RevocationRecord removal = content.getRemoval();
    checkRule(
        removal.getRoleGrantsCount() == 0
            && !removal.getDeviceGrantsList().contains(author.device().id),
        "not a removal of another device");
    graph.proposals.add(
        new Proposal(
            record, author, content.getUnwitnessed(), linkRevocation(record, removal), null));
  }

  private void linkEndorsement(RecordNode record, EndorsementRecord content)
      throws UnknownIdException {
    attachToHostOrMember(record, Role.ADMIN);
    graph
        .endorsements
        .computeIfAbsent(content.getProposalRecord(), unused -> new ArrayList<>())
        .add(record);
  }

  private Revocation linkRevocation(RecordNode record, RevocationRecord content)
      throws UnknownIdException {
    boolean changesRole = content.getRoleGrantsCount() > 0;
    Authority author = findAuthority(record, changesRole ? Role.ADMIN : Role.READER);
    MemberGrants ownMember = author.device().member;
    List<DeviceGrant> devices = findAllById(graph.deviceGrants, content.getDeviceGrantsList());
    List<RoleGrant> roles = findAllById(graph.roleGrants, content.getRoleGrantsList());
    List<InvitationGrant> invitations =
        findAllById(graph.invitationsByRecord, content.getInvitationRecordsList());
    // Nothing voids a resignation but a senior admin, so it must not affect other members.
    boolean mayAffectOthers =
        author.isAdmin() && !devices.contains(author.device()) && !roles.contains(author.role());
    Set<MachineId> ownDevices = new HashSet<>();
    devices.stream()
        .filter(device -> device.member == ownMember)
        .forEach(device -> ownDevices.add(device.device));
    checkRule(
        mayAffectOthers || roles.stream().allMatch(role -> role.member == ownMember),
        "role of another member");
    for (DeviceGrant device : devices) {
      checkRule(
          mayAffectOthers
              || device.member == ownMember
              || (author.isAdmin() && ownDevices.contains(device.device)),
          "device of another member");
    }
    for (InvitationGrant invitation : invitations) {
      Authority inviter = invitation.findInviter();
      checkRule(
          inviter != null && (mayAffectOthers || inviter.device().member == ownMember),
          "invitation of another member");
    }
    if (changesRole) {
      MemberGrants member = roles.get(0).member;
      checkRule(roles.stream().allMatch(role -> role.member == member), "roles of several members");
      graph.addRoleGrant(
          new RoleGrant(
              record.id,
              member,
              Role.fromCode(content.getNewRole()),
              record,
              author.role().depth + 1));
    }
    attachRecord(record, author);
    record.requiredRole = author.isAdmin() ? Role.ADMIN : Role.READER;
    Revocation revocation =
        new Revocation(
            record, author, devices, roles, invitations, new HashSet<>(content.getSeenList()));
    graph.revocations.add(revocation);
    if (devices.stream().anyMatch(grant -> !grant.device.equals(record.author))) {
      graph.removalsByRecord.put(record.id, revocation);
    }
    return revocation;
  }

  /** A host names no grant; {@link Attestations} counts its record towards a majority. */
  private void linkAttestation(RecordNode record, AttestationRecord content)
      throws UnknownIdException {
    if (!record.content.getDeviceGrant().isEmpty()) {
      attachRecord(record, findAuthority(record, Role.ADMIN));
    }
    graph
        .attestations
        .computeIfAbsent(content.getRevocationRecord(), id -> new ArrayList<>())
        .add(record);
  }

  private void linkRevocationReceipt(RecordNode record, RevocationReceipt content)
      throws UnknownIdException {
    attachToHostOrMember(record, Role.WRITER);
    for (ByteString id : content.getRevocationRecordsList()) {
      graph.revocationReceipts.computeIfAbsent(id, unused -> new ArrayList<>(1)).add(record);
    }
  }

  /** A host names no grant in its records. */
  private void attachToHostOrMember(RecordNode record, Role requiredRole)
      throws UnknownIdException {
    if (record.content.getDeviceGrant().isEmpty()) {
      record.addDependency(findById(graph.hostGrants, record.author.bytes()));
    } else {
      attachRecord(record, findAuthority(record, requiredRole));
    }
  }

  private void linkHostList(RecordNode record, HostListRecord content) throws UnknownIdException {
    FleetChoice fleet = findById(graph.fleets, content.getFleetRecord());
    HostList list = HostList.fromTrustedDocument(content.getHostList());
    checkRule(fleet.hasOperatorOf(list), "host list of another operator");
    addHostList(fleet, record, list);
    record.addDependency(fleet.source);
  }

  private void addHostList(FleetChoice fleet, RecordNode record, HostList list) {
    graph.addHostList(fleet, record, list);
    graph.hostGrants.keySet().forEach(this::resumeWaiting);
  }

  private void addKeys(RecordNode record, List<KeyShares> keys) {
    keys.forEach(shares -> graph.keys.add(new AuthorityGraph.KeyNode(record, shares)));
  }

  private Authority findAuthority(RecordNode record, Role requiredRole) throws UnknownIdException {
    DeviceGrant device = findById(graph.deviceGrants, record.content.getDeviceGrant());
    RoleGrant role = findById(graph.roleGrants, getRoleGrantId(record.content));
    checkRule(
        device.device.equals(record.author) && device.member == role.member,
        "grant of another device");
    checkRule(role.role.compareTo(requiredRole) <= 0, "insufficient role");
    record.requiredRole = requiredRole;
    return new Authority(device, role);
  }

  boolean hasWaitingRecord() {
    return !waitingById.isEmpty();
  }

  private void resumeWaiting(ByteString id) {
    List<RecordNode> records = waitingById.remove(id);
    if (records != null) {
      ready.addAll(records);
    }
  }

  private static void attachRecord(RecordNode record, Authority authority) {
    record.authority = authority;
    record.addDependency(authority.device());
    record.addDependency(authority.role());
  }

  private static <T> T findById(Map<ByteString, T> values, ByteString id)
      throws UnknownIdException {
    T value = values.get(id);
    if (value == null) {
      throw new UnknownIdException(id);
    }
    return value;
  }

  private static <T> List<T> findAllById(Map<ByteString, T> values, List<ByteString> ids)
      throws UnknownIdException {
    List<T> found = new ArrayList<>();
    for (ByteString id : new LinkedHashSet<>(ids)) {
      found.add(findById(values, id));
    }
    return found;
  }

  static void checkRule(boolean condition, String violation) {
    if (!condition) {
      throw new IllegalArgumentException(violation);
    }
  }
}
