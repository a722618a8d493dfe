package no.flette.device.reconcile;

import java.time.Duration;
import no.flette.device.filter.PathFilter;
import no.flette.device.work.Backoff;

/**
 * Decides the next step of one path. Pure. docs/device.md describes the states.
 *
 * <p>A path's base comes first, then its local changes in the order in which they were made, and
 * then the grid's versions.
 */
public final class Reconciler {
  private Reconciler() {}

  public static Step decideStep(PublishFacts local, InstallFacts remote) {
    if (local.isSuspended()) {
      return new Step.Wait(WaitCondition.SUSPENSION);
    }
    LocalState state = local.getLocalState();
    Step.Match match = state instanceof LocalState.Unmatched ? local.findMatch() : null;
    if (match != null) {
      return match;
    }
    return switch (local.getDiskState()) {
      case DiskState.Unchanged _ ->
          hasRecordedChange(state) && local.getVerdict() != PathFilter.Verdict.IGNORED
              ? new Step.Observe()
              : InstallRules.decideStep(remote);
      case DiskState.Suspected _ -> PublishRules.decideSuspected(local);
      case DiskState.Queued _ -> PublishRules.decideQueued(local);
      case DiskState.Stored _ -> PublishRules.decideStored(local);
      case DiskState.Absent _ when local.hasObstructingSave() ->
          PublishRules.decideWithdrawal(local);
      case DiskState.Absent _ -> DeleteRules.decideStep(local);
      case DiskState _ when !local.isFresh() -> new Step.Observe();
      case DiskState.Unsettled(Duration delay) -> new Step.Wait(WaitCondition.SETTLING, delay);
      case DiskState.OpenForWriting _ -> PublishRules.decideOpen(local);
      case DiskState.Unreadable unreadable -> PublishRules.decideUnreadable(local, unreadable);
      case DiskState.RootMissing _ ->
          new Step.Wait(WaitCondition.READ_RETRY, Backoff.getDelay(local.getFailureCount() - 1));
      case DiskState.Rejected _ ->
          new Step.Wait(WaitCondition.UPLOAD_RETRY, Backoff.getDelay(local.getFailureCount() - 1));
      case DiskState.Spooled spooled -> PublishRules.decideSpooled(local, spooled.file());
      case DiskState.Present present -> PublishRules.decidePresent(local, present);
    };
  }

  private static boolean hasRecordedChange(LocalState state) {
    return state instanceof LocalState.Unpublished || state instanceof LocalState.Removed;
  }
}
