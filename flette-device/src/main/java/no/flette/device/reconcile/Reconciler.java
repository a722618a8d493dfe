package no.flette.device.reconcile;

import java.time.Duration;
import java.util.Objects;
import no.flette.device.filter.PathFilter;
import no.flette.device.work.BlockedPath;
import org.jspecify.annotations.Nullable;

/**
 * Decides the next step of one path. Pure. docs/device.md describes the states.
 *
 * <p>A path's base comes first, then its local change, and then the grid's versions.
 */
public final class Reconciler {
  private static final Duration MIN_WRITER_POLL_INTERVAL = Duration.ofMillis(2);
  private static final Duration MAX_WRITER_POLL_INTERVAL = Duration.ofSeconds(1);

  /** Read failures are reported, and no longer awaited, after this many attempts. */
  private static final int BLOCKED_FAILURE_COUNT = 4;

  private Reconciler() {}

  /** Returns null if the path has no local change. The {@link InstallRules} decide then. */
  public static @Nullable Step decideLocalStep(PathFacts facts) {
    if (facts.isSuspended()) {
      return new Step.Wait(WaitCondition.SUSPENSION);
    } else if (facts.match() != null) {
      return facts.match();
    }
    return switch (facts.change()) {
      case ChangeFacts.None _ -> hasRecordedChange(facts) ? new Step.Observe() : null;
      case ChangeFacts.Unread(boolean awaitsRenameSearch) ->
          awaitsRenameSearch
              ? new Step.Wait(WaitCondition.DETECTION_BARRIER, DeleteRules.SCAN_POLL_INTERVAL)
              : new Step.Observe();
      case ChangeFacts.Retry retry -> new Step.Wait(retry.condition(), retry.delay());
      case ChangeFacts.Open open -> decideOpen(facts.path(), open);
      case ChangeFacts.Unreadable unreadable -> decideUnreadable(facts.path(), unreadable);
      case ChangeFacts.Unstored unstored -> decideUnstored(unstored);
      case ChangeFacts.Present present -> SaveRules.decideStep(facts, present);
      case ChangeFacts.Absent absent -> DeleteRules.decideStep(facts, absent);
    };
  }

  private static boolean hasRecordedChange(PathFacts facts) {
    return facts.verdict() != PathFilter.Verdict.IGNORED
        && (facts.localState() instanceof LocalState.Unpublished
            || facts.localState() instanceof LocalState.Removed);
  }

  /** Polls, because Linux reports a close slightly before the file stops counting as open. */
  private static Step decideOpen(String path, ChangeFacts.Open open) {
    if (open.restoreDelay().isHold()) {
      return Objects.requireNonNull(open.restoreDelay().decideWait(path, MAX_WRITER_POLL_INTERVAL));
    }
    return new Step.Wait(
        WaitCondition.SETTLING,
        Duration.ofNanos(
            Math.clamp(
                open.age().toNanos(),
                MIN_WRITER_POLL_INTERVAL.toNanos(),
                MAX_WRITER_POLL_INTERVAL.toNanos())));
  }

  private static Step decideUnreadable(String path, ChangeFacts.Unreadable unreadable) {
    Step.Wait retry = new Step.Wait(WaitCondition.READ_RETRY, unreadable.retryDelay());
    return unreadable.failureCount() < BLOCKED_FAILURE_COUNT
        ? retry
        : retry.withBlockage(
            path,
            unreadable.error().reason(),
            unreadable.error().isReadError() ? BlockedPath.Kind.UNSAVED : BlockedPath.Kind.NOTICE);
  }

  private static Step decideUnstored(ChangeFacts.Unstored unstored) {
    if (!unstored.canWrite()) {
      return new Step.Wait(WaitCondition.WRITABLE_FOLDER);
    }
    // A file that keeps changing must not shorten its own backoff.
    return unstored.retryDelay().isPositive()
        ? new Step.Wait(WaitCondition.UPLOAD_RETRY, unstored.retryDelay())
        : new Step.Observe();
  }
}
