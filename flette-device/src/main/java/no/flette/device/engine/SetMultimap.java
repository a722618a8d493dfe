package no.flette.device.engine;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sets of values by key, each in insertion order. An import adds one key per file, so a single
 * value takes no hash table, and an emptied map releases its own.
 */
final class SetMultimap<K, V> {
  private SequencedMap<K, Set<V>> valuesByKey = new LinkedHashMap<>();

  void addValue(K key, V value) {
    Set<V> values = valuesByKey.putIfAbsent(key, Set.of(value));
    if (values instanceof LinkedHashSet) {
      values.add(value);
    } else if (values != null) {
      valuesByKey.put(key, new LinkedHashSet<>(List.of(values.iterator().next(), value)));
    }
  }

  void removeValue(K key, V value) {
    Set<V> values = valuesByKey.get(key);
    if (values == null || !values.contains(value)) {
      return;
    }
    if (values.size() > 1) {
      values.remove(value);
    } else if (valuesByKey.size() > 1) {
      valuesByKey.remove(key);
    } else {
      clearValues();
    }
  }

  /** Removes and returns the oldest value of {@code key}. */
  @Nullable V takeValue(K key) {
    Set<V> values = valuesByKey.get(key);
    if (values == null) {
      return null;
    }
    V value = values.iterator().next();
    removeValue(key, value);
    return value;
  }

  /** Removes the oldest keys beyond {@code maxKeyCount}. */
  void limitKeys(int maxKeyCount) {
    while (valuesByKey.size() > maxKeyCount) {
      valuesByKey.pollFirstEntry();
    }
  }

  void clearValues() {
    valuesByKey = new LinkedHashMap<>();
  }

  boolean containsKey(K key) {
    return valuesByKey.containsKey(key);
  }

  List<V> listValues(K key) {
    return List.copyOf(valuesByKey.getOrDefault(key, Set.of()));
  }

  /** Returns the oldest {@code maxCount} values; none if {@code key} is null. */
  List<V> listValues(@Nullable K key, int maxCount) {
    Set<V> values = valuesByKey.get(key);
    return values == null ? List.of() : values.stream().limit(maxCount).toList();
  }
}
