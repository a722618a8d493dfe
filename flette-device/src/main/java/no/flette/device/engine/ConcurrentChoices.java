package no.flette.device.engine;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileState;
import no.flette.core.Item;
import no.flette.core.KeptSave;
import no.flette.core.LogRecord;
import no.flette.core.MoveRules;
import no.flette.core.SegmentMerge;
import no.flette.core.Version;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.platform.Lane;

/**
 * Decides from a colleague's records whether a main file must be published again, where the merged
 * state does not show it. A record that keeps the same version ends a pending substitute or
 * republication.
 */
record ConcurrentChoices(EngineState state, PathTable table, FolderIndex index) {
  /** Call before {@code committed} is merged. */
  void observeSegment(CommittedSegment committed) {
    for (LogRecord record : committed.segment().records()) {
      KeptSave save = record.lineage().keptSave();
      Dot originalDot = record.lineage().originalDot();
      if (originalDot != null) {
        observeRepublication(record.getWrittenPath(), originalDot);
      } else if (save != null) {
        observeChoice(record, save, new SegmentMerge(committed, index.getKnowledge()));
      } else if (record.isDelete()) {
        observeDelete(record, committed);
        observeDeleteBeforeMove(record, committed);
      }
      if (originalDot == null && record.usesContext() && record.lineage().creationDot() != null) {
        endObsoleteChoices(record, committed);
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
    clearCopyChoices(entry, copy -> rejectedDots.containsAll(copy.base()));
    DotSet pendingDots = liveDots.intersect(main.base()).computeDifference(ownDots);
    if (main.replacesCopies() && !pendingDots.isEmpty() && rejectedDots.containsAll(pendingDots)) {
      table.setRow(entry.path(), main.markPublished());
    }
  }

  /**
   * Ends the choices that {@code record} leaves nothing to do. Once both the kept and the rejected
   * version are dead, an edit of the former would look like the opposite choice.
   */
  private void endObsoleteChoices(LogRecord record, CommittedSegment committed) {
    Entry entry = index.getEntry(record.getWrittenPath());
    LocalFile main = entry.getMain();
    if (main == null
        || main.isRemoved()
        || main.version() == null
        || (!main.replacesCopies() && entry.copyPaths().isEmpty())
        || table.isSwapping(entry.path())) {
      return;
    }
    Successor successor =
        new Successor(
            entry,
            main.version(),
            main.getOwnBase(),
            record,
            committed.author(),
            new SegmentMerge(committed, index.getKnowledge()));
    clearCopyChoices(entry, copy -> successor.endsChoice(copy.base()));
    if (main.replacesCopies()
        && successor.endsChoice(main.base().computeDifference(main.getOwnBase()))) {
      table.setRow(entry.path(), main.markPublished());
    }
  }

  /**
   * A rename that is no move leaves the same state at its source as the delete of the whole
   * conflict. A pending choice that rejects the renamed version becomes a plain resolution, which
   * is published even then.
   */
  private void observeDelete(LogRecord delete, CommittedSegment committed) {
    Entry entry = index.getEntry(delete.getWrittenPath());
    LocalFile main = entry.getMain();
    if (main == null || !main.replacesCopies() || table.isSwapping(entry.path())) {
      return;
    }
    SegmentMerge merge = new SegmentMerge(committed, index.getKnowledge());
    boolean isRenamed =
        entry.getLive().stream()
            .filter(version -> !main.snapshot().hasContentOf(version.item()))
            .anyMatch(version ->
                committed.segment().records().stream()
                    .anyMatch(record -> version.item().hasContentAndTimeOf(record.item())));
    if (isRenamed
        && entry.getLive().stream()
            .allMatch(version -> merge.isReplacedBy(version.dot(), delete))) {
      table.setRow(entry.path(), main.markUnpublished(main.base()));
    }
  }

  /**
   * Publishes the main file again if {@code delete} has not seen its rename, whose location this
   * device has replaced when it deleted another version. The merged state cannot show that.
   */
  private void observeDeleteBeforeMove(LogRecord delete, CommittedSegment committed) {
    for (FileState file : index.listHomeFiles(delete.path())) {
      Version location = file.findLocation();
      LocalFile main = location == null ? null : index.getEntry(file.getPath()).getMain();
      if (location == null
          || main == null
          || !main.isPublished()
          || main.isRemoved()
          || main.isDirectory()
          || table.isSwapping(file.getPath())
          || !location.author().equals(state.context().deviceName())
          || FileState.getMove(location).depth() != 0
          || !MoveRules.continuesUserMove(location, delete.getWrittenPath())
          || committed.segment().context().containsDot(location.dot())
          || !index.getKnowledge().containsAll(committed.segment().context())) {
        continue;
      }
      SegmentMerge merge = new SegmentMerge(committed, index.getKnowledge());
      List<Version> live = file.listContentVersions();
      if (!getDots(live).intersect(main.base()).isEmpty()
          && live.stream().allMatch(version -> merge.isReplacedBy(version.dot(), delete))) {
        state.republishFile(file.getPath(), Lane.INTERACTIVE, state.context().getGeneration());
      }
    }
  }

  /** Makes a change of the rejected conflict copies of {@code owner} choose no main file. */
  private void clearCopyChoices(Entry owner, Predicate<LocalFile> isRejected) {
    for (String path : owner.copyPaths()) {
      LocalFile copy = Objects.requireNonNull(index.getEntry(path).local());
      if (copy.isConflictCopy() && isRejected.test(copy) && !table.isSwapping(path)) {
        table.setRow(path, copy.withChosenBase(copy.base()));
      }
    }
  }

  private static DotSet getDots(List<Version> versions) {
    return DotSet.ofDots(versions.stream().map(Version::dot).toList());
  }

  /**
   * A {@code record} by {@code author} that is about to be merged into {@code entry}, whose main
   * file shows {@code kept} and has the base {@code keptDots}.
   */
  private record Successor(
      Entry entry,
      Version kept,
      DotSet keptDots,
      LogRecord record,
      String author,
      SegmentMerge merge) {
    /** Returns whether a choice against {@code rejectedDots} is unnecessary after the merge. */
    boolean endsChoice(DotSet rejectedDots) {
      if (isLive(rejectedDots)) {
        return replacesRejectedVersion(rejectedDots);
      }
      return replacesVersion(kept) && (isEditOfKeptVersion(rejectedDots) || isOvertakenChoice());
    }

    /** In this state the choice is a plain delete of the rejected version. */
    private boolean replacesRejectedVersion(DotSet rejectedDots) {
      List<Version> rejected =
          entry.getLive().stream()
              .filter(version -> rejectedDots.containsDot(version.dot()))
              .toList();
      return !entry.hasGap()
          && !isLive(keptDots)
          && !rejected.isEmpty()
          && rejected.size() < entry.getLive().size()
          && rejected.stream().allMatch(this::replacesVersion);
    }

    /**
     * A record does not name its base. It is not the rejected version if that survives it, if no
     * other version is live, or if the author's own version, and so its main file, is the kept one.
     */
    private boolean isEditOfKeptVersion(DotSet rejectedDots) {
      List<Version> others =
          entry.getLive().stream().filter(version -> !keptDots.containsDot(version.dot())).toList();
      return record.item() instanceof Item.File
          && record.lineage().keptSave() == null
          && others.stream().noneMatch(this::replacesVersion)
          && (record.survivors().containsAll(rejectedDots)
              || (!entry.hasGap()
                  && others.size() < entry.getLive().size()
                  && (others.isEmpty() || author.equals(kept.author()))));
    }

    /** Returns whether the record is a choice of the same save that arrives after its successor. */
    private boolean isOvertakenChoice() {
      KeptSave save = record.lineage().keptSave();
      return save != null
          && !record.isDelete()
          && (save.isChoice() || save.replacedDot() == null)
          && save.isSaveOf(kept)
          && !isLive(keptDots);
    }

    private boolean isLive(DotSet dots) {
      return entry.getLive().stream()
          .anyMatch(version -> dots.containsDot(version.dot()) || version.isSubstituteFor(dots));
    }

    private boolean replacesVersion(Version version) {
      return version.getFileId(entry.path()).homePath().equals(record.path())
          && merge.isReplacedBy(version.dot(), record);
    }
  }
}
