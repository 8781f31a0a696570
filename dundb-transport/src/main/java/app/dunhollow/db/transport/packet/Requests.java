package app.dunhollow.db.transport.packet;

import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.transport.wire.Request;
import app.dunhollow.db.transport.wire.Response;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.net.ProtocolException;
import org.jspecify.annotations.Nullable;

/** The versioned {@link Request} with which a dialer starts, and its refusal. */
public final class Requests {
  public static final int VERSION = 2;

  private static final int MAX_REFUSAL_LENGTH = 200;

  /** The tags of {@code Request.version} and {@code Response.refusal}. */
  private static final byte REQUEST_TYPE = 0x08;

  private static final byte REFUSAL_TYPE = 0x0a;

  private Requests() {}

  public static Request.Builder createRequest() {
    return Request.newBuilder().setVersion(VERSION);
  }

  public static boolean isRequest(byte[] packet) {
    return packet.length > 0 && packet[0] == REQUEST_TYPE;
  }

  /** Parses {@code packet}; throws {@link IOException} if it is malformed or of another version. */
  public static Request parseRequest(byte[] packet) throws IOException {
    Request request = Request.parseFrom(packet);
    checkVersion(request.getVersion());
    return request;
  }

  /** Returns the reason in {@code packet}, or null if that is not a refusal. */
  public static @Nullable String parseRefusal(byte[] packet) {
    if (packet.length == 0 || packet[0] != REFUSAL_TYPE) {
      return null;
    }
    try {
      // The text is unauthenticated, and reaches logs and status messages.
      String printable = Response.parseFrom(packet).getRefusal().replaceAll("[^ -~]", "?");
      return "Refused: " + printable.substring(0, Math.min(printable.length(), MAX_REFUSAL_LENGTH));
    } catch (InvalidProtocolBufferException e) {
      return null;
    }
  }

  /** Tells the dialer why {@code request} fails, unless that would amplify a forged packet. */
  public static void refuseRequest(PacketChannel channel, byte[] request, String reason) {
    sendRefusal(channel, request.length, Response.newBuilder().setRefusal(reason));
  }

  /** Like {@link #refuseRequest}, for a request of {@code requestBytes} that should be repeated. */
  public static void refuseOverload(
      PacketChannel channel, int requestBytes, int retryAfterMillis, boolean fleetWide) {
    String reason = fleetWide ? StreamListener.FLEET_OVERLOADED : "The machine is overloaded";
    sendRefusal(
        channel,
        requestBytes,
        Response.newBuilder()
            .setRefusal(reason + "; retry later")
            .setRetryAfterMillis(retryAfterMillis));
  }

  /** Returns the delay that the refusal in {@code packet} asks for, or 0. */
  public static long readRetryAfterMillis(byte[] packet) {
    try {
      return Integer.toUnsignedLong(Response.parseFrom(packet).getRetryAfterMillis());
    } catch (InvalidProtocolBufferException e) {
      return 0;
    }
  }

  private static void sendRefusal(
      PacketChannel channel, int requestBytes, Response.Builder response) {
    byte[] refusal = response.build().toByteArray();
    if (channel.isSourceValidated() || refusal.length <= requestBytes) {
      channel.sendPacket(refusal);
    }
  }

  public static void checkVersion(int version) throws ProtocolException {
    if (version != VERSION) {
      throw new ProtocolException(
          StreamListener.UNSUPPORTED_VERSION
              + " "
              + Integer.toUnsignedString(version)
              + ", expected "
              + VERSION
              + "; upgrade DunDB on the machine with the lower version");
    }
  }
}
