package app.dunhollow.db.server.command;

import app.dunhollow.db.core.runtime.DaemonThreads;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** Ends a child process whose parent has died without running its shutdown hooks. */
public final class ParentWatchdog {
  public static final String PROPERTY = "dundb.exitWithParent";

  private ParentWatchdog() {}

  /**
   * Halts this JVM when standard input ends, because only the parent holds the other end of that
   * pipe. Has no effect unless the parent has set {@link #PROPERTY}.
   */
  public static void installIfRequested() {
    if (Boolean.getBoolean(PROPERTY)) {
      DaemonThreads.startThread("parent-watchdog", ParentWatchdog::haltAtEndOfInput);
    }
  }

  private static void haltAtEndOfInput() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
