package app.dunhollow.db.replication.attachment;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.attachment.AttachmentReference;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.SerialExecutor;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.proto.AttachmentClaim;
import app.dunhollow.db.replication.proto.AttachmentMessage;
import app.dunhollow.db.replication.proto.AttachmentOffer;
import app.dunhollow.db.replication.proto.AttachmentReceipt.Outcome;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The attachments of one open group on a device. Thread-safe.
 *
 * <p>An attachment is <b>pending</b> while a peer has yet to confirm this device's claim, or while
 * this present or former writer has or tracks it and knows no present holder. The group is not
 * replicated meanwhile.
 */
public final class GroupAttachments {
  private static final Logger LOG = LoggerFactory.getLogger(GroupAttachments.class);

  /** The group's tables and status. */
  public interface Owner {
    /** Returns the attachments that committed rows refer to, or null if they cannot be read now. */
    @Nullable Set<AttachmentId> listReferencedIds();

    /** {@link #isReplicated} or {@link #findError} may have changed. */
    void onStatusChanged();
  }

  private final AttachmentContext context;
  private final AttachmentIndex index;
  private final AttachmentCache cache;
  private final Owner owner;
  private final AttachmentUploader uploader;
  private final HolderVerifier verifier;
  private final ReferenceReviewer reviewer;
  private final AttachmentFetcher fetcher;
  private final AttachmentServer server;
  private final long startMillis;
  private final Set<AttachmentId> pendingIds = new ConcurrentSkipListSet<>();

  /** The stored attachments that are not offered until a row refers to them again. */
  private final Set<AttachmentId> unusedIds = ConcurrentHashMap.newKeySet();

  /** The attachments whose holders must confirm them again. */
  private final Set<AttachmentId> doubtedIds = ConcurrentHashMap.newKeySet();

  private final AtomicBoolean updateQueued = new AtomicBoolean();
  private final AtomicInteger handoverCount = new AtomicInteger();
  private volatile @Nullable GroupView view;
  private volatile @Nullable GroupView appliedView;
  private volatile boolean closed;

  /** Confined to the executor, */
  private final List<Runnable> viewWaiters = new ArrayList<>(0);

  public GroupAttachments(
      GroupId groupId, AttachmentCache cache, Environment environment, Owner owner) {
    this.cache = cache;
    this.owner = owner;
    index = cache.getIndex(groupId);
    context =
        new AttachmentContext(
            groupId,
            cache.getDisk(),
            index,
            index::openFile,
            () -> requireNonNull(view).sweepRule(),
            new SerialExecutor(environment.scheduler()),
            environment.clock(),
            () -> requireNonNull(view).network());
    uploader = new AttachmentUploader(context, this);
    verifier = new HolderVerifier(context, this);
    reviewer = new ReferenceReviewer(context, this::getView, owner, uploader::listRefused);
    fetcher = new AttachmentFetcher(context, new DeviceSources(index, this::getView));
    startMillis = context.getNowMillis();
    server = new AttachmentServer(context, new Serving());
    index.setListener(this::handleEntryChange);
    index.setPinned(pendingIds::contains);
    updatePendingIds();
  }

  /** Call on the replica's executor, once it has a founding record and after each change. */
  public void setView(GroupView newView) {
    GroupView previous = view;
    view = newView;
    if (previous == null
        || previous.canUpload() != newView.canUpload()
        || previous.isDeleted() != newView.isDeleted()
        || previous.fleet() != newView.fleet()
        || !previous.writers().equals(newView.writers())) {
      updatePendingIds();
    }
    requestUpdate();
  }

  /** Stores {@code content} as a draft, on the calling thread. */
  public AttachmentReference addAttachment(InputStream content, Random random) throws IOException {
    return AttachmentWriter.writeAttachment(context.disk(), index, content, random);
  }

