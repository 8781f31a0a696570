package app.dunhollow.db.rig.fleetbench.device;

/**
 * The rates per second of a period of constant load.
 *
 * @param classroomJoinRate joins that fill one group after another, and then stay connected
 * @param onlineCount the devices that are connected at any time, and make the commits
 * @param timeoutMillis an operation is unfinished after this time, and a join or reconnect ends
 */
public record Load(
    double joinRate,
    double classroomJoinRate,
    double reconnectRate,
    double commitRate,
    int onlineCount,
    int timeoutMillis) {
  /** Returns part {@code index} of {@code partCount}. The parts add up to this load. */
  public Load computeShare(int index, int partCount) {
    return new Load(
        joinRate / partCount,
        classroomJoinRate / partCount,
        reconnectRate / partCount,
        commitRate / partCount,
        (onlineCount + index) / partCount,
        timeoutMillis);
  }
}
