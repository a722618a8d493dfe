package no.flette.grid.pool;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A priority queue that gives a tenth of the bytes to the values that it overtakes, oldest first.
 */
public final class FairQueue<T> {
  private static final int PREFERRED_BYTES_PER_OVERTAKEN_BYTE = 9;

  private record Entry<T>(T value, TransferOrder order, long group, long sequence, int byteCount) {}

  private final Map<T, Entry<T>> entriesByValue = new HashMap<>();

  /**
   * The oldest entry of each order, by age. A group ends before the next one starts, so a small
   * share still completes something.
   */
  private final NavigableSet<Entry<T>> headsByAge =
      new TreeSet<>(
          Comparator.<Entry<T>>comparingLong(Entry::group).thenComparingLong(Entry::sequence));

  private final NavigableSet<Entry<T>> entriesByOrder =
      new TreeSet<>(
          Comparator.comparing((Entry<T> entry) -> entry.order().priority())
              .thenComparingLong(entry -> entry.order().rank())
              .thenComparing(headsByAge.comparator()));
  private long nextSequence;
  private long overtakingBytes;

  /** Adds {@code value}. Values of equal order leave by {@code group}, and then by arrival. */
  public void addValue(T value, TransferOrder order, long group, int byteCount) {
    Entry<T> entry = new Entry<>(value, order, group, nextSequence++, byteCount);
    entriesByValue.put(value, entry);
    entriesByOrder.add(entry);
    if (!hasSameOrder(entry, entriesByOrder.lower(entry))) {
      headsByAge.add(entry);
      findSuccessor(entry).ifPresent(headsByAge::remove);
    }
  }

  /** Removes values and passes them to {@code start}, while the next satisfies {@code canStart}. */
  public void drainValues(Predicate<T> canStart, Consumer<T> start) {
    for (T value = pollValue(canStart); value != null; value = pollValue(canStart)) {
      start.accept(value);
    }
  }

  private @Nullable T pollValue(Predicate<T> canStart) {
    if (isEmpty()) {
      return null;
    }
    Entry<T> first = entriesByOrder.getFirst();
    Entry<T> overtaken = findOldestOvertaken(first.order());
    boolean isDue =
        overtaken != null
            && overtakingBytes >= (long) PREFERRED_BYTES_PER_OVERTAKEN_BYTE * overtaken.byteCount()
            && canStart.test(overtaken.value());
    if (!isDue && !canStart.test(first.value())) {
      return null;
    }
    Entry<T> next = isDue ? Objects.requireNonNull(overtaken) : first;
    overtakingBytes = isDue || overtaken == null ? 0 : overtakingBytes + first.byteCount();
    removeValue(next.value());
    return next.value();
  }

  private @Nullable Entry<T> findOldestOvertaken(TransferOrder firstOrder) {
    Entry<T> oldest = headsByAge.getFirst();
    return oldest.order().equals(firstOrder) ? headsByAge.higher(oldest) : oldest;
  }

  private Optional<Entry<T>> findSuccessor(Entry<T> entry) {
    return Optional.ofNullable(entriesByOrder.higher(entry))
        .filter(next -> hasSameOrder(entry, next));
  }

  private boolean hasSameOrder(Entry<T> entry, @Nullable Entry<T> other) {
    return other != null && other.order().equals(entry.order());
  }

  void removeValue(T value) {
    Entry<T> entry = entriesByValue.remove(value);
    if (entry != null) {
      if (headsByAge.remove(entry)) {
        findSuccessor(entry).ifPresent(headsByAge::add);
      }
      entriesByOrder.remove(entry);
    }
  }

  boolean isEmpty() {
    return entriesByValue.isEmpty();
  }
}