  /** Durably records, before it is flushed, that an own commit writes references to {@code ids}. */
  public void recordCommit(Collection<AttachmentId> ids, MachineId author, long sequence) {
    List<AttachmentClaim> claims =
        List.of(AttachmentEntry.createClaim(AttachmentEntry.getFingerprint(author), sequence));
    for (AttachmentId id : ids) {
      index.updateMarkers(
          id,
          entry ->
              entry
                  .withClaims(claims)
                  .withMarker(AttachmentEntry.UNCONFIRMED)
                  .withMarker(AttachmentEntry.TRACKED)
                  .withoutMarkers(AttachmentEntry.DRAFT)
                  .withoutMarkers(AttachmentEntry.UNUSED));
    }
    index.syncNames();
  }

  /** Durably makes {@link #isReplicated} wait until the present hosts have {@code ids}. */
  public void trackAttachments(Collection<AttachmentId> ids) {
    for (AttachmentId id : ids) {
      index.updateMarkers(
          id,
          entry ->
              entry.withMarker(AttachmentEntry.TRACKED).withoutMarkers(AttachmentEntry.UNUSED));
    }
    index.syncNames();
  }

  /** See {@link AttachmentFetcher#openReader}. Pass the result to {@link #closeReader}. */
  public AttachmentFetcher.Reader openReader(AttachmentId id, int endIndex, long timeoutMillis) {
    AttachmentFetcher.Reader reader = fetcher.openReader(id, endIndex, timeoutMillis, false);
    index.recordUse(id, context.clock().getWallMillis());
    return reader;
  }

  /** Like {@link #openReader}, for a whole attachment that pauses while another reader waits. */
  public AttachmentFetcher.Reader openPrefetch(AttachmentId id, long timeoutMillis) {
    return fetcher.openReader(id, id.getSegmentCount(), timeoutMillis, true);
  }

  public void closeReader(AttachmentFetcher.Reader reader) {
    reader.close();
    cache.requestEviction();
  }

  public boolean isReplicated() {
    return pendingIds.isEmpty();
  }

  public boolean isPending(AttachmentId id) {
    return pendingIds.contains(id);
  }

  public List<AttachmentId> listPendingIds() {
    return new ArrayList<>(pendingIds);
  }

  /** Returns why an attachment is not being replicated, or null. */
  public @Nullable ReplicaError findError() {
    return isReplicated() ? null : uploader.getError();
  }

  public long countUnsentBytes(AttachmentId id) {
    AttachmentEntry entry = index.getEntry(id);
    GroupView present = view;
    return isPending(id) && entry.isComplete() && (present == null || !present.hasHolder(entry))
        ? id.getSize() - uploader.getSentBytes(id)
        : 0;
  }

  /** Returns whether the group has no other machine that could need an attachment. */
  public boolean isAlone() {
    GroupView present = view;
    return present != null && !present.hasHosts() && present.devices().isEmpty();
  }

  /**
   * Returns how many attachments only this device may have. After its removal it can neither pass
   * one on, nor ask whether its other holder remains.
   */
  public int countLastCopies() {
    GroupView present = view;
    Set<AttachmentId> ids = new HashSet<>(pendingIds);
    if (present != null
        && present.isRemovedByOther()
        && present.hasBeenWriter()
        && !present.isDeleted()) {
      for (AttachmentEntry entry : index.listEntries()) {
        if (entry.isComplete()
            && !AttachmentCache.isEvictable(entry)
            && !entry.hasMarker(AttachmentEntry.DRAFT)
            && !entry.hasMarker(AttachmentEntry.UNUSED)) {
          ids.add(entry.id());
        }
      }
    }
    return ids.size();
  }

  /** Returns whether the sweep of the latest view has ended. */
  public boolean hasSwept() {
    GroupView present = view;
    GroupView applied = appliedView;
    return present == null
        || (applied != null
            && applied.sweepRule().getSweep().equals(present.sweepRule().getSweep()));
  }

  public AttachmentIndex getIndex() {
    return index;
  }

  /** Returns whether the group could close without interrupting anything. */
  public boolean isIdle() {
    return isReplicated() && server.isIdle() && !index.hasOpenFile() && !updateQueued.get();
  }

  public StreamListener acceptStream(PeerStream stream, AttachmentMessage opening) {
    if (opening.hasUptimeMillis()) {
      AttachmentChannel.sendUptime(stream, context.getNowMillis() - startMillis);
      return Channel.createIgnoringListener();
    }
    return server.acceptStream(stream, opening);
  }

