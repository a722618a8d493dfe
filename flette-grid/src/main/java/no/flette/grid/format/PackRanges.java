package no.flette.grid.format;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import no.flette.core.PackRange;

/** Operations on collections of pack ranges. */
public final class PackRanges {
  /** Orders by pack ID, then by offset. */
  public static final Comparator<PackRange> ORDER =
      Comparator.<PackRange>comparingLong(range -> range.packId().high())
          .thenComparingLong(range -> range.packId().low())
          .thenComparingInt(PackRange::offset);

  private PackRanges() {}

  /** Returns whether a full server accepts all of {@code ranges}. */
  public static boolean isForReclamation(List<PackRange> ranges) {
    return ranges.stream().allMatch(range -> range.packId().isForReclamation());
  }

  /** Returns the fewest ranges that cover exactly the same bytes, in {@link #ORDER}. */
  public static List<PackRange> coalesceRanges(Collection<PackRange> ranges) {
    List<PackRange> sorted = new ArrayList<>(ranges);
    sorted.sort(ORDER);
    List<PackRange> coalesced = new ArrayList<>();
    for (PackRange range : sorted) {
      PackRange last = coalesced.isEmpty() ? null : coalesced.getLast();
      if (last != null && last.packId().equals(range.packId()) && range.offset() <= last.getEnd()) {
        int length = Math.max(last.getEnd(), range.getEnd()) - last.offset();
        coalesced.set(coalesced.size() - 1, new PackRange(last.packId(), last.offset(), length));
      } else if (range.length() > 0) {
        coalesced.add(range);
      }
    }
    return List.copyOf(coalesced);
  }

  /** Returns the coalesced parts of {@code ranges} that are not in {@code removed}. */
  public static List<PackRange> subtractRanges(
      Collection<PackRange> ranges, Collection<PackRange> removed) {
    List<PackRange> cuts = coalesceRanges(removed);
    List<PackRange> result = new ArrayList<>();
    int first = 0;
    for (PackRange range : coalesceRanges(ranges)) {
      while (first < cuts.size() && isBefore(cuts.get(first), range)) {
        first++;
      }
      int next = range.offset();
      for (int index = first; index < cuts.size() && !isBefore(range, cuts.get(index)); index++) {
        if (next < cuts.get(index).offset()) {
          result.add(withBounds(range, next, cuts.get(index).offset()));
        }
        next = cuts.get(index).getEnd();
      }
      if (next < range.getEnd()) {
        result.add(withBounds(range, next, range.getEnd()));
      }
    }
    return result;
  }

  /** Returns those of {@code ranges} that have no byte of {@code excluded}, in {@link #ORDER}. */
  public static List<PackRange> selectDisjointRanges(
      Collection<PackRange> ranges, Collection<PackRange> excluded) {
    List<PackRange> cuts = coalesceRanges(excluded);
    List<PackRange> result = new ArrayList<>();
    int first = 0;
    for (PackRange range : ranges.stream().sorted(ORDER).toList()) {
      while (first < cuts.size() && isBefore(cuts.get(first), range)) {
        first++;
      }
      if (first == cuts.size() || isBefore(range, cuts.get(first))) {
        result.add(range);
      }
    }
    return result;
  }

  /**
   * Returns {@code ranges}, in order, as batches of at most {@code maxBytes} bytes and {@code
   * maxCount} ranges. Only a range that is longer than {@code maxBytes} is split.
   */
  public static List<List<PackRange>> partitionRanges(
      Collection<PackRange> ranges, int maxBytes, int maxCount) {
    List<List<PackRange>> batches = new ArrayList<>();
    int freeBytes = 0;
    for (PackRange range : ranges) {
      for (int offset = range.offset(); offset < range.getEnd(); ) {
        int length = Math.min(maxBytes, range.getEnd() - offset);
        if (length > freeBytes || batches.getLast().size() == maxCount) {
          batches.add(new ArrayList<>());
          freeBytes = maxBytes;
        }
        batches.getLast().add(new PackRange(range.packId(), offset, length));
        freeBytes -= length;
        offset += length;
      }
    }
    return batches;
  }

  /** Returns the parts of {@code ranges} that fewer than {@code minCount} servers hold. */
  public static List<PackRange> findRareRanges(
      List<PackRange> ranges, List<List<PackRange>> heldRangesByServer, int minCount) {
    // Element i has the ranges of which at most i servers have a share.
    List<List<PackRange>> rare = new ArrayList<>(Collections.nCopies(minCount, ranges));
    for (List<PackRange> held : heldRangesByServer) {
      for (int count = rare.size() - 1; count >= 0; count--) {
        List<PackRange> promoted = count == 0 ? held : subtractRanges(held, rare.get(count - 1));
        rare.set(count, subtractRanges(rare.get(count), promoted));
      }
    }
    return rare.getLast();
  }

  public static long sumLengths(Collection<PackRange> ranges) {
    return ranges.stream().mapToLong(PackRange::length).sum();
  }

  /** Returns the range from {@code start} to {@code end}, exclusive, of the same pack. */
  public static PackRange withBounds(PackRange range, int start, int end) {
    return new PackRange(range.packId(), start, end - start);
  }

  private static boolean isBefore(PackRange left, PackRange right) {
    return left.packId().equals(right.packId())
        ? left.getEnd() <= right.offset()
        : ORDER.compare(left, right) < 0;
  }
}
