package app.dunhollow.db.rig.network;

import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** A range of one-way delays, both ends included. */
public record DelayRange(int minMillis, int maxMillis) {
  private static final Pattern SYNTAX = Pattern.compile("(\\d{1,5})(?:-(\\d{1,5}))?");

  /** Parses an option value such as {@code 50} or {@code 50-900}. */
  public static final class Converter implements ITypeConverter<DelayRange> {
    @Override
    public DelayRange convert(String text) {
      Matcher matcher = SYNTAX.matcher(text);
      if (matcher.matches()) {
        int minMillis = Integer.parseInt(matcher.group(1));
        int maxMillis = matcher.group(2) == null ? minMillis : Integer.parseInt(matcher.group(2));
        if (minMillis <= maxMillis) {
          return new DelayRange(minMillis, maxMillis);
        }
      }
      throw new TypeConversionException(
          "expected milliseconds as N or MIN-MAX, such as 50-900, but was '" + text + "'");
    }
  }

  /** Draws a delay from the uniform distribution. */
  public int drawMillis(Random random) {
    return random.nextInt(minMillis, maxMillis + 1);
  }

  @Override
  public String toString() {
    return minMillis == maxMillis ? Integer.toString(minMillis) : minMillis + "-" + maxMillis;
  }
}