  /** Offers every stored attachment again, because the peers have lost confirmed commits. */
  public void doubtHolders() {
    for (AttachmentEntry entry : index.listEntries()) {
      if (entry.isComplete()) {
        doubtedIds.add(entry.id());
      }
    }
    updatePendingIds();
  }

  /** Keeps every stored attachment from eviction, because the hosts have erased the group. */
  public void handleHostErasure() {
    context.executor().execute(() -> forgetFleets(null));
  }

  /**
   * Prepares the departure of this device, which is safe once {@link #isReplicated} holds. Without
   * hosts, another writer must confirm each attachment now, and until the result is cancelled this
   * device confirms none.
   */
  public Cancellable beginHandover() {
    handoverCount.incrementAndGet();
    GroupView present = view;
    if (present != null && !present.hasHosts()) {
      doubtHolders();
    }
    context.executor().execute(uploader::retryNow);
    requestUpdate();
    return handoverCount::decrementAndGet;
  }

  /** Call after a change of rows, which may release a refused attachment, or need one again. */
  public void handleRowChange() {
    if (!isReplicated() || !unusedIds.isEmpty()) {
      context.executor().execute(reviewer::requestReview);
    }
  }

  public void close() {
    closed = true;
    index.setListener(entry -> {});
    fetcher.close();
    context
        .executor()
        .execute(
            () -> {
              uploader.close();
              verifier.close();
              reviewer.close();
              server.close();
            });
  }

  @Nullable GroupView getView() {
    return view;
  }

  void requestUpdate() {
    if (updateQueued.compareAndSet(false, true)) {
      context.executor().execute(this::runUpdate);
    }
  }

  /** {@code target} has stored {@code offered}, or else has erased it for good. */
  void recordConfirmation(AttachmentEntry offered, MachineId target, boolean stored) {
    GroupView present = requireNonNull(view);
    String marker = stored ? present.createHolderMarker(target) : AttachmentEntry.UNUSED;
    doubtedIds.remove(offered.id());
    AttachmentEntry updated =
        index.updateMarkers(
            offered.id(),
            entry -> {
              AttachmentEntry confirmed = entry.withoutMarkers(AttachmentEntry.RECEIVER);
              if (!entry.listClaims().equals(offered.listClaims())) {
                return confirmed;
              }
              confirmed = confirmed.withoutMarkers(AttachmentEntry.UNCONFIRMED);
              return entry.content() == AttachmentEntry.Content.NONE
                      && !entry.hasMarker(AttachmentEntry.ERASED)
                      && !(stored && present.hasHosts())
                  ? AttachmentEntry.createEmpty(entry.id())
                  : confirmed.withMarker(marker);
            });
    synchronized (index) {
      handleEntryChange(index.getEntry(updated.id()));
    }
    cache.requestEviction();
  }

  /** A target has refused an attachment. */
  void handleRefusal() {
    reviewer.requestReview();
  }

  /** Only a confirmation of {@code keptFleet} still permits an eviction; for null, none does. */
  private void forgetFleets(@Nullable Long keptFleet) {
    for (AttachmentEntry entry : index.listEntries()) {
      for (Long fleet : entry.listNumbers(AttachmentEntry.FLEET)) {
        if (!fleet.equals(keptFleet)) {
          index.deleteMarker(
              entry.id(), AttachmentEntry.createMarker(AttachmentEntry.FLEET, fleet));
        }
      }
    }
    index.syncNames();
  }

  private void updatePendingIds() {
    synchronized (index) {
      index.listEntries().forEach(this::handleEntryChange);
    }
  }

  /** Runs under the index's monitor. */
  private void handleEntryChange(AttachmentEntry entry) {
    if (ReferenceReviewer.isUnused(entry)) {
      unusedIds.add(entry.id());
    } else {
      unusedIds.remove(entry.id());
    }
    boolean pending = needsUpload(entry);
    if (pending
        ? pendingIds.add(entry.id()) || entry.hasMarker(AttachmentEntry.UNCONFIRMED)
        : pendingIds.remove(entry.id())) {
      requestUpdate();
    }
  }

