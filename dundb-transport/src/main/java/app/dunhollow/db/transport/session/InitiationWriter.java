package app.dunhollow.db.transport.session;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.transport.noise.Handshaker;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.wire.DialPurpose;
import app.dunhollow.db.transport.wire.FirstFlight;
import app.dunhollow.db.transport.wire.Initiation;
import app.dunhollow.db.transport.wire.Request;
import app.dunhollow.db.transport.wire.Segment;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Sends one handshake. Every attempt repeats the same Noise message, so the responder computes and
 * accepts it once, while the early data beside it may change.
 */
final class InitiationWriter {
  static final int MAX_PART_COUNT = 12;

  /** The fields of a {@link Request} besides the part and the padding. */
  private static final int PART_OVERHEAD_BYTES = 34;

  static final int PART_BYTES = PacketChannel.MAX_DATAGRAM_BYTES - PART_OVERHEAD_BYTES;

  /** Leaves room for the Noise message, a ticket, the nonce and the tags. */
  static final int MAX_EARLY_DATA_BYTES = MAX_PART_COUNT * PART_BYTES - 256;

  /** Allows an answer of one empty and one full-sized packet. */
  private static final int MIN_PART_BYTES = 428;

  private static final int PURPOSE_BYTES = 2;

  /** A flight has a group bucket or a round trip, but never both. */
  private static final int HINT_BYTES = 2;

  static final long ROUND_TRIP_HINT_MICROS = 10_000;

  private final Handshaker.Initiation handshake;
  private final SymmetricKey earlyKey;
  private final Random random;
  private @Nullable Segment earlyData;
  private ByteString flight = ByteString.EMPTY;
  private int revision;
  private boolean parallel;
  private int roundTripHint;
  private DialPurpose purpose = DialPurpose.DIAL_PURPOSE_RECONNECT;

  /** Throws {@link IOException} if {@code peer} is not a usable key. */
  InitiationWriter(Handshaker handshaker, MachineId peer, Random random) throws IOException {
    this.random = random;
    ByteString keyBytes = Bytes.generateRandom(random, SymmetricKey.LENGTH);
    earlyKey = new SymmetricKey(keyBytes);
    handshake = handshaker.initiateHandshake(peer, keyBytes);
  }

  Handshaker.Initiation getHandshake() {
    return handshake;
  }

  long getDialId() {
    return PacketCodec.deriveId(handshake.getMessage());
  }

  /** Sets {@code Initiation.parallel} for later flights. */
  void setParallel(boolean newParallel) {
    parallel = newParallel;
  }

  /** Sets {@code Initiation.round_trip_hint} for later flights; {@code micros} is 0 if unknown. */
  void setRoundTripHint(long micros) {
    roundTripHint = (int) ((micros + ROUND_TRIP_HINT_MICROS - 1) / ROUND_TRIP_HINT_MICROS);
  }

  /** Sets {@code Initiation.purpose} for later flights. */
  void setPurpose(DialPurpose newPurpose) {
    purpose = newPurpose;
  }

  /**
   * With a {@code paddedCount} above 0, the parts repeat in at least that many full-sized packets.
   */
  void sendFlight(PacketChannel channel, Segment newEarlyData, int paddedCount) {
    if (!newEarlyData.equals(earlyData)) {
      earlyData = newEarlyData;
      revision++;
      flight =
          FirstFlight.newBuilder()
              .setHandshake(handshake.getMessage())
              .setTicket(handshake.getTicket())
              .setEarlyData(earlyKey.encrypt(newEarlyData.toByteString(), ByteString.EMPTY, random))
              .build()
              .toByteString();
    }
    int partCount = (flight.size() + PART_BYTES - 1) / PART_BYTES;
    byte[][] packets = new byte[partCount][];
    Arrays.setAll(packets, index -> createPacket(index, partCount, paddedCount > 0));
    // A short queue always drops the end of a flight, so attempts start at different parts.
    int firstIndex = partCount == 1 ? 0 : random.nextInt(partCount);
    for (int count = 0; count < Math.max(paddedCount, partCount); count++) {
      channel.sendPacket(packets[(firstIndex + count) % partCount]);
    }
  }

  private byte[] createPacket(int index, int partCount, boolean padded) {
    ByteString part =
        flight.substring(index * PART_BYTES, Math.min(flight.size(), (index + 1) * PART_BYTES));
    // The default purpose is omitted on the wire, and padding takes its bytes.
    int omittedBytes = purpose == DialPurpose.DIAL_PURPOSE_RECONNECT ? PURPOSE_BYTES : 0;
    int groupBucket =
        purpose == DialPurpose.DIAL_PURPOSE_JOIN
                && earlyData != null
                && earlyData.getFramesCount() > 0
            ? GroupBuckets.computeBucket(earlyData.getFrames(0).getData())
            : GroupBuckets.NO_GROUP;
    int addedBytes = groupBucket == GroupBuckets.NO_GROUP && roundTripHint == 0 ? 0 : HINT_BYTES;
    int paddedBytes = (padded ? PART_BYTES : MIN_PART_BYTES) + omittedBytes - addedBytes;
    return Requests.createRequest()
        .setInitiation(
            Initiation.newBuilder()
                .setDialId(getDialId())
                .setRevision(revision)
                .setPartIndex(index)
                .setPartCount(partCount)
                .setParallel(parallel)
                .setPurpose(purpose)
                .setGroupBucket(groupBucket)
                .setRoundTripHint(roundTripHint)
                .setPart(part))
        .setPadding(Bytes.wrap(new byte[Math.max(0, paddedBytes - part.size())]))
        .build()
        .toByteArray();
  }
}
