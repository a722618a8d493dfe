package no.flette.device.publish;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Predicate;
import no.flette.core.Item;
import no.flette.core.ServerSet;
import no.flette.grid.content.Upload;
import no.flette.platform.Lane;

/** Changes that wait to be sealed, grouped by the servers that hold their content (I4). */
public final class SealQueue {
  /** Larger segments do not speed up an import: journal/bulk-throughput.md. */
  static final int MAX_CHANGE_COUNT = 512;

  /** With the ranges of one more file, this keeps a segment's header below its size limit. */
  static final int MAX_RANGE_COUNT = 1 << 16;

  /** Bounds the content that can be sent inside one Prepare request. */
  private static final long MAX_INLINE_BYTES = 4 << 20;

  private final boolean limitsBytes;

  /** Sealed apart, because a full grid accepts only segments that have nothing but deletes. */
  private final Deque<Draft> retriedDeletes = new ArrayDeque<>();

  /**
   * The inner lists are sealed together. Changes without stored content are under the empty set.
   */
  private final SequencedMap<ServerSet, Deque<List<Draft>>> unitsByHolders = new LinkedHashMap<>();

  public SealQueue(Lane lane) {
    limitsBytes = lane == Lane.INTERACTIVE;
  }

  public void addUnit(List<Draft> unit, boolean isRetry) {
    if (isRetry && unit.stream().allMatch(draft -> draft.item() == null)) {
      retriedDeletes.addAll(unit);
      return;
    }
    ServerSet holders =
        unit.stream()
            .map(Draft::upload)
            .filter(Objects::nonNull)
            .map(Upload::getHolders)
            .filter(candidate -> !candidate.equals(ServerSet.EMPTY))
            .findFirst()
            .orElse(ServerSet.EMPTY);
    unitsByHolders.computeIfAbsent(holders, _ -> new ArrayDeque<>()).add(unit);
  }

  /**
   * Removes the drafts that {@code isSelected} accepts, with their units, and returns all those.
   */
  public List<Draft> removeUnits(Predicate<Draft> isSelected) {
    List<Draft> removed = new ArrayList<>(retriedDeletes.stream().filter(isSelected).toList());
    retriedDeletes.removeIf(isSelected);
    for (Deque<List<Draft>> units : unitsByHolders.values()) {
      units.removeIf(unit -> unit.stream().anyMatch(isSelected) && removed.addAll(unit));
    }
    unitsByHolders.values().removeIf(Deque::isEmpty);
    return removed;
  }

  /** Returns whether the next segment would have the maximum size. */
  public boolean isFull() {
    return unitsByHolders.values().stream().mapToInt(Deque::size).sum() >= MAX_CHANGE_COUNT;
  }

  public boolean isEmpty() {
    return unitsByHolders.isEmpty() && retriedDeletes.isEmpty();
  }

  /** Removes the changes of one segment: those that fit in any, and those of the oldest group. */
  public List<Draft> takeSegment() {
    List<Draft> changes = new ArrayList<>();
    while (!retriedDeletes.isEmpty() && changes.size() < MAX_CHANGE_COUNT) {
      changes.add(retriedDeletes.remove());
    }
    if (!changes.isEmpty()) {
      return changes;
    }
    drainGroup(ServerSet.EMPTY, changes, MAX_CHANGE_COUNT / 2);
    unitsByHolders.keySet().stream()
        .filter(holders -> !holders.equals(ServerSet.EMPTY))
        .findFirst()
        .ifPresent(holders -> drainGroup(holders, changes, MAX_CHANGE_COUNT));
    drainGroup(ServerSet.EMPTY, changes, MAX_CHANGE_COUNT);
    return changes;
  }

  private void drainGroup(ServerSet holders, List<Draft> changes, int maxCount) {
    Deque<List<Draft>> units = unitsByHolders.remove(holders);
    if (units == null) {
      return;
    }
    boolean isInline = limitsBytes && holders.equals(ServerSet.EMPTY);
    long rangeCount = changes.stream().mapToLong(SealQueue::countRanges).sum();
    long bytes = isInline ? changes.stream().mapToLong(Draft::getSize).sum() : 0;
    while (!units.isEmpty()
        && changes.size() < maxCount
        && bytes < MAX_INLINE_BYTES
        && rangeCount < MAX_RANGE_COUNT) {
      for (Draft change : units.remove()) {
        changes.add(change);
        bytes += isInline ? change.getSize() : 0;
        rangeCount += countRanges(change);
      }
    }
    if (!units.isEmpty()) {
      unitsByHolders.putLast(holders, units);
    }
  }

  private static int countRanges(Draft change) {
    return change.item() instanceof Item.File file
        ? file.content().chunks().size() + file.content().manifestRanges().size()
        : 0;
  }
}
