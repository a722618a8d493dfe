package no.flette.device.reconcile;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.LocalFile;
import no.flette.device.index.LocalFile.Presence;
import no.flette.device.work.BlockedPath;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Reconciler}'s rules for a path that is absent from the disk. A delete is published
 * only for a file that its user removed from the folder (I10).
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
        && file.presence() != Presence.OUT_OF_SCOPE
        && verdict == PathFilter.Verdict.SYNCED;
  }

  static Step decideStep(PublishFacts facts) {
    LocalFile file = facts.getLocalState().file();
    if (file != null && needsRemovalMark(file, facts.getVerdict())) {
      return new Step.MarkRemoved();
    } else if ((file == null || file.hasUnknownBase()) && facts.isSpooledPredecessorIgnored()) {
      // If the rule ended before the folder is writable, no scan would find a path to withhold.
      return new Step.WithdrawSpooled();
    } else if ((facts.isLockedMovedDocument() || facts.isUnreadDocument())
        && facts.getDiskStateAge().compareTo(HeuristicDelay.MAX_DELAY) < 0) {
      // The name may be vacant for a save, which follows the move, or conflicts with the
      // unread version, only if the row remains.
      return new Step.Wait(WaitCondition.SETTLING, SETTLE_DELAY);
    } else if (!facts.canWrite() && hasUnsettledDelete(facts, file)) {
      return decideSettlement(facts, file);
    } else if (facts.hasSpooledDelete()) {
      return PublishRules.decideQueued(facts);
    } else if (file == null) {
      return facts.isFresh() ? new Step.UpdateRow(null) : new Step.Observe();
    }
    // The row is the base of the spooled save.
    if (facts.hasSpooledPredecessor() && facts.isSpooledBaseKnown() && !isWithdrawnEdit(facts)) {
      return PublishRules.decideQueued(facts);
    }
    Duration settleDelay = SETTLE_DELAY.minus(facts.getDiskStateAge());
    if (settleDelay.isPositive()) {
      return new Step.Wait(WaitCondition.SETTLING, settleDelay);
    }
    boolean isDelete = isUserDelete(facts, file);
    Step prerequisite = isDelete ? decideDestination(facts) : null;
    prerequisite = prerequisite != null ? prerequisite : decideChildren(facts, file);
    if (prerequisite != null) {
      return prerequisite;
    }
    // The read follows every wait, and verifies the root marker.
    if (!facts.isFresh()) {
      return new Step.Observe();
    }
    if (isWithdrawnEdit(facts)) {
      return new Step.WithdrawSpooled();
    }
    if (hasUnsettledDelete(facts, file)
        && facts.findPartner() == null
        && facts.findSuccessor() == null
        && facts.hasRecreatedAncestor()) {
      return new Step.SettleDelete();
    }
    return isDelete ? decidePublication(facts, file) : new Step.UpdateRow(null);
  }

  private static boolean hasUnsettledDelete(PublishFacts facts, @Nullable LocalFile file) {
    return file == null
        ? facts.hasSpooledPredecessor()
        : file.isRemoved()
            && !file.isDeleteSettled()
            && file.copy() == null
            && isUserDelete(facts, file);
  }

  /**
   * A queued delete settles when a writable device would publish it, apart from its other paths.
   */
  private static Step decideSettlement(PublishFacts facts, @Nullable LocalFile file) {
    Duration settleDelay = SETTLE_DELAY.minus(facts.getDiskStateAge());
    if (settleDelay.isPositive()) {
      return new Step.Wait(WaitCondition.SETTLING, settleDelay);
    }
    Step evidence = file == null ? null : decideEvidence(facts);
    return evidence != null
        ? evidence
        : facts.isFresh() ? new Step.SettleDelete() : new Step.Observe();
  }

  /** Decides for a settled delete whose path has been used again. */
  static Step decideSpooledDelete(PublishFacts facts) {
    if (facts.isHoldingNewFiles()) {
      return new Step.Wait(WaitCondition.HISTORY_SEARCH, SCAN_POLL_INTERVAL);
    }
    return Objects.requireNonNullElseGet(
        decideSuccessor(facts, facts.findSuccessor()), Step.Upload::new);
  }

  /**
   * Holds back the end of a directory until its children's deletes are committed. Otherwise a file
   * that replaces it would conflict with those children.
   */
  static @Nullable Step decideChildren(PublishFacts facts, @Nullable LocalFile file) {
    if (file == null || !file.isDirectory()) {
      return null;
    }
    return switch (facts.getLocalChildren()) {
      case NONE -> null;
      case UNOBSERVED -> facts.isFresh() ? new Step.ObserveChildren() : new Step.Observe();
      case BLOCKED ->
          new Step.Wait(WaitCondition.CHILD_CHANGES)
              .withBlockage(
                  facts.getPath(),
                  "the change waits for a blocked path in the directory",
                  BlockedPath.Kind.UNSAVED);
      case CHANGED -> new Step.Wait(WaitCondition.CHILD_CHANGES);
    };
  }

  /**
   * Returns whether the spool has edits of a shared file that was removed without write access. No
   * delete would follow them, so they would replace the file everywhere.
   */
  public static boolean isWithdrawnEdit(PublishFacts facts) {
    if (!(facts.getDiskState() instanceof DiskState.Absent)
        || !facts.hasSpooledPredecessor()
        || facts.mayDelete()) {
      return false;
    }
    LocalFile file = facts.getLocalState().file();
    return file != null && !file.base().isEmpty() && file.presence() != Presence.UNSHARED;
  }

  /** Any other absent file is forgotten, and downloaded again if this device syncs its path. */
  private static boolean isUserDelete(PublishFacts facts, LocalFile file) {
    return !file.base().isEmpty()
        && !facts.isRemovedByRestore()
        && facts.getVerdict() != PathFilter.Verdict.IGNORED
        && (file.presence() == Presence.UNSHARED
            || (file.isDeleteSettled() && facts.precedesRetirement(file.removedMillis()))
            || (facts.mayDelete() && (file.isRemoved() || facts.findPartner() != null)));
  }

  /** Waits while the file may have been moved, within the folder or together with its root. */
  private static @Nullable Step decideDestination(PublishFacts facts) {
    PublishFacts.Partner partner = facts.findPartner();
    partner = partner != null ? partner : facts.findSuccessor();
    Step successor = decideSuccessor(facts, partner);
    if (partner != null || successor != null) {
      return successor;
    }
    return facts.isCatchingUp() ? new Step.Wait(WaitCondition.CATCH_UP) : decideEvidence(facts);
  }

  /** Waits for the new name of the file. */
  private static @Nullable Step decideSuccessor(
      PublishFacts facts, PublishFacts.@Nullable Partner partner) {
    if (partner != null) {
      Step.Wait wait = new Step.Wait(WaitCondition.RENAME_PARTNER, List.of(partner.path()));
      return partner.isStored()
          ? null
          : partner.isBlocked() ? reportTarget(facts, wait, partner.path()) : wait;
    }
    return facts.isSuccessorUnacknowledged()
        ? new Step.Wait(WaitCondition.UPLOAD_RETRY, RENAME_POLL_INTERVAL)
        : null;
  }

  /** Waits until the working copy shows that the absence is a delete. */
  private static @Nullable Step decideEvidence(PublishFacts facts) {
    if (!facts.isHoldingNewFiles()) {
      return decideAbsence(facts);
    }
    // The rebuild can take hours, in which a new file at the path must not become an edit.
    LocalFile file = facts.getLocalState().file();
    if (file == null || file.isDirectory() || !hasUnsettledDelete(facts, file)) {
      return new Step.Wait(WaitCondition.HISTORY_SEARCH, SCAN_POLL_INTERVAL);
    }
    Step absence = decideAbsence(facts);
    return absence != null
        ? absence
        : facts.isFresh() ? new Step.SettleDelete() : new Step.Observe();
  }

  private static @Nullable Step decideAbsence(PublishFacts facts) {
    for (HeuristicDelay delay : List.of(facts.getDeleteBurstDelay(), facts.getRestoreDelay())) {
      // It polls, because a new file can end the delay early.
      Step wait = delay.decideWait(facts.getPath(), MAX_BURST_POLL_INTERVAL);
      if (wait != null) {
        return wait;
      }
    }
    if (!facts.hasPassedBarrier()) {
      return new Step.Wait(WaitCondition.DETECTION_BARRIER, SCAN_POLL_INTERVAL);
    }
    return facts
        .findBlockedTarget()
        .map(target -> reportTarget(facts, new Step.Wait(WaitCondition.MOVE_TARGET), target))
        .orElse(null);
  }

  private static Step reportTarget(PublishFacts facts, Step.Wait wait, String targetPath) {
    return wait.withBlockage(
        facts.getPath(),
        "the delete waits, because the file may have been moved to the blocked path " + targetPath,
        BlockedPath.Kind.UNSAVED);
  }

  private static Step decidePublication(PublishFacts facts, LocalFile file) {
    // If two authors each deleted only the other's version, no version would remain.
    if (file.copy() != null && !file.copy().isIncoming() && facts.findPartner() == null) {
      PublishFacts.Owner owner = facts.getOwner();
      if (owner == PublishFacts.Owner.CHANGING) {
        // It polls, because a renamed owner's change ends at another path.
        return new Step.Wait(
            WaitCondition.SETTLING, List.of(file.copy().ownerPath()), RENAME_POLL_INTERVAL, null);
      } else if (owner == PublishFacts.Owner.OTHER_VERSION) {
        return new Step.Resolve();
      }
    }
    return facts.canWrite() && !facts.hasSpooledSave()
        ? new Step.Upload()
        : PublishRules.decideQueued(facts);
  }
}
