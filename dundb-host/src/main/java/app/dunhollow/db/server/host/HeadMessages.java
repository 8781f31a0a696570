package app.dunhollow.db.server.host;

import app.dunhollow.db.replication.membership.wire.JoinProof;
import app.dunhollow.db.replication.proto.JoinRequest;
import app.dunhollow.db.replication.proto.LogSummary;
import app.dunhollow.db.replication.proto.SessionState;
import app.dunhollow.db.replication.proto.SyncMessage;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;

/**
 * The messages that a {@link HeadSession} understands completely. Each test clears the known
 * fields, so that any other field, also one of a later release, leaves the message to the engine.
 */
final class HeadMessages {
  private HeadMessages() {}

  /** Returns null if {@code bytes} is malformed. */
  static @Nullable SyncMessage parseMessage(ByteString bytes) {
    try {
      return SyncMessage.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      return null;
    }
  }

  /** Also accepts the state that activates a passive session. */
  static boolean isOrdinaryOpening(SyncMessage message) {
    SessionState state = message.getState();
    return state.getRoute().getNeeded()
        && state.hasSummary()
        && isEmpty(clearSideFields(message).clearState().clearFeatures())
        && isEmpty(
            state.toBuilder().clearRoute().clearSummary().clearFounding().clearPullsBacklog())
        && isEmpty(
            state.getSummary().toBuilder()
                .clearCursor()
                .clearTips()
                .clearFrontierHash()
                .clearComplete()
                .clearSnapshotWeight()
                .clearLogEnd()
                .clearMeanEntryBytes());
  }

  /** Returns an empty proof if {@code bytes} is malformed. */
  static JoinProof parseProof(ByteString bytes) {
    try {
      return JoinProof.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      return JoinProof.getDefaultInstance();
    }
  }

  /** Returns whether {@code message} is the request of a joiner that holds nothing of the group. */
  static boolean isOrdinaryJoin(SyncMessage message) {
    JoinRequest request = message.getJoinRequest();
    LogSummary summary = request.getSummary();
    return summary.getComplete()
        && summary.getLogEnd().getSerializedSize() == 0
        && isEmpty(clearSideFields(message).clearJoinRequest().clearFeatures())
        && isEmpty(request.toBuilder().clearProof().clearAddresses().clearSummary())
        && isEmpty(summary.toBuilder().clearComplete().clearLogEnd())
        && isEmpty(parseProof(request.getProof()).toBuilder().clearInvitationId().clearSignature());
  }

  /** Returns whether {@code message} only ends a transfer, of which the head keeps no state. */
  static boolean isTransferEnd(SyncMessage message) {
    return message.getObjectRequest().getFinished()
        && isEmpty(clearSideFields(message).clearObjectRequest());
  }

  /** Returns whether {@code message} only announces the route of a session that stays needed. */
  static boolean isRouteChange(SyncMessage message) {
    return message.getState().getRoute().getNeeded()
        && isEmpty(clearSideFields(message).clearState())
        && isEmpty(message.getState().toBuilder().clearRoute().clearPullsBacklog());
  }

  /** Also accepts a message without a kind, which has an exchange number or the time. */
  static boolean isOrdinaryBatch(SyncMessage message) {
    return isEmpty(clearSideFields(message).clearBatch())
        && isEmpty(
            message.getBatch().toBuilder()
                .clearEntries()
                .clearAssumed()
                .clearPosition()
                .clearMore()
                .clearConfirmationRequested()
                .clearStoredPosition()
                .clearExchangeNumber()
                .clearExchangeAgeSeconds()
                .clearCannotBuildSnapshot());
  }

  private static SyncMessage.Builder clearSideFields(SyncMessage message) {
    return message.toBuilder().clearWallMillis().clearExchangeNumber();
  }

  private static boolean isEmpty(MessageLite.Builder remainder) {
    return remainder.build().getSerializedSize() == 0;
  }
}
