package app.dunhollow.db.transport.relay;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.transport.wire.Listing;
import com.google.protobuf.ByteString;

/** Derives what a relay stores for a secret. The values are useless at any other relay. */
public final class Listings {
  /** With the longest relay address, a registration with this many listings fits a datagram. */
  public static final int MAX_LISTING_COUNT = 36;

  /** The same beside an authorization of up to 256 bytes. */
  public static final int MAX_AUTHORIZED_LISTING_COUNT = 24;

  private Listings() {}

  static long deriveToken(ByteString secret, Address relay) {
    return truncateHash(
        Hashes.computeHash("dundb.relay.token.v2", secret, ByteString.copyFromUtf8(relay.uri())));
  }

  static Listing createListing(ByteString secret, Address relay, MachineId machine) {
    ByteString tag =
        Hashes.computeHash(
            "dundb.relay.tag.v2", secret, ByteString.copyFromUtf8(relay.uri()), machine.bytes());
    return Listing.newBuilder()
        .setToken(deriveToken(secret, relay))
        .setTag(truncateHash(tag))
        .build();
  }

  private static long truncateHash(ByteString hash) {
    return hash.asReadOnlyByteBuffer().getLong();
  }
}
