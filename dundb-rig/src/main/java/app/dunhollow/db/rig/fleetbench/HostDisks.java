package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.ThreadPoolScheduler;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.membership.ContentKey;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.fleetbench.device.PopulationOptions;
import app.dunhollow.db.rig.fleetbench.device.PopulationPlan;
import app.dunhollow.db.server.host.OfflineStorage;
import app.dunhollow.db.server.proto.GroupCopy;
import app.dunhollow.db.transport.SocketTransport;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** Writes and reads the disks of this machine's hosts, while those are not running. */
final class HostDisks {
  private static final int BATCH_GROUP_COUNT = 256;
  private static final int DORMANT_CONTENT_BYTES = 256;

  private interface StorageTask {
    void useStorages(Map<Integer, OfflineStorage> storagesByHost);
  }

  private final HostProcesses hosts;
  private final long seed;
  private final Identity dormantFounder;

  HostDisks(HostProcesses hosts, long seed) {
    this.hosts = hosts;
    this.seed = seed;
    dormantFounder = Identity.generate(new Random(~seed));
  }

  /** Stores each group on its owners. Every machine derives the same groups from the seed. */
  void writeDormantGroups(int groupCount) {
    if (groupCount == 0 || hosts.listLocalIndexes().isEmpty()) {
      return;
    }
    FleetCredential credential = hosts.readCredential();
    HostList list = credential.getHostList();
    openStorages(
        storages -> {
          Tasks.runOnThreads(
              Runtime.getRuntime().availableProcessors(),
              (groupCount + BATCH_GROUP_COUNT - 1) / BATCH_GROUP_COUNT,
              batchIndex -> {
                Random random = new Random(new SplittableRandom(seed + batchIndex).nextLong());
                long count =
                    Math.min(BATCH_GROUP_COUNT, groupCount - batchIndex * BATCH_GROUP_COUNT);
                Map<GroupId, GroupCopy> copies = new HashMap<>();
                while (copies.size() < count) {
                  Founding founding =
                      Founding.create(dormantFounder, List.of(), credential, random);
                  copies.put(founding.getGroupId(), createCopy(founding, random));
                }
                importGroups(list, storages, copies);
              });
          Tasks.runInParallel(storages.values(), OfflineStorage::flushImports);
        });
  }

  /** Stores the groups of {@code --import-groups} that {@code shardCount} load threads derive. */
  void writeLoadGroups(PopulationOptions options, int shardCount) {
    if (!options.importsGroups || hosts.listLocalIndexes().isEmpty()) {
      return;
    }
    FleetCredential credential = hosts.readCredential();
    HostList list = credential.getHostList();
    List<MachineId> localHosts =
        hosts.listLocalIndexes().stream().map(index -> getHostId(list, index)).toList();
    try (ThreadPoolScheduler scheduler = new ThreadPoolScheduler(1)) {
      openStorages(
          storages -> {
            Tasks.runOnThreads(
                Runtime.getRuntime().availableProcessors(),
                shardCount,
                shardIndex -> {
                  Map<GroupId, GroupCopy> copies = new HashMap<>();
                  new PopulationPlan(options, credential, (int) shardIndex, shardCount, scheduler)
                      .exportGroups(
                          id -> !Collections.disjoint(list.selectHostIds(id), localHosts),
                          (id, copy) -> {
                            copies.put(id, copy);
                            if (copies.size() == BATCH_GROUP_COUNT) {
                              importGroups(list, storages, copies);
                              copies.clear();
                            }
                          });
                  importGroups(list, storages, copies);
                });
            Tasks.runInParallel(storages.values(), OfflineStorage::flushImports);
          });
    }
  }

  /** Kills the hosts, and returns the frontier of each group on each disk, by the host's name. */
  Map<String, Map<String, Map<String, Long>>> readFrontiers() {
    hosts.getLocalHosts().forEach(host -> host.process().kill());
    Map<String, Map<String, Map<String, Long>>> frontiersByHost = new ConcurrentHashMap<>();
    openStorages(
        storages ->
            storages.forEach(
                (index, storage) ->
                    frontiersByHost.put(HostProcesses.getHostName(index), readFrontiers(storage))));
    return frontiersByHost;
  }

  private Map<String, Map<String, Long>> readFrontiers(OfflineStorage storage) {
    Map<String, Map<String, Long>> frontiers = new ConcurrentHashMap<>();
    List<GroupId> groupIds = storage.listGroupIds();
    Tasks.runOnThreads(
        Runtime.getRuntime().availableProcessors(),
        groupIds.size(),
        index -> {
          GroupId groupId = groupIds.get((int) index);
          Map<String, Long> sequences = new HashMap<>();
          for (EntryId tip : storage.readFrontier(groupId)) {
            if (!tip.chain().author().equals(dormantFounder.getId())) {
              sequences.merge(WriteCheck.formatChain(tip.chain()), tip.sequence(), Math::max);
            }
          }
          if (!sequences.isEmpty()) {
            frontiers.put(groupId.toString(), sequences);
          }
        });
    return frontiers;
  }

  private static void importGroups(
      HostList list, Map<Integer, OfflineStorage> storages, Map<GroupId, GroupCopy> copies) {
    storages.forEach(
        (index, storage) -> {
          MachineId host = getHostId(list, index);
          Map<GroupId, GroupCopy> owned = new HashMap<>(copies);
          owned.keySet().removeIf(id -> !list.selectHostIds(id).contains(host));
          storage.importGroups(list, owned);
        });
  }

  private static MachineId getHostId(HostList list, int index) {
    return list.getHosts().get(index).endpoint().id();
  }

  /** No device ever opens a dormant group, so random bytes stand for its ciphertext. */
  private GroupCopy createCopy(Founding founding, Random random) {
    Entry commit =
        Entry.sign(
            founding.getGroupId(),
            dormantFounder,
            Entry.KIND_ADMIN_COMMIT,
            List.of(),
            Bytes.generateRandom(random, ContentKey.ID_LENGTH),
            Bytes.generateRandom(random, DORMANT_CONTENT_BYTES));
    return GroupCopy.newBuilder()
        .setFounding(founding.toByteString())
        .addEntries(commit.toByteString())
        .build();
  }

  private void openStorages(StorageTask task) {
    Map<Integer, OfflineStorage> storages = new ConcurrentSkipListMap<>();
    try (ThreadPoolScheduler scheduler = new ThreadPoolScheduler(1);
        SocketTransport transport = SocketTransport.builder(dormantFounder).open()) {
      Environment environment = Environment.forProduction(scheduler);
      Tasks.runInParallel(
          hosts.listLocalIndexes(),
          index ->
              storages.put(index, hosts.openStorage(index, environment, transport.getNetwork())));
      task.useStorages(storages);
    } finally {
      storages.values().forEach(OfflineStorage::close);
    }
  }
}
