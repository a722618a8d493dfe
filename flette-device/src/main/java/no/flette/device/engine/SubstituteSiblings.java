package no.flette.device.engine;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.KeptSave;
import no.flette.core.LogRecord;
import no.flette.core.Segment;
import no.flette.core.Version;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * For the latest substitutes of this run, the other versions that were live when each was sealed.
 */
final class SubstituteSiblings {
  private static final int MAX_SUBSTITUTE_COUNT = 16_384;

  private final SequencedMap<Dot, DotSet> siblingsBySubstitute = new LinkedHashMap<>();

  /** Call before this device's own {@code segment} is merged. */
  void addSegment(Segment segment, FolderIndex index) {
    List<LogRecord> records = segment.records();
    for (int position = 0; position < records.size(); position++) {
      LogRecord record = records.get(position);
      KeptSave kept = record.lineage().keptSave();
      Item item = record.item();
      if (item != null && kept != null && kept.replacedDot() != null) {
        siblingsBySubstitute.put(
            segment.getDot(position),
            DotSet.ofDots(
                index.getEntry(record.getWrittenPath()).getLive().stream()
                    .filter(live -> !Snapshot.getHash(live.item()).equals(Snapshot.getHash(item)))
                    .map(Version::dot)
                    .toList()));
        if (siblingsBySubstitute.size() > MAX_SUBSTITUTE_COUNT) {
          siblingsBySubstitute.pollFirstEntry();
        }
      }
    }
  }

  @Nullable DotSet findSiblings(Dot substituteDot) {
    return siblingsBySubstitute.get(substituteDot);
  }
}
