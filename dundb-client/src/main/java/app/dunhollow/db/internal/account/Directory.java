package app.dunhollow.db.internal.account;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import app.dunhollow.db.Row;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.internal.engine.GroupEngine;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.AccountKeys;
import app.dunhollow.db.replication.membership.AccountLinks;
import app.dunhollow.db.replication.membership.InvitationClosures;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.wire.DirectoryEntry;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One state of an account's directory: a hidden group whose devices are the account's, and whose
 * recovery key is the account key. Immutable. Only its membership confers authority; a row tells a
 * device where to ask.
 */
final class Directory {
  static final String NAME = "Account directory";
  static final List<String> SCHEMA =
      List.of(
          "CREATE TABLE entries (group_id BLOB NOT NULL, device_id BLOB NOT NULL,"
              + " entry BLOB NOT NULL, PRIMARY KEY (group_id, device_id))");
  static final int MAX_GROUP_COUNT = 2_000;
  static final int MAX_DEVICE_COUNT = 32;

  private static final Logger LOG = LoggerFactory.getLogger(Directory.class);

  final GroupId id;
  final MachineId self;
  final MachineId accountKey;
  final Set<MachineId> replacedKeys;
  final boolean hasPendingKey;
  final boolean hosted;
  final List<Endpoint> hosts;
  final boolean hasOpenCode;

  /** The confirmed devices of this device's member, and what each has announced. */
  final Map<MachineId, FeatureSet> devices = new TreeMap<>();

  /** {@link #devices}, and those that are unconfirmed or have yet to complete their restore. */
  final Set<MachineId> listedDevices = new TreeSet<>();

  /** The devices that another one has removed. */
  final Set<MachineId> removedDevices = new TreeSet<>();

  /** The present and former devices. */
  final Set<MachineId> knownDevices;

  /** The invitations with which this device has joined the directory. */
  final Set<ByteString> redeemedIds;

  /** Changes whenever the groups may need a change. */
  final ByteString hash;

  private final Map<GroupId, Map<MachineId, DirectoryEntry>> entries = new LinkedHashMap<>();

  private Directory(Replica replica, List<Row> rows) {
    Membership membership = replica.getMembership();
    id = membership.getFounding().getGroupId();
    self = replica.getId();
    accountKey = requireNonNull(membership.getRecoveryKey());
    replacedKeys = AccountKeys.listReplacedRecoveryKeys(membership);
    hasPendingKey = AccountKeys.hasPendingRecoveryKey(membership);
    hasOpenCode = !new InvitationClosures(membership).listOpenInvitations().isEmpty();
    hosts = membership.getHosts();
    hosted = !hosts.isEmpty();
    knownDevices = new TreeSet<>(membership.listAdmittedDevices());
    redeemedIds =
        replica.getGate().getInvitations().stream().map(Invitation::getId).collect(toSet());
    List<ByteString> hashedParts = new ArrayList<>(List.of(accountKey.bytes()));
    for (MachineId device : knownDevices) {
      String memberId = membership.getMemberId(device);
      if (memberId != null) {
        listedDevices.add(device);
        if (memberId.equals(membership.getMemberId(self)) && !membership.isUnconfirmed(device)) {
          devices.put(device, AccountLinks.getFeatures(membership, device));
          hashedParts.add(device.bytes());
        }
      } else if (membership.isRemovedByOther(device)) {
        removedDevices.add(device);
      }
    }
    hashedParts.add(ByteString.EMPTY);
    removedDevices.forEach(device -> hashedParts.add(device.bytes()));
    hash =
        Hashes.computeHash("dundb/account-directory", hashedParts.toArray(new ByteString[0]))
            .substring(0, 8);
    rows.forEach(this::addRow);
  }

  /** Requires an open gate. */
  static Directory read(GroupEngine engine) {
    List<Row> rows =
        engine
            .getReader()
            .runQuery(
                SqlStatement.of(
                    "SELECT group_id, device_id, entry FROM entries ORDER BY 1, 2 LIMIT ?",
                    MAX_GROUP_COUNT * MAX_DEVICE_COUNT))
            .rows();
    return engine.getMembership().readReplica(replica -> new Directory(replica, rows));
  }

  /** Returns whether this device must expect changes of which no group would tell it. */
  boolean isShared() {
    return !hosted || hasPendingKey || hasOpenCode || listedDevices.size() > 1;
  }

  Set<GroupId> listGroupIds() {
    return entries.keySet();
  }

  /** Returns the rows of {@code groupId} by author. */
  Map<MachineId, DirectoryEntry> getEntries(GroupId groupId) {
    return entries.getOrDefault(groupId, Map.of());
  }

  /** Returns an empty entry if this device has none. */
  DirectoryEntry getOwnEntry(GroupId groupId) {
    return getEntries(groupId).getOrDefault(self, DirectoryEntry.getDefaultInstance());
  }

  /**
   * Returns the statements that make {@code entry} this device's row. A former device's row stays
   * until this one can restore the group in its place.
   */
  List<SqlStatement> createUpdate(GroupId groupId, DirectoryEntry entry) {
    List<SqlStatement> statements = new ArrayList<>();
    if (!entry.equals(getOwnEntry(groupId))) {
      statements.add(
          SqlStatement.of(
              "INSERT INTO entries VALUES (?, ?, ?) ON CONFLICT (group_id, device_id) DO UPDATE SET entry = excluded.entry",
              groupId.bytes().toByteArray(),
              self.bytes().toByteArray(),
              entry.toByteArray()));
    }
    if (!entry.getRegistrationId().isEmpty()) {
      statements.addAll(createDeletions(groupId, removedDevices::contains));
    }
    return statements;
  }

  /** Deletes this device's row, and with {@code includesRemoved} those of the removed devices. */
  List<SqlStatement> createDeletions(GroupId groupId, boolean includesRemoved) {
    return createDeletions(
        groupId,
        author -> author.equals(self) || (includesRemoved && removedDevices.contains(author)));
  }

  private List<SqlStatement> createDeletions(GroupId groupId, Predicate<MachineId> filter) {
    return getEntries(groupId).keySet().stream()
        .filter(filter)
        .map(
            author ->
                SqlStatement.of(
                    "DELETE FROM entries WHERE group_id = ? AND device_id = ?",
                    groupId.bytes().toByteArray(),
                    author.bytes().toByteArray()))
        .collect(toList());
  }

  private void addRow(Row row) {
    try {
      DirectoryEntry entry = DirectoryEntry.parseFrom(getBytes(row, "entry"));
      MachineId author = new MachineId(getBytes(row, "device_id"));
      entries
          .computeIfAbsent(new GroupId(getBytes(row, "group_id")), groupId -> new TreeMap<>())
          .put(author, entry);
    } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
      LOG.debug("Ignoring a malformed row of account directory {}", id, e);
    }
  }

  private static ByteString getBytes(Row row, String column) {
    return row.getValue(column) instanceof byte[] bytes ? Bytes.wrap(bytes) : ByteString.EMPTY;
  }
}
