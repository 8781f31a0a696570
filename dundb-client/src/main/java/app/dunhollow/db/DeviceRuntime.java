package app.dunhollow.db;

import app.dunhollow.db.internal.ThreadPools;

/**
 * Threads that several devices in one process share. The devices still have their own keys, sockets
 * and data. A process with one device does not need it.
 */
public final class DeviceRuntime implements AutoCloseable {
  private final ThreadPools threadPools = new ThreadPools();

  /** Creates a runtime that is sized for the processors of this machine. */
  public DeviceRuntime() {}

  ThreadPools getThreadPools() {
    return threadPools;
  }

  /** Stops the threads. Close the devices first. */
  @Override
  public void close() {
    threadPools.close();
  }
}
