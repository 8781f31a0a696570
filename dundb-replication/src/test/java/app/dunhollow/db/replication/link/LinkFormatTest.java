package app.dunhollow.db.replication.link;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.link.wire.LinkFrame;
import app.dunhollow.db.replication.link.wire.LinkSegment;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** Checks the test vector of docs/format-link.md. A change of these bytes needs a new version. */
class LinkFormatTest {
  private static final long STREAM_ID = 0x0102030405060708L;

  @Test
  void framesMatchTheDocument() throws IOException {
    LinkSegment opening =
        LinkSegment.newBuilder()
            .setStreamId(STREAM_ID)
            .setOpen(true)
            .setData(ByteString.copyFromUtf8("hello"))
            .setEndOfMessage(true)
            .build();
    LinkSegment reply =
        LinkSegment.newBuilder()
            .setStreamId(STREAM_ID)
            .setCredit(131_072)
            .setAuthorized(true)
            .build();

    assertThat(Files.readAllLines(Path.of("../docs/format-link.md")))
        .contains(
            formatVector("opening", LinkFrame.newBuilder().addSegments(opening).setRank(7)),
            formatVector("reply", LinkFrame.newBuilder().addSegments(reply)),
            formatVector("heartbeat", LinkFrame.newBuilder()));
  }

  private static String formatVector(String name, LinkFrame.Builder frame) {
    return "%-10s %s"
        .formatted(
            name, HexFormat.of().formatHex(FrameCodec.encodeFrame(frame.build()).toByteArray()));
  }
}
