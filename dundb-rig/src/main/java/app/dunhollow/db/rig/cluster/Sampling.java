package app.dunhollow.db.rig.cluster;

import app.dunhollow.db.rig.dataset.ValueGenerator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Seeded choices among machines and groups. */
public final class Sampling {
  private Sampling() {}

  public static <T> T drawOne(List<T> items, Random random) {
    return items.get(random.nextInt(items.size()));
  }

  /** Draws from a Zipf distribution in which the first item is the most frequent. */
  public static <T> T drawSkewed(List<T> items, Random random) {
    return items.get(ValueGenerator.drawZipfIndex(random, items.size()));
  }

  public static <T> List<T> drawHalf(List<T> items, Random random) {
    return shuffleItems(items, random).subList(0, items.size() / 2);
  }

  /** Returns a shuffled copy. */
  public static <T> List<T> shuffleItems(List<T> items, Random random) {
    List<T> shuffled = new ArrayList<>(items);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }
}