  private boolean needsUpload(AttachmentEntry entry) {
    GroupView present = view;
    if (present != null && present.isDeleted()) {
      return false;
    }
    boolean tracked =
        entry.hasMarker(AttachmentEntry.TRACKED) && (present == null || present.hasHosts());
    return entry.hasMarker(AttachmentEntry.UNCONFIRMED)
        || ((entry.isComplete() || tracked)
            && !entry.hasMarker(AttachmentEntry.UNUSED)
            && (present == null
                || (present.canUpload()
                    && (doubtedIds.contains(entry.id()) || !present.hasHolder(entry)))));
  }

  private void runUpdate() {
    updateQueued.set(false);
    GroupView present = view;
    if (closed || present == null) {
      return;
    }
    try {
      if (!present.equals(appliedView)) {
        applyView(present);
      }
      uploader.offerPending(present);
    } catch (StorageException e) {
      LOG.warn(
          "Cannot update the attachments: groupId={}, cause={}", context.groupId(), e.toString());
      context.executor().schedule(AttachmentUploader.MAX_RETRY_MILLIS, this::requestUpdate);
    }
    owner.onStatusChanged();
  }

  private void applyView(GroupView present) {
    GroupView previous = appliedView;
    server.closeStreams(
        peer -> previous != null && (present.isDeleted() || !present.devices().containsKey(peer)));
    if (present.isErased()) {
      index.eraseAll();
    } else if (previous == null
        || !previous.sweepRule().getSweep().equals(present.sweepRule().getSweep())) {
      present.sweepRule().applyTo(index, present.sweptAtMillis());
    }
    if (present.canUpload() && (previous == null || previous.fleet() != present.fleet())) {
      forgetFleets(present.fleet());
    }
    if (previous == null) {
      reviewer.requestReview();
    }
    if (previous == null || !previous.connected().containsAll(present.connected())) {
      uploader.retryNow();
    }
    for (MachineId peer : present.connected()) {
      if (present.hasNewSession(peer, previous)) {
        verifier.handleConnection(peer);
      }
    }
    appliedView = present;
    viewWaiters.forEach(Runnable::run);
    viewWaiters.clear();
  }

  private final class Serving implements ServingPolicy {
    @Override
    public void checkPeer(MachineId peer, boolean uploads, Consumer<Permission> callback) {
      GroupView present = appliedView;
      if (present == null) {
        viewWaiters.add(() -> checkPeer(peer, uploads, callback));
      } else if (present.isDeleted() || !present.devices().containsKey(peer)) {
        callback.accept(Permission.NONE);
      } else {
        callback.accept(
            new Permission(
                true, canHold() && present.uploaders().contains(peer), Long.MAX_VALUE, false));
      }
    }

    @Override
    public boolean mayServe(AttachmentId id) {
      return !requireNonNull(view).hasHosts()
          || !uploader.isUploading(id)
          || requireNonNull(view).hasHolder(index.getEntry(id));
    }

    @Override
    public List<Long> reviewOffer(
        MachineId peer, Permission permission, AttachmentId id, AttachmentOffer offer) {
      GroupView present = requireNonNull(view);
      // A device that the sender counts as a holder needs none itself while the sender remains.
      if (offer.getHasContent() && !present.sweepRule().isGarbage(index.getEntry(id))) {
        index.updateMarkers(
            id,
            entry ->
                entry
                    .withMarker(present.createHolderMarker(peer))
                    .withoutMarkers(AttachmentEntry.UNUSED));
      }
      return List.of();
    }

    @Override
    public void confirmOffer(
        Permission permission, AttachmentId id, Outcome local, Consumer<Outcome> callback) {
      // A sender that has only copied the reference must not rely on the only copy.
      boolean onlyCopy =
          local == Outcome.STORED && !requireNonNull(view).hasCopyOnDevice(index.getEntry(id));
      callback.accept(!canHold() ? Outcome.UNCONFIRMED : onlyCopy ? Outcome.ARRIVING : local);
    }

    private boolean canHold() {
      GroupView present = requireNonNull(view);
      return present.isWriter() && !present.hasHosts() && handoverCount.get() == 0 && !closed;
    }
  }
}
