package app.dunhollow.db.server.attachment;

import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.runtime.SerialExecutor;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.attachment.AttachmentContext;
import app.dunhollow.db.replication.attachment.AttachmentEntry;
import app.dunhollow.db.replication.attachment.AttachmentIndex;
import app.dunhollow.db.replication.attachment.AttachmentSender;
import app.dunhollow.db.replication.attachment.AttachmentServer;
import app.dunhollow.db.replication.attachment.CiphertextSource;
import app.dunhollow.db.replication.attachment.ServingPolicy;
import app.dunhollow.db.replication.attachment.SweepRule;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.proto.AttachmentClaim;
import app.dunhollow.db.replication.proto.AttachmentOffer;
import app.dunhollow.db.replication.proto.AttachmentReceipt;
import app.dunhollow.db.replication.proto.AttachmentReceipt.Outcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The attachments of one group in a host's memory. It confirms a device's offer once a majority of
 * the group's hosts has the same outcome. Confined to the group's attachment executor.
 */
final class HostedAttachments implements ServingPolicy {
  private final AttachmentService service;
  private final AttachmentContext context;
  private final AttachmentIndex index;
  private final AttachmentServer server;
  private final @Nullable BucketMover mover;
  private final Map<Endpoint, AttachmentSender> senders = new LinkedHashMap<>();
  private final Set<AttachmentId> completeIds = new HashSet<>();
  private SweepRule sweepRule = SweepRule.NONE;
  private boolean erased;
  private long reportedBytes;

  /** The group's hosts at the latest check of a device. */
  private List<Endpoint> hosts = List.of();

  HostedAttachments(AttachmentService service, GroupId groupId, SerialExecutor executor) {
    this.service = service;
    Machine machine = service.getMachine();
    index = new AttachmentIndex(service.getDisk().getDirectory(groupId));
    context =
        new AttachmentContext(
            groupId,
            service.getDisk(),
            index,
            this::openSource,
            () -> sweepRule,
            executor,
            machine.environment().clock(),
            machine::network);
    server = new AttachmentServer(context, this);
    ObjectBucket bucket = service.getBucket();
    mover =
        bucket == null ? null : new BucketMover(context, bucket, machine.environment().random());
    index.listEntries().forEach(this::detectDamage);
    index.setListener(this::detectDamage);
    reportedBytes = index.getQuotaBytes();
  }

  /** Returns a hash of what the hosts of a group must agree on. It is 0 without attachments. */
  static long computeDigest(AttachmentIndex index) {
    long digest = 0;
    for (AttachmentEntry entry : index.listEntries()) {
      List<AttachmentClaim> claims = entry.listClaims();
      if (entry.isAvailable() || !claims.isEmpty()) {
        AttachmentOffer summary =
            AttachmentOffer.newBuilder()
                .setId(entry.id().bytes())
                .addAllClaims(claims)
                .setHasContent(entry.isAvailable())
                .setErased(entry.hasMarker(AttachmentEntry.ERASED))
                .build();
        digest +=
            Hashes.computeHash("dundb/attachment-digest/1", summary.toByteString())
                .asReadOnlyByteBuffer()
                .getLong();
      }
    }
    return digest;
  }

  GroupId getGroupId() {
    return context.groupId();
  }

  AttachmentIndex getIndex() {
    return index;
  }

  AttachmentServer getServer() {
    return server;
  }

  /** Returns whether the size has changed since the previous call. */
  boolean takeUsageChange() {
    long previousBytes = reportedBytes;
    reportedBytes = index.getQuotaBytes();
    return reportedBytes != previousBytes;
  }

  boolean isIdle() {
    return server.isIdle()
        && !index.hasOpenFile()
        && (mover == null || mover.isIdle())
        && senders.values().stream().allMatch(AttachmentSender::isIdle);
  }

  /** Carries out the group's block, and its final deletion or else its latest sweep. */
  void applyStoredState() {
    HostGroups.StoredState state = service.getGroups().readState(context.groupId());
    erased = state.isErased();
    if (state.isBlocked()) {
      server.closeStreams(peer -> !service.getGroups().isFleetHost(peer));
    }
    if (erased && !index.isEmpty()) {
      server.closeStreams(peer -> true);
      if (mover != null) {
        mover.deleteAll();
      }
      index.eraseAll();
    } else if (!state.sweep().equals(sweepRule.getSweep())) {
      SweepRule rule = new SweepRule(state.sweep());
      rule.applyTo(index, state.sweptAtMillis());
      sweepRule = rule;
    }
  }

