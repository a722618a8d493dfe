package no.flette.core;

import java.util.List;
import java.util.TreeSet;

/** A set of server numbers, each from 0 to 254, in ascending order. */
public record ServerSet(List<Integer> numbers) {
  public static final ServerSet EMPTY = new ServerSet(List.of());

  public ServerSet {
    numbers = List.copyOf(isAscending(numbers) ? numbers : new TreeSet<>(numbers));
  }

  private static boolean isAscending(List<Integer> numbers) {
    for (int index = 1; index < numbers.size(); index++) {
      if (numbers.get(index - 1) >= numbers.get(index)) {
        return false;
      }
    }
    return true;
  }
}
