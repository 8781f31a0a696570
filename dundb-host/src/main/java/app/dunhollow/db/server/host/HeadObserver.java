package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.CursorRecord;
import app.dunhollow.db.replication.proto.HeadRecord;
import app.dunhollow.db.replication.proto.SessionState;
import app.dunhollow.db.replication.proto.SyncMessage;
import java.util.List;

/**
 * Sees what a host does without its engine, so that a simulation can compare the two. Its methods
 * run on the group's executor, while the store holds the whole log.
 */
public interface HeadObserver {
  HeadObserver NONE = new HeadObserver() {};

  /** {@code head} has served the log up to its present end. */
  default void onPass(GroupId groupId, HeadRecord head) {}

  /**
   * The host, which had {@code cursor} for {@code device}, has answered {@code opening}, or the
   * state that activates a passive session.
   */
  default void onAnswer(
      GroupId groupId,
      MachineId device,
      CursorRecord cursor,
      SyncMessage opening,
      SessionState state,
      List<Batch.Builder> batches) {}

  /**
   * The host has admitted {@code device}, and will send {@code answer} after its next commit. The
   * store holds the log up to, but without, that admission.
   */
  default void onJoin(
      GroupId groupId,
      MachineId device,
      SyncMessage request,
      long clockOffsetMillis,
      List<SyncMessage.Builder> answer) {}
}
