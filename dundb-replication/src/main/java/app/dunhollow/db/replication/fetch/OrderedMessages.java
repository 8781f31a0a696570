package app.dunhollow.db.replication.fetch;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.objects.ObjectSet;
import app.dunhollow.db.replication.proto.ObjectPurpose;
import app.dunhollow.db.replication.proto.ObjectSetId;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.state.StagedControls;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Holds back the messages that follow an offered log item, until its objects are stored. */
public final class OrderedMessages {
  /** The sender's window, and the control records of a snapshot, which it does not count. */
  private static final long MAX_HELD_BYTES =
      OfferSender.MAX_WAITING_BYTES + StagedControls.MAX_STAGED_BYTES;

  /** Bounds the number of messages too. */
  private static final int MIN_MESSAGE_BYTES = 2 * 1024;

  private final Channel channel;
  private final FetchScheduler scheduler;

  private final Queue<SyncMessage> messages = new ArrayDeque<>(1);
  private Consumer<SyncMessage> handler = message -> {};
  private long heldBytes;
  private Cancellable retention = () -> {};
  private boolean waiting;
  private boolean delivering;

  public OrderedMessages(Channel channel, FetchScheduler scheduler) {
    this.channel = channel;
    this.scheduler = scheduler;
  }

  public void setHandler(Consumer<SyncMessage> newHandler) {
    handler = newHandler;
  }

  public boolean isWaiting() {
    return waiting;
  }

  public void addMessage(SyncMessage message) {
    heldBytes += countBytes(message);
    RefusedInputException.checkInput(
        heldBytes <= MAX_HELD_BYTES,
        "Messages after an unfinished offer exceed " + MAX_HELD_BYTES + " bytes");
    messages.add(message);
    deliverMessages();
  }

  /**
   * Fetches the offered {@code objects}. {@code onComplete} must lead to a call of {@link #resume}.
   */
  public void awaitObjects(
      ObjectSet objects, int pushedCount, Runnable onProgress, Runnable onComplete) {
    waiting = true;
    retention = objects.retain();
    FetchScheduler.Listener listener =
        new FetchScheduler.Listener() {
          @Override
          public void onProgress() {
            channel.runIfOpen(onProgress);
          }

          @Override
          public void onComplete() {
            channel.runIfOpen(onComplete);
          }

          @Override
          public void onFailure() {
            channel.close();
          }
        };
    scheduler.addSource(
        objects, channel, ObjectPurpose.LOG_ITEM, pushedCount, /* urgent= */ true, listener);
  }

  public void declineOffer(ObjectSetId id) {
    FetchScheduler.declineOffer(channel, id, ObjectPurpose.LOG_ITEM);
  }

  /** The second task queues behind the store commit that the present event causes. */
  public void resumeAfterCommit(Runnable appendItem) {
    channel.queueTask(
        () ->
            channel.queueTask(
                () -> {
                  appendItem.run();
                  resume();
                }));
  }

  public void resume() {
    waiting = false;
    releaseObjects();
    deliverMessages();
  }

  public void releaseObjects() {
    retention.cancel();
  }

  private static long countBytes(SyncMessage message) {
    return Math.max(MIN_MESSAGE_BYTES, message.getSerializedSize());
  }

  private void deliverMessages() {
    if (delivering) {
      return;
    }
    delivering = true;
    try {
      for (SyncMessage message = pollDeliverable();
          message != null && !channel.isClosed();
          message = pollDeliverable()) {
        heldBytes -= countBytes(message);
        handler.accept(message);
      }
    } finally {
      delivering = false;
    }
  }

  /** An awaited object overtakes the other messages. */
  private @Nullable SyncMessage pollDeliverable() {
    for (Iterator<SyncMessage> iterator = messages.iterator(); iterator.hasNext(); ) {
      SyncMessage message = iterator.next();
      if (!waiting
          || (message.hasObjectReply()
              && scheduler.isSource(channel, message.getObjectReply().getSet()))) {
        iterator.remove();
        return message;
      }
    }
    return null;
  }
}
