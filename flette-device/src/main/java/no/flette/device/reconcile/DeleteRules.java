package no.flette.device.reconcile;

import java.time.Duration;
import java.util.List;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.work.BlockedPath;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Reconciler}'s rules for a path that is absent from the disk. A delete is captured only
 * for a file that its user removed from the folder (I10). No rule depends on the servers.
 */
public final class DeleteRules {
  /** Applications save by renaming the old file away, so a delete must last this long. */
  public static final Duration SETTLE_DELAY = Duration.ofSeconds(1);

  static final Duration SCAN_POLL_INTERVAL = Duration.ofSeconds(5);
  static final Duration RENAME_POLL_INTERVAL = Duration.ofMillis(250);

  private static final Duration MAX_BURST_POLL_INTERVAL = Duration.ofSeconds(2);

  private DeleteRules() {}

  /** Returns whether the absence of {@code file} is a removal that its row lacks. */
  public static boolean needsRemovalMark(LocalFile file, PathFilter.Verdict verdict) {
    return !file.isRemoved()
        && file.presence() != LocalFile.Presence.OUT_OF_SCOPE
        && verdict == PathFilter.Verdict.SYNCED;
  }

  static Step decideStep(PathFacts facts, ChangeFacts.Absent absent) {
    LocalFile file = facts.localState().file();
    Duration settleDelay = SETTLE_DELAY.minus(absent.age());
    if (file == null) {
      return absent.isFresh() ? new Step.UpdateRow(null) : new Step.Observe();
    } else if (needsRemovalMark(file, facts.verdict())) {
      return new Step.MarkRemoved();
    } else if (absent.isHeldDocument() && absent.age().compareTo(HeuristicDelay.MAX_DELAY) < 0) {
      // A save follows the move, or conflicts with the unread version, only if the row remains.
      return new Step.Wait(WaitCondition.SETTLING, SETTLE_DELAY);
    } else if (settleDelay.isPositive()) {
      return new Step.Wait(WaitCondition.SETTLING, settleDelay);
    }
    boolean isDelete = isUserDelete(facts, file, absent);
    Step wait = isDelete ? decideDestination(facts.path(), absent) : null;
    wait = wait != null ? wait : decideChildren(facts.path(), absent.children(), absent.isFresh());
    if (wait != null) {
      return wait;
    } else if (absent.busyOwnerPath() != null) {
      // It polls, because a renamed owner's change ends at another path.
      return pollPath(WaitCondition.SETTLING, absent.busyOwnerPath());
    } else if (!absent.isFresh()) {
      // The read follows every wait, and verifies the root marker.
      return new Step.Observe();
    }
    return isDelete ? new Step.CaptureDelete() : new Step.UpdateRow(null);
  }

  /** Holds back the end of a directory until the changes of its children are captured. */
  static @Nullable Step decideChildren(
      String path, ChangeFacts.Children children, boolean isFresh) {
    return switch (children) {
      case NONE -> null;
      case UNOBSERVED -> isFresh ? new Step.ObserveChildren() : new Step.Observe();
      case BLOCKED ->
          new Step.Wait(WaitCondition.CHILD_CHANGES)
              .withBlockage(
                  path,
                  "the change waits for a blocked path in the directory",
                  BlockedPath.Kind.UNSAVED);
      case CHANGED -> new Step.Wait(WaitCondition.CHILD_CHANGES);
    };
  }

  static Step awaitBarrier(String path, Duration age, Duration timeout) {
    return new Step.Wait(WaitCondition.DETECTION_BARRIER, timeout)
        .reportIfOverdue(path, age, "the scan for renames");
  }

  static Step.Wait pollPath(WaitCondition condition, String path) {
    return new Step.Wait(condition, List.of(path), RENAME_POLL_INTERVAL, null);
  }

  /** Any other absent file is forgotten, and downloaded again if this device syncs its path. */
  private static boolean isUserDelete(PathFacts facts, LocalFile file, ChangeFacts.Absent absent) {
    return !file.view().isEmpty()
        && absent.mayDelete()
        && !absent.evidence().isRemovedByRestore()
        && facts.verdict() != PathFilter.Verdict.IGNORED
        && (file.isRemoved() || (absent.newName() != null && absent.newName().isPartner()));
  }

  /** Waits while the file may have been moved, within the folder or together with its root. */
  private static @Nullable Step decideDestination(String path, ChangeFacts.Absent absent) {
    ChangeFacts.NewName newName = absent.newName();
    if (newName == null) {
      return decideEvidence(path, absent);
    } else if (newName.isPartner() && !absent.isFresh()) {
      // The partner captures this delete too, and relies on this read.
      return new Step.Observe();
    }
    Step.Wait wait = new Step.Wait(WaitCondition.RENAME_PARTNER, List.of(newName.path()));
    return newName.isBlocked() ? reportTarget(path, wait, newName.path()) : wait;
  }

  private static @Nullable Step decideEvidence(String path, ChangeFacts.Absent absent) {
    ChangeFacts.Evidence evidence = absent.evidence();
    if (evidence.isHoldingNewFiles()) {
      return new Step.Wait(WaitCondition.HISTORY_SEARCH, SCAN_POLL_INTERVAL);
    }
    for (HeuristicDelay delay : evidence.delays()) {
      // It polls, because a new file can end the delay early.
      Step wait = delay.decideWait(path, MAX_BURST_POLL_INTERVAL);
      if (wait != null) {
        return wait;
      }
    }
    if (!evidence.hasPassedBarrier()) {
      return awaitBarrier(path, absent.age(), SCAN_POLL_INTERVAL);
    }
    return evidence.blockedTargetPath() == null
        ? null
        : reportTarget(
            path, new Step.Wait(WaitCondition.MOVE_TARGET), evidence.blockedTargetPath());
  }

  private static Step reportTarget(String path, Step.Wait wait, String targetPath) {
    return wait.withBlockage(
        path,
        "the delete waits, because the file may have been moved to the blocked path " + targetPath,
        BlockedPath.Kind.UNSAVED);
  }
}
