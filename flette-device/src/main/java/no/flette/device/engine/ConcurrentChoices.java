package no.flette.device.engine;

import java.util.List;
import java.util.Objects;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.KeptSave;
import no.flette.core.LogRecord;
import no.flette.core.SegmentMerge;
import no.flette.core.Version;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;

/**
 * Drops the pending substitute or republication of a main file when a colleague's record keeps the
 * same version. Once that record is replaced, the merged state no longer shows it.
 */
record ConcurrentChoices(PathTable table, FolderIndex index) {
  /** Call before {@code committed} is merged. */
  void observeSegment(CommittedSegment committed) {
    for (LogRecord record : committed.segment().records()) {
      KeptSave save = record.lineage().keptSave();
      Dot originalDot = record.lineage().originalDot();
      if (originalDot != null) {
        observeRepublication(record.getWrittenPath(), originalDot);
      } else if (save != null) {
        observeChoice(record, save, new SegmentMerge(committed, index.getKnowledge()));
      }
    }
  }

  private void observeRepublication(String path, Dot originalDot) {
    LocalFile main = index.getEntry(path).getMain();
    Version shown = main == null ? null : main.version();
    if (main != null
        && shown != null
        && main.isUnpublished()
        && !main.isRemoved()
        && main.base().equals(DotSet.of(originalDot))
        && main.snapshot().hasContentOf(shown.item())
        && !table.isSwapping(path)) {
      table.setRow(path, main.markPublished());
    }
  }

  private void observeChoice(LogRecord record, KeptSave save, SegmentMerge merge) {
    Entry entry = index.getEntry(record.getWrittenPath());
    LocalFile main = entry.getMain();
    if (main == null || table.isSwapping(entry.path())) {
      return;
    }
    List<Version> live = entry.getLive();
    DotSet liveDots = getDots(live);
    DotSet keptDots = getDots(live.stream().filter(save::isSaveOf).toList());
    DotSet ownDots = liveDots.intersect(main.getOwnBase());
    // If an edit has replaced the main file's version, the choice of that edit is the same one.
    if (keptDots.isEmpty() || !keptDots.containsAll(ownDots)) {
      return;
    }
    DotSet rejectedDots =
        getDots(
                live.stream()
                    .filter(
                        version -> version.getFileId(entry.path()).homePath().equals(record.path()))
                    .filter(version -> merge.isReplacedBy(version.dot(), record))
                    .toList())
            .computeDifference(keptDots);
    for (String path : entry.copyPaths()) {
      LocalFile copy = Objects.requireNonNull(index.getEntry(path).local());
      if (copy.isConflictCopy()
          && rejectedDots.containsAll(copy.base())
          && !table.isSwapping(path)) {
        table.setRow(path, copy.withChosenBase(copy.base()));
      }
    }
    DotSet pendingDots = liveDots.intersect(main.base()).computeDifference(ownDots);
    if (main.replacesCopies() && !pendingDots.isEmpty() && rejectedDots.containsAll(pendingDots)) {
      table.setRow(entry.path(), main.markPublished());
    }
  }

  private static DotSet getDots(List<Version> versions) {
    return DotSet.ofDots(versions.stream().map(Version::dot).toList());
  }
}
