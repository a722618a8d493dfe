package no.flette.grid.format;

import static no.flette.grid.format.FormatException.checkRange;

import java.util.ArrayList;
import java.util.List;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.grid.proto.SegmentProto;

/** Encodes a segment's context as a base vector plus the dots beyond it. */
public final class ContextCodec {
  /** A writer stores a new base vector rather than a larger context. */
  public static final int MAX_CONTEXT_BYTES = 2000;

  private ContextCodec() {}

  /** Returns a segment with only the context fields. {@code context} contains {@code base}. */
  public static SegmentProto encodeContext(DotSet context, BaseVector base) {
    SegmentProto.Builder proto =
        SegmentProto.newBuilder().addAllBaseVector(WireTypes.toChunkProtos(base.chunks()));
    List<DotSet.Interval> others = new ArrayList<>();
    int previousIndex = 0;
    for (DotSet.Interval interval : context.computeDifference(base.dots()).listIntervals()) {
      int index =
          base.dots().findIntervalIndex(new Dot(interval.replicaId(), interval.first() - 1));
      if (index < 0) {
        others.add(interval);
      } else {
        proto
            .addAdvancedIndexDeltas(index - previousIndex)
            .addAdvancedCounts(interval.last() - interval.first() + 1);
        previousIndex = index;
      }
    }
    return proto.setContext(WireTypes.toProto(DotSet.ofIntervals(others))).build();
  }

  /** Returns the dots of the context that are stored in the segment and not in {@code base}. */
  static DotSet decodeAdditions(SegmentProto proto, DotSet base) throws FormatException {
    int count = proto.getAdvancedIndexDeltasCount();
    checkRange("size of advanced_counts", proto.getAdvancedCountsCount(), count, count);
    checkRange("advanced interval count", count, 0, base.countIntervals());
    List<DotSet.Interval> advances = new ArrayList<>(count);
    long index = 0;
    for (int position = 0; position < count; position++) {
      index += Integer.toUnsignedLong(proto.getAdvancedIndexDeltas(position));
      checkRange("base vector index", index, 0, base.countIntervals() - 1L);
      DotSet.Interval interval = base.getInterval((int) index);
      long length = proto.getAdvancedCounts(position);
      checkRange("advanced count", length, 1, WireTypes.MAX_COUNTER - interval.last());
      advances.add(
          new DotSet.Interval(interval.replicaId(), interval.last() + 1, interval.last() + length));
    }
    return WireTypes.fromProto(proto.getContext()).computeUnion(DotSet.ofIntervals(advances));
  }
}
