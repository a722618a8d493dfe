package no.flette.core;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Operations on immutable lists that usually have one element. Setting up a stream for each took an
 * eighth of the event loop's time: journal/tree-model-cost.md.
 */
public final class SmallLists {
  private SmallLists() {}

  /** Returns {@code elements} itself if all are selected, which makes a later comparison cheap. */
  public static <T> List<T> filterList(List<T> elements, Predicate<T> isSelected) {
    if (elements.size() == 1) {
      return isSelected.test(elements.getFirst()) ? elements : List.of();
    }
    List<T> selected = new ArrayList<>(elements.size());
    for (T element : elements) {
      if (isSelected.test(element)) {
        selected.add(element);
      }
    }
    return selected.size() == elements.size() ? elements : List.copyOf(selected);
  }

  public static <T, R> List<R> mapList(List<T> elements, Function<T, R> mapper) {
    if (elements.size() <= 1) {
      return elements.isEmpty() ? List.of() : List.of(mapper.apply(elements.getFirst()));
    }
    List<R> results = new ArrayList<>(elements.size());
    for (T element : elements) {
      results.add(mapper.apply(element));
    }
    return List.copyOf(results);
  }

  public static <T> boolean hasMatch(List<T> elements, Predicate<T> isMatch) {
    for (int index = 0; index < elements.size(); index++) {
      if (isMatch.test(elements.get(index))) {
        return true;
      }
    }
    return false;
  }

  public static <T> List<T> concatLists(List<T> first, List<T> second) {
    if (first.isEmpty() || second.isEmpty()) {
      return first.isEmpty() ? second : first;
    }
    List<T> elements = new ArrayList<>(first);
    elements.addAll(second);
    return List.copyOf(elements);
  }
}
