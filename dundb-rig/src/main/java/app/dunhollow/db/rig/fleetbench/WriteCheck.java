package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.replication.log.ChainId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Compares the writes that were confirmed as replicated with the hosts' disks. A load device never
 * forks a chain and never sends a replicated entry again, so a sequence identifies a write, and
 * only the hosts can have preserved it.
 *
 * @param lostGroups the groups with a replicated write that is on no disk
 * @param incompleteGroups the groups with one that is on some disk, but not on that of each owner
 */
record WriteCheck(int groupCount, List<String> lostGroups, List<String> incompleteGroups) {
  private static final int AUTHOR_PREFIX_BYTES = 9;

  /**
   * What the owners of one group must store.
   *
   * @param sequences the latest replicated sequence, by {@link #formatChain}
   */
  record ExpectedGroup(String groupId, List<String> owners, Map<String, Long> sequences) {}

  static String formatChain(ChainId chain) {
    return Bytes.encodeText(chain.author().bytes().substring(0, AUTHOR_PREFIX_BYTES))
        + (chain.control() ? "/control" : "");
  }

  /** {@code disks} has the sequences by host, group and chain. */
  static WriteCheck compareDisks(
      List<ExpectedGroup> groups, Map<String, Map<String, Map<String, Long>>> disks) {
    List<String> lostGroups = new ArrayList<>();
    List<String> incompleteGroups = new ArrayList<>();
    for (ExpectedGroup group : groups) {
      Set<String> lackingOwners = new TreeSet<>();
      List<String> lostChains = new ArrayList<>();
      group
          .sequences()
          .forEach(
              (chain, sequence) -> {
                Predicate<String> holdsWrite =
                    host ->
                        disks
                                .getOrDefault(host, Map.of())
                                .getOrDefault(group.groupId(), Map.of())
                                .getOrDefault(chain, 0L)
                            >= sequence;
                group.owners().stream().filter(holdsWrite.negate()).forEach(lackingOwners::add);
                if (!lackingOwners.isEmpty() && disks.keySet().stream().noneMatch(holdsWrite)) {
                  lostChains.add(chain + " at sequence " + sequence);
                }
              });
      if (!lostChains.isEmpty()) {
        lostGroups.add(group.groupId() + " of " + group.owners() + ": " + lostChains.get(0));
      } else if (!lackingOwners.isEmpty()) {
        incompleteGroups.add(group.groupId() + " on " + lackingOwners);
      }
    }
    return new WriteCheck(groups.size(), lostGroups, incompleteGroups);
  }

  /** Unless the fleet was {@code quiet} when it was stopped, a missing copy may only be late. */
  List<String> describeFailures(boolean quiet) {
    List<String> failures = new ArrayList<>();
    lostGroups.forEach(group -> failures.add("LOST: no disk has a replicated write of " + group));
    if (quiet) {
      incompleteGroups.forEach(
          group -> failures.add("The quiet fleet has not copied a replicated write of " + group));
    } else {
      failures.add(
          "The fleet did not become quiet; " + incompleteGroups.size() + " groups are late");
    }
    return failures;
  }
}
