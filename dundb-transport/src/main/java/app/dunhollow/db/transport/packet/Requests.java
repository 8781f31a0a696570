package app.dunhollow.db.transport.packet;

import app.dunhollow.db.transport.wire.Request;
import app.dunhollow.db.transport.wire.Response;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.ProtocolException;

/** The versioned exchange of a {@link Request} and a {@link Response} that starts every channel. */
public final class Requests {
  public static final int VERSION = 1;

  private static final int MAX_REFUSAL_LENGTH = 200;

  private Requests() {}

  public static Request.Builder createRequest() {
    return Request.newBuilder().setVersion(VERSION);
  }

  /** Parses {@code packet}; throws {@link IOException} if it is malformed or of another version. */
  public static Request parseRequest(ByteString packet) throws IOException {
    Request request = Request.parseFrom(packet);
    checkVersion(request.getVersion());
    return request;
  }

  /** Parses {@code packet}; throws {@link IOException} if it is malformed or a refusal. */
  public static Response parseResponse(ByteString packet) throws IOException {
    Response response = Response.parseFrom(packet);
    if (response.hasRefusal()) {
      // The text is unauthenticated, and reaches logs and status messages.
      String printable = response.getRefusal().replaceAll("[^ -~]", "?");
      throw new ProtocolException(
          "Refused: " + printable.substring(0, Math.min(printable.length(), MAX_REFUSAL_LENGTH)));
    }
    return response;
  }

  /** Tells the dialer why its request fails, and closes {@code channel}. */
  public static void refuseRequest(PacketChannel channel, String reason) {
    channel.sendMessage(Response.newBuilder().setRefusal(reason).build());
    channel.close(reason);
  }

  public static void checkVersion(int version) throws ProtocolException {
    if (version != VERSION) {
      throw new ProtocolException(
          "Unsupported transport version "
              + Integer.toUnsignedString(version)
              + ", expected "
              + VERSION);
    }
  }
}