  /** Returns whether the bucket lacks a file of this directory, or may hold a retired object. */
  boolean hasBucketWork() {
    return mover != null
        && index.listEntries().stream()
            .anyMatch(entry -> entry.isComplete() || hasRetiredObject(entry));
  }

  /** Does that work once, and then runs {@code next}. */
  void updateBucket(Runnable next) {
    Deque<AttachmentEntry> entries = new ArrayDeque<>(index.listEntries());
    entries.removeIf(entry -> !entry.isComplete() && !hasRetiredObject(entry));
    updateNextObject(entries, next);
  }

  /**
   * Offers every entry to {@code peer}. {@code callback} gets whether the peer then has all that
   * this host had.
   */
  void offerAll(Endpoint peer, Consumer<Boolean> callback) {
    List<AttachmentEntry> entries = index.listEntries();
    entries.removeIf(
        entry -> !entry.isAvailable() && entry.listClaims().isEmpty() && !hasRetiredObject(entry));
    List<Boolean> results = new ArrayList<>();
    for (AttachmentEntry entry : entries) {
      offerEntry(
          peer,
          entry.id(),
          (offered, receipt) -> {
            Outcome outcome = receipt.getOutcome();
            results.add(
                outcome == Outcome.STORED
                    || outcome == Outcome.ERASED
                    || (outcome == Outcome.ABSENT && !offered.isAvailable()));
            if (results.size() == entries.size()) {
              callback.accept(!results.contains(false));
            }
          });
    }
    if (entries.isEmpty()) {
      callback.accept(true);
    }
  }

  @Override
  public void checkPeer(MachineId peer, boolean uploads, Consumer<Permission> callback) {
    HostList list = service.getGroups().getHostList();
    if (erased) {
      callback.accept(Permission.NONE);
    } else if (service.getGroups().isFleetHost(peer)) {
      // The group's log may not have arrived yet. A host that no longer owns it hands it over.
      boolean owner = list.selectHostIds(context.groupId()).contains(service.getSelf());
      callback.accept(new Permission(true, owner, Long.MAX_VALUE, true));
    } else {
      service
          .getGroups()
          .checkAccess(
              context.groupId(),
              peer,
              uploads,
              access -> context.executor().execute(() -> callback.accept(toPermission(access))));
    }
  }

  @Override
  public List<Long> reviewOffer(
      MachineId peer, Permission permission, AttachmentId id, AttachmentOffer offer) {
    if (permission.isHost() && offer.getGarbage()) {
      sweepRule.eraseIfCovered(index, id, offer.getClaimsList());
    }
    if (mover == null) {
      return List.of();
    }
    List<Long> retired = mover.reviewOffer(id, offer, permission.isHost());
    if (hasRetiredObject(index.getEntry(id))) {
      service.getRepair().requestBucketUpdate(context.groupId(), false);
    }
    return retired;
  }

  @Override
  public void confirmOffer(
      Permission permission, AttachmentId id, Outcome local, Consumer<Outcome> callback) {
    if (permission.isHost()) {
      if (mover != null && index.getEntry(id).isComplete()) {
        service.getRepair().requestBucketUpdate(context.groupId(), false);
      }
      callback.accept(local);
    } else if (mover == null) {
      collectMajority(id, local, callback);
    } else {
      mover.moveFile(
          id,
          () -> {
            if (index.getEntry(id).isComplete()) {
              service.getRepair().requestBucketUpdate(context.groupId(), true);
            }
            collectMajority(id, local, callback);
          });
    }
  }

  private Permission toPermission(HostGroups.Access access) {
    boolean hosting = access.hosts().stream().anyMatch(host -> host.id().equals(service.getSelf()));
    if (hosting) {
      hosts = access.hosts();
    }
    return new Permission(
        access.isMember() || access.isHost(),
        hosting && (access.canUpload() || access.isHost()),
        access.quotaBytes(),
        access.isHost());
  }

