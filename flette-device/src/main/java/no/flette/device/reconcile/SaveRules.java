package no.flette.device.reconcile;

import java.time.Duration;
import java.util.List;
import no.flette.core.Permissions;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.work.BlockedPath;
import org.jspecify.annotations.Nullable;

/** The {@link Reconciler}'s rules for an entry that has just been read. */
final class SaveRules {
  /** A save that has waited this long for another path is copied, in case it is overwritten. */
  private static final Duration COPY_DELAY = Duration.ofMillis(500);

  private SaveRules() {}

  static Step decideStep(PathFacts facts, ChangeFacts.Present present) {
    LocalFile file = facts.localState().file();
    DiskState.Present content = present.content();
    Step children = DeleteRules.decideChildren(facts.path(), present.children(), true);
    if (file != null && children != null && !content.isDirectory()) {
      return DeleteRules.needsRemovalMark(file, facts.verdict())
          ? new Step.MarkRemoved()
          : copyBefore(children, facts, present);
    } else if (facts.verdict() == PathFilter.Verdict.IGNORED) {
      return new Step.UpdateRow(file == null ? null : getIgnoredRow(file, present));
    } else if (file != null && file.isPublished() && replacesFile(file, content)) {
      return indexDirectory(file, present);
    } else if (present.origin().awaitsScans()) {
      Duration timeout =
          present.age().compareTo(HeuristicDelay.MAX_DELAY) < 0
              ? COPY_DELAY
              : DeleteRules.SCAN_POLL_INTERVAL;
      return copyIfOld(
          DeleteRules.awaitBarrier(facts.path(), present.age(), timeout), facts, present);
    } else if (file != null && file.isPublished() && awaitsParent(present)) {
      return copyIfOld(new Step.Wait(WaitCondition.SETTLING, COPY_DELAY), facts, present);
    } else if (file != null && content.isUnchanged(file) && !isReplacedByEqual(file, present)) {
      return content.changesCopyRestriction(file)
          ? new Step.CaptureSave(content)
          : new Step.UpdateRow(
              file.withSnapshot(content.toSnapshot())
                  .withDiskName(present.diskName())
                  .markPresent());
    }
    Step indexing = decideIndexing(facts, present);
    return indexing != null ? indexing : decideCapture(facts, present);
  }

  /** The source is deleted, so a concurrent delete of {@code file} would remove the last copy. */
  private static boolean isReplacedByEqual(LocalFile file, ChangeFacts.Present present) {
    return present.origin().isOtherFile()
        && file.isPublished()
        && file.copy() == null
        && !file.snapshot().isSameFile(present.content().stat());
  }

  /** Decides for an entry that needs a row, or the result of the rebuild, before its capture. */
  private static @Nullable Step decideIndexing(PathFacts facts, ChangeFacts.Present present) {
    LocalFile file = facts.localState().file();
    DiskState.Present content = present.content();
    boolean isUnmatched = facts.localState() instanceof LocalState.Unmatched;
    if (isUnmatched && present.recovery().postdatesRebuild() && present.needsCopy()) {
      return new Step.CopyDelayedSave(content);
    } else if (file != null && isUnmatched && addsPermissionBits(file, content)) {
      // The old row lets the capture find this chmod after the match.
      return new Step.Wait(WaitCondition.HISTORY_SEARCH);
    } else if (present.recovery().phase() == RebuildPhase.HASHING
        && (file == null || file.view().isEmpty())) {
      return content.hash() == null ? new Step.Observe() : new Step.UpdateRow(createRow(present));
    } else if (file != null && isUnmatched) {
      // New bytes keep the old row, which may yet give their edit a base.
      return file.snapshot().hash().equals(content.hash())
          ? new Step.UpdateRow(createRow(present))
          : new Step.Wait(WaitCondition.HISTORY_SEARCH);
    } else if (content.isDirectory() && (file == null || replacesFile(file, content))) {
      return indexDirectory(file, present);
    }
    return null;
  }

  private static boolean replacesFile(LocalFile file, DiskState.Present content) {
    return content.isDirectory() && !file.isDirectory() && file.copy() == null;
  }

  /** Only an indexed directory is scanned, and it may contain the new name of a deleted file. */
  private static Step indexDirectory(@Nullable LocalFile file, ChangeFacts.Present present) {
    LocalFile directory = createRow(present);
    return new Step.UpdateRow(
        file == null
            ? directory
            : directory
                .withView(file.view(), file.version())
                .withRemoval(new LocalFile.Removal(0, file.removal().laterHashes())));
  }

