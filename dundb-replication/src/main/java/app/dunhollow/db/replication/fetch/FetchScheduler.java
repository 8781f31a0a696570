package app.dunhollow.db.replication.fetch;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.objects.ObjectSet;
import app.dunhollow.db.replication.proto.ObjectPurpose;
import app.dunhollow.db.replication.proto.ObjectReply;
import app.dunhollow.db.replication.proto.ObjectRequest;
import app.dunhollow.db.replication.proto.ObjectSetId;
import app.dunhollow.db.replication.proto.SyncMessage;
import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Fetches the objects of one group, for joins, backlogs and repairs, and stores each as it arrives.
 * See journal/object-transfer.md.
 */
public final class FetchScheduler {
  /** A small window keeps a background transfer from delaying live entries on the same stream. */
  private static final long BACKGROUND_WINDOW_BYTES = 512 * 1024;

  /** Follows a download on behalf of one source. Any peer's message can cause these calls. */
  public interface Listener {
    /** Another object is stored, and some are still missing. */
    default void onProgress() {}

    /** Every object is stored. */
    default void onComplete() {}

    /** The source or this machine has deleted the set. */
    default void onFailure() {}
  }

  private final EventLoop loop;
  private final Map<ObjectSetId, Download> downloads = new LinkedHashMap<>(0);

  private long postponedUntilMillis = Long.MIN_VALUE;

  public FetchScheduler(EventLoop loop) {
    this.loop = loop;
  }

  /** Tells {@code peer} that this machine needs nothing more of the set {@code id}. */
  public static void declineOffer(Channel peer, ObjectSetId id, ObjectPurpose purpose) {
    peer.sendMessage(
        SyncMessage.newBuilder()
            .setObjectRequest(
                ObjectRequest.newBuilder().setSet(id).setPurpose(purpose).setFinished(true)));
  }

  /**
   * Adds {@code peer} as a source of {@code objects}, of which it sends the last {@code
   * pushedCount} unasked. If none is missing, {@code listener} is called at once.
   *
   * @param urgent whether the transfer may fill the stream
   */
  public void addSource(
      ObjectSet objects,
      Channel peer,
      ObjectPurpose purpose,
      int pushedCount,
      boolean urgent,
      Listener listener) {
    RefusedInputException.checkInput(
        pushedCount >= 0 && pushedCount <= objects.getObjectCount(),
        "Offer pushes " + pushedCount + " of " + objects.getObjectCount() + " objects");
    Download previous = downloads.get(objects.getId());
    if (previous != null) {
      finishIfDone(previous);
    }
    Download download = downloads.computeIfAbsent(objects.getId(), id -> new Download(objects));
    download.windowBytes =
        Math.max(download.windowBytes, urgent ? Long.MAX_VALUE : BACKGROUND_WINDOW_BYTES);
    download.sources.add(
        new Source(download.objects, peer, purpose, pushedCount, listener, loop.getNowMillis()));
    finishIfDone(download);
  }

  /**
   * Adds a device on the local network as a source. While such sources deliver, they divide the
   * objects, and no other source is asked.
   */
  public void addLocalSource(ObjectSet objects, Channel peer) {
    downloads
        .computeIfAbsent(objects.getId(), id -> new Download(objects))
        .addLocalSource(peer, loop);
  }

  /** Notes that the source {@code peer} also sends the objects in {@code bitmap} unasked. */
  public void expectObjects(Channel peer, ObjectSetId id, ByteString bitmap) {
    Download download = downloads.get(id);
    if (download != null) {
      BitSet indexes = Bitmaps.decode(bitmap, download.objects.getObjectCount());
      download.sources.stream()
          .filter(source -> source.peer.equals(peer))
          .forEach(source -> source.getRequested().or(indexes));
    }
  }

  /** Returns whether a peer that is not suspected of a failure is a source of {@code id}. */
  public boolean isDownloading(ObjectSetId id) {
    Download download = downloads.get(id);
    return download != null
        && download.sources.stream().anyMatch(source -> !source.peer.isSuspected());
  }

