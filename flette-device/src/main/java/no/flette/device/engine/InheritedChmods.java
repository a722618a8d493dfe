package no.flette.device.engine;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.SegmentMerge;
import no.flette.core.Version;
import no.flette.device.index.FolderIndex;

/**
 * The owner-only chmods whose successor's author had merged them. A seal passes the restriction on
 * unless a user has lifted it, so the permissions of such a successor are final. A chmod that is
 * missing here, as after a restart or a checkpoint, counts as concurrent and stays in effect.
 */
final class InheritedChmods {
  private static final int MAX_DOT_COUNT = 65_536;

  private final FolderIndex index;
  private final SequencedSet<Dot> dots = new LinkedHashSet<>();

  InheritedChmods(FolderIndex index) {
    this.index = index;
  }

  boolean containsDot(Dot dot) {
    return dots.contains(dot);
  }

  /** Call before {@code committed} is merged. */
  void observeSegment(CommittedSegment committed) {
    // A missing record may be a concurrent edit, which the segment only continues.
    if (!index.getKnowledge().containsAll(committed.segment().context())) {
      return;
    }
    SegmentMerge merge = new SegmentMerge(committed, index.getKnowledge());
    for (LogRecord record : committed.segment().records()) {
      List<Version> live =
          record.item() instanceof Item.Attribute
              ? List.of()
              : index.getEntry(record.getWrittenPath()).getLive();
      Version chmod = live.size() == 1 ? live.getFirst() : null;
      if (chmod != null
          && chmod.findRepeatedDot() != null
          && chmod.item() instanceof Item.File file
          && file.permissions().isOwnerOnly()
          && merge.isReplacedBy(chmod.dot(), record)
          && (record.item() instanceof Item.File
              || (record.isDelete() && hasNewName(committed, file)))) {
        dots.add(chmod.dot());
        if (dots.size() > MAX_DOT_COUNT) {
          dots.removeFirst();
        }
      }
    }
  }

  private static boolean hasNewName(CommittedSegment committed, Item.File file) {
    return committed.segment().records().stream()
        .anyMatch(record -> file.hasContentAndTimeOf(record.item()));
  }
}
