package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.Row;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.core.attachment.AttachmentCipher;
import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.attachment.AttachmentReference;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.ErrorCode;
import app.dunhollow.db.internal.engine.GroupEngine;
import app.dunhollow.db.replication.attachment.AttachmentFetcher;
import app.dunhollow.db.replication.attachment.GroupAttachments;
import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Writes and reads the attachments of one group, and remembers what was promised about each. */
final class PhotoWorkload {
  static final String TABLE = "photos";

  private static final int MAX_SIZE = 300_000;

  /** One attachment, with the plaintext that every read must return. */
  static final class Photo {
    final AttachmentReference reference;
    final byte[] content;

    /** A row with it was deleted, and another written, so a purge in between may erase it. */
    boolean wasDeleted;

    boolean wasCopied;

    /** A commit with it may have failed, or may never arrive, so its claim can keep it stored. */
    boolean mayHaveOpenClaim;

    boolean damaged;

    Photo(AttachmentReference reference, byte[] content) {
      this.reference = reference;
      this.content = content;
    }

    AttachmentId getId() {
      return reference.id();
    }

    @Override
    public String toString() {
      return "attachment " + getId().toString().substring(0, 14);
    }
  }

  /** A row that {@code author} has acknowledged, and not yet reported as replicated. */
  private record OpenWrite(SimulatedDevice author, long rowId, Photo photo) {}

  final List<Photo> photos = new ArrayList<>();

  /** The rows that were replicated, and that nobody has deleted. */
  final Map<Long, Photo> promisedRows = new TreeMap<>();

  private final World world;
  private final Choices choices;
  private final SimulatedGroup group;
  private final List<OpenWrite> openWrites = new ArrayList<>();
  private final Set<Long> deletedRowIds = new HashSet<>();
  private long nextRowId;

  PhotoWorkload(SimulatedGroup group, Choices choices) {
    this.group = group;
    this.choices = choices;
    world = group.world;
  }

  static GroupEngine getEngine(DeviceReplica device) {
    return device.getDatabase().getEngine();
  }

  /** Returns whether the transaction was acknowledged. */
  static boolean execute(DeviceReplica device, String sql) {
    AtomicBoolean acknowledged = new AtomicBoolean();
    device
        .machine
        .getRuntime()
        .runTask(
            () ->
                device
                    .getDatabase()
                    .runWrite(
                        List.of(sql), (receipt, failure) -> acknowledged.set(failure == null)));
    return acknowledged.get();
  }

