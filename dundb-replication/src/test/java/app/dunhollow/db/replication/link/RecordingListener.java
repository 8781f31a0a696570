package app.dunhollow.db.replication.link;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/** Records the events of one stream, and releases each message unless told not to. */
final class RecordingListener implements StreamListener {
  final List<ByteString> messages = new ArrayList<>();
  final List<String> dialFailures = new ArrayList<>();
  PeerStream stream;
  ByteString openingMessage;
  String closeReason;
  boolean connected;
  boolean suspected;
  boolean releasing = true;
  int writableEventCount;

  @Override
  public void onConnected() {
    connected = true;
  }

  @Override
  public void onDialFailed(String reason) {
    dialFailures.add(reason);
  }

  @Override
  public void onMessage(ByteString message) {
    messages.add(message);
    if (releasing) {
      stream.releaseBytes(message.size());
    }
  }

  @Override
  public void onSuspicionChanged(boolean newSuspected) {
    suspected = newSuspected;
  }

  @Override
  public void onWritable() {
    writableEventCount++;
  }

  @Override
  public void onClose(String reason) {
    closeReason = reason;
  }

  boolean isClosed() {
    return closeReason != null;
  }
}
