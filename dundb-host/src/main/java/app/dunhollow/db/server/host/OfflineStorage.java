package app.dunhollow.db.server.host;

import app.dunhollow.db.core.files.DataDirectory;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.ResourceStack;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.server.proto.GroupCopy;
import app.dunhollow.db.server.proto.GroupSummary;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/** The groups in the data directory of a host that is not running. Thread-safe. */
public final class OfflineStorage implements AutoCloseable {
  private static final int PAGE_SIZE = 4_096;
  private static final int READ_BYTES = 1024 * 1024;

  private final ResourceStack resources = new ResourceStack();
  private final Machine machine;
  private final RocksDbEngine storage;

  /** Opens or creates the storage of the host {@code machine}, whose network is not used. */
  public OfflineStorage(Machine machine, Path dataDirectory) {
    this.machine = machine;
    DataDirectory directory = Host.openDirectory(dataDirectory);
    resources.addResource(directory);
    try {
      storage = new RocksDbEngine(directory.getPath().resolve("groups"));
    } catch (RuntimeException e) {
      resources.close();
      throw e;
    }
    resources.addResource(storage);
  }

  /**
   * Validates and stores new groups, as a refill does. They are durable after {@link
   * #flushImports}.
   */
  public void importGroups(HostList hostList, Map<GroupId, GroupCopy> copies) {
    FleetPolicy policy = new FleetPolicy(hostList, machine.environment(), machine.features());
    MachineId self = machine.identity().getId();
    Map<GroupId, SortedMap<ByteString, ByteString>> records = new HashMap<>();
    copies.forEach(
        (groupId, copy) ->
            records.put(groupId, GroupCopies.buildRecords(machine, policy, self, groupId, copy)));
    storage.setImporting(true);
    storage.importGroups(records);
    new UsageIndex(machine, policy, storage).addImports(records.keySet());
  }

  public void flushImports() {
    storage.flushImports();
    storage.setImporting(false);
  }

  public List<GroupId> listGroupIds() {
    List<GroupId> groupIds = new ArrayList<>();
    List<GroupSummary> page = storage.listSummaries(ByteString.EMPTY, PAGE_SIZE);
    while (!page.isEmpty()) {
      page.forEach(summary -> groupIds.add(new GroupId(summary.getGroupId())));
      page = storage.listSummaries(page.get(page.size() - 1).getGroupId(), PAGE_SIZE);
    }
    return groupIds;
  }

  /**
   * Returns the frontier of a group, after it has read every item of the log.
   *
   * @throws CorruptRecordException if an item is missing or damaged
   */
  public List<EntryId> readFrontier(GroupId groupId) {
    EntryLog log = new EntryLog(new RecordStore(storage.getStore(groupId)));
    for (long position = 1; position <= log.getEnd(); ) {
      position += log.readItems(position, READ_BYTES).size();
    }
    return log.getAncestry().getTipsAfter(0);
  }

  @Override
  public void close() {
    resources.close();
  }
}