  public boolean isSource(Channel peer, ObjectSetId id) {
    Download download = downloads.get(id);
    return download != null
        && download.sources.stream().anyMatch(source -> source.peer.equals(peer));
  }

  /** Returns whether a source has not reported that it lacks the missing objects of {@code id}. */
  boolean hasPossibleSource(ObjectSetId id) {
    Download download = downloads.get(id);
    return download != null
        && download.sources.stream()
            .anyMatch(
                source ->
                    !Bitmaps.subtract(download.objects.listMissing(), source.unavailable)
                        .isEmpty());
  }

  /** Ignores an object that arrives after its download has ended. */
  public void handleReply(Channel peer, ObjectReply reply) {
    if (!isSource(peer, reply.getSet())) {
      return;
    }
    Download download = requireNonNull(downloads.get(reply.getSet()));
    ObjectSet objects = download.objects;
    for (Source source : List.copyOf(download.sources)) {
      if (source.peer.equals(peer)) {
        recordReply(download, source, reply);
      }
    }
    if (!reply.getContent().isEmpty()
        && !objects.isDeleted()
        && reply.getIndex() >= 0
        && objects.listMissing().get(reply.getIndex())) {
      objects.storeObject(reply.getIndex(), reply.getContent());
      if (!finishIfDone(download)) {
        List.copyOf(download.sources).forEach(source -> source.listener.onProgress());
      }
    }
  }

  /** Tells {@code peer} to send no more of the set {@code id}. */
  public void cancelSource(Channel peer, ObjectSetId id, ObjectPurpose purpose) {
    Download download = downloads.get(id);
    Predicate<Source> filter = source -> source.peer.equals(peer) && source.purpose == purpose;
    if (download != null) {
      download.sources.stream().filter(filter).forEach(Source::sendFinished);
      removeSources(download, filter);
    }
  }

  /** Ends the downloads of which {@code peer} is the only source. Their objects stay on disk. */
  public void removePeer(Channel peer) {
    List.copyOf(downloads.values())
        .forEach(download -> removeSources(download, source -> source.peer.equals(peer)));
  }

  /** Sends no request before {@code millis}, because a better source may connect by then. */
  public void postponeRequests(long millis) {
    postponedUntilMillis = millis;
  }

  /** Sends the requests and cancellations that are due. Call it in every pass. */
  public void sendRequests() {
    if (!loop.pollDeadline(postponedUntilMillis)) {
      return;
    }
    for (Download download : List.copyOf(downloads.values())) {
      if (!finishIfDone(download)) {
        download.assignObjects(loop);
      }
    }
  }

  private void recordReply(Download download, Source source, ObjectReply reply) {
    source.unavailable.or(
        Bitmaps.decode(reply.getUnavailable(), download.objects.getObjectCount()));
    if (reply.getUnknownSet()) {
      removeSources(download, source::equals);
      source.listener.onFailure();
    } else if (!reply.getContent().isEmpty()) {
      source.recordDelivery(reply.getContent().size(), loop.getNowMillis());
    }
  }

  private boolean finishIfDone(Download download) {
    if (!download.objects.isDeleted() && !download.objects.listMissing().isEmpty()) {
      return false;
    }
    List<Source> sources = List.copyOf(download.sources);
    removeSources(download, source -> true);
    for (Source source : sources) {
      source.sendFinished();
      // An earlier listener may have deleted an invalid snapshot.
      if (download.objects.isDeleted()) {
        source.listener.onFailure();
      } else {
        source.listener.onComplete();
      }
    }
    return true;
  }

  private void removeSources(Download download, Predicate<Source> filter) {
    download.sources.removeIf(filter);
    if (download.sources.isEmpty()) {
      downloads.remove(download.objects.getId(), download);
      download.retention.cancel();
    }
  }
}
