package app.dunhollow.db.tables.snapshot.column;

import static app.dunhollow.db.tables.row.MalformedDataException.checkRange;

import java.util.Arrays;

/**
 * Packs a sequence of 64-bit integers. The values, or their successive differences, are reduced to
 * residuals {@code (value - minimum) / divisor}, which get either a fixed width or an exponential
 * code. The encoder picks the shortest of these four forms. All arithmetic wraps modulo 2^64.
 */
final class IntegerCodec {
  private IntegerCodec() {}

  static void writeIntegers(BitWriter output, long[] values) {
    if (values.length == 0) {
      return;
    }
    Packing direct = new Packing(values);
    Packing differential = packDifferences(values);
    boolean usesDifferences =
        differential.bitCount + BitWriter.LENGTH_BITS + BitWriter.getBitLength(values[0])
            < direct.bitCount;
    output.writeBits(usesDifferences ? 1 : 0, 1);
    if (usesDifferences) {
      output.writeNumber(values[0]);
    }
    (usesDifferences ? differential : direct).writeTo(output);
  }

  /** Returns about how many bits {@link #writeIntegers} writes. */
  static long measureIntegers(long[] values) {
    return values.length == 0
        ? 0
        : Math.min(
            new Packing(values).bitCount,
            packDifferences(values).bitCount + BitWriter.getBitLength(values[0]));
  }

  private static Packing packDifferences(long[] values) {
    long[] differences = new long[values.length - 1];
    Arrays.setAll(differences, index -> values[index + 1] - values[index]);
    return new Packing(differences);
  }

  static long[] readIntegers(BitReader input, int count) {
    long[] values = new long[count];
    if (count == 0) {
      return values;
    }
    boolean usesDifferences = input.readBits(1) == 1;
    if (usesDifferences) {
      values[0] = input.readNumber();
    }
    long minimum = input.readNumber();
    long divisor = input.readNumber();
    boolean exponential = divisor != 0 && input.readBits(1) == 1;
    int width = divisor == 0 ? 0 : input.readBitLength();
    for (int index = usesDifferences ? 1 : 0; index < count; index++) {
      long residual = exponential ? readExponentialCode(input, width) : input.readBits(width);
      values[index] = minimum + residual * divisor + (usesDifferences ? values[index - 1] : 0);
    }
    return values;
  }

  /** Writes the excess of the bit length over {@code width} in unary, then the unimplied bits. */
  private static void writeExponentialCode(BitWriter output, long value, int width) {
    int excess = Math.max(0, BitWriter.getBitLength(value) - width);
    output.writeBits(-1, excess);
    output.writeBits(0, 1);
    output.writeBits(value, excess == 0 ? width : width + excess - 1);
  }

  private static long readExponentialCode(BitReader input, int width) {
    int bitLength = width;
    while (input.readBits(1) == 1) {
      bitLength = checkRange("Bit length", bitLength + 1L, Long.SIZE);
    }
    return bitLength == width
        ? input.readBits(width)
        : (1L << (bitLength - 1)) | input.readBits(bitLength - 1);
  }

  /** The residuals of a sequence, and their shortest code. */
  private static final class Packing {
    private final long minimum;
    private final long[] residuals;

    /** Zero if all values are equal. */
    private final long divisor;

    private boolean exponential;
    private int width;
    private long bitCount;

    Packing(long[] values) {
      minimum = Arrays.stream(values).min().orElse(0);
      divisor = computeCommonDivisor(values, minimum);
      residuals = new long[values.length];
      long[] countsByBitLength = new long[Long.SIZE + 1];
      for (int index = 0; divisor != 0 && index < values.length; index++) {
        residuals[index] = (values[index] - minimum) / divisor;
        int bitLength = BitWriter.getBitLength(residuals[index]);
        countsByBitLength[bitLength]++;
        width = Math.max(width, bitLength);
      }
      bitCount = (long) width * values.length;
      selectExponentialCodeIfShorter(countsByBitLength, width);
      bitCount += BitWriter.getBitLength(minimum) + BitWriter.getBitLength(divisor);
    }

    void writeTo(BitWriter output) {
      output.writeNumber(minimum);
      output.writeNumber(divisor);
      if (divisor == 0) {
        return;
      }
      output.writeBits(exponential ? 1 : 0, 1);
      output.writeBits(width, BitWriter.LENGTH_BITS);
      for (long residual : residuals) {
        if (exponential) {
          writeExponentialCode(output, residual, width);
        } else {
          output.writeBits(residual, width);
        }
      }
    }

    private void selectExponentialCodeIfShorter(long[] countsByBitLength, int maxBitLength) {
      for (int candidateWidth = 0; candidateWidth < maxBitLength; candidateWidth++) {
        long candidateBitCount = 0;
        for (int length = 0; length <= maxBitLength; length++) {
          int codeLength =
              length <= candidateWidth ? candidateWidth + 1 : 2 * length - candidateWidth;
          candidateBitCount += countsByBitLength[length] * codeLength;
        }
        if (candidateBitCount < bitCount) {
          exponential = true;
          width = candidateWidth;
          bitCount = candidateBitCount;
        }
      }
    }

    private static long computeCommonDivisor(long[] values, long minimum) {
      long divisor = 0;
      for (int index = 0; index < values.length && divisor != 1; index++) {
        long offset = values[index] - minimum;
        if (offset < 0) {
          return 1; // The range needs all 64 bits, which only a divisor of 1 preserves.
        }
        while (offset != 0) {
          long remainder = divisor % offset;
          divisor = offset;
          offset = remainder;
        }
      }
      return divisor;
    }
  }
}
