package app.dunhollow.db.rig.checker;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;

/** One record of a fault test's history. Times are microseconds since the start of the test. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Event {
  /** The value of a cell that does not exist. A cell is named {@code TABLE/ROW_ID/COLUMN}. */
  String ABSENT = "";

  /** The founding of a group. */
  record Found(Call call) implements Event {}

  /** The redemption of an invitation that {@code inviter} created after {@code invitedMicros}. */
  record Join(Call call, String inviter, long invitedMicros) implements Event {}

  /** A transaction that sets {@code cells}, each to a unique value or to {@link #ABSENT}. */
  record Write(Call call, Map<String, String> cells) implements Event {}

  /** A read of the listed cells if {@code kind} is {@code POINT}, else of the whole group. */
  record Read(Call call, ReadKind kind, Map<String, String> cells) implements Event {}

  /** A count of the commits that a device holds, which is cheap enough to poll. */
  record Probe(Call call, long commitCount) implements Event {}

  /** A status request; {@code replicated} is the device's claim that others hold its writes. */
  record Status(Call call, boolean replicated) implements Event {}

  /** The creation of an invitation. */
  record Invite(Call call) implements Event {}

  /** An admin's request to remove {@code removedDevice} from the group. */
  record Removal(Call call, String removedDevice) implements Event {}

  /** An injected fault. If {@code unresponsive}, the {@code machines} cannot answer requests. */
  record Fault(
      String kind, List<String> machines, boolean unresponsive, long startMicros, long endMicros)
      implements Event {}

  /** A device's disk went back to its state at {@code backupMicros}; zero means it was erased. */
  record DiskLoss(String device, long timeMicros, long backupMicros) implements Event {}

  /** A process exited although the test had not killed it. */
  record Crash(String process, long timeMicros) implements Event {}

  /** All faults and writes have ended; every member of {@code groups} is read next. */
  record Heal(long timeMicros, List<String> groups) implements Event {}

  /** The scope and occasion of a read. */
  enum ReadKind {
    POINT,
    /** After a join or a restart, while faults continue. */
    FULL,
    /** At the convergence deadline after a heal. */
    DEADLINE,
    /** After additional time, if the members differed at the deadline. */
    SETTLED
  }
}