  /** Returns null if the device refuses it. */
  @Nullable Photo addPhoto(DeviceReplica device) {
    byte[] content =
        new byte
            [choices.drawPercent(50)
                ? choices.drawInt(0, MAX_SIZE)
                : choices.drawLogUniform(MAX_SIZE)];
    choices.createRandom().nextBytes(content);
    try {
      Photo photo =
          new Photo(
              getEngine(device).getAttachments().addAttachment(new ByteArrayInputStream(content)),
              content);
      photos.add(photo);
      world.trace.logEvent(device + " adds " + photo + " of " + content.length + " bytes");
      photo.mayHaveOpenClaim = true;
      if (choices.drawPercent(30)) {
        world.scheduler.advanceTime(choices.drawLogUniform(10_000));
      }
      photo.mayHaveOpenClaim = !device.device.isResponsive();
      return photo.mayHaveOpenClaim ? null : insertRow(device, photo);
    } catch (DunDbException e) {
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes a further row with {@code photo}, which the device has seen. */
  void copyPhoto(DeviceReplica device, Photo photo) {
    photo.wasCopied = true;
    insertRow(device, photo);
  }

  void deleteRow(DeviceReplica device, long rowId) {
    Photo photo = requireNonNull(readRows(device).get(rowId));
    world.trace.logEvent(device + " deletes row " + rowId + " with " + photo);
    photo.wasDeleted = true;
    deletedRowIds.add(rowId);
    promisedRows.remove(rowId);
    execute(device, "DELETE FROM " + TABLE + " WHERE id = " + rowId);
  }

  Map<Long, Photo> readRows(DeviceReplica device) {
    Map<Long, Photo> rows = new TreeMap<>();
    for (Row row :
        getEngine(device)
            .getReader()
            .runQuery(SqlStatement.of("SELECT id, photo FROM " + TABLE))
            .rows()) {
      AttachmentReference reference = AttachmentReference.tryParse(group.getId(), row.getValue(1));
      rows.put(
          (Long) row.getValue(0),
          photos.stream()
              .filter(photo -> photo.reference.equals(reference))
              .findAny()
              .orElseThrow());
    }
    return rows;
  }

  /** Passes each photo of the writes that their authors now report as replicated. */
  void collectPromises(BiConsumer<SimulatedDevice, Photo> listener) {
    for (OpenWrite write : List.copyOf(openWrites)) {
      DeviceReplica author = write.author().findReplica(group).orElseThrow();
      if (write.author().isResponsive()
          && author.isMember()
          && getEngine(author).getStatus().replicated()) {
        openWrites.remove(write);
        if (!deletedRowIds.contains(write.rowId())) {
          promisedRows.put(write.rowId(), write.photo());
          listener.accept(write.author(), write.photo());
        }
      }
    }
  }

  boolean hasOpenWrite() {
    return !openWrites.isEmpty();
  }

  /** Call when {@code device} loses its disk or its membership. */
  void abandonWrites(SimulatedDevice device) {
    openWrites.stream()
        .filter(write -> write.author().equals(device))
        .forEach(write -> write.photo().mayHaveOpenClaim = true);
    openWrites.removeIf(write -> write.author().equals(device));
  }

  /**
   * Reads the segments from {@code start} to {@code end}, and completes with the error code or
   * null.
   */
  CompletableFuture<@Nullable ErrorCode> readPhoto(
      DeviceReplica device, Photo photo, int start, int end, long timeoutMillis) {
    GroupAttachments attachments = getEngine(device).getAttachments().getActive();
    AttachmentFetcher.Reader reader = attachments.openReader(photo.getId(), end, timeoutMillis);
    CompletableFuture<@Nullable ErrorCode> result = new CompletableFuture<>();
    readSegments(reader, photo, start, end, result);
    return result.whenComplete(
        (code, failure) -> {
          attachments.closeReader(reader);
          world.trace.logEvent(
              device + " has read " + photo + ": " + (code == null ? "intact" : code));
        });
  }

  private void readSegments(
      AttachmentFetcher.Reader reader,
      Photo photo,
      int start,
      int end,
      CompletableFuture<@Nullable ErrorCode> result) {
    for (int index = start; index < end; index++) {
      ByteString ciphertext = reader.readSegment(index);
      int missingIndex = index;
      if (ciphertext == null) {
        var unused =
            reader
                .whenStored(index, index + 1)
                .whenComplete(
                    (value, failure) -> {
                      if (failure == null) {
                        readSegments(reader, photo, missingIndex, end, result);
                      } else {
                        result.complete(((DunDbException) failure).getCode());
                      }
                    });
        return;
      }
      int offset = index * AttachmentId.SEGMENT_BYTES;
      boolean intact =
          Arrays.equals(
              new AttachmentCipher(photo.reference.secret())
                  .decryptSegment(index, index == photo.getId().getSegmentCount() - 1, ciphertext),
              Arrays.copyOfRange(
                  photo.content,
                  offset,
                  Math.min(photo.content.length, offset + AttachmentId.SEGMENT_BYTES)));
      // A future would swallow the violation.
      world.scheduler.execute(
          () ->
              Invariant.ATTACHMENT_IS_INTACT.check(
                  intact, () -> "Segment " + missingIndex + " of " + photo + " is wrong"));
    }
    result.complete(null);
  }

  private @Nullable Photo insertRow(DeviceReplica device, Photo photo) {
    long rowId = nextRowId++;
    world.trace.logEvent(device + " writes row " + rowId + " with " + photo);
    if (!execute(
        device,
        "INSERT INTO "
            + TABLE
            + " VALUES ("
            + rowId
            + ", '"
            + photo.reference.encode(group.getId())
            + "')")) {
      photo.mayHaveOpenClaim = true;
      return null;
    }
    openWrites.add(new OpenWrite(device.device, rowId, photo));
    return photo;
  }
}
