package app.dunhollow.db.replication.attachment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.attachment.AttachmentCipher;
import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.attachment.AttachmentReference;
import app.dunhollow.db.core.attachment.MemoryAttachmentDisk;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.replication.attachment.AttachmentEntry.Content;
import app.dunhollow.db.replication.proto.AttachmentClaim;
import app.dunhollow.db.replication.proto.AttachmentSweep;
import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AttachmentFileTest {
  private static final GroupId GROUP = new GroupId(ByteString.copyFrom(new byte[32]));
  private static final int SEGMENT_COUNT = 4;

  private final MemoryAttachmentDisk sourceDisk = createDisk();
  private final AttachmentIndex source = new AttachmentIndex(sourceDisk.getDirectory(GROUP));
  private final AttachmentId id;

  AttachmentFileTest() throws IOException {
    id =
        AttachmentWriter.writeAttachment(
                sourceDisk, source, new ByteArrayInputStream(new byte[200_000]), new Random(1))
            .id();
  }

  @Test
  void formatMatchesItsTestVector() {
    ByteString secret = ByteString.copyFrom(new byte[16]);
    ByteString ciphertext =
        new AttachmentCipher(secret).encryptSegment(0, true, "hello".getBytes(UTF_8), 5);
    AttachmentId helloId = AttachmentId.compute(5, AttachmentId.hashSegment(ciphertext));

    assertThat(Bytes.encodeHex(ciphertext)).isEqualTo("e052706162dae0b38c5650cc889ea73dedbf661542");
    assertThat(new AttachmentReference(helloId, secret).encode(GROUP))
        .isEqualTo("dba1AAAABeya_slV8NKh5j74CBihwjQDGENNAAAAAAAAAAAAAAAAAAAAAELe");
    assertThat(new AttachmentCipher(secret).decryptSegment(0, false, ciphertext)).isNull();
    assertThat(new AttachmentCipher(secret).decryptSegment(1, true, ciphertext)).isNull();
  }

  @Test
  void receiverStoresOnlyWhatTheIdNames() {
    AttachmentIndex target = new AttachmentIndex(createDisk().getDirectory(GROUP));
    try (AttachmentFile original = source.openFile(id);
        AttachmentFile copy = target.openFile(id)) {
      ByteString hashes = original.findHashes();
      assertThat(copy.writeSegment(0, original.readSegment(0))).isFalse();
      assertThat(copy.writeHashes(hashes.substring(32).concat(hashes.substring(0, 32)))).isFalse();
      assertThat(target.isEmpty()).isTrue();
      assertThat(copy.writeHashes(hashes)).isTrue();
      for (int index : List.of(-1, 1, SEGMENT_COUNT)) {
        assertThat(copy.writeSegment(index, original.readSegment(0))).isFalse();
      }
      assertThat(copy.countPresentBytes()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transferResumesWithTheSegmentsThatSurviveARestart(boolean losesPower) {
    MemoryAttachmentDisk disk = createDisk();
    AttachmentIndex first = new AttachmentIndex(disk.getDirectory(GROUP));
    copySegments(first, 3, 1);
    first.syncNames();

    AttachmentIndex second =
        new AttachmentIndex(
            disk.copyDisk(Clock.SYSTEM, () -> false, losesPower).getDirectory(GROUP));
    assertThat(listMissing(second)).isEqualTo(losesPower ? "{0, 1, 2, 3}" : "{0, 2}");
    copySegments(second, losesPower ? new int[] {0, 1, 2, 3} : new int[] {0, 2});
    assertThat(second.getEntry(id).content()).isEqualTo(Content.COMPLETE);
  }

  @Test
  void tornSegmentOfAnEarlierProcessDelaysTheCompletion() {
    MemoryAttachmentDisk disk = createDisk();
    copySegments(new AttachmentIndex(disk.getDirectory(GROUP)), 0, 1, 2);
    disk.getDirectory(GROUP).flipBit(id + ".part", 70_000);

    AttachmentIndex restarted = new AttachmentIndex(disk.getDirectory(GROUP));
    copySegments(restarted, 3);
    assertThat(restarted.getEntry(id).content()).isEqualTo(Content.PARTIAL);
    assertThat(listMissing(restarted)).isEqualTo("{1}");
  }

  @Test
  void noFlippedBitIsReturned() {
    for (int offset = 0; offset < id.getStoredBytes(); offset += offset < 200_000 ? 9_973 : 7) {
      MemoryAttachmentDisk disk = sourceDisk.copyDisk(Clock.SYSTEM, () -> false, true);
      disk.getDirectory(GROUP).flipBit(id.toString(), offset);
      AttachmentIndex damaged = new AttachmentIndex(disk.getDirectory(GROUP));
      try (AttachmentFile original = source.openFile(id);
          AttachmentFile file = damaged.openFile(id)) {
        for (int index = 0; index < SEGMENT_COUNT; index++) {
          ByteString segment = file.readSegment(index);
          assertThat(segment == null || segment.equals(original.readSegment(index))).isTrue();
        }
      }
      assertThat(damaged.getEntry(id).content()).as("offset %d", offset).isEqualTo(Content.PARTIAL);
    }
  }

  @Test
  void sweepErasesOnlyWhatIsUnlistedAndHasNoLaterClaim() {
    AttachmentSweep sweep =
        AttachmentSweep.newBuilder()
            .addCoveredSequences(AttachmentEntry.createClaim(-7, 5))
            .build();
    new SweepRule(sweep).applyTo(source, Clock.SYSTEM.getWallMillis() + 60_000);
    assertThat(source.getEntry(id).isComplete()).as("a recent draft").isTrue();

    source.updateMarkers(
        id, entry -> entry.withClaims(List.of(AttachmentEntry.createClaim(-7, 5))));
    AttachmentEntry covered = source.getEntry(id);
    assertThat(
            new SweepRule(sweep.toBuilder().addFingerprints(id.getFingerprint()).build())
                .isGarbage(covered))
        .isFalse();
    for (AttachmentClaim later :
        List.of(AttachmentEntry.createClaim(-7, 6), AttachmentEntry.createClaim(8, 1))) {
      assertThat(new SweepRule(sweep).isGarbage(covered.withClaims(List.of(later)))).isFalse();
    }
    new SweepRule(sweep).applyTo(source, 0);
    assertThat(sourceDisk.getDirectory(GROUP).listNames())
        .containsExactly(id + ".claim-fffffffffffffff9-5", id + ".erased");
  }

  @Test
  void cacheEvictsAnUnfinishedDownloadButNoClaimedUpload() {
    AttachmentIndex target = new AttachmentIndex(createDisk().getDirectory(GROUP));
    copySegments(target, 0);

    assertThat(AttachmentCache.isEvictable(target.getEntry(id))).isTrue();
    assertThat(
            AttachmentCache.isEvictable(
                target.getEntry(id).withClaims(List.of(AttachmentEntry.createClaim(7, 1)))))
        .isFalse();
  }

  private String listMissing(AttachmentIndex index) {
    try (AttachmentFile file = index.openFile(id)) {
      return file.listMissing().toString();
    }
  }

  private void copySegments(AttachmentIndex target, int... indexes) {
    try (AttachmentFile original = source.openFile(id);
        AttachmentFile copy = target.openFile(id)) {
      assertThat(copy.writeHashes(original.findHashes())).isTrue();
      for (int index : indexes) {
        assertThat(copy.writeSegment(index, original.readSegment(index))).isTrue();
      }
    }
  }

  private static MemoryAttachmentDisk createDisk() {
    return new MemoryAttachmentDisk(Clock.SYSTEM, () -> false);
  }
}
