package app.dunhollow.db.transport.socket;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.util.StringTokenizer;

/** Divides the open-file limit, so that connections cannot keep the process from opening a file. */
public record DescriptorBudget(int limit) {
  private static final int MAX_LIMIT = 1 << 18;

  /** The limit of a JVM on macOS, which has no {@code /proc}. */
  private static final int DEFAULT_LIMIT = 10_240;

  /** For jars, event loops, write-ahead logs, metrics and outgoing connections. */
  private static final int MAX_RESERVE = 512;

  private static final String LIMIT_NAME = "Max open files";

  /** Reads {@code /proc}, because Android lacks the JDK's management API. */
  public static DescriptorBudget forThisProcess() {
    try {
      for (String line : Files.readAllLines(Paths.get("/proc/self/limits"))) {
        if (line.startsWith(LIMIT_NAME)) {
          String softLimit = new StringTokenizer(line.substring(LIMIT_NAME.length())).nextToken();
          return new DescriptorBudget((int) Math.min(Long.parseLong(softLimit), MAX_LIMIT));
        }
      }
    } catch (IOException e) {
      // Not Linux.
    }
    return new DescriptorBudget(DEFAULT_LIMIT);
  }

  public int getStorageFileCount() {
    return limit / 32;
  }

  public int getConnectionCount() {
    return limit - getStorageFileCount() - Math.min(MAX_RESERVE, limit / 2);
  }
}
