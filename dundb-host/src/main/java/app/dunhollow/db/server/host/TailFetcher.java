package app.dunhollow.db.server.host;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.server.proto.Append;
import app.dunhollow.db.server.proto.FleetRequest;
import app.dunhollow.db.server.proto.GroupSummary;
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
 * Repairs the groups in which one owner has only missed the last entries, in batches, and without
 * an engine or a session on either side. The entries are stored like an append of the replication
 * stream, with the same checks. See journal/host-tail-repair.md.
 */
record TailFetcher(MaintenanceContext context) {
  static final int MAX_GROUP_COUNT = 64;

  /** A search in vain reads this many entries, and only one of two owners can be ahead. */
  private static final int FIRST_SEARCH_ENTRY_COUNT = 4;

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
          for (GroupSummary group : request.getGroupsList()) {
            if (tails.size() == MAX_GROUP_COUNT || byteCount > MAX_RESPONSE_BYTES) {
              break;
            }
            LogTail tail = readTail(new GroupId(group.getGroupId()), group.getDigest());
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
                            tails -> storeTails(source, request, tails, announced, outcomes),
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
          ByteString digest = findDigest(groupId);
          if (digest == null) {
            outcomes.put(groupId, Outcome.NEEDS_SESSION);
          } else if (containsCopy(groupId, sourceDigest, FIRST_SEARCH_ENTRY_COUNT)) {
            outcomes.put(groupId, Outcome.FETCHED);
          } else {
            request.addGroups(
                GroupSummary.newBuilder().setGroupId(groupId.bytes()).setDigest(digest));
          }
        });
    return request.build();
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
      MachineId source,
      TailRequest request,
      List<LogTail> tails,
      Map<GroupId, ByteString> announced,
      Map<GroupId, Outcome> outcomes) {
    List<CompletableFuture<?>> appends = new ArrayList<>();
    for (int index = 0; index < Math.min(tails.size(), request.getGroupsCount()); index++) {
      GroupId groupId = new GroupId(request.getGroups(index).getGroupId());
      LogTail tail = tails.get(index);
      CompletableFuture<Boolean> fetched = new CompletableFuture<>();
      if (tail.getFrontierHash().isEmpty()) {
        ByteString sourceDigest = requireNonNull(announced.get(groupId));
        fetched.complete(containsCopy(groupId, sourceDigest, LogTails.MAX_ENTRY_COUNT));
      } else {
        Append.Builder append =
            Append.newBuilder()
                .setGroupId(groupId.bytes())
                .addAllEntries(tail.getEntriesList())
                .setFrontierHash(tail.getFrontierHash());
        context.groups().appendRepair(source, append.build(), fetched::complete);
      }
      appends.add(
          fetched.thenAccept(
              done -> outcomes.put(groupId, done ? Outcome.FETCHED : Outcome.NEEDS_SESSION)));
    }
    return CompletableFuture.allOf(appends.toArray(CompletableFuture<?>[]::new));
  }

  /** Returns an empty tail if the copy with {@code otherDigest} needs more than entries. */
  private LogTail readTail(GroupId groupId, ByteString otherDigest) {
    ByteString digest = findDigest(groupId);
    LogTail tail =
        digest == null || HostStorage.readWeight(digest) > HostStorage.readWeight(otherDigest)
            ? null
            : LogTails.findTail(
                groupId,
                context.storage().getStore(groupId),
                otherDigest,
                LogTails.MAX_ENTRY_COUNT);
    return tail == null ? LogTail.getDefaultInstance() : tail;
  }

  /** Returns whether this host's copy has all that the one with {@code otherDigest} has. */
  private boolean containsCopy(GroupId groupId, ByteString otherDigest, int maxEntryCount) {
    ByteString digest = findDigest(groupId);
    return digest != null
        && HostStorage.readWeight(digest) >= HostStorage.readWeight(otherDigest)
        && LogTails.findTail(
                groupId, context.storage().getStore(groupId), otherDigest, maxEntryCount)
            != null;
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
