package no.flette.grid.format;

import java.util.ArrayList;
import java.util.Collection;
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

  /** Returns the fewest ranges that cover exactly the same bytes, in {@link #ORDER}. */
  public static List<PackRange> coalesce(Collection<PackRange> ranges) {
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
}
