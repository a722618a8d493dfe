package no.flette.core;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Constructors and conversions shared by the tests. */
final class Fixtures {
  private Fixtures() {}

  static Item createFile(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return new Item.File(
        new Content(bytes.length, Hash.computeHash(bytes), List.of(), List.of()), 0, false);
  }

  /** Returns the first version of a replica; its author is "d" followed by the replica ID. */
  static Version createVersion(long replicaId, long rank, Item item) {
    return new Version(new Dot(replicaId, 1), "d" + replicaId, rank, rank, item, ServerSet.EMPTY);
  }

  static Set<Dot> expandDots(DotSet set) {
    List<Dot> dots = new ArrayList<>();
    for (DotSet.Interval interval : set.listIntervals()) {
      for (long counter = interval.first(); counter <= interval.last(); counter++) {
        dots.add(new Dot(interval.replicaId(), counter));
      }
    }
    return new TreeSet<>(dots);
  }

  static Set<Dot> getDots(Collection<Version> versions) {
    return new TreeSet<>(versions.stream().map(Version::dot).toList());
  }
}
