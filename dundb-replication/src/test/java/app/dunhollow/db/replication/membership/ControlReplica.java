package app.dunhollow.db.replication.membership;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A machine that holds only control records, and copies them from others on request. */
public final class ControlReplica {
  /** A control entry as the log delivers it. */
  public record ControlEntry(ByteString hash, MachineId author, ByteString payload) {}

  /** Comparing after every record on every replica would dominate the time of the tests. */
  private static final int COMPARISON_INTERVAL = 10;

  public final Identity identity;
  public final Membership membership;
  private final Set<ControlEntry> entries = new LinkedHashSet<>();
  private final Environment environment;
  private final List<Invitation> redeemed = new ArrayList<>();
  private final Attestations attestations;
  private final RevocationReceipts receipts;
  private KeyRing keyRing;

  ControlReplica(Identity identity, Founding founding, Environment environment) {
    this.identity = identity;
    this.environment = environment;
    membership = new Membership(founding);
    attestations = new Attestations(membership);
    receipts = new RevocationReceipts(membership);
    keyRing = new KeyRing(membership, identity, redeemed);
  }

  public MachineId getId() {
    return identity.getId();
  }

  public KeyRing getKeyRing() {
    return keyRing;
  }

  public List<ControlEntry> getEntries() {
    return List.copyOf(entries);
  }

  public void appendRecord(ByteString payload) {
    assertThat(membership.acceptsRecord(getId(), payload)).isTrue();
    addEntry(
        new ControlEntry(Hashes.computeHash("test", getId().bytes(), payload), getId(), payload));
  }

  public void applyEdit(Function<MembershipEditor, ByteString> edit) {
    appendRecord(edit.apply(new MembershipEditor(membership, getId())));
  }

  public void changeRole(ControlReplica target, Role role) {
    applyEdit(editor -> editor.createRoleChange(membership.getMemberId(target.getId()), role));
  }

  public void removeDevice(ControlReplica target) {
    applyEdit(editor -> editor.createDeviceRemoval(target.getId()));
  }

  public void recoverAdmin(Invitation recoveryKey) {
    recoveryKey.createRecoveryRecords(membership, getId()).forEach(this::appendRecord);
  }

  public @Nullable Role getRoleOf(ControlReplica device) {
    return membership.getRole(device.getId());
  }

  public void syncFrom(ControlReplica... sources) {
    for (ControlReplica source : sources) {
      source.getEntries().forEach(this::addEntry);
    }
  }

  /**
   * Copies the records of {@code source}, and reviews them after every {@code batchSize} records as
   * a replica does. Returns whether this machine has gained a record.
   */
  boolean receiveBatches(ControlReplica source, int batchSize) {
    int previousCount = entries.size();
    List<ControlEntry> missing =
        source.entries.stream().filter(entry -> !entries.contains(entry)).toList();
    for (int index = 0; index <= missing.size(); index++) {
      if (index % batchSize == 0 || index == missing.size()) {
        reviewRevocations();
        appendFollowUps();
      }
      if (index < missing.size()) {
        if (receipts.isDueBefore(missing.get(index).payload())) {
          Optional.ofNullable(receipts.createRecord(getId())).ifPresent(this::appendRecord);
        }
        addEntry(missing.get(index));
      }
    }
    return entries.size() > previousCount;
  }

  void appendFollowUps() {
    FollowUpRevocations followUps = new FollowUpRevocations(membership, getId());
    Stream.generate(followUps::createNextRecord)
        .takeWhile(Objects::nonNull)
        .forEach(this::appendRecord);
  }

  public IssuedInvitation issueInvitation(InvitationOptions options) {
    IssuedInvitation issued =
        IssuedInvitation.create(
            membership, getId(), List.of(), keyRing.getHeadKeys(), options, environment);
    appendRecord(issued.controlRecord());
    return issued;
  }

  public Invitation createInvitation(Role role) {
    return issueInvitation(new InvitationOptions(role, 1_000, 0, false)).invitation();
  }

  public Invitation createLinkInvitation() {
    return issueInvitation(new InvitationOptions(Role.READER, 1_000, 0, true)).invitation();
  }

