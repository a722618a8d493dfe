package no.flette.device.reconcile;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.LocalFile;
import no.flette.device.index.SpooledFile;
import no.flette.device.work.Backoff;
import no.flette.device.work.BlockedPath;
import org.jspecify.annotations.Nullable;

/** The {@link Reconciler}'s rules for a path that may have new content. */
final class PublishRules {
  private static final Duration MIN_WRITER_POLL_INTERVAL = Duration.ofMillis(2);
  private static final Duration MAX_WRITER_POLL_INTERVAL = Duration.ofSeconds(1);

  /** Read failures are reported, and no longer awaited, after this many attempts. */
  private static final int BLOCKED_FAILURE_COUNT = 4;

  private PublishRules() {}

  static Step decideSuspected(PublishFacts facts) {
    if (facts.mayBeRenamed()
        && facts.getLocalState() instanceof LocalState.Absent
        && facts.findPartner() == null
        && facts.isSearchingRenames()
        && !facts.hasPassedBarrier()) {
      return new Step.Wait(WaitCondition.DETECTION_BARRIER, DeleteRules.SCAN_POLL_INTERVAL);
    }
    return new Step.Observe();
  }

  static Step decideQueued(PublishFacts facts) {
    if (!facts.canWrite()) {
      return new Step.Wait(WaitCondition.WRITABLE_FOLDER);
    }
    // A file that keeps changing must not shorten its own backoff.
    Optional<Duration> retryDelay = facts.findRetryDelay().filter(Duration::isPositive);
    if (retryDelay.isPresent()) {
      return new Step.Wait(WaitCondition.UPLOAD_RETRY, retryDelay.get());
    }
    return facts.hasSpooledSave() && !facts.isSpooledBaseKnown()
        ? new Step.Wait(WaitCondition.HISTORY_SEARCH)
        : new Step.Observe();
  }

  static Step decideSpooled(PublishFacts facts, SpooledFile spooled) {
    LocalFile file =
        spooled.removal() != null ? spooled.getRemovedFile() : facts.getLocalState().file();
    if (spooled.displacedBase() != null) {
      return new Step.Upload();
    } else if (spooled.isDelete()) {
      return DeleteRules.decideSpooledDelete(facts);
    }
    if (spooled.isPredecessor() && facts.mayBeObsolete(spooled)) {
      return new Step.DiscardSpooled(spooled);
    }
    Step children = spooled.isPredecessor() ? DeleteRules.decideChildren(facts, file) : null;
    if (children != null) {
      return children;
    } else if (file != null && !file.hasUnknownBase()) {
      return new Step.Upload();
    }
    return facts.getVerdict() == PathFilter.Verdict.IGNORED
        ? new Step.DiscardSpooled(spooled)
        : Objects.requireNonNullElseGet(decideIgnoreRules(facts), Step.Upload::new);
  }

  /**
   * The saves of a removed file must not hold back its delete, which frees space on a full grid.
   */
  static Step decideWithdrawal(PublishFacts facts) {
    Duration settleDelay = DeleteRules.SETTLE_DELAY.minus(facts.getDiskStateAge());
    if (settleDelay.isPositive()) {
      return new Step.Wait(WaitCondition.SETTLING, settleDelay);
    }
    return facts.isFresh() ? new Step.WithdrawSpooled() : new Step.Observe();
  }

  static Step decideStored(PublishFacts facts) {
    // The delete of a directory precedes its children's, and that of a file the directory that
    // replaces it.
    Optional<String> ancestor = facts.findDeletedAncestor();
    if (ancestor.isPresent()) {
      return new Step.Wait(WaitCondition.RENAME_PARTNER, List.of(ancestor.get()));
    }
    // The rules may have changed during the upload.
    if (facts.isDraftIgnored()) {
      return new Step.Observe();
    }
    LocalFile file = facts.getLocalState().file();
    Step rules = file == null || file.hasUnknownBase() ? decideIgnoreRules(facts) : null;
    if (rules != null) {
      return rules;
    }
    // Other devices would flag a new file against the one that has moved away (P2), and would take
    // their delete of an edit at the new path for one that is concurrent with the move.
    if (facts.hasUnpublishedMove()) {
      return new Step.Wait(WaitCondition.SETTLING, DeleteRules.RENAME_POLL_INTERVAL);
    }
    // Other devices would have a version under neither name (P1), or a false conflict (P2).
    Optional<String> target = facts.findPrecedingPath();
    if (target.isPresent() && facts.getDiskStateAge().compareTo(HeuristicDelay.MAX_DELAY) < 0) {
      return new Step.Wait(
          WaitCondition.NEW_NAME, List.of(target.get()), DeleteRules.RENAME_POLL_INTERVAL, null);
    }
    // The commits of two lanes can arrive in either order.
    if (file != null
        && (file.isDirectory() || file.replacesCopies())
        && facts.isSuccessorUnacknowledged()) {
      return new Step.Wait(WaitCondition.UPLOAD_RETRY, DeleteRules.RENAME_POLL_INTERVAL);
    }
    // The log may have a republication of the base, or show that the file needs no substitute.
    // A spooled delete is of an earlier file, and the present one's move waits for it.
    if (file != null
        && ((file.replacesCopies() && !facts.hasSpooledDelete())
            ? facts.isCatchingUp()
            : !file.base().isEmpty() && facts.precedesCatchUp())) {
      return new Step.Wait(WaitCondition.CATCH_UP);
    }
    PublishFacts.Partner partner = facts.findPartner();
    return partner == null || partner.isStored()
        ? new Step.Seal()
        : new Step.Wait(WaitCondition.RENAME_PARTNER, List.of(partner.path()));
  }

