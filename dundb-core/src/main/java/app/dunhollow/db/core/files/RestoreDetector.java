package app.dunhollow.db.core.files;

import app.dunhollow.db.error.StorageException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that a directory was copied or restored from a backup of its files.
 *
 * <p>Each start creates a marker file, and records that file's inode number and change time, which
 * no copy can preserve. A restored disk image preserves both, and is not detected. The record is
 * flushed, because a torn one counts as a restore.
 *
 * <p>A change of the owner or the permissions also alters the change time. So a clean stop creates
 * a stop record, which is identified by its birth time, and which the next start deletes.
 */
public final class RestoreDetector {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreDetector.class);
  private static final String RECORD_FILE = "restore-record";
  private static final String STOP_RECORD_FILE = "restore-stop-record";
  private static final String MARKER_FILE_PREFIX = "restore-marker-";

  /** Format version, time of the latest loss, index of the marker, fingerprint of the marker. */
  private static final Pattern RECORD = Pattern.compile("1 (-?[0-9]{1,18}) ([01]) (.+)\n");

  /** The resolution of modification times on FAT. */
  private static final long COARSEST_TIME_STEP_MILLIS = 2_000;

  private RestoreDetector() {}

  /**
   * Returns the wall time before which {@code directory} may have lost data: the {@code wallMillis}
   * of the latest call that found it copied, else the {@code initialMillis} of the first call. The
   * caller must have exclusive access to {@code directory}, which this method creates.
   */
  public static long readLossMillis(Path directory, long initialMillis, long wallMillis) {
    Path recordFile = directory.resolve(RECORD_FILE);
    try {
      PrivateFiles.createDirectories(directory);
      long lossMillis = initialMillis;
      int markerIndex = 0;
      if (Files.exists(recordFile)) {
        Matcher record = RECORD.matcher(readText(recordFile));
        lossMillis = wallMillis;
        if (record.matches()) {
          markerIndex = Integer.parseInt(record.group(2));
          long recordedMillis = Long.parseLong(record.group(1));
          boolean intact = isMarkerIntact(directory, record) || isStopRecordIntact(directory);
          lossMillis = intact ? recordedMillis : Math.max(recordedMillis, wallMillis);
        }
      }
      Files.deleteIfExists(directory.resolve(STOP_RECORD_FILE));
      renewMarker(directory, lossMillis, markerIndex);
      return lossMillis;
    } catch (IOException e) {
      throw StorageException.forFailure("Cannot read " + recordFile + ": " + e, e);
    }
  }

  /** Call after the last write to {@code directory}, before the exclusive access ends. */
  public static void recordStop(Path directory) {
    try {
      Matcher record = RECORD.matcher(readText(directory.resolve(RECORD_FILE)));
      if (!record.matches() || !isMarkerIntact(directory, record)) {
        return;
      }
      // The record must differ from that in a backup of the running process.
      int markerIndex = Integer.parseInt(record.group(2));
      replaceMarker(directory, Long.parseLong(record.group(1)), markerIndex);
      Path stopRecord = recreateFile(directory.resolve(STOP_RECORD_FILE));
      Files.write(stopRecord, describeStop(directory).getBytes(StandardCharsets.US_ASCII));
      // hasBirthTime needs a modification time that differs from the birth time.
      long modifiedMillis = Files.getLastModifiedTime(stopRecord).toMillis();
      Files.setLastModifiedTime(
          stopRecord, FileTime.fromMillis(modifiedMillis + COARSEST_TIME_STEP_MILLIS));
    } catch (IOException e) {
      LOG.warn("Cannot write the stop record in {}: {}", directory, e.toString());
    }
  }

  /** Durably makes the next {@link #readLossMillis} treat {@code directory} as restored. */
  public static void recordLoss(Path directory) throws IOException {
    PrivateFiles.writeAtomically(directory.resolve(RECORD_FILE), new byte[0]);
  }

  /**
   * The markers alternate, so that a crash or a full disk leaves the old record with its marker.
   */
  private static void renewMarker(Path directory, long lossMillis, int oldMarkerIndex) {
    try {
      replaceMarker(directory, lossMillis, oldMarkerIndex);
    } catch (IOException e) {
      LOG.warn("Cannot renew the restore marker in {}: {}", directory, e.toString());
    }
  }

  private static void replaceMarker(Path directory, long lossMillis, int oldMarkerIndex)
      throws IOException {
    writeRecord(directory, lossMillis, 1 - oldMarkerIndex);
    Files.deleteIfExists(directory.resolve(MARKER_FILE_PREFIX + oldMarkerIndex));
  }

  private static boolean isMarkerIntact(Path directory, Matcher record) throws IOException {
    Path marker = directory.resolve(MARKER_FILE_PREFIX + record.group(2));
    return Files.exists(marker) && readFingerprint(marker, "unix:ctime").equals(record.group(3));
  }

  private static boolean isStopRecordIntact(Path directory) throws IOException {
    Path stopRecord = directory.resolve(STOP_RECORD_FILE);
    return Files.exists(stopRecord)
        && hasBirthTime(stopRecord)
        && readText(stopRecord).equals(describeStop(directory));
  }

  /** Without a birth time, Java reports the modification time or the epoch. */
  private static boolean hasBirthTime(Path file) throws IOException {
    FileTime creationTime = (FileTime) Files.getAttribute(file, "creationTime");
    return creationTime.toMillis() > 0 && !creationTime.equals(Files.getLastModifiedTime(file));
  }

  private static String describeStop(Path directory) throws IOException {
    Path stopRecord = directory.resolve(STOP_RECORD_FILE);
    return readFingerprint(stopRecord, "creationTime")
        + " "
        + readText(directory.resolve(RECORD_FILE));
  }

  private static String readText(Path file) throws IOException {
    return new String(Files.readAllBytes(file), StandardCharsets.US_ASCII);
  }

  private static void writeRecord(Path directory, long lossMillis, int markerIndex)
      throws IOException {
    Path marker = recreateFile(directory.resolve(MARKER_FILE_PREFIX + markerIndex));
    String record =
        "1 " + lossMillis + " " + markerIndex + " " + readFingerprint(marker, "unix:ctime") + "\n";
    PrivateFiles.writeAtomically(
        directory.resolve(RECORD_FILE), record.getBytes(StandardCharsets.US_ASCII));
  }

  private static Path recreateFile(Path file) throws IOException {
    Files.deleteIfExists(file);
    PrivateFiles.createFile(file);
    return file;
  }

  private static String readFingerprint(Path file, String timeAttribute) throws IOException {
    if (!file.getFileSystem().supportedFileAttributeViews().contains("unix")) {
      return Files.getAttribute(file, "creationTime").toString();
    }
    return Files.getAttribute(file, "unix:ino") + " " + Files.getAttribute(file, timeAttribute);
  }
}
