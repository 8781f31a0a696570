package app.dunhollow.db.tables.snapshot.column;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.tables.row.MalformedDataException;
import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import java.util.stream.LongStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class ColumnCodecTest {
  private static final Vocabulary EMPTY_VOCABULARY = new VocabularyBuilder().build();
  private static final int MAX_BYTES = 1 << 22;

  @Property(seed = "1", tries = 500)
  void integersRoundTrip(
      @ForAll List<Long> residuals, @ForAll long divisor, @ForAll boolean sorted) {
    long[] values = residuals.stream().mapToLong(residual -> residual * divisor).toArray();
    if (sorted) {
      Arrays.sort(values);
    }
    BitWriter output = new BitWriter();
    IntegerCodec.writeIntegers(output, values);

    assertThat(IntegerCodec.readIntegers(new BitReader(output.finish()), values.length))
        .isEqualTo(values);
  }

  @Property(seed = "2", tries = 500)
  void valuesRoundTripWithinTheirMeasuredSize(@ForAll("generateColumns") List<Object> values) {
    Vocabulary vocabulary = buildVocabulary(values.subList(0, values.size() / 2));
    int byteCount = values.stream().mapToInt(ColumnReader::measureValue).sum();

    ColumnReader reader = new ColumnReader(vocabulary, encodeColumn(vocabulary, values), byteCount);

    assertThat(reader.readValues(values.size())).isEqualTo(values.toArray());
  }

  @Property(seed = "3", tries = 1000)
  void corruptBlockIsDecodedOrRefused(
      @ForAll("generateColumns") List<Object> values, @ForAll Random random) {
    Vocabulary vocabulary = buildVocabulary(values);
    byte[] block = encodeColumn(vocabulary, values).toByteArray();
    block[random.nextInt(block.length)] = (byte) random.nextInt();

    try {
      assertThat(
              new ColumnReader(vocabulary, Bytes.wrap(block), MAX_BYTES).readValues(values.size()))
          .hasSameSizeAs(values);
    } catch (MalformedDataException e) {
      assertThat(e.getMessage()).isNotBlank();
    }
  }

  @Test
  void textWithMoreTokensThanTheVocabularyRoundTrips() {
    List<Object> values = new ArrayList<>();
    for (int index = 0; index < Vocabulary.MAX_TOKEN_COUNT + 100; index++) {
      values.add("w" + index + " w" + index);
    }
    Vocabulary vocabulary = buildVocabulary(values);

    ColumnReader reader = new ColumnReader(vocabulary, encodeColumn(vocabulary, values), MAX_BYTES);

    assertThat(reader.readValues(values.size())).isEqualTo(values.toArray());
  }

  @Test
  void frequentWordAfterManyUniqueTokensEntersTheVocabulary() {
    List<Object> values = new ArrayList<>();
    LongStream.range(0, 150_000).forEach(index -> values.add("id" + index));
    values.add("milk milk");

    assertThat(buildVocabulary(values).getTokens())
        .isDeepEqualTo(new byte[][] {"milk".getBytes(StandardCharsets.UTF_8)});
  }

  @Test
  void smallBlockCannotExpandPastTheLimit() {
    String words = ("w".repeat(Vocabulary.MAX_TOKEN_CHARACTERS) + " ").repeat(1000);
    for (List<Object> values :
        List.<List<Object>>of(
            List.of(words),
            List.of("w".repeat(100_000)),
            List.of(Bytes.wrap(new byte[100_000])),
            Collections.nCopies(100, Bytes.wrap(new byte[1000])))) {
      Vocabulary vocabulary = buildVocabulary(values);
      ByteString block = encodeColumn(vocabulary, values);

      assertThat(block.size()).isLessThan(100);
      assertThatThrownBy(
              () -> new ColumnReader(vocabulary, block, 10_000).readValues(values.size()))
          .isInstanceOf(MalformedDataException.class)
          .hasMessageContaining("expected 0 to");
    }
  }

  @Test
  void typicalColumnsAreNearTheirEntropy() {
    Random random = new Random(4);
    List<String> uuids =
        random
            .longs(1000)
            .mapToObj(
                seed ->
                    UUID.nameUUIDFromBytes(Long.toString(seed).getBytes(StandardCharsets.UTF_8))
                        .toString())
            .sorted()
            .toList();

    assertThat(countBitsPerValue(uuids)).isLessThan(115);
    assertThat(
            countBitsPerValue(
                random.ints(1000, 0, 1 << 16).mapToObj(cents -> cents / 100.0).toList()))
        .isLessThan(16.2);
    assertThat(countBitsPerValue(random.ints(1000, 0, 8).mapToObj(uuids::get).toList()))
        .isLessThan(4.5);
    assertThat(countBitsPerValue(LongStream.range(5000, 6000).boxed().toList())).isLessThan(0.2);
  }

  @Provide
  Arbitrary<List<Object>> generateColumns() {
    Arbitrary<String> uuids =
        Arbitraries.longs()
            .tuple2()
            .map(halves -> new UUID(halves.get1(), halves.get2()).toString());
    Arbitrary<Object> values =
        Arbitraries.<Object>oneOf(
                List.of(
                    Arbitraries.longs(),
                    Arbitraries.doubles()
                        .withSpecialValue(-0.0)
                        .withSpecialValue(Double.NEGATIVE_INFINITY),
                    Arbitraries.longs().map(Double::longBitsToDouble).filter(real -> !real.isNaN()),
                    uuids,
                    uuids.map(uuid -> uuid.toUpperCase(Locale.ROOT)),
                    uuids.map(uuid -> uuid.replace('a', 'A')),
                    Arbitraries.of(" ", "  ", "milk", "7", ", ", "\n", "\0", "ÿ", "牛乳", "🥛")
                        .list()
                        .ofMaxSize(12)
                        .map(parts -> String.join("", parts)),
                    Arbitraries.bytes().array(byte[].class).ofMaxSize(20).map(Bytes::wrap)))
            .injectNull(0.1);
    Arbitrary<List<Object>> columns = values.list().ofMinSize(1).ofMaxSize(40);
    return Arbitraries.oneOf(
        List.of(
            columns,
            columns.map(
                column -> Collections.nCopies(5, column).stream().flatMap(List::stream).toList())));
  }

  private static double countBitsPerValue(List<?> values) {
    return 8.0 * encodeColumn(EMPTY_VOCABULARY, values).size() / values.size();
  }

  private static Vocabulary buildVocabulary(List<Object> values) {
    VocabularyBuilder builder = new VocabularyBuilder();
    values.forEach(builder::addValue);
    return Vocabulary.parse(builder.build().toByteArray());
  }

  private static ByteString encodeColumn(Vocabulary vocabulary, List<?> values) {
    ColumnWriter writer = new ColumnWriter(vocabulary);
    writer.writeValues(values);
    return writer.finishBlock();
  }
}
