package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.replication.log.AppendResult;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.server.proto.Append;
import app.dunhollow.db.server.proto.FleetRequest;
import app.dunhollow.db.server.proto.GroupFrontier;
import app.dunhollow.db.server.proto.LogTail;
import app.dunhollow.db.server.proto.TailRequest;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Repairs the groups in which an owner only lacks some recent entries, in batches, and without an
 * engine or a session on either side. The entries are stored like an append of the replication
 * stream, with the same checks. See journal/host-tail-repair.md.
 */
record TailFetcher(MaintenanceContext context) {
  static final int MAX_GROUP_COUNT = 64;

  /** An owner that is ahead by so few entries makes no call. A search in vain reads them all. */
  private static final int MAX_SEARCH_ENTRY_COUNT = 4;

  private static final int MAX_RESPONSE_BYTES = 1 << 20;

  private static final long TIMEOUT_MILLIS = 30_000;

  enum Outcome {
    /** This host has all that the source had when it announced its digest, or later. */
    FETCHED,
    NEEDS_SESSION,
    UNANSWERED
  }

  /** A smaller host spares its groups the round trip that a failed attempt costs. */
  boolean canFetchFrom(MachineId source) {
    return context.storage().hasManyGroups()
        && context.policy().getSharedFeatures(source).contains(Feature.REPLICATION_STREAM);
  }

  /** Serves another host's request. Completes on a background thread. */
  CompletableFuture<List<LogTail>> readTails(TailRequest request) {
    return CompletableFuture.supplyAsync(
        () -> {
          List<LogTail> tails = new ArrayList<>();
          long byteCount = 0;
          for (GroupFrontier group : request.getGroupsList()) {
            if (tails.size() == MAX_GROUP_COUNT || byteCount > MAX_RESPONSE_BYTES) {
              break;
            }
            LogTail tail = readTail(group);
            tails.add(tail);
            byteCount += tail.getSerializedSize();
          }
          return tails;
        },
        this::executeInBackground);
  }

  /** {@code announced} has the digests of {@code source}. The result has an outcome for each. */
  CompletableFuture<Map<GroupId, Outcome>> fetchTails(
      MachineId source, Map<GroupId, ByteString> announced) {
    Map<GroupId, Outcome> outcomes = new ConcurrentHashMap<>();
    announced.keySet().forEach(groupId -> outcomes.put(groupId, Outcome.UNANSWERED));
    CompletableFuture<Map<GroupId, Outcome>> result =
        CompletableFuture.supplyAsync(
                () -> createRequest(announced, outcomes), this::executeInBackground)
            .thenComposeAsync(
                request ->
                    callSource(source, request)
                        .thenComposeAsync(
                            tails -> storeTails(source, request, tails, outcomes),
                            this::executeInBackground),
                context.executor())
            .handle((unused, failure) -> outcomes);
    // One blocked group must not stop the repair of all others.
    context.executor().schedule(TIMEOUT_MILLIS, () -> result.complete(outcomes));
    return result;
  }

  private TailRequest createRequest(
      Map<GroupId, ByteString> announced, Map<GroupId, Outcome> outcomes) {
    TailRequest.Builder request = TailRequest.newBuilder();
    announced.forEach(
        (groupId, sourceDigest) -> {
          try {
            outcomes.put(groupId, addGroup(request, groupId, sourceDigest));
          } catch (CorruptRecordException | RefusedInputException | StorageException e) {
            outcomes.put(groupId, Outcome.NEEDS_SESSION);
          }
        });
    return request.build();
  }

  /** Returns {@link Outcome#UNANSWERED} if it has added the group to {@code request}. */
  private Outcome addGroup(TailRequest.Builder request, GroupId groupId, ByteString sourceDigest) {
    ByteString digest = findDigest(groupId);
    if (digest == null || HostStorage.readWeight(digest) < HostStorage.readWeight(sourceDigest)) {
      return Outcome.NEEDS_SESSION;
    }
    EntryLog log = loadLog(groupId);
    if (LogTails.hadDigest(groupId, log, sourceDigest, MAX_SEARCH_ENTRY_COUNT)) {
      return Outcome.FETCHED;
    }
    request.addGroups(
        GroupFrontier.newBuilder()
            .setGroupId(groupId.bytes())
            .addAllTips(LogTails.encodeTips(log.getAncestry().getTipsAfter(0)))
            .setSnapshotWeight(HostStorage.readWeight(digest)));
    return Outcome.UNANSWERED;
  }

  private CompletableFuture<List<LogTail>> callSource(MachineId source, TailRequest request) {
    CompletableFuture<List<LogTail>> tails = new CompletableFuture<>();
    if (request.getGroupsCount() == 0) {
      tails.complete(List.of());
    } else {
      context
          .peers()
          .callPeer(
              source,
              FleetRequest.newBuilder().setTails(request),
              response -> tails.complete(response == null ? List.of() : response.getTailsList()));
    }
    return tails;
  }

  private CompletableFuture<Void> storeTails(
      MachineId source, TailRequest request, List<LogTail> tails, Map<GroupId, Outcome> outcomes) {
    List<CompletableFuture<?>> appends = new ArrayList<>();
    for (int index = 0; index < Math.min(tails.size(), request.getGroupsCount()); index++) {
      GroupId groupId = new GroupId(request.getGroups(index).getGroupId());
      LogTail tail = tails.get(index);
      CompletableFuture<AppendResult> fetched = new CompletableFuture<>();
      if (tail.getTipsCount() == 0) {
        fetched.complete(AppendResult.REFUSED);
      } else {
        Append.Builder append =
            Append.newBuilder()
                .setGroupId(groupId.bytes())
                .addAllEntries(tail.getEntriesList())
                .addAllTips(tail.getTipsList());
        context.groups().appendFromHost(source, append.build(), fetched::complete);
      }
      appends.add(
          fetched.thenAccept(
              result ->
                  outcomes.put(
                      groupId, result.stored() ? Outcome.FETCHED : Outcome.NEEDS_SESSION)));
    }
    return CompletableFuture.allOf(appends.toArray(CompletableFuture<?>[]::new));
  }

  /** Returns an empty tail if the {@code other} copy needs more than entries. */
  private LogTail readTail(GroupFrontier other) {
    GroupId groupId = new GroupId(other.getGroupId());
    ByteString digest = findDigest(groupId);
    try {
      LogTail tail =
          digest == null || HostStorage.readWeight(digest) > other.getSnapshotWeight()
              ? null
              : LogTails.findTail(loadLog(groupId), LogTails.decodeTips(other.getTipsList()));
      return tail == null ? LogTail.getDefaultInstance() : tail;
    } catch (CorruptRecordException | StorageException e) {
      return LogTail.getDefaultInstance();
    }
  }

  /** The group's replica may be committing meanwhile. */
  private EntryLog loadLog(GroupId groupId) {
    return new EntryLog(new RecordStore(context.storage().getStore(groupId)));
  }

  /** Returns null also if the group's records may not be durable yet, or cannot be read. */
  private @Nullable ByteString findDigest(GroupId groupId) {
    try {
      return context.groups().isLocked(groupId) ? null : context.storage().findDigest(groupId);
    } catch (StorageException e) {
      return null;
    }
  }

  private void executeInBackground(Runnable task) {
    context.executor().getScheduler().executeInBackground(task);
  }
}