  /** Polls, because Linux reports a close slightly before the file stops counting as open. */
  static Step decideOpen(PublishFacts facts) {
    HeuristicDelay delay = facts.getOpenFileDelay();
    if (delay.isHold()) {
      return Objects.requireNonNull(delay.decideWait(facts.getPath(), MAX_WRITER_POLL_INTERVAL));
    }
    return new Step.Wait(
        WaitCondition.SETTLING,
        Duration.ofNanos(
            Math.clamp(
                facts.getChangeAge().toNanos(),
                MIN_WRITER_POLL_INTERVAL.toNanos(),
                MAX_WRITER_POLL_INTERVAL.toNanos())));
  }

  static Step decideUnreadable(PublishFacts facts, DiskState.Unreadable unreadable) {
    Step.Wait retry =
        new Step.Wait(WaitCondition.READ_RETRY, Backoff.getDelay(facts.getFailureCount() - 1));
    return facts.getReadFailureCount() < BLOCKED_FAILURE_COUNT
        ? retry
        : retry.withBlockage(
            facts.getPath(),
            unreadable.reason(),
            unreadable.isReadError() ? BlockedPath.Kind.UNSAVED : BlockedPath.Kind.NOTICE);
  }

  static Step decidePresent(PublishFacts facts, DiskState.Present present) {
    LocalFile file = facts.getLocalState().file();
    if (file != null
        && file.isDirectory()
        && !present.isDirectory()
        && DeleteRules.needsRemovalMark(file, facts.getVerdict())
        && facts.getLocalChildren() != PublishFacts.LocalChildren.NONE) {
      // The deletes of the children are part of the directory's.
      return new Step.MarkRemoved();
    }
    Step children = present.isDirectory() ? null : DeleteRules.decideChildren(facts, file);
    if (children != null) {
      // The children may wait for the path's spooled delete, which the next read selects.
      return spoolBefore(
          facts.hasSpooledDelete() && facts.canWrite()
              ? new Step.Wait(
                  // An unverified delete waits for the rebuild, which waits for settling paths.
                  facts.isSpooledBaseKnown()
                      ? WaitCondition.SETTLING
                      : WaitCondition.HISTORY_SEARCH,
                  DeleteRules.RENAME_POLL_INTERVAL)
              : children,
          facts,
          present);
    }
    if (facts.getVerdict() == PathFilter.Verdict.IGNORED) {
      return new Step.UpdateRow(file == null ? null : getIgnoredRow(facts, file));
    }
    if (file != null
        && file.isPublished()
        && file.copy() == null
        && facts.isRenamed(present)
        && !file.snapshot().isSameFile(present.stat())
        && (present.hash() == null || present.hash().equals(file.snapshot().hash()))) {
      // The source is deleted, so a concurrent delete of this version would remove the last copy.
      return new Step.Republish();
    }
    if (file != null && present.isUnchanged(file)) {
      return new Step.UpdateRow(
          file.withSnapshot(present.toSnapshot()).withDiskName(facts.getDiskName()).markPresent());
    }
    if (facts.getLocalState() instanceof LocalState.Unmatched
        && facts.postdatesRebuild(present.stat())
        && facts.needsSpoolCopy(present)) {
      return new Step.Spool(present);
    }
    if (facts.getRebuildPhase() == RebuildPhase.HASHING
        && (file == null || (file.base().isEmpty() && !facts.hasSpooledPredecessor()))) {
      return present.hash() == null
          ? new Step.Observe()
          : new Step.UpdateRow(LocalFile.ofUnpublished(present.toSnapshot(), facts.getDiskName()));
    }
    if (facts.getLocalState() instanceof LocalState.Unmatched(LocalFile unmatched)) {
      // New bytes keep the old row, which may yet give their edit a base.
      return unmatched.snapshot().hash().equals(present.hash())
          ? new Step.UpdateRow(LocalFile.ofUnpublished(present.toSnapshot(), facts.getDiskName()))
          : new Step.Wait(WaitCondition.HISTORY_SEARCH);
    }
    if (present.isDirectory()
        && !facts.hasSpooledPredecessor()
        && (file == null || (!file.isDirectory() && file.copy() == null))) {
      // Only an indexed directory is scanned, and it may contain the new name of a deleted file.
      LocalFile directory = LocalFile.ofUnpublished(present.toSnapshot(), facts.getDiskName());
      return new Step.UpdateRow(
          file == null
              ? directory
              : file.withSnapshot(directory.snapshot())
                  .withDiskName(directory.diskName())
                  .markPresent()
                  .markUnpublished(file.base()));
    }
    Step rules = file == null || file.hasUnknownBase() ? decideIgnoreRules(facts) : null;
    if (rules != null) {
      return spoolBefore(rules, facts, present);
    }
    Step delay = facts.getRestoreDelay().decideWait(facts.getPath(), HeuristicDelay.MAX_DELAY);
    if (delay != null) {
      return copyDelayedBefore(delay, facts, present);
    }
    LocalFile restored = facts.findRestoredFile(present);
    if (restored != null) {
      return new Step.UpdateRow(restored);
    }
    if (facts.hasObstructingSave()) {
      return new Step.WithdrawSpooled();
    }
    if (isDelayed(facts) && facts.needsSpoolCopy(present)) {
      return new Step.Spool(present);
    }
    // The old name's delete has the time of the rename, so the new name must begin then.
    if (facts.isRenamed(present) && facts.needsDelayedCopy(present)) {
      return new Step.CopyDelayedSave(present);
    }
    Step queued = decideQueued(facts);
    return queued instanceof Step.Wait || facts.hasSpooledSave() ? queued : new Step.Upload();
  }

