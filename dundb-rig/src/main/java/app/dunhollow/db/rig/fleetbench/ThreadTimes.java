package app.dunhollow.db.rig.fleetbench;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The CPU time of the hosts' threads, by their kind. Linux only; single-threaded. */
final class ThreadTimes {
  private final Map<Path, String> kindsByThread = new HashMap<>();
  private final Map<Path, Long> nanosByThread = new HashMap<>();

  /** Returns the CPU seconds since the previous call. It omits the last ones of an ended thread. */
  Map<String, Double> takeSeconds(Collection<HostProcess> hosts) {
    Map<String, Double> secondsByKind = new TreeMap<>();
    for (HostProcess host : hosts) {
      Path tasks = Path.of("/proc/" + host.process().getPid() + "/task");
      try (DirectoryStream<Path> threads = Files.newDirectoryStream(tasks)) {
        threads.forEach(thread -> addThread(thread, secondsByKind));
      } catch (IOException | DirectoryIteratorException e) {
        // An event has stopped the host.
      }
    }
    return secondsByKind;
  }

  private void addThread(Path thread, Map<String, Double> secondsByKind) {
    try {
      String statistics = Files.readString(thread.resolve("schedstat"));
      long nanos = Long.parseLong(statistics.substring(0, statistics.indexOf(' ')));
      if (!kindsByThread.containsKey(thread)) {
        kindsByThread.put(thread, classifyThread(Files.readString(thread.resolve("comm"))));
      }
      long previousNanos = Objects.requireNonNullElse(nanosByThread.put(thread, nanos), 0L);
      secondsByKind.merge(kindsByThread.get(thread), (nanos - previousNanos) / 1e9, Double::sum);
    } catch (IOException e) {
      // The thread has ended.
    }
  }

  private static String classifyThread(String name) {
    if (name.matches("(?s)C[12] Compiler.*")) {
      return "compiler";
    } else if (name.matches("(?s)(GC Thread|G1 |VM Thread).*")) {
      return "gc";
    } else if (name.startsWith("rocksdb")) {
      return "compaction";
    }
    return name.startsWith("dundb-") ? name.strip().split("-", -1)[1] : "other";
  }
}
