package app.dunhollow.db.server.push;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.replication.proto.PushContact;
import app.dunhollow.db.replication.proto.PushSubscription;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the owners of one group know about its devices. Confined to the push executor. */
final class GroupSurvey {
  /** A device's acknowledgement may take this much longer than two round trips. */
  private static final long ACKNOWLEDGEMENT_MARGIN_MILLIS = 200;

  /** The subscriptions of those other owners that differ from this one. */
  final List<PushSubscription> otherSubscriptions = new ArrayList<>(0);

  int pendingReportCount;

  private final Map<ByteString, Long> contactMillis = new HashMap<>();
  private final Map<ByteString, Long> timeoutMillis = new HashMap<>();
  private long gapEndMillis = Long.MIN_VALUE;

  /** Returns the value for {@code PushQuery.subscriptions_hash}. */
  static long computeHash(List<PushSubscription> subscriptions) {
    return subscriptions.isEmpty()
        ? 0
        : Hashes.computeHash(
                "dundb/push-subscriptions",
                subscriptions.stream()
                    .map(PushSubscription::toByteString)
                    .toArray(ByteString[]::new))
            .asReadOnlyByteBuffer()
            .getLong();
  }

  /** The ages of {@code contacts} were measured at or after {@code earliestMillis}. */
  void addContacts(List<PushContact> contacts, long earliestMillis) {
    for (PushContact contact : contacts) {
      ByteString device = contact.getDeviceId();
      contactMillis.merge(device, earliestMillis - contact.getAgeMillis(), Math::max);
      if (contact.hasRoundTripMillis()) {
        timeoutMillis.merge(
            device, 2L * contact.getRoundTripMillis() + ACKNOWLEDGEMENT_MARGIN_MILLIS, Math::max);
      }
    }
  }

  /** Returns the time of the latest contact at any owner, or {@link Long#MIN_VALUE}. */
  long getContactMillis(ByteString device) {
    return contactMillis.getOrDefault(device, Long.MIN_VALUE);
  }

  /** Records that the contacts of one owner before {@code endMillis} are unknown. */
  void addGap(long endMillis) {
    gapEndMillis = Math.max(gapEndMillis, endMillis);
  }

  /** Returns the latest time at which {@code device} may have synced. */
  long getPossibleSyncMillis(ByteString device) {
    return Math.max(gapEndMillis, getContactMillis(device));
  }

  /** Returns how long a connected {@code device} may take to acknowledge a change; else 0. */
  long getTimeoutMillis(ByteString device) {
    return timeoutMillis.getOrDefault(device, 0L);
  }
}
