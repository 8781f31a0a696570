package app.dunhollow.db.build;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Evaluates each form of lambda and record method that the desugarer replaces. */
@SuppressWarnings({"UnnecessaryLambda", "UnusedVariable"})
public final class DesugaringSample implements Callable<List<Object>> {
  private record Mixed(
      boolean flag,
      byte tiny,
      char letter,
      short small,
      int count,
      long big,
      float ratio,
      double share,
      String text) {}

  private record Empty() {}

  private interface Greeter {
    String getName();

    default Supplier<String> createGreeting() {
      return () -> "Hello, " + getName();
    }
  }

  private final List<Object> results = new ArrayList<>();

  @Override
  public List<Object> call() {
    evaluateCaptures(true, 'c', 1L << 40, 0.5f, 0.25);
    evaluateConversions();
    evaluateRecords();
    return results;
  }

  private void evaluateCaptures(boolean flag, char letter, long big, float ratio, double share) {
    Supplier<String> all = () -> flag + " " + letter + big + ratio + share + results.size();
    Supplier<Long> one = () -> big + 1;
    Function<Integer, Supplier<Integer>> nested = outer -> () -> outer + letter;
    Greeter greeter = () -> "Ada";
    Consumer<Integer> boxed = results::add;
    IntStream.of(7).spliterator().forEachRemaining(boxed);
    IntStream.of(8).forEach(results::add);
    results.addAll(
        List.of(all.get(), one.get(), nested.apply(2).get(), greeter.createGreeting().get()));
  }

  private void evaluateConversions() {
    ToLongFunction<String> widenedResult = String::length;
    ToLongFunction<Integer> widenedArgument = Long::reverse;
    ToIntFunction<Character> unboxedLetter = Integer::bitCount;
    ToDoubleFunction<List<Integer>> genericResult = DesugaringSample::getFirst;
    LongFunction<Object> boxedArgument = List::of;
    BiFunction<Long, Long, Long> boxedResult = Math::max;
    IntFunction<String[]> array = String[]::new;
    Function<String, StringBuilder> constructor = StringBuilder::new;
    Supplier<Empty> privateConstructor = Empty::new;
    Runnable discardedLong = this::addMarker;
    Comparator<String> byLength = (first, second) -> first.length() - second.length();
    discardedLong.run();
    results.addAll(
        List.of(
            widenedResult.applyAsLong("abc"),
            widenedArgument.applyAsLong(-2),
            unboxedLetter.applyAsInt('g'),
            genericResult.applyAsDouble(List.of(3)),
            boxedArgument.apply(4),
            boxedResult.andThen(Math::negateExact).apply(5L, 6L),
            array.apply(2).length,
            constructor.apply("text").toString(),
            privateConstructor.get().toString(),
            byLength.reversed().compare("a", "bc")));
  }

  private void evaluateRecords() {
    List<Object> records = new ArrayList<>(List.of(new Empty(), new Empty(), "other"));
    for (double share : new double[] {0.0, -0.0, Double.NaN, Double.NaN}) {
      records.add(new Mixed(true, (byte) -1, 'x', (short) 2, 3, -4L, 0.5f, share, null));
      records.add(new Mixed(false, (byte) 1, 'x', (short) 2, 3, -4L, (float) share, 0, "text"));
    }
    for (Object first : records) {
      results.add(first.hashCode());
      records.forEach(second -> results.add(first.equals(second)));
    }
    results.add(Mixed.class.isRecord());
  }

  private long addMarker() {
    results.add("marker");
    return 1;
  }

  private static <T> T getFirst(List<T> values) {
    return values.get(0);
  }
}