  /** Asks {@code donor} for admission, and copies its records if it admits this device. */
  public AdmissionDecision redeemInvitation(Invitation invitation, ControlReplica donor) {
    AdmissionDecision decision =
        donor.membership.decideAdmission(
            donor.getId(),
            getId(),
            invitation.createJoinProof(getId()),
            List.of(),
            environment.clock().getWallMillis());
    if (decision instanceof AdmissionDecision.Admit admit) {
      completeJoin(invitation, donor, admit);
    }
    return decision;
  }

  /** Lets {@code host} admit this device, as if every host had lost the count of the uses. */
  public void joinWithoutVote(Invitation invitation, ControlReplica host, long wallMillis) {
    AdmissionRequest request =
        new AdmissionRequest(
            host.membership,
            host.getId(),
            new Endpoint(getId(), List.of()),
            invitation.createJoinProof(getId()),
            wallMillis);
    completeJoin(invitation, host, (AdmissionDecision.Admit) request.createAdmission());
  }

  public void reviewRevocations() {
    Optional.ofNullable(receipts.createRecord(getId())).ifPresent(this::appendRecord);
    attestations.createRecords(getId()).forEach(this::appendRecord);
    new Endorsements(membership).createRecords(getId()).forEach(this::appendRecord);
  }

  /** Returns the id of the key under which this device would commit, after a rotation if needed. */
  public ByteString prepareEncryptionKey() {
    if (keyRing.getEncryptionKeyId() == null) {
      appendRecord(keyRing.createRotationRecord(environment.random()));
    }
    return requireNonNull(keyRing.getEncryptionKeyId());
  }

  /** Returns whether a grant was needed. */
  public boolean grantKeys() {

    ByteString grant = keyRing.createGrantRecord(environment.random());
    if (grant != null) {
      appendRecord(grant);
    }
    return grant != null;
  }

  public boolean holdsKey(ByteString keyId) {
    return keyRing.findKey(keyId) != null;
  }

  /** Returns a record under this device's present grants, to be completed without any check. */
  ControlRecord.Builder createUncheckedRecord() {
    return membership.createRecordBuilder(membership.getResolution().findAuthority(getId()));
  }

  private void completeJoin(
      Invitation invitation, ControlReplica donor, AdmissionDecision.Admit admit) {
    donor.appendRecord(admit.controlRecord());
    syncFrom(donor);
    redeemed.add(invitation);
    keyRing = new KeyRing(membership, identity, redeemed);
  }

  private void addEntry(ControlEntry entry) {
    if (entries.add(entry)) {
      // A query after each record exercises the incremental path, as a replica does.
      if (entries.size() % COMPARISON_INTERVAL == 0) {
        addAndCompare(membership, entry);
      } else {
        membership.addRecord(entry.hash(), entry.author(), entry.payload());
        membership.getRole(getId());
      }
    }
  }

  /** Adds {@code entry}, and compares an incrementally updated resolution with a new one. */
  static void addAndCompare(Membership membership, ControlEntry entry) {
    Resolution previous = membership.getResolution();
    membership.addRecord(entry.hash(), entry.author(), entry.payload());
    Resolution actual = membership.getResolution();
    AuthorityGraph graph = membership.getGraph();
    if (actual != previous || graph.revocations.isEmpty()) {
      return;
    }
    Resolution expected = ProposalResolver.resolve(graph);
    assertThat(describeResolution(actual, graph)).isEqualTo(describeResolution(expected, graph));
  }

  private static List<Object> describeResolution(Resolution resolution, AuthorityGraph graph) {
    Set<Node> validNodes = new HashSet<>();
    Deque<Node> queue = new ArrayDeque<>(graph.deviceGrants.values());
    queue.addAll(graph.roleGrants.values());
    queue.add(graph.root);
    for (Node node = queue.poll(); node != null; node = queue.poll()) {
      if (resolution.isValid(node) && validNodes.add(node)) {
        queue.addAll(node.dependents);
      }
    }
    return List.of(
        validNodes,
        resolution.revokedGrants,
        resolution.revokedInvitations,
        resolution.unconfirmedGrants,
        resolution.ignoredResignations,
        resolution.appliedRevocations,
        resolution.rankedFormerGrants,
        resolution.surplusGrants,
        resolution.excludedNodes,
        resolution.acceptedProposals);
  }
}