  private void collectMajority(AttachmentId id, Outcome local, Consumer<Outcome> callback) {
    List<Endpoint> voters = hosts;
    List<Outcome> outcomes = new ArrayList<>();
    CompletableFuture<Outcome> decision = new CompletableFuture<>();
    Consumer<Outcome> addOutcome =
        outcome -> {
          outcomes.add(outcome);
          boolean majority = 2 * Collections.frequency(outcomes, outcome) > voters.size();
          if (majority || outcomes.size() == voters.size()) {
            Outcome result =
                majority ? outcome : local == Outcome.STORED ? Outcome.UNCONFIRMED : Outcome.ABSENT;
            if (decision.complete(result)) {
              callback.accept(result);
            }
          }
        };
    addOutcome.accept(local);
    for (Endpoint host : voters) {
      if (host.id().equals(service.getSelf())) {
        continue;
      }
      if (!service.getGroups().isReachable(host.id())) {
        addOutcome.accept(Outcome.UNCONFIRMED);
        service.getRepair().requestSync(context.groupId(), host);
        continue;
      }
      offerEntry(
          host,
          id,
          (offered, receipt) -> {
            if (receipt.getOutcome() != local) {
              service.getRepair().requestSync(context.groupId(), host);
            }
            addOutcome.accept(receipt.getOutcome());
          });
    }
  }

  private void updateNextObject(Deque<AttachmentEntry> entries, Runnable next) {
    AttachmentEntry entry = entries.poll();
    if (entry == null || mover == null) {
      next.run();
      return;
    }
    BucketMover present = mover;
    present.moveFile(
        entry.id(),
        () -> {
          if (index.getEntry(entry.id()).isComplete()) {
            // The bucket is failing.
            next.run();
            return;
          }
          offerToOwners(
              entry.id(),
              generations -> {
                try {
                  generations.forEach(generation -> present.deleteObject(entry.id(), generation));
                } catch (StorageException e) {
                  entries.clear();
                }
                context.executor().execute(() -> updateNextObject(entries, next));
              });
        });
  }

  /**
   * Passes on the retired generations of {@code id} that a majority of the present owners will
   * never use, unless one of them still has the attachment.
   */
  private void offerToOwners(AttachmentId id, Consumer<List<Long>> callback) {
    List<Endpoint> owners = service.getGroups().getHostList().selectHosts(context.groupId());
    List<Endpoint> others = new ArrayList<>(owners);
    boolean isOwner = others.removeIf(owner -> owner.id().equals(service.getSelf()));
    others.removeIf(owner -> !service.getGroups().isReachable(owner.id()));
    List<AttachmentReceipt> receipts = new ArrayList<>();
    Runnable decide =
        () -> {
          AttachmentEntry entry = index.getEntry(id);
          List<Long> generations = entry.listNumbers(AttachmentEntry.RETIRED);
          generations.removeIf(
              generation ->
                  !isOwner
                      || entry.isAvailable()
                      || receipts.stream().anyMatch(each -> each.getOutcome() == Outcome.STORED)
                      || 2
                              * (1
                                  + receipts.stream()
                                      .filter(
                                          each ->
                                              each.getRetiredGenerationsList().contains(generation))
                                      .count())
                          <= owners.size());
          callback.accept(generations);
        };
    for (Endpoint owner : others) {
      offerEntry(
          owner,
          id,
          (offered, receipt) -> {
            receipts.add(receipt);
            if (receipts.size() == others.size()) {
              decide.run();
            }
          });
    }
    if (others.isEmpty()) {
      decide.run();
    }
  }

  private void offerEntry(Endpoint peer, AttachmentId id, AttachmentSender.Callback callback) {
    senders
        .computeIfAbsent(
            peer, unused -> new AttachmentSender(context, peer, AttachmentSender.Observer.NONE))
        .offerEntry(id, callback);
  }

  private CiphertextSource openSource(AttachmentId id) {
    return mover == null ? index.openFile(id) : mover.openSource(id);
  }

  /** Runs under the index's monitor, on any thread. */
  private void detectDamage(AttachmentEntry entry) {
    if (entry.isComplete()) {
      completeIds.add(entry.id());
    } else if (completeIds.remove(entry.id())
        && entry.content() == AttachmentEntry.Content.PARTIAL) {
      service.getRepair().handleDamage(context.groupId());
    }
  }

  private static boolean hasRetiredObject(AttachmentEntry entry) {
    return !entry.isAvailable() && !entry.listNumbers(AttachmentEntry.RETIRED).isEmpty();
  }
}
