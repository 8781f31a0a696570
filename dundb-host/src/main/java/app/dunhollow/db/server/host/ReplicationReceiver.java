package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.replication.log.AppendResult;
import app.dunhollow.db.server.proto.Append;
import app.dunhollow.db.server.proto.AppendBatch;
import app.dunhollow.db.server.proto.AppendReport;
import app.dunhollow.db.server.proto.ReportBatch;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Serves the stream that another host's {@link ReplicationSender} has opened. Thread-safe. */
final class ReplicationReceiver implements StreamListener {
  private final PeerStream stream;
  private final HostedGroups groups;
  private final Scheduler scheduler;
  private ReportBatch.Builder batch = ReportBatch.newBuilder();

  ReplicationReceiver(PeerStream stream, HostedGroups groups, Scheduler scheduler) {
    this.stream = stream;
    this.groups = groups;
    this.scheduler = scheduler;
  }

  @Override
  public void onMessage(ByteString message) {
    List<Append> appends = parseAppends(message);
    if (appends.isEmpty()) {
      stream.close();
      return;
    }
    AtomicInteger remainingCount = new AtomicInteger(appends.size());
    for (Append append : appends) {
      groups.appendFromHost(
          stream.getPeer(),
          append,
          result -> {
            addReport(append, result);
            // So the stream's flow control limits the appends that wait for a slow disk.
            if (remainingCount.decrementAndGet() == 0) {
              stream.releaseBytes(message.size());
            }
          });
    }
  }

  /** Returns no append if {@code message} is malformed. */
  private static List<Append> parseAppends(ByteString message) {
    try {
      List<Append> appends = AppendBatch.parseFrom(message).getAppendsList();
      for (Append append : appends) {
        if (append.getGroupId().size() != GroupId.LENGTH) {
          return List.of();
        }
      }
      return appends;
    } catch (InvalidProtocolBufferException e) {
      return List.of();
    }
  }

  private synchronized void addReport(Append append, AppendResult result) {
    if (batch.getReportsCount() == 0) {
      scheduler.executeAfterTask(this::sendBatch);
    }
    AppendReport.Builder report = AppendReport.newBuilder().setNumber(append.getNumber());
    if (result.stored()) {
      report.setPosition(append.getPosition()).setRunningHash(append.getRunningHash());
    }
    batch.addReports(report.addAllTips(LogTails.encodeTips(result.tips())));
  }

  private synchronized void sendBatch() {
    stream.sendMessage(batch.build().toByteString());
    batch = ReportBatch.newBuilder();
  }

  @Override
  public void onConnected() {}

  @Override
  public void onDialFailed(String reason) {}

  @Override
  public void onWritable() {}

  @Override
  public void onClose(String reason) {}
}