  /** Returns whether a save cannot be acknowledged now, even if its path waits for nothing else. */
  private static boolean isDelayed(PublishFacts facts) {
    return !facts.canWrite() || facts.hasSpooledSave() || facts.findRetryDelay().isPresent();
  }

  /**
   * Returns {@code next}, unless it is a wait during which a later save could overwrite this one.
   */
  private static Step spoolBefore(Step next, PublishFacts facts, DiskState.Present present) {
    if (!(next instanceof Step.Wait || isDelayed(facts))
        || facts.getVerdict() == PathFilter.Verdict.IGNORED
        || !facts.needsSpoolCopy(present)) {
      return next;
    } else if (facts.getRestoreDelay().isActive()) {
      return copyDelayedBefore(next, facts, present);
    }
    return facts.findRestoredFile(present) == null ? new Step.Spool(present) : next;
  }

  /** The same for a save that may be a restored file, which must not be queued yet. */
  private static Step copyDelayedBefore(Step next, PublishFacts facts, DiskState.Present present) {
    // A restore tool may create each file empty before it writes it.
    return present.stat().size() > 0 && facts.needsDelayedCopy(present)
        ? new Step.CopyDelayedSave(present)
        : next;
  }

  /** A new path waits for rules that may be meant to cover it. */
  private static @Nullable Step decideIgnoreRules(PublishFacts facts) {
    if (facts.getPath().equals(PathFilter.IGNORE_FILE_PATH)) {
      return null;
    }
    Optional<String> problem = facts.findIgnoreFileProblem();
    if (problem.isPresent()) {
      return new Step.Wait(WaitCondition.IGNORE_RULES)
          .withBlockage(facts.getPath(), problem.get(), BlockedPath.Kind.UNSAVED);
    }
    if (facts.isAwaitingIgnoreRules()) {
      return new Step.Wait(WaitCondition.IGNORE_RULES);
    }
    return facts.isMergingReachableLogs() ? new Step.Wait(WaitCondition.CATCH_UP) : null;
  }

  /** What was never published is forgotten. The rows of children need one for their directory. */
  private static @Nullable LocalFile getIgnoredRow(PublishFacts facts, LocalFile file) {
    if (!file.hasUnknownBase()) {
      return file.markPresent();
    }
    return file.isDirectory() && facts.getLocalChildren() != PublishFacts.LocalChildren.NONE
        ? file.withoutVersion()
        : null;
  }
}
