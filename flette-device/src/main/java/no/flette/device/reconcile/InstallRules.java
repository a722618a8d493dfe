package no.flette.device.reconcile;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import no.flette.core.PathKeys;
import no.flette.device.work.Backoff;
import no.flette.device.work.BlockedPath;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/** The {@link Reconciler}'s rules for a path that has no local change. */
public final class InstallRules {
  /** A local change usually ends sooner than this, so no copy needs to appear beside it. */
  private static final Duration OWNER_CHANGE_TIMEOUT = Duration.ofSeconds(3);

  /** A tool that fills a directory outside the selection must not see it vanish at once. */
  private static final Duration EVICTION_DELAY = Duration.ofSeconds(3);

  /** How long a new entry waits for the download of rules that may ignore it. */
  private static final Duration IGNORE_RULES_TIMEOUT = Duration.ofSeconds(3);

  /** For how long after a merged rename a new entry of the old directory still follows it. */
  private static final Duration DETACH_DELAY = Duration.ofSeconds(1);

  /** A wait for a local change is reported after this long. It has no timeout. */
  private static final Duration CAPTURE_REPORT_DELAY = Duration.ofSeconds(30);

  private static final Duration MIN_CAPTURE_POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration MAX_CAPTURE_POLL_INTERVAL = Duration.ofSeconds(2);

  private static final Duration RELEASE_POLL_INTERVAL = Duration.ofMillis(500);

  private static final Duration NEW_NAME_POLL_INTERVAL = Duration.ofMillis(100);

  /** A failing path is reported after this many attempts. */
  private static final int BLOCKED_FAILURE_COUNT = 6;

  private static final Duration BACKUP_POLL_INTERVAL = Duration.ofSeconds(5);

  private static final String BACKUP_REASON =
      "the file is outside the selection, and stays as long as the document with its name";

  /** Nothing shows when the editor of a lockless type closes its document. */
  private static final Duration LOCKLESS_EVICTION_DELAY = Duration.ofHours(8);

  private static final String LOCKLESS_REASON =
      "the file is outside the selection, and stays for %d hours after its last save, because it may still be open"
          .formatted(LOCKLESS_EVICTION_DELAY.toHours());

  private static final String DEPARTED_REASON =
      "another file has this name now; this one stays until its rename or delete arrives";

  private static final Duration SPOOL_POLL_INTERVAL = Duration.ofSeconds(1);

  private InstallRules() {}

  /** Returns null if the operation can proceed. {@link #decideOperationStep} decides then. */
  public static @Nullable Step decidePlanStep(InstallFacts facts) {
    if (facts.localState() instanceof LocalState.Unmatched) {
      return facts.isRequired() ? new Step.Wait(WaitCondition.HISTORY_SEARCH) : new Step.Done();
    }
    if (facts.isProjecting()) {
      return new Step.Wait(WaitCondition.PROJECTION);
    }
    InstallFacts.Failure failure = facts.failure();
    if (failure != null && isLeftoverDirectory(facts, failure.outcome())) {
      return new Step.DetachDirectory();
    }
    Operation operation = facts.operation();
    if (failure != null
        && failure.outcome().isHoldOf(facts.plan())
        && (operation == null || !operation.isRebase())) {
      return failure.isFresh() ? decideRetry(facts, failure) : new Step.ProbeHold();
    }
    if (operation == null && facts.localState() instanceof LocalState.Withheld) {
      return new Step.Wait(WaitCondition.USER_DECISION)
          .withBlockage(facts.path(), BlockedPath.WITHHELD_REASON, BlockedPath.Kind.WITHHELD);
    }
    if (facts.hasDepartedFile()
        && (operation == null ? !facts.plan().isComplete() : operation.target() == null)) {
      Duration timeout = OWNER_CHANGE_TIMEOUT.minus(facts.age());
      return timeout.isPositive()
          ? new Step.Wait(WaitCondition.NEW_NAME, timeout)
          : new Step.Wait(WaitCondition.MISSING_RENAME)
              .withBlockage(facts.path(), DEPARTED_REASON, BlockedPath.Kind.NOTICE);
    }
    if (operation == null) {
      return facts.plan().isComplete() ? new Step.Done() : new Step.Wait(WaitCondition.COPIES);
    }
    if (failure != null && !failure.outcome().isHold() && failure.isFresh()) {
      return decideRetry(facts, failure);
    }
    return null;
  }