  /** A removed bit does not count, because a restore creates its entries as owner-only. */
  private static boolean addsPermissionBits(LocalFile file, DiskState.Present content) {
    Permissions before = file.snapshot().stat().permissions();
    Permissions after = content.stat().permissions();
    return file.snapshot().stat().type() == content.stat().type()
        && (file.isDirectory() || file.snapshot().hash().equals(content.hash()))
        && !before.isPartial()
        && !after.isPartial()
        && before.bits() != after.bits()
        && (before.bits() & ~after.bits()) == 0;
  }

  private static Step decideCapture(PathFacts facts, ChangeFacts.Present present) {
    LocalFile file = facts.localState().file();
    boolean isNewPath = file == null || file.hasUnknownBase();
    if (present.ignoreFileProblem() != null
        && (isNewPath || present.origin().mayHaveNewParent())
        && !facts.path().equals(PathFilter.IGNORE_FILE_PATH)) {
      // The invalid rule may be meant to cover the new path.
      Step wait =
          new Step.Wait(WaitCondition.IGNORE_RULES)
              .withBlockage(facts.path(), present.ignoreFileProblem(), BlockedPath.Kind.UNSAVED);
      return copyBefore(wait, facts, present);
    }
    ChangeFacts.Recovery recovery = present.recovery();
    Step delay = recovery.restoreDelay().decideWait(facts.path(), HeuristicDelay.MAX_DELAY);
    if (delay != null) {
      return copyBefore(delay, facts, present);
    } else if (recovery.restoredFile() != null) {
      return new Step.UpdateRow(recovery.restoredFile());
    }
    ChangeFacts.Origin origin = present.origin();
    // Other devices would have a version under neither name (P1), or a false conflict (P2).
    if (origin.precedingPath() != null) {
      Step wait =
          DeleteRules.pollPath(WaitCondition.NEW_NAME, origin.precedingPath())
              .reportIfOverdue(facts.path(), present.age(), "that of " + origin.precedingPath());
      return copyIfOld(wait, facts, present);
    } else if (awaitsParent(present)) {
      return copyIfOld(new Step.Wait(WaitCondition.SETTLING, COPY_DELAY), facts, present);
    } else if (origin.movingOwnerPath() != null && !present.hasNewBytes()) {
      return DeleteRules.pollPath(WaitCondition.NEW_NAME, origin.movingOwnerPath());
    } else if (origin.unsettledSourcePath() != null) {
      return new Step.Wait(WaitCondition.RENAME_PARTNER, List.of(origin.unsettledSourcePath()));
    }
    return present.hasNewBytes() ? new Step.Upload() : new Step.CaptureSave(present.content());
  }

  private static boolean awaitsParent(ChangeFacts.Present present) {
    return present.origin().mayHaveNewParent()
        && present.age().compareTo(DeleteRules.SETTLE_DELAY) < 0;
  }

  private static Step copyIfOld(Step wait, PathFacts facts, ChangeFacts.Present present) {
    return present.age().compareTo(COPY_DELAY) < 0 ? wait : copyBefore(wait, facts, present);
  }

  /** Returns {@code wait} once a later save can no longer destroy the bytes of this one. */
  private static Step copyBefore(Step wait, PathFacts facts, ChangeFacts.Present present) {
    LocalFile file = facts.localState().file();
    // A delayed copy belongs to the row, which a postponed rename will move.
    boolean awaitsRename =
        present.ignoreFileProblem() != null
            && present.origin().mayHaveNewParent()
            && file != null
            && !file.hasUnknownBase();
    return present.needsCopy()
            && !awaitsRename
            && present.hasNewBytes()
            && facts.verdict() != PathFilter.Verdict.IGNORED
        ? new Step.CopyDelayedSave(present.content())
        : wait;
  }

  private static LocalFile createRow(ChangeFacts.Present present) {
    return LocalFile.ofUnpublished(present.content().toSnapshot(), present.diskName());
  }

  /** What was never captured is forgotten. The rows of children need one for their directory. */
  private static @Nullable LocalFile getIgnoredRow(LocalFile file, ChangeFacts.Present present) {
    if (!file.hasUnknownBase()) {
      return file.markPresent();
    }
    return present.children() == ChangeFacts.Children.NONE ? null : file.withoutVersion();
  }
}
