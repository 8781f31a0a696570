package app.dunhollow.db.rig.fleetbench.device;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.membership.AdmissionDecision;
import app.dunhollow.db.replication.membership.ContentKey;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.Role;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * A group's log before the run: the rows, an invitation, the admission of each member, and their
 * commits. It depends only on the constructor's arguments, so every machine can derive it.
 */
final class InitialLog {
  private static final long FOUNDING_MILLIS = 1_700_000_000_000L;

  private static final Clock FIXED_CLOCK =
      new Clock() {
        @Override
        public long getWallMillis() {
          return FOUNDING_MILLIS;
        }

        @Override
        public long getMonotonicMillis() {
          return 0;
        }
      };

  private static final InvitationOptions UNLIMITED_INVITATION =
      new InvitationOptions(Role.WRITER, Long.MAX_VALUE, 0, false);

  final LoadGroup group;
  final List<Entry> entries = new ArrayList<>();

  private final Identity founder;
  private final Membership membership;
  private final Random random;
  private final Map<MachineId, EntryId> latestCommits = new HashMap<>();
  private List<EntryId> controlTips = List.of();

  /** The first of {@code keys} has signed {@code founding}. {@code scheduler} gets no task. */
  InitialLog(
      Founding founding,
      List<Identity> keys,
      int contentBytes,
      int memberCommitCount,
      Random random,
      Scheduler scheduler) {
    this.random = random;
    founder = keys.get(0);
    membership = new Membership(founding);
    List<ContentKey> contentKeys = new KeyRing(membership, founder, List.of()).getHeadKeys();
    IssuedInvitation issued =
        IssuedInvitation.create(
            membership,
            founder.getId(),
            List.of(),
            contentKeys,
            UNLIMITED_INVITATION,
            new Environment(FIXED_CLOCK, random, scheduler));
    group = new LoadGroup(founding, issued.invitation(), contentKeys.get(0), contentBytes);
    group
        .listContentBlocks()
        .forEach(block -> appendCommit(founder, Entry.KIND_ADMIN_COMMIT, block));
    appendControl(issued.controlRecord());
    keys.subList(1, keys.size()).forEach(key -> admitDevice(key.getId()));
    for (int index = 0; index < memberCommitCount; index++) {
      keys.forEach(key -> appendCommit(key, Entry.KIND_COMMIT, LoadGroup.getRow()));
    }
  }

  @Nullable EntryId findLatestCommit(MachineId author) {
    return latestCommits.get(author);
  }

  private void appendCommit(Identity author, int kind, ByteString plaintext) {
    Entry entry =
        group.signCommit(author, latestCommits.get(author.getId()), kind, plaintext, random);
    latestCommits.put(author.getId(), entry.getId());
    appendEntry(entry);
  }

  private void admitDevice(MachineId device) {
    AdmissionDecision decision =
        membership.decideAdmission(
            founder.getId(),
            device,
            group.invitation.createJoinProof(device),
            List.of(),
            FOUNDING_MILLIS);
    appendControl(((AdmissionDecision.Admit) decision).controlRecord());
  }

  private void appendControl(ByteString record) {
    Entry entry =
        Entry.sign(group.id, founder, Entry.KIND_CONTROL, controlTips, ByteString.EMPTY, record);
    membership.addRecord(entry.getId().hash(), founder.getId(), record);
    controlTips = List.of(entry.getId());
    appendEntry(entry);
  }

  private void appendEntry(Entry entry) {
    group.recordEntry(entry.getId());
    entries.add(entry);
  }
}