  public static Step decideOperationStep(InstallFacts facts, OperationFacts details) {
    Operation operation = Objects.requireNonNull(facts.operation());
    InstallFacts.Move move = details.move();
    Step prerequisite =
        switch (move) {
          case InstallFacts.Move.AwaitingNewName(List<String> targetPaths) ->
              new Step.Wait(WaitCondition.NEW_NAME, targetPaths, NEW_NAME_POLL_INTERVAL, null);
          case InstallFacts.Move.AwaitingSeal _ ->
              new Step.Wait(WaitCondition.ACKNOWLEDGEMENT, RELEASE_POLL_INTERVAL);
          case InstallFacts.Move.RemovedAtSource(String sourcePath) -> awaitPath(sourcePath);
          case InstallFacts.Move.Outgoing(String targetPath) -> awaitPath(targetPath);
          default -> decideDelay(facts, details);
        };
    if (prerequisite == null && details.creation() != null) {
      prerequisite = decideCreation(facts, operation, details.creation());
    } else if (prerequisite == null && details.children() != null) {
      prerequisite = decideChildren(details.children());
    }
    if (prerequisite == null && move instanceof InstallFacts.Move.Incoming incoming) {
      prerequisite = decideMove(facts, incoming);
    }
    return prerequisite != null ? prerequisite : decideExecution(details, operation);
  }

  /** Returns the wait that replaces any step that would change a row before {@code change}. */
  public static Step decideCaptureWait(InstallFacts facts, InstallFacts.Uncaptured change) {
    return switch (change) {
      case InstallFacts.Uncaptured.Unlisted _ ->
          awaitCapture(facts, List.of(), "the scan for local changes", /* isStalled= */ false);
      case InstallFacts.Uncaptured.Removal(String path, boolean isStalled) ->
          awaitCapture(facts, List.of(path), "the local change of " + path, isStalled);
      case InstallFacts.Uncaptured.NewEntry(String path, boolean isStalled) ->
          awaitCapture(facts, List.of(), "the local change of " + path, isStalled);
    };
  }

  private static Step awaitCapture(
      InstallFacts facts, List<String> paths, String cause, boolean isStalled) {
    Duration timeout =
        Duration.ofNanos(
            Math.clamp(
                facts.age().toNanos() / 2,
                MIN_CAPTURE_POLL_INTERVAL.toNanos(),
                MAX_CAPTURE_POLL_INTERVAL.toNanos()));
    Step.Wait wait =
        new Step.Wait(
            isStalled ? WaitCondition.STALLED_CAPTURE : WaitCondition.CAPTURE,
            paths,
            timeout,
            null);
    return isStalled || facts.age().compareTo(CAPTURE_REPORT_DELAY) >= 0
        ? wait.withBlockage(facts.path(), "the install waits for " + cause, BlockedPath.Kind.NOTICE)
        : wait;
  }

  /** Returns whether only open, ignored or later files keep a renamed directory at its old path. */
  private static boolean isLeftoverDirectory(InstallFacts facts, Outcome failure) {
    return failure.kind() == Outcome.Kind.NOT_EMPTY
        && facts.age().compareTo(DETACH_DELAY) >= 0
        && facts.isLeftoverDirectory();
  }

  /**
   * A source that is still being saved is copied, so that the new path does not depend on it (P5).
   */
  private static @Nullable Step decideMove(InstallFacts facts, InstallFacts.Move.Incoming move) {
    if (!move.isSourceBusy()) {
      return new Step.Move(move.sourcePath());
    }
    Duration timeout = OWNER_CHANGE_TIMEOUT.minus(facts.age());
    return timeout.isPositive()
        ? new Step.Wait(WaitCondition.OWNER_CHANGE, List.of(move.sourcePath()), timeout, null)
        : null;
  }

  private static Step decideRetry(InstallFacts facts, InstallFacts.Failure lastFailure) {
    Outcome failure = lastFailure.outcome();
    String path = facts.path();
    Duration delay = Backoff.getDelay(lastFailure.count() - 1);
    Step.Wait retry =
        new Step.Wait(
            failure.kind() == Outcome.Kind.UNAVAILABLE
                ? WaitCondition.DOWNLOAD_RETRY
                : WaitCondition.INSTALL_RETRY,
            delay);
    return switch (failure.kind()) {
      case OPEN ->
          new Step.Wait(WaitCondition.CLOSED_FILE, delay)
              .withBlockage(path, failure.describeFailure(), BlockedPath.Kind.NOTICE);
      case RELEASED -> new Step.Wait(WaitCondition.INSTALL_RETRY, RELEASE_POLL_INTERVAL);
      case NOT_EMPTY -> new Step.Wait(WaitCondition.EMPTY_DIRECTORY, delay);
      case ILLEGAL_NAME ->
          retry.withBlockage(path, failure.describeFailure(), BlockedPath.Kind.NOTICE);
      case APPLIED, OBSOLETE, UNKNOWN -> retry;
      case CHANGED, UNAVAILABLE, NO_SPACE, FAILED, STAGED_FILE_MISSING ->
          lastFailure.count() < BLOCKED_FAILURE_COUNT
              ? retry
              : retry.withBlockage(
                  path,
                  failure.describeFailure(),
                  failure.kind() == Outcome.Kind.NO_SPACE
                      ? BlockedPath.Kind.NO_SPACE
                      : BlockedPath.Kind.NOTICE);
    };
  }

