package app.dunhollow.db.tables.position;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Creates one device's list positions. Each insert next to the device's previous one lies in a
 * range that holds no other device's concurrent position, so two runs of inserts never interleave.
 */
public final class PositionGenerator {

  /** The name of the SQL function. */
  public static final String FUNCTION_NAME = "position_between";

  private final String writer;
  private final Random random;

  public PositionGenerator(MachineId device, Random random) {
    this.random = random;
    writer = formatDigits(device.bytes().asReadOnlyByteBuffer().getLong(), Position.WRITER_LENGTH);
  }

  /**
   * Returns a text that sorts after {@code lower} and before {@code upper}; null is no bound.
   *
   * @throws IllegalArgumentException unless {@code lower} sorts before {@code upper}
   */
  public String createBetween(@Nullable String lower, @Nullable String upper) {
    if (!isOrdered(lower, upper)) {
      throw new IllegalArgumentException("lower does not sort before upper");
    }
    Position before = lower == null ? null : Position.parse(lower);
    Position after = upper == null ? null : Position.parse(upper);
    String prefix = lower == null ? "" : lower;
    String root = before == null ? "" : before.root();
    if (after != null && !after.segments().isEmpty() && after.root().startsWith(prefix)) {
      root = after.root();
    }
    Position left =
        before != null && before.root().equals(root) ? before : new Position(root, List.of());
    Position right =
        after != null && after.root().equals(root) ? after : new Position(root, List.of());
    // The suffix keeps a position unique if its neighbours omit a hidden row, or after a restore.
    String suffix = formatDigits(random.nextLong(), Position.SUFFIX_LENGTH);
    String text = selectPosition(left, right).toText(suffix);
    if (isOrdered(lower, text) && isOrdered(text, upper)) {
      return text;
    }
    // Both bounds have one path, or upper is an app's own key with a character below "!".
    for (String otherRoot : List.of(prefix, prefix + (char) 1)) {
      Position start = new Position(otherRoot, List.of());
      text = selectPosition(start, start).toText(suffix);
      if (isOrdered(text, upper)) {
        return text;
      }
    }
    throw new IllegalArgumentException("upper is empty, or leaves no printable text after lower");
  }

  /** A position without segments is no bound. */
  private Position selectPosition(Position lower, Position upper) {
    List<Position.Segment> lowerPath = lower.segments();
    List<Position.Segment> upperPath = upper.segments();
    int depth = 0;
    while (depth < Math.min(lowerPath.size(), upperPath.size())
        && lowerPath.get(depth).equals(upperPath.get(depth))) {
      depth++;
    }
    if (depth == upperPath.size()) {
      return extendRun(lower, depth, 1);
    }
    if (depth == lowerPath.size()) {
      return extendRun(upper, depth, -1);
    }
    // Of two positions of one run, the one farther from 0 is the later insert.
    if (lowerPath.get(depth).hasRunOf(upperPath.get(depth))) {
      return upperPath.get(depth).number() > 0
          ? extendRun(upper, depth + 1, -1)
          : extendRun(lower, depth + 1, 1);
    }
    return extendRun(lower, depth, 1);
  }

  /**
   * Continues this device's first run in {@code direction} that {@code neighbour} has from {@code
   * startDepth} on, or else starts one as its child.
   */
  private Position extendRun(Position neighbour, int startDepth, int direction) {
    for (int depth = startDepth; depth < neighbour.segments().size(); depth++) {
      Position.Segment segment = neighbour.segments().get(depth);
      if (segment.writer().equals(writer) && Long.signum(segment.number()) != -direction) {
        return neighbour.withSegment(
            depth, new Position.Segment(segment.isLeft(), writer, segment.number() + direction));
      }
    }
    return neighbour.withSegment(
        neighbour.segments().size(), new Position.Segment(direction < 0, writer, 0));
  }

  /** Compares as SQLite's BINARY collation does. */
  private static boolean isOrdered(@Nullable String first, @Nullable String second) {
    return first == null
        || second == null
        || Bytes.ORDER.compare(ByteString.copyFromUtf8(first), ByteString.copyFromUtf8(second)) < 0;
  }

  private static String formatDigits(long bits, int length) {
    StringBuilder digits = new StringBuilder();
    for (long rest = bits >>> 1; digits.length() < length; rest /= Position.RADIX) {
      digits.append(Character.forDigit((int) (rest % Position.RADIX), Position.RADIX));
    }
    return digits.toString();
  }
}
