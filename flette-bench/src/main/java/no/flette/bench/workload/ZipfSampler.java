package no.flette.bench.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Ranks items at random, and draws the one of rank k with a probability proportional to 1/k. */
public final class ZipfSampler<T> {
  private final List<T> itemsByRank;
  private final double[] cumulativeWeights;
  private final RandomGenerator random;

  public ZipfSampler(List<T> items, RandomGenerator random) {
    this.random = random;
    itemsByRank = new ArrayList<>(items);
    Collections.shuffle(itemsByRank, random);
    cumulativeWeights = new double[items.size()];
    double sum = 0;
    for (int index = 0; index < cumulativeWeights.length; index++) {
      sum += 1.0 / (index + 1);
      cumulativeWeights[index] = sum;
    }
  }

  public T drawItem() {
    double weight = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int index = Arrays.binarySearch(cumulativeWeights, weight);
    return itemsByRank.get(index >= 0 ? index : -index - 1);
  }
}
