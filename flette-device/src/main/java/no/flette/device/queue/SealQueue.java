package no.flette.device.queue;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import no.flette.core.Change;
import no.flette.core.Content;
import no.flette.core.ServerSet;

/** The units of one lane that wait for a segment, grouped by the holders of their content (I4). */
final class SealQueue {
  /** Larger segments do not speed up an import: journal/bulk-throughput.md. */
  static final int MAX_RECORD_COUNT = 512;

  /** With the ranges of one more file, this keeps a segment's header below its size limit. */
  static final int MAX_RANGE_COUNT = 1 << 16;

  /** Bounds the content that can be sent inside one Prepare request. */
  private static final long MAX_INLINE_BYTES = 4 << 20;

  /**
   * Units that can share a segment.
   *
   * @param holders empty if the units fit on any servers
   * @param isMetadataRetry whether they have failed before and add no content. Full servers accept
   *     a segment that has only such units.
   */
  private record Group(ServerSet holders, boolean isMetadataRetry) {
    static Group of(Unit unit) {
      ServerSet holders = ServerSet.EMPTY;
      boolean hasSave = false;
      for (QueueEntry entry : unit.entries) {
        hasSave |= entry.getOperation().change() instanceof Change.Save;
        if (entry.upload != null && holders.equals(ServerSet.EMPTY)) {
          holders = entry.upload.getHolders();
        }
      }
      return new Group(holders, unit.failureCount > 0 && !hasSave);
    }
  }

  private final SequencedMap<Group, SequencedSet<Unit>> unitsByGroup = new LinkedHashMap<>();
  private int unitCount;

  void addUnit(Unit unit) {
    unitsByGroup.computeIfAbsent(Group.of(unit), _ -> new LinkedHashSet<>()).add(unit);
    unitCount++;
  }

  /** Removes {@code unit}, which must not have changed since {@link #addUnit}. */
  void removeUnit(Unit unit) {
    unitsByGroup.computeIfPresent(
        Group.of(unit), (_, units) -> units.remove(unit) && units.isEmpty() ? null : units);
    unitCount--;
  }

  /** Returns whether there are enough units for a segment of the maximum size. */
  boolean isFull() {
    return unitCount >= MAX_RECORD_COUNT;
  }

  boolean isEmpty() {
    return unitCount == 0;
  }

  /** Removes the units of one segment: those that fit in any, and those of the oldest holders. */
  List<Unit> takeSegment() {
    Selection selection = new Selection();
    if (!isEmpty()) {
      Group unplaced =
          new Group(ServerSet.EMPTY, unitsByGroup.firstEntry().getKey().isMetadataRetry());
      selection.drainGroup(unplaced, MAX_RECORD_COUNT / 2);
      unitsByGroup.keySet().stream()
          .filter(group ->
              !group.equals(unplaced) && group.isMetadataRetry() == unplaced.isMetadataRetry())
          .findFirst()
          .ifPresent(group -> selection.drainGroup(group, MAX_RECORD_COUNT));
      selection.drainGroup(unplaced, MAX_RECORD_COUNT);
    }
    unitCount -= selection.units.size();
    return selection.units;
  }

  private final class Selection {
    final List<Unit> units = new ArrayList<>();
    int recordCount;
    long rangeCount;
    long inlineBytes;

    void drainGroup(Group group, int maxRecordCount) {
      SequencedSet<Unit> candidates = unitsByGroup.remove(group);
      if (candidates == null) {
        return;
      }
      while (!candidates.isEmpty()
          && recordCount < maxRecordCount
          && inlineBytes < MAX_INLINE_BYTES
          && rangeCount < MAX_RANGE_COUNT) {
        units.add(candidates.removeFirst());
        for (QueueEntry entry : units.getLast().entries) {
          Content content = Objects.requireNonNullElse(entry.findContent(), Content.EMPTY);
          recordCount++;
          rangeCount += content.chunks().size() + content.manifestRanges().size();
          inlineBytes += group.holders().equals(ServerSet.EMPTY) ? content.size() : 0;
        }
      }
      if (!candidates.isEmpty()) {
        unitsByGroup.putLast(group, candidates);
      }
    }
  }
}
