package app.dunhollow.db.replication.state;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.SignatureBatch;
import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.state.HistoryEraser;
import app.dunhollow.db.core.state.ReplicatedState;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.error.NotYetSyncedException;
import app.dunhollow.db.replication.LocalCommit;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.log.Ancestry;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.membership.Readmissions;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.membership.wire.DropRecord;
import app.dunhollow.db.replication.objects.CommitParts;
import app.dunhollow.db.replication.objects.StoredObjects;
import app.dunhollow.db.replication.proto.GateRecord;
import app.dunhollow.db.replication.proto.SignedEntry;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.snapshot.SnapshotStore;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.store.RecordStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one machine stores about one group, and the operations that change it. Changes
 * are buffered until {@link EntryLog#commit}. If that fails, this object must be discarded.
 */
public final class ReplicaState {
  private final Machine machine;
  private final GroupId groupId;
  private final RecordStore store;
  private final InvitationDonors invitationDonors;
  private final Gate gate;
  private final DeletionProgress deletion;
  private final RollbackDetector rollbacks;
  private final EntryLog log;
  private final SnapshotStore snapshots;
  private final CommitParts parts;
  private final @Nullable LogApplier applier;
  private final @Nullable ReplicatedState tables;
  private final @Nullable OverwriteTracker overwrites;
  private final LogEraser eraser;
  private final CheckpointStore checkpoints;
  private final LogRewrite rewrite = new LogRewrite(this);
  private final HeldTips heldTips = new HeldTips(this);
  private final DetachedItems detachedItems;
  private final UnsignedCommits unsignedCommits;
  private @Nullable Membership membership;
  private @Nullable RevocationReviewer reviewer;
  private @Nullable KeyRing keyRing;
  private long commitBytesAtEarlyRotation = -1;
  private long membershipVersion;

  /** Loads the group from {@code groupStore}. A host has no {@code tables}. */
  public ReplicaState(
      Machine process, GroupId groupId, GroupStore groupStore, @Nullable ReplicatedState tables) {

    this.groupId = groupId;
    this.tables = tables;
    store = new RecordStore(groupStore);
    invitationDonors = new InvitationDonors(store);
    gate = new Gate(store, process, tables != null);
    machine = gate.selectKey(process);
    if (tables != null) {
      tables.setAuthor(machine.identity().getId(), machine::hasKey);
    }
    deletion = new DeletionProgress(store);
    checkpoints = new CheckpointStore(store, machine.environment().clock());
    rollbacks = new RollbackDetector(machine, gate);
    log = new EntryLog(store);
    snapshots = new SnapshotStore(groupId, store, tables == null);
    parts = new CommitParts(groupId, store);
    applier =
        tables == null
            ? null
            : new LogApplier(
                groupId,
                machine,
                log,
                store,
                snapshots,
                parts,
                gate,
                deletion,
                tables,
                this::getMembership);
    eraser = new LogEraser(this, machine.environment().clock());
    detachedItems = new DetachedItems(this, machine.identity().getId());
    unsignedCommits = new UnsignedCommits(this, machine);
    if (tables != null) {
      log.recoverEntries(unsignedCommits::recoverEntries);
    }
    overwrites =
        tables == null ? null : new OverwriteTracker(store, log, tables::getOverwriteCount);
    if (!gate.getFounding().isEmpty()) {
      initializeMembership(Founding.parseTrusted(gate.getFounding()));
      log.readControlItems().forEach(item -> addControlItem(getMembership(), item));
      reviewer = new RevocationReviewer(this, machine.identity().getId());
    }
  }

  /** Adds a control record from this machine's own log to {@code records}. */
  public static void addControlItem(Membership records, EntryItem item) {
    SignedEntry entry = RefusedInputException.parseInput(SignedEntry.parser(), item.getEntry());
    records.addRecord(item.getHash(), new MachineId(entry.getAuthor()), entry.getPayload());
  }

  /** Returns the size of the entries and snapshots of the log. */
  public long countLogBytes() {
    return log.countStoredCommitBytes() + log.getControlBytes() + snapshots.countLogItemBytes();
  }

  /** Returns the machine under the key that it has in this group. */
  public Machine getMachine() {
    return machine;
  }

  public MachineId getSelf() {
    return machine.identity().getId();
  }

  public boolean isHost() {
    return tables == null;
  }

  /** Returns whether this machine may send its log to others. A joiner may not. */
  public boolean canSync() {
    return isHost() ? hasFounding() : gate.isSynced();
  }

  /** Returns whether this machine is a writer whose tables hold exactly the items of its log. */
  public boolean canBuildSnapshot() {
    return applier != null && applier.hasAppliedLog() && getMembership().isWriter(getSelf());
  }

  /** Like {@link Membership#isTrusted}; false before the founding record. */
  public boolean isTrusted(MachineId peer) {
    return membership != null && membership.isTrusted(peer);
  }

  /** Selects another key of the device. The caller commits at once, and then reloads this state. */
  public void switchKey(MachineId id) {
    // A load signs the staged commits again, which must be with their author's key.
    unsignedCommits.appendEntries();
    gate.setDeviceId(id);
  }

  public boolean hasSwitchedKey() {
    return !gate.isDeviceId(machine.identity().getId());
  }

  /** Returns this machine's chains of control records or of commits, one for each of its keys. */
  public List<ChainId> listOwnChains(boolean control) {
    List<ChainId> chains = new ArrayList<>(1);
    machine.listIdentities().forEach(key -> chains.add(new ChainId(key.getId(), control)));
    return chains;
  }

  /** Returns the position of the latest entry of {@link #listOwnChains}, or 0. */
  public long getLastOwnPosition(boolean control) {
    long position = 0;
    for (ChainId chain : listOwnChains(control)) {
      position = Math.max(position, getAncestry().getLastPosition(chain));
    }
    return position;
  }

  public GroupId getGroupId() {
    return groupId;
  }

  SignatureBatch createSignatureBatch() {
    return new SignatureBatch(machine.environment().scheduler());
  }

  public RecordStore getStore() {
    return store;
  }

  public InvitationDonors getInvitationDonors() {
    return invitationDonors;
  }

  public Gate getGate() {
    return gate;
  }

  public DeletionProgress getDeletion() {
    return deletion;
  }

  public UnsignedCommits getUnsignedCommits() {
    return unsignedCommits;
  }

  public HeldTips getHeldTips() {
    return heldTips;
  }

  public CheckpointStore getCheckpoints() {
    return checkpoints;
  }

  public LogEraser getEraser() {
    return eraser;
  }

  public LogRewrite getRewrite() {
    return rewrite;
  }

  public DetachedItems getDetachedItems() {
    return detachedItems;
  }

  public RollbackDetector getRollbacks() {
    return rollbacks;
  }

  public EntryLog getLog() {
    return log;
  }

  public Ancestry getAncestry() {
    return log.getAncestry();
  }

  public CommitParts getParts() {
    return parts;
  }

  public SnapshotStore getSnapshots() {
    return snapshots;
  }

  /** Returns null on a host. */
  public @Nullable LogApplier getApplier() {
    return applier;
  }

  /** See {@link ReplicatedState#handleComparison}. */
  public void handleTableComparison(boolean equal) {
    requireNonNull(tables).handleComparison(equal);
  }

  public HistoryEraser getHistoryEraser() {
    return tables == null ? HistoryEraser.NONE : tables.getHistoryEraser();
  }

  /** Returns null on a host. */
  public @Nullable OverwriteTracker getOverwrites() {
    return overwrites;
  }

  public boolean hasFounding() {
    return membership != null;
  }

  public Membership getMembership() {
    if (membership == null) {
      throw new NotYetSyncedException(
          "The group is not yet synced, and has no founding record: groupId=" + groupId);
    }
    return membership;
  }

  /**
   * Returns whether this machine waits for an item whose kind or format only a later release knows.
   */
  public boolean isUpgradeRequired() {
    return findLaterFormatAuthor() != null;
  }

  /** Returns the author of an item for which {@link #isUpgradeRequired} holds, or null. */
  public @Nullable MachineId findLaterFormatAuthor() {
    MachineId author = membership == null ? null : membership.findUnknownRecordAuthor();
    if (author != null || applier == null) {
      return author;
    }
    LaterFormats formats = applier.getLaterFormats();
    if (formats.getBlockingAuthor() != null
        || !formats.hasSkippedLaterFormat()
        || gate.getPhase() != GateRecord.Phase.JOINING) {
      return formats.getBlockingAuthor();
    }
    List<Invitation> invitations = gate.getInvitations();
    Invitation invitation = invitations.get(invitations.size() - 1);
    return invitation.isRecordedIn(getMembership())
        ? formats.findRequiredAuthor(getMembership().getInvitationRecord(invitation.getId()))
        : null;
  }

  /** Returns a number that changes whenever the membership or the keys may have changed. */
  public long getMembershipVersion() {
    return membershipVersion;
  }

  public KeyRing getKeyRing() {
    if (keyRing == null) {
      keyRing = createKeyRing(getMembership());
    }
    return keyRing;
  }

  /** Returns the keys that this device can derive from {@code records}. */
  public KeyRing createKeyRing(Membership records) {
    return new KeyRing(
        records, machine.identity(), gate.getInvitations(), machine.listIdentities());
  }

  /** Parses a founding record from a peer, and checks that it is this group's. */
  public Founding verifyFounding(ByteString bytes) {
    Founding founding = RefusedInputException.decodeInput(() -> Founding.parse(bytes));
    RefusedInputException.checkInput(
        founding.getGroupId().equals(groupId), "Founding record does not match the group id");
    return founding;
  }

  /** Stores a verified founding record, unless there is one. */
  public void storeFounding(Founding founding) {
    if (membership == null) {
      gate.saveFounding(founding);
      initializeMembership(founding);
    }
  }

  /** Erases the secret of a redeemed {@code invitation}, which no content key may depend on. */
  public void eraseSecret(Invitation invitation) {
    gate.eraseSecret(invitation);
    keyRing = null;
    membershipVersion++;
  }

  /** Returns whether a peer has reported a departure of this device that its own log lacks. */
  public boolean lacksOwnDeparture() {
    if (!gate.wasRemoved() || gate.isRemovedByOther()) {
      return false;
    }
    EntryId removal = EntryId.fromMessage(gate.getRemoval());
    return removal.chain().author().equals(getSelf()) && !getAncestry().containsEntry(removal);
  }

  /** Returns the ids of this device's grants, except those of an incomplete join. */
  public List<ByteString> listSyncedGrantIds() {
    if (membership == null) {
      return List.of();
    }
    List<ByteString> grantIds = gate.findGrantIdsBeforeJoin();
    return grantIds != null ? grantIds : Readmissions.listGrantIds(membership, getSelf());
  }

  public void beginJoin(Invitation invitation) {
    gate.markJoining(invitation, !hasSwitchedKey(), listSyncedGrantIds());
    keyRing = null;
    membershipVersion++;
  }

  /** Appends a control record by this machine. */
  public LocalCommit appendControl(ByteString record) {
    // A staged commit is already encrypted, under a key that the record may make unsafe.
    unsignedCommits.appendEntries();
    ByteString payload = InviterCommits.addToInvitation(this, machine.identity().getId(), record);
    checkSize("Control record", payload, Entry.MAX_CONTROL_BYTES);
    int invitationCount = getMembership().countLimitedInvitations();
    LocalCommit appended = appendOwnEntry(Entry.KIND_CONTROL, ByteString.EMPTY, payload);
    if (getMembership().countLimitedInvitations() > invitationCount) {
      rollbacks.recordCreatedInvitation(invitationCount);
    }
    return appended;
  }

  /** Appends a control record by this machine whose {@code parents} need not be its tips. */
  public Entry appendControlAfter(List<EntryId> parents, ByteString record) {
    Entry entry =
        Entry.sign(
            groupId, machine.identity(), Entry.KIND_CONTROL, parents, ByteString.EMPTY, record);
    appendOwnEntry(entry);
    return entry;
  }

  /** Requires the founding record. */
  public RevocationReviewer getReviewer() {
    return requireNonNull(reviewer);
  }

  /**
   * On an admin, replaces an unsafe key before a commit needs it, so that the writers do not each
   * replace it. A series of removals without a commit in between causes one such rotation.
   */
  public void rotateKeyEarly() {
    long commitBytes = log.getCommitBytes();
    if (commitBytes != commitBytesAtEarlyRotation
        && getMembership().getRole(machine.identity().getId()) == Role.ADMIN
        && getKeyRing().getEncryptionKeyId() == null) {
      commitBytesAtEarlyRotation = commitBytes;
      rotateUnsafeKey();
    }
  }

  /** Appends a new content key if this device has none under which it may encrypt. */
  public void rotateUnsafeKey() {
    if (getKeyRing().getEncryptionKeyId() == null) {
      appendControl(getKeyRing().createRotationRecord(machine.environment().random()));
    }
  }

  /** Appends a commit whose rows this device has already written, rotating the key if needed. */
  public LocalCommit appendCommit(ByteString payload, boolean needsAdmin) {
    checkSize("Commit", payload, Entry.MAX_COMMIT_BYTES);
    Random random = machine.environment().random();
    rotateUnsafeKey();
    ByteString keyId = requireNonNull(getKeyRing().getEncryptionKeyId());
    DropRecord drop =
        needsAdmin
            ? requireNonNull(applier).getDrops().createRecord(getKeyRing(), keyId, random)
            : null;
    if (drop != null) {
      appendControl(
          new MembershipEditor(getMembership(), machine.identity().getId())
              .createDropAuthorization(drop));
    }
    if (payload.size() > StoredObjects.MAX_OBJECT_BYTES) {
      int kind = needsAdmin ? Entry.KIND_SPLIT_ADMIN_COMMIT : Entry.KIND_SPLIT_COMMIT;
      return appendOwnEntry(
          parts.storePayload(
              payload, part -> encryptPayload(keyId, part), list -> signEntry(kind, keyId, list)));
    }
    return appendOwnEntry(
        needsAdmin ? Entry.KIND_ADMIN_COMMIT : Entry.KIND_COMMIT,
        keyId,
        encryptPayload(keyId, payload));
  }

  ByteString encryptPayload(ByteString keyId, ByteString payload) {
    return requireNonNull(getKeyRing().findKey(keyId))
        .encrypt(payload, groupId.bytes(), machine.environment().random());
  }

  /** Appends and applies a validated {@code entry} that the log does not contain. */
  public void appendReceivedEntry(Entry entry) {
    if (applier != null && log.getEnd() == 0) {
      applier.getSnapshotApplier().discardEarlyInstall();
    }
    requireNonNull(reviewer).appendReceiptBefore(entry);
    parts.endDownload(entry);
    appendEntry(entry, false);
    rollbacks.inspectReceivedEntry(entry.getAuthor(), getMembership());
    if (applier != null && !entry.isControl()) {
      applier.applyCommit(entry, log.getEnd(), getKeyRing());
    }
  }

  /** Appends the control records of a snapshot whose commits the log already holds. */
  public void appendControls(StagedControls controls) {
    appendControls(controls, false);
  }

  private void appendControls(StagedControls controls, boolean staged) {
    for (Entry entry : controls.getEntries()) {
      if (!getAncestry().containsEntry(entry.getId())) {
        appendEntry(entry, staged);
        rollbacks.inspectReceivedEntry(entry.getAuthor(), getMembership());
      }
    }
  }

  /** Returns the commits in the frontier of {@code manifest} that the log cannot prove it holds. */
  public List<EntryId> findUnknownCommits(Manifest manifest) {
    List<EntryId> tips = new ArrayList<>(manifest.getFrontier());
    tips.removeIf(tip -> tip.chain().control() || getAncestry().containsEntry(tip));
    return tips;
  }

  /**
   * Advances the frontier by a whole {@code snapshot} and its {@code controls}, in one step.
   *
   * @param key the snapshot's content key, if this machine can derive it
   * @return false, with the log unchanged, if the snapshot is invalid
   */
  public boolean appendSnapshot(
      StoredSnapshot snapshot, StagedControls controls, @Nullable SymmetricKey key) {
    if (applier != null && !applier.acceptsSnapshot(snapshot, key)) {
      return false;
    }
    List<EntryId> unknownTips = findUnknownCommits(snapshot.getManifest());
    appendControls(controls, !unknownTips.isEmpty());
    unknownTips.forEach(
        tip -> rollbacks.inspectReceivedEntry(tip.chain().author(), getMembership()));
    if (!unknownTips.isEmpty()) {
      log.appendSnapshot(snapshot.markInLog(), snapshot.getManifest().getId(), unknownTips);
      ObjectLookup.deleteCoveredDownloads(this);
      if (applier != null) {
        applier.applySnapshot(snapshot, log.getEnd(), key, getKeyRing());
        // Other machines hold the commits that the snapshot has replaced.
        requireNonNull(overwrites).extendToLogEnd();
      }
    }
    snapshots.markComplete(snapshot, log);
    return true;
  }

  /**
   * Returns whether a complete {@code snapshot} may stand for items of the log. A device deletes an
   * invalid one.
   */
  public boolean verifySubstitute(StoredSnapshot snapshot) {
    if (applier == null
        || snapshot.getState().getInLog()
        || applier.acceptsSnapshot(
            snapshot, getKeyRing().findKey(snapshot.getManifest().getKeyId()))) {
      return true;
    }
    if (!snapshot.isInTransfer()) {
      snapshots.deleteSnapshot(snapshot);
    }
    return false;
  }

  /** Applies the items whose keys have arrived, and the drops that are now authorized. */
  public void retryUnapplied() {
    if (applier != null) {
      applier.applyControlRecords(getMembership(), getKeyRing());
      applier.retryUnapplied(getKeyRing());
    }
  }

  /** Applies the commits that waited for a longer history. Call it before each store commit. */
  public void applyWaitingCommits() {
    if (applier != null && hasFounding()) {
      applier.handleLongerHistory(getKeyRing());
    }
  }

  private void initializeMembership(Founding founding) {
    membership = new Membership(founding, machine.features().getReadableLevel());
    reviewer = new RevocationReviewer(this, machine.identity().getId());
    membershipVersion++;
  }

  LocalCommit appendOwnEntry(int kind, ByteString keyId, ByteString payload) {
    return appendOwnEntry(signEntry(kind, keyId, payload));
  }

  private Entry signEntry(int kind, ByteString keyId, ByteString payload) {
    List<EntryId> tips =
        getAncestry().getTips(new ChainId(machine.identity().getId(), kind == Entry.KIND_CONTROL));
    List<EntryId> namedTips = keyId.isEmpty() ? List.of() : heldTips.takeTips();
    return Entry.sign(groupId, machine.identity(), kind, tips, keyId, payload, namedTips);
  }

  LocalCommit appendOwnEntry(Entry entry) {
    appendEntry(entry, false);
    return new LocalCommit(entry.getId().hash(), log.getEnd());
  }

  private void appendEntry(Entry entry, boolean staged) {
    log.appendEntry(entry, staged);
    if (entry.isControl()) {
      getMembership().addRecord(entry.getId().hash(), entry.getAuthor(), entry.getPayload());
      membershipVersion++;
    } else if (entry.isNotice()) {
      checkpoints.addNotice(entry, getMembership());
    }
  }

  private static void checkSize(String name, ByteString payload, int maxBytes) {
    if (payload.size() > maxBytes) {
      throw new LimitExceededException(
          name + " has " + payload.size() + " bytes, limit " + maxBytes);
    }
  }
}
