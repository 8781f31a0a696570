package app.dunhollow.db.replication.fetch;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.objects.CommitParts;
import app.dunhollow.db.replication.objects.ObjectSet;
import app.dunhollow.db.replication.objects.StoredObjects;
import app.dunhollow.db.replication.proto.CommitOffer;
import app.dunhollow.db.replication.proto.ObjectPurpose;
import app.dunhollow.db.replication.proto.ObjectRequest;
import app.dunhollow.db.replication.proto.ObjectSetId;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.state.StagedControls;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedList;
import java.util.List;
import java.util.ListIterator;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Holds back the messages that follow an offered log item, until its objects are stored. */
public final class OrderedMessages {
  private static final int MAX_PREFETCHED_OBJECTS = 64;

  /**
   * The sender's window, and what it does not count: prefetches and a snapshot's control records.
   */
  private static final long MAX_HELD_BYTES =
      OfferSender.MAX_WAITING_BYTES
          + (long) MAX_PREFETCHED_OBJECTS * StoredObjects.MAX_OBJECT_BYTES
          + StagedControls.MAX_STAGED_BYTES;

  /** Bounds the number of messages too. */
  private static final int MIN_MESSAGE_BYTES = 2 * 1024;

  private final Channel channel;
  private final FetchScheduler scheduler;

  @SuppressWarnings("JdkObsolete") // Messages are removed and replaced at any index.
  private final List<SyncMessage> messages = new LinkedList<>();

  private Consumer<SyncMessage> handler = message -> {};
  private long heldBytes;
  private Cancellable retention = () -> {};
  private boolean waiting;
  private boolean delivering;

  /** The objects of the latest offer that have not arrived on this channel. */
  private int undeliveredCount;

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

  /** Returns the size of the messages that wait, by which their number is limited too. */
  public long getHeldBytes() {
    return heldBytes;
  }

  /** Takes back the {@code message} that is being handled, and waits for {@link #resume}. */
  public void deferMessage(SyncMessage message) {
    waiting = true;
    heldBytes += countBytes(message);
    messages.add(0, message);
  }

  /**
   * Fetches the offered {@code objects}. {@code onComplete} must lead to a call of {@link #resume}.
   */
  public void awaitObjects(
      ObjectSet objects, int pushedCount, Runnable onProgress, Runnable onComplete) {
    waiting = true;
    undeliveredCount = objects.getObjectCount();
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

  /**
   * Requests parts of the held commits, so that their transfer overlaps the merge of the completed
   * one. Does nothing unless this channel has delivered all of that one, because a second source
   * would send duplicates.
   *
   * @param findNeededCommit returns the commit of an offer, or null if it must not be prefetched
   */
  public void prefetchParts(Function<CommitOffer, @Nullable Entry> findNeededCommit) {
    if (undeliveredCount > 0) {
      return;
    }
    int allowedCount = MAX_PREFETCHED_OBJECTS;
    for (ListIterator<SyncMessage> iterator = messages.listIterator();
        allowedCount > 0 && iterator.hasNext(); ) {
      SyncMessage message = iterator.next();
      CommitOffer offer = message.getCommitOffer();
      Entry commit = message.hasCommitOffer() ? findNeededCommit.apply(offer) : null;
      int pushedCount = Math.max(0, offer.getPushedCount());
      int newCount = commit == null ? 0 : Math.min(allowedCount, commit.getParts().size());
      if (commit != null && newCount > pushedCount) {
        extendPush(commit, pushedCount, newCount);
        SyncMessage pushingMessage =
            message.toBuilder().setCommitOffer(offer.toBuilder().setPushedCount(newCount)).build();
        heldBytes += countBytes(pushingMessage) - countBytes(message);
        iterator.set(pushingMessage);
      }
      allowedCount -= Math.max(pushedCount, newCount);
    }
  }

  /**
   * Requests the last {@code newCount} parts, except the last {@code pushedCount}. The request says
   * nothing about this machine's log, so it need not wait for a store commit.
   */
  private void extendPush(Entry commit, int pushedCount, int newCount) {
    int partCount = commit.getParts().size();
    BitSet indexes = new BitSet();
    indexes.set(partCount - newCount, partCount - pushedCount);
    ObjectRequest.Builder request =
        ObjectRequest.newBuilder()
            .setSet(CommitParts.createSetId(commit.getId()))
            .setPurpose(ObjectPurpose.LOG_ITEM)
            .setAdded(Bitmaps.encode(indexes));
    channel
        .getStream()
        .sendMessage(SyncMessage.newBuilder().setObjectRequest(request).build().toByteString());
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
        undeliveredCount -= message.getObjectReply().getContent().isEmpty() ? 0 : 1;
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
