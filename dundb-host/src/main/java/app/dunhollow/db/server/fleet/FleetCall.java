package app.dunhollow.db.server.fleet;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.server.proto.FleetRequest;
import app.dunhollow.db.server.proto.FleetResponse;
import app.dunhollow.db.server.proto.GroupFrontier;
import app.dunhollow.db.server.proto.GroupSummary;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * One request to a host and its response, on a stream of its own. Every request is idempotent. See
 * docs/format-fleet.md.
 */
public final class FleetCall implements StreamListener {
  /** Covers a connection and a handshake at 900 ms of delay. */
  public static final long CONNECT_TIMEOUT_MILLIS = 5_000;

  /** The stream type and the protocol version. */
  private static final ByteString HEADER = ByteString.copyFrom(new byte[] {2, 1});

  private final CompletableFuture<ByteString> response = new CompletableFuture<>();
  private volatile boolean connected;

  private FleetCall() {}

  /**
   * Calls {@code host}. The result fails with an {@link IOException} if the host is unreachable or
   * goes silent, which is a {@link SocketTimeoutException} if no connection has opened in time.
   */
  public static CompletableFuture<FleetResponse> callHost(
      Machine caller, Endpoint host, FleetRequest request) {
    FleetCall call = new FleetCall();
    ByteString openingMessage = HEADER.concat(request.toByteString());
    PeerStream stream = caller.network().openStream(host, () -> openingMessage, call);
    Scheduler scheduler = caller.environment().scheduler();
    Cancellable timeout = scheduler.schedule(CONNECT_TIMEOUT_MILLIS, call::failUnlessConnected);
    return call.response
        .whenCompleteAsync(
            (response, failure) -> {
              timeout.cancel();
              stream.close();
            },
            scheduler)
        .thenApply(FleetCall::parseResponse);
  }

  /** Returns null unless {@code openingMessage} is a well-formed request of this version. */
  public static @Nullable FleetRequest parseRequest(ByteString openingMessage) {
    try {
      FleetRequest request =
          openingMessage.startsWith(HEADER)
              ? FleetRequest.parseFrom(openingMessage.substring(HEADER.size()))
              : null;
      return request != null
              && listGroupIds(request).stream().allMatch(id -> id.size() == GroupId.LENGTH)
          ? request
          : null;
    } catch (InvalidProtocolBufferException e) {
      return null;
    }
  }

  @Override
  public void onConnected() {
    connected = true;
  }

  @Override
  public void onDialFailed(String reason) {
    onClose(reason);
  }

  @Override
  public void onMessage(ByteString message) {
    response.complete(message);
  }

  @Override
  public void onWritable() {}

  @Override
  public void onSuspicionChanged(boolean suspected) {
    if (suspected) {
      onClose("The host does not answer");
    }
  }

  @Override
  public void onClose(String reason) {
    response.completeExceptionally(new IOException(reason));
  }

  /** The result shares the bytes of {@code message}, which can hold megabytes of group copies. */
  private static FleetResponse parseResponse(ByteString message) {
    CodedInputStream input = message.newCodedInput();
    input.enableAliasing(true);
    try {
      return FleetResponse.parseFrom(input);
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }

  private static List<ByteString> listGroupIds(FleetRequest request) {
    if (request.hasGroups()) {
      return request.getGroups().getGroupIdsList();
    }
    return switch (request.getKindCase()) {
      case TAILS ->
          request.getTails().getGroupsList().stream().map(GroupFrontier::getGroupId).toList();
      case SUMMARIES ->
          request.getSummaries().getGroupsList().stream().map(GroupSummary::getGroupId).toList();
      case SYNC_GROUP_ID -> List.of(request.getSyncGroupId());
      case DIGEST_GROUP_ID -> List.of(request.getDigestGroupId());
      case COPY -> request.getCopy().getGroupIdsList();
      case DIGESTS -> request.getDigests().getGroupIdsList();
      case RANGE_DIGESTS, KIND_NOT_SET -> List.of();
    };
  }

  private void failUnlessConnected() {
    if (!connected) {
      response.completeExceptionally(
          new SocketTimeoutException("No connection within " + CONNECT_TIMEOUT_MILLIS + " ms"));
    }
  }
}
