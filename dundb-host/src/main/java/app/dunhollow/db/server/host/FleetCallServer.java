package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.PeerNetwork;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.replication.HostSyncResult;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.server.fleet.FleetCall;
import app.dunhollow.db.server.proto.FleetRequest;
import app.dunhollow.db.server.proto.FleetResponse;
import app.dunhollow.db.server.proto.HostStatus;
import app.dunhollow.db.server.proto.OrderPage;
import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Answers the calls of other hosts and of the operator. See docs/format-fleet.md. */
final class FleetCallServer implements PeerNetwork.StreamAcceptor {
  /** After a pause, a peer cannot send its summaries before it knows this host's new instance. */
  private static final long REVALIDATION_POLL_MILLIS = 50;

  private final MaintenanceContext context;
  private final Maintenance maintenance;

  FleetCallServer(Maintenance maintenance) {
    this.context = maintenance.context;
    this.maintenance = maintenance;
  }

  @Override
  public StreamListener acceptStream(PeerStream stream, ByteString openingMessage) {
    FleetRequest request = FleetCall.parseRequest(openingMessage);
    if (request == null) {
      stream.close();
    } else if (request.getLongPoll()) {
      long delayMillis =
          context.policy().isRevalidating()
              ? REVALIDATION_POLL_MILLIS
              : FleetPeers.POLL_INTERVAL_MILLIS;
      context.executor().schedule(delayMillis, () -> serveCall(stream, request));
    } else {
      context.executor().execute(() -> serveCall(stream, request));
    }
    return Channel.createIgnoringListener();
  }

  private void serveCall(PeerStream stream, FleetRequest request) {
    try {
      context.peers().offerHostList(request.getHostList());
      context.peers().handleCall(stream.getPeer());
      if (request.hasRangeDigests()
          && maintenance.index.isLoading()
          && context.policy().getHostList().containsHost(stream.getPeer())) {
        maintenance.index.runWhenLoaded(() -> serveCall(stream, request));
      } else {
        dispatchRequest(stream, request);
      }
    } catch (RuntimeException e) {
      stream.close();
      throw e;
    }
  }

  private void dispatchRequest(PeerStream stream, FleetRequest request) {
    MachineId caller = stream.getPeer();
    FleetResponse.Builder response = createResponse(caller, request);
    Consumer<Boolean> sendResponse =
        done -> {
          stream.sendMessage(response.setDone(done).build().toByteString());
          stream.close();
        };
    HostList list = context.policy().getHostList();
    if (request.getOrderCallCase() != FleetRequest.OrderCallCase.ORDERCALL_NOT_SET) {
      serveOrderCall(caller, request, response, sendResponse);
      return;
    }
    // The repair queue would discard the summaries of a caller that still counts as unreachable.
    boolean permitted =
        list.containsHost(caller)
            && !caller.equals(context.self())
            && context.peers().isReachable(caller)
            && request.getListVersion() == list.getVersion();
    switch (permitted ? request.getKindCase() : FleetRequest.KindCase.KIND_NOT_SET) {
      case SUMMARIES ->
          sendResponse.accept(
              maintenance.receiver.compareSummaries(caller, request.getSummaries()));
      case RANGE_DIGESTS -> {
        BitSet ranges = maintenance.receiver.compareRanges(caller, request.getRangeDigests());
        if (ranges != null) {
          response.setDifferentRanges(Bytes.wrap(ranges.toByteArray()));
        }
        sendResponse.accept(ranges != null);
      }
      case SYNC_GROUP_ID -> {
        var unused =
            syncGroupTo(caller, new GroupId(request.getSyncGroupId()))
                .whenComplete((done, failure) -> sendResponse.accept(failure == null && done));
      }
      case COPY ->
          respondWhenDone(
              maintenance.copier.readCopies(request.getCopy()).thenAccept(response::addAllCopies),
              sendResponse);
      case TAILS ->
          respondWhenDone(
              new TailFetcher(context)
                  .readTails(request.getTails())
                  .thenAccept(response::addAllTails),
              sendResponse);
      case DIGESTS ->
          respondWhenDone(
              maintenance
                  .receiver
                  .readSummaries(request.getDigests())
                  .thenAccept(response::addAllSummaries),
              sendResponse);
      case DIGEST_GROUP_ID ->
          maintenance.scrubber.findVerifiedDigest(
              new GroupId(request.getDigestGroupId()),
              digest -> {
                if (digest != null) {
                  response.setDigest(digest);
                }
                sendResponse.accept(true);
              });
      case KIND_NOT_SET -> {
        if (permitted && !request.getLongPoll()) {
          // A first poll: the caller has no summaries of this host, or has discarded them.
          maintenance.publisher.requestScan(List.of(caller));
        }
        sendResponse.accept(false);
      }
    }
  }

  private static void respondWhenDone(CompletableFuture<?> work, Consumer<Boolean> sendResponse) {
    var unused = work.whenComplete((result, failure) -> sendResponse.accept(failure == null));
  }

  private void serveOrderCall(
      MachineId caller,
      FleetRequest request,
      FleetResponse.Builder response,
      Consumer<Boolean> sendResponse) {
    boolean supported = context.policy().getOwnFeatures().contains(Feature.GROUP_ORDERS);
    if (supported
        && request.hasGroups()
        && caller.equals(context.policy().getHostList().getOperator())) {
      var unused =
          new GroupRequestServer(context, maintenance.orders)
              .serveRequest(request.getGroups())
              .thenAccept(
                  reply -> {
                    response.setGroups(reply);
                    sendResponse.accept(true);
                  });
      return;
    }
    OrderPage page =
        supported && request.hasOrderPull()
            ? maintenance.orders.answerPull(caller, request.getOrderPull())
            : null;
    if (page != null) {
      response.setOrderPage(page);
    }
    sendResponse.accept(page != null);
  }

  /** Returns false if {@code caller} should ask again. */
  private CompletableFuture<Boolean> syncGroupTo(MachineId caller, GroupId groupId) {
    if (context.storage().findDigest(groupId) == null) {
      return CompletableFuture.completedFuture(true);
    }
    // A log that does not name the caller ends before the choice of this fleet, or has voided it.
    return context
        .groups()
        .syncGroup(groupId, caller::equals, List.of())
        .thenApply(
            result ->
                result.confirmedHosts().contains(caller)
                    || (!result.equals(HostSyncResult.FAILED) && !result.hosts().contains(caller)));
  }

  private FleetResponse.Builder createResponse(MachineId caller, FleetRequest request) {
    HostList list = context.policy().getHostList();
    FleetResponse.Builder response =
        FleetResponse.newBuilder()
            .setListVersion(list.getVersion())
            .setOrdersDigest(maintenance.orders.getStore().getDigest())
            .setWallMillis(context.clock().getWallMillis());
    boolean conflicting =
        request.getListVersion() == list.getVersion()
            && !request.getHostList().isEmpty()
            && !request.getHostList().equals(list.toByteString());
    if (request.getListVersion() < list.getVersion() || conflicting) {
      response.setHostList(list.toByteString());
    }
    if (caller.equals(list.getOperator()) || list.containsHost(caller)) {
      response.setStatus(
          HostStatus.newBuilder()
              .setInstance(context.policy().getEpoch().getId())
              .setStoredGroupCount(context.storage().getGroupCount())
              .setPendingRepairCount(maintenance.getPendingRepairCount())
              .setMisplacedGroupCount(maintenance.repairQueue.getHandoverCount())
              .setFeatures(context.policy().getOwnFeatures().bits())
              .setUnderLoad(context.underLoad().getAsBoolean()));
    }
    return response;
  }
}
