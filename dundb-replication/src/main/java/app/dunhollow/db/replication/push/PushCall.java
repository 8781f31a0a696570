package app.dunhollow.db.replication.push;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.proto.PushRequest;
import app.dunhollow.db.replication.proto.PushResponse;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One {@link PushRequest} and its response, on a stream of its own. */
public final class PushCall implements StreamListener {
  /** The stream type and its version. The request follows them in the opening message. */
  public static final ByteString HEADER = Bytes.wrap(new byte[] {7, 1});

  /** In UTF-8. The tokens of FCM and APNs, and a Web Push subscription, are much shorter. */
  public static final int MAX_TOKEN_BYTES = 1_024;

  /** So many group ids and a token fit into the two packets of a first flight. */
  public static final int MAX_GROUP_COUNT = 32;

  private final CompletableFuture<Optional<PushResponse>> response = new CompletableFuture<>();

  private PushCall() {}

  /**
   * Calls {@code host}. The result is empty if that is unreachable or has not answered within
   * {@code timeoutMillis}. A host that closes the stream, as release 42a1f311 does, gives a
   * response without any element.
   */
  public static CompletableFuture<Optional<PushResponse>> callHost(
      Machine caller, Endpoint host, PushRequest request, long timeoutMillis) {
    PushCall call = new PushCall();
    ByteString opening = HEADER.concat(request.toByteString());
    PeerStream stream = caller.network().openStream(host, DialPriority.LOW, () -> opening, call);
    Scheduler scheduler = caller.environment().scheduler();
    Cancellable timer = scheduler.schedule(timeoutMillis, call::failCall);
    return call.response.whenCompleteAsync(
        (response, failure) -> {
          timer.cancel();
          stream.close();
        },
        scheduler);
  }

  @Override
  public void onConnected() {}

  @Override
  public void onDialFailed(String reason) {
    failCall();
  }

  @Override
  public void onMessage(ByteString message) {
    try {
      response.complete(Optional.of(PushResponse.parseFrom(message)));
    } catch (InvalidProtocolBufferException e) {
      failCall();
    }
  }

  @Override
  public void onWritable() {}

  @Override
  public void onClose(String reason) {
    response.complete(
        reason.equals(CLOSED_BY_PEER)
            ? Optional.of(PushResponse.getDefaultInstance())
            : Optional.empty());
  }

  private void failCall() {
    response.complete(Optional.empty());
  }
}
