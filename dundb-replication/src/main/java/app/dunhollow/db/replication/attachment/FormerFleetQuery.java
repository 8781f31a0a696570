package app.dunhollow.db.replication.attachment;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.proto.AttachmentFetch;
import app.dunhollow.db.replication.proto.AttachmentMessage;
import app.dunhollow.db.replication.proto.AttachmentReceipt;
import app.dunhollow.db.replication.proto.AttachmentReceipt.Outcome;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Asks the fleets that a group has left for the attachments that its present hosts lack, one at a
 * time. A move does not wait for one that its author has never uploaded. Confined to the attachment
 * executor.
 */
final class FormerFleetQuery {
  private static final long TIMEOUT_MILLIS = 10_000;

  private static final Set<Outcome> LACKING_OUTCOMES =
      Set.of(Outcome.ABSENT, Outcome.ARRIVING, Outcome.ERASED);

  private final AttachmentContext context;
  private final Set<AttachmentId> queuedIds = new LinkedHashSet<>();

  /** The attachments that a former host has, so that they are on their way. */
  private final Set<AttachmentId> foundIds = new HashSet<>();

  private final Map<Endpoint, AttachmentChannel> channels = new HashMap<>();
  private final Set<Endpoint> lackingHosts = new HashSet<>();
  private List<List<Endpoint>> fleets = List.of();

  FormerFleetQuery(AttachmentContext context) {
    this.context = context;
  }

  /** Stops tracking {@code id} if a majority of each of {@code formerFleets} lacks it. */
  void untrackIfAbsent(AttachmentId id, List<List<Endpoint>> formerFleets) {
    if (!formerFleets.equals(fleets)) {
      close();
      fleets = formerFleets;
    }
    if (!fleets.isEmpty() && !foundIds.contains(id) && queuedIds.add(id) && channels.isEmpty()) {
      queryHosts(id);
    }
  }

  void close() {
    channels.values().forEach(AttachmentChannel::close);
    channels.clear();
    queuedIds.clear();
  }

  private void queryHosts(AttachmentId id) {
    lackingHosts.clear();
    Set<Endpoint> hosts = new LinkedHashSet<>();
    fleets.forEach(hosts::addAll);
    for (Endpoint host : hosts) {
      AttachmentChannel channel =
          new AttachmentChannel(context.executor(), new Query(id, host), TIMEOUT_MILLIS);
      channels.put(host, channel);
      channel.openStream(
          context.network().get(),
          host,
          AttachmentMessage.newBuilder()
              .setGroupId(context.groupId().bytes())
              .setFetch(AttachmentFetch.newBuilder().setId(id.bytes())));
    }
  }

  private void finishQuery(AttachmentId id, Endpoint host) {
    requireNonNull(channels.remove(host)).close();
    if (!channels.isEmpty()) {
      return;
    }
    queuedIds.remove(id);
    if (!foundIds.contains(id)) {
      if (fleets.stream().allMatch(this::hasLackingMajority)) {
        context
            .index()
            .updateMarkers(
                id,
                entry ->
                    entry.listClaims().isEmpty()
                        ? entry.withoutMarkers(AttachmentEntry.TRACKED)
                        : entry);
      } else {
        // The hosts do not answer. The next refusals queue these again.
        queuedIds.clear();
      }
    }
    queuedIds.stream().findFirst().ifPresent(this::queryHosts);
  }

  private boolean hasLackingMajority(List<Endpoint> hosts) {
    return 2 * hosts.stream().filter(lackingHosts::contains).count() > hosts.size();
  }

  /** A fetch of no segment, whose answer is the claims or a refusal. */
  private final class Query implements AttachmentChannel.Handler {
    private final AttachmentId id;
    private final Endpoint host;

    Query(AttachmentId id, Endpoint host) {
      this.id = id;
      this.host = host;
    }

    @Override
    public void handleMessage(AttachmentMessage message) {
      if (message.hasHashes()) {
        foundIds.add(id);
      } else if (message.getReceipts().getReceiptsList().stream()
          .map(AttachmentReceipt::getOutcome)
          .anyMatch(LACKING_OUTCOMES::contains)) {
        lackingHosts.add(host);
      }
      finishQuery(id, host);
    }

    @Override
    public void handleFailure(String reason) {
      finishQuery(id, host);
    }
  }
}
