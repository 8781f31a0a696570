package app.dunhollow.db.tables.snapshot;

import static app.dunhollow.db.tables.row.MalformedDataException.checkRange;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.snapshot.column.ColumnReader;
import app.dunhollow.db.tables.snapshot.column.ColumnWriter;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The distinct versions of one chunk in ascending order. In that order timestamps are close and
 * origins repeat, and a row needs only an index for each of its versions.
 */
final class VersionDictionary {
  /** What the versions of one device have in common while its database stays open. */
  private record Origin(MachineId author, long salt) {}

  private final Version[] versions;

  private VersionDictionary(Version[] versions) {
    this.versions = versions;
  }

  static VersionDictionary collectVersions(List<Segment> segments) {
    Set<Version> versions = new TreeSet<>();
    segments.forEach(segment -> segment.rows().forEach(row -> addVersions(row.state(), versions)));
    return new VersionDictionary(versions.toArray(new Version[0]));
  }

  static void addVersions(RowState state, Set<Version> versions) {
    Base base = state.base();
    Collections.addAll(versions, base.version(), base.anchor(), base.floor());
    state.cells().values().forEach(cell -> versions.add(cell.version()));
  }

  /** Reverses {@link #writeTo}; throws {@link MalformedDataException} on other input. */
  static VersionDictionary readFrom(
      ColumnReader reader, List<MachineId> authors, BigInteger commitCount) {
    Version[] versions = new Version[reader.readCount(ChunkLimits.MAX_VERSION_COUNT)];
    int originCount = reader.readCount(versions.length);
    long[] authorIndexes = reader.readIntegers(originCount);
    long[] salts = reader.readIntegers(originCount);
    long[] timestamps = reader.readIntegers(versions.length);
    long[] originIndexes = reader.readIntegers(versions.length);
    for (int index = 0; index < versions.length; index++) {
      int originIndex = checkRange("Origin index", originIndexes[index], originCount - 1);
      int authorIndex = checkRange("Author index", authorIndexes[originIndex], authors.size() - 1);
      MalformedDataException.checkData(timestamps[index] >= 0, "Timestamp is negative");
      BigInteger overflow =
          timestamps[index] == Long.MAX_VALUE ? readOverflow(reader) : BigInteger.ZERO;
      versions[index] =
          new Version(timestamps[index], overflow, authors.get(authorIndex), salts[originIndex])
              .checkCommitCount(commitCount);
    }
    return new VersionDictionary(versions);
  }

  void writeTo(ColumnWriter writer, HeaderIndexes headerIndexes) {
    Map<Origin, Integer> origins = new LinkedHashMap<>();
    long[] originIndexes = new long[versions.length];
    for (int index = 0; index < versions.length; index++) {
      Version version = versions[index];
      originIndexes[index] =
          origins.computeIfAbsent(
              new Origin(version.author(), version.salt()), key -> origins.size());
    }
    writer.writeCount(versions.length);
    writer.writeCount(origins.size());
    writer.writeIntegers(
        origins.keySet().stream()
            .map(Origin::author)
            .mapToLong(headerIndexes::assignAuthorIndex)
            .toArray());
    writer.writeIntegers(origins.keySet().stream().mapToLong(Origin::salt).toArray());
    writer.writeIntegers(Arrays.stream(versions).mapToLong(Version::timestamp).toArray());
    writer.writeIntegers(originIndexes);
    for (Version version : versions) {
      if (version.timestamp() == Long.MAX_VALUE) {
        writer.writeValues(List.of(Bytes.wrap(version.overflow().toByteArray())));
      }
    }
  }

  int getIndex(Version version) {
    return Arrays.binarySearch(versions, version);
  }

  Version getVersion(long index) {
    return versions[checkRange("Version index", index, versions.length - 1)];
  }

  private static BigInteger readOverflow(ColumnReader reader) {
    if (reader.readValues(1)[0] instanceof ByteString overflow) {

      return new BigInteger(1, overflow.toByteArray());
    }
    throw new MalformedDataException("Overflow of a version is not a blob");
  }
}