  private static @Nullable Step decideDelay(InstallFacts facts, OperationFacts details) {
    String ownerPath = details.changingOwnerPath();
    if (ownerPath != null && facts.age().compareTo(OWNER_CHANGE_TIMEOUT) < 0) {
      return new Step.Wait(
          WaitCondition.OWNER_CHANGE,
          List.of(ownerPath),
          OWNER_CHANGE_TIMEOUT.minus(facts.age()),
          null);
    }
    OperationFacts.Eviction eviction = details.eviction();
    if (eviction == null) {
      return null;
    }
    if (facts.localState() instanceof LocalState.Committed) {
      return new Step.Wait(WaitCondition.ACKNOWLEDGEMENT);
    }
    // Without the row, the application's next save would conflict with its previous one (P2).
    if (eviction.isBackupOfOpenDocument()) {
      return new Step.Wait(WaitCondition.CLOSED_FILE, BACKUP_POLL_INTERVAL)
          .withBlockage(facts.path(), BACKUP_REASON, BlockedPath.Kind.NOTICE);
    }
    boolean isLockless = eviction.isOwnLocklessSave();
    return Optional.ofNullable(eviction.timeSinceChange())
        .map((isLockless ? LOCKLESS_EVICTION_DELAY : EVICTION_DELAY)::minus)
        .filter(Duration::isPositive)
        .map(delay ->
            isLockless
                ? new Step.Wait(WaitCondition.CLOSED_FILE, delay)
                    .withBlockage(facts.path(), LOCKLESS_REASON, BlockedPath.Kind.NOTICE)
                : new Step.Wait(WaitCondition.SETTLING, delay))
        .orElse(null);
  }

  private static @Nullable Step decideCreation(
      InstallFacts facts, Operation operation, OperationFacts.Creation creation) {
    // A deleted directory must not return for descendants that this device does not sync.
    if (operation.createsImpliedDirectory() && !facts.isRequired()) {
      return facts.plan().operations().size() > 1
          ? new Step.Wait(WaitCondition.COPIES)
          : new Step.Done();
    }
    if (creation.isAwaitingIgnoreRules() && facts.age().compareTo(IGNORE_RULES_TIMEOUT) < 0) {
      return new Step.Wait(WaitCondition.IGNORE_RULES, IGNORE_RULES_TIMEOUT.minus(facts.age()));
    }
    if (creation.nameProblem() != null) {
      return new Step.Fail(new Outcome(Outcome.Kind.ILLEGAL_NAME, creation.nameProblem()));
    }
    return switch (creation.parent()) {
      case InstallFacts.Parent.Filtered _ -> new Step.Done();
      case InstallFacts.Parent.Blocked(String ancestorPath) -> new Step.Skip(ancestorPath);
      case InstallFacts.Parent.Pending _ -> awaitPath(PathKeys.getParent(facts.path()));
      case InstallFacts.Parent.Present _ ->
          facts.localState() instanceof LocalState.Unscanned
              ? decideUnscanned(facts, creation.name())
              : null;
    };
  }

  /** A missing file needs no match. An existing one is hashed out of turn only if it is urgent. */
  private static @Nullable Step decideUnscanned(InstallFacts facts, InstallFacts.Name name) {
    return switch (name) {
      case UNKNOWN -> new Step.ProbeName();
      case FREE -> null;
      case TAKEN ->
          facts.lane() == Lane.INTERACTIVE || facts.isRequired()
              ? new Step.Observe()
              : new Step.Done();
    };
  }

  private static @Nullable Step decideChildren(InstallFacts.Children children) {
    if (!children.pendingPaths().isEmpty()) {
      return new Step.Wait(WaitCondition.OTHER_PATH, children.pendingPaths());
    }
    return children.isEmpty() ? null : new Step.Fail(Outcome.of(Outcome.Kind.NOT_EMPTY));
  }

  private static Step decideExecution(OperationFacts details, Operation operation) {
    if (operation.awaitsSeal()) {
      return new Step.Wait(WaitCondition.ACKNOWLEDGEMENT);
    } else if (!operation.isRebase() && details.isOnlyCopy()) {
      // The file has moved to a path that cannot take it, as on a full disk. The spool may still do
      // so.
      return new Step.Wait(WaitCondition.ACKNOWLEDGEMENT, SPOOL_POLL_INTERVAL);
    } else if (details.prerequisitePath() != null) {
      return awaitPath(details.prerequisitePath());
    }
    return switch (details.download()) {
      case NOT_STARTED -> new Step.Fetch(operation);
      case RUNNING -> new Step.Wait(WaitCondition.DOWNLOAD);
      case STAGED -> new Step.Swap(operation);
    };
  }

  private static Step awaitPath(String path) {
    return new Step.Wait(WaitCondition.OTHER_PATH, List.of(path));
  }
}
