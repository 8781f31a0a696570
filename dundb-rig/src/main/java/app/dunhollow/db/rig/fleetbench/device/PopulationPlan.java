package app.dunhollow.db.rig.fleetbench.device;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.server.proto.GroupCopy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The groups and device keys of one shard. They follow from the seed, so a host's machine derives
 * the same ones as the generator's. Not thread-safe.
 */
public final class PopulationPlan {
  private static final int SMALL_GROUP_BYTES = 1_024;

  private final PopulationOptions options;
  private final FleetCredential credential;
  private final Scheduler scheduler;
  private final long keySeed;
  private final long groupSeed;
  private final List<int[]> deviceIndexes;
  private final Map<Integer, Identity> keys = new HashMap<>();

  /** Plans the groups of shard {@code shardIndex}, of {@code shardCount} on all machines. */
  public PopulationPlan(
      PopulationOptions options,
      FleetCredential credential,
      int shardIndex,
      int shardCount,
      Scheduler scheduler) {
    this.options = options;
    this.credential = credential;
    this.scheduler = scheduler;
    Random random = createRandom(new SplittableRandom(options.seed).nextLong(), shardIndex);
    keySeed = random.nextLong();
    groupSeed = random.nextLong();
    deviceIndexes = assignDevices((options.groupCount + shardIndex) / shardCount, random);
  }

  /** Passes each group that {@code --import-groups} covers, and that {@code filter} accepts. */
  public void exportGroups(Predicate<GroupId> filter, BiConsumer<GroupId, GroupCopy> consumer) {
    for (int index = 0; index < getGroupCount(); index++) {
      if (isImported(index)) {
        Random random = createRandom(groupSeed, index);
        Founding founding = createFounding(index, random);
        if (filter.test(founding.getGroupId())) {
          GroupCopy.Builder copy = GroupCopy.newBuilder().setFounding(founding.toByteString());
          for (Entry entry : createLog(index, founding, random).entries) {
            copy.addEntries(entry.toByteString());
          }
          consumer.accept(founding.getGroupId(), copy.build());
        }
      }
    }
  }

  int getGroupCount() {
    return deviceIndexes.size();
  }

  /** Returns whether the group gets joins. */
  boolean isJoined(int groupIndex) {
    double share = options.joinedPercent / 100;
    return Math.ceil(groupIndex * share) < Math.ceil((groupIndex + 1) * share);
  }

  boolean isImported(int groupIndex) {
    return options.importsGroups && !isJoined(groupIndex);
  }

  /** Returns the keys of the group's devices, the founder's first. */
  List<Identity> listKeys(int groupIndex) {
    return Arrays.stream(deviceIndexes.get(groupIndex)).mapToObj(this::getKey).toList();
  }

  InitialLog createLog(int groupIndex) {
    Random random = createRandom(groupSeed, groupIndex);
    return createLog(groupIndex, createFounding(groupIndex, random), random);
  }

  private InitialLog createLog(int groupIndex, Founding founding, Random random) {
    int contentBytes =
        options.groupBytes > 0 ? options.groupBytes : TargetDistributions.drawContentBytes(random);
    return new InitialLog(
        founding,
        listKeys(groupIndex),
        isJoined(groupIndex) ? contentBytes : SMALL_GROUP_BYTES,
        options.memberCommitCount,
        random,
        scheduler);
  }

  private Founding createFounding(int groupIndex, Random random) {
    Identity key = getKey(deviceIndexes.get(groupIndex)[0]);
    HostList list = credential.getHostList();
    Endpoint firstHost = list.getHosts().get(0).endpoint();
    Founding founding;
    do {
      founding = Founding.create(key, List.of(), credential, random);
    } while (options.oneUpstream
        && !list.selectHosts(founding.getGroupId()).get(0).equals(firstHost));
    return founding;
  }

  private Identity getKey(int deviceIndex) {
    return keys.computeIfAbsent(
        deviceIndex, index -> Identity.generate(createRandom(keySeed, index)));
  }

  private static Random createRandom(long seed, int index) {
    return new Random(new SplittableRandom(seed + index).nextLong());
  }

  /** Returns the distinct devices of each group, by index. */
  private List<int[]> assignDevices(int groupCount, Random random) {
    int[] sizes = new int[groupCount];
    Arrays.setAll(
        sizes,
        index ->
            options.groupSize > 0 ? options.groupSize : TargetDistributions.drawGroupSize(random));
    int membershipCount = Arrays.stream(sizes).sum();
    List<Integer> memberships = new ArrayList<>();
    for (int deviceIndex = 0; memberships.size() < membershipCount; deviceIndex++) {
      int count =
          options.groupsPerDevice > 0
              ? options.groupsPerDevice
              : TargetDistributions.drawGroupsPerDevice(random);
      memberships.addAll(Collections.nCopies(count, deviceIndex));
    }
    Collections.shuffle(memberships, random);
    Iterator<Integer> iterator = memberships.iterator();
    return Arrays.stream(sizes)
        .mapToObj(size -> IntStream.generate(iterator::next).limit(size).distinct().toArray())
        .toList();
  }
}
