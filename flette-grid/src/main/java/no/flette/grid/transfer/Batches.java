package no.flette.grid.transfer;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/** Splits lists into requests of bounded size. */
final class Batches {
  private Batches() {}

  /**
   * Returns consecutive sublists of at most {@code maxCount} items and {@code maxBytes} each. An
   * item larger than {@code maxBytes} is a batch by itself.
   */
  static <T> List<List<T>> partitionItems(
      List<T> items, int maxCount, ToIntFunction<T> getBytes, int maxBytes) {
    List<List<T>> batches = new ArrayList<>();
    int start = 0;
    long batchBytes = 0;
    for (int index = 0; index < items.size(); index++) {
      int itemBytes = getBytes.applyAsInt(items.get(index));
      if (index > start && (index - start == maxCount || batchBytes + itemBytes > maxBytes)) {
        batches.add(items.subList(start, index));
        start = index;
        batchBytes = 0;
      }
      batchBytes += itemBytes;
    }
    if (start < items.size()) {
      batches.add(items.subList(start, items.size()));
    }
    return batches;
  }
}
