package no.flette.device.task;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.device.reconcile.InstallFacts;
import no.flette.device.reconcile.Operation;
import no.flette.device.reconcile.Outcome;
import no.flette.device.reconcile.Step;
import no.flette.device.transfer.FileStager;
import org.jspecify.annotations.Nullable;

/** The results of one path's install steps so far. */
public final class InstallProgress {
  /** An operation that a user asked for, whose result is then published as an edit. */
  public record Command(Operation operation, CompletableFuture<Outcome> result) {}

  /** A match from the search of the history. {@code result} completes once it is decided. */
  public record Proposal(Step.Match match, CompletableFuture<Void> result) {}

  /** The path whose plan has an operation for this copy. */
  public @Nullable String ownerPath;

  public @Nullable Command command;
  public @Nullable Proposal proposal;
  public boolean isMatchRejected;
  public InstallFacts.Name name = InstallFacts.Name.UNKNOWN;

  /** The operation whose content is queued, being downloaded or staged. */
  public @Nullable Operation fetched;

  public boolean isDownloading;

  /** Whether a partial download may exist, which ends with the task. */
  public boolean hasLargeDownload;

  /** Durable, and kept across failed attempts, so that a retry downloads nothing. */
  public FileStager.@Nullable Staged staged;

  public @Nullable Outcome failure;
  public boolean isFailureFresh;
  public int failureCount;

  /** Whether the path was requested after its running step began. */
  public boolean isRequestedAgain;

  /** Whether descendants were left in the index because this directory could not be created. */
  public boolean hasSkippedChildren;

  // The other path of a pair of ContentLinks.
  public @Nullable String contentSourcePath;
  public @Nullable String contentTargetPath;

  /** The content under which {@code ContentLinks} lists this install. */
  public @Nullable Hash linkedHash;

  /** Whether the path had a deleted file at its last request. */
  boolean isRemoval;

  /** What the writers of this path's segments had merged, and this device had not. */
  public DotSet missingDots = DotSet.EMPTY;

  /** Whether the file of a merged move could not be renamed to this path, and must be copied. */
  public boolean hasMoveFailed;

  /** The task that this one last waited for. The target of a move gets only one task from it. */
  public @Nullable PathTask lastAwaitedTask;

  /** The generation up to which the {@code DetectionBarrier} has listed changes for this step. */
  public @Nullable Long listedGeneration;

  public boolean hasFailed(Outcome.Kind kind) {
    return failure != null && failure.kind() == kind;
  }

  /** Returns whether a download is queued or running. */
  public boolean isFetching() {
    return fetched != null && staged == null;
  }

  public boolean hasContentOf(Operation operation) {
    return fetched != null && fetched.getVersion().equals(operation.getVersion());
  }

  /** A command ends with its first final outcome. Any other operation is retried. */
  public void recordOutcome(Outcome outcome, Executor executor) {
    if (outcome.kind() == Outcome.Kind.RELEASED) {
      failure = outcome;
      isFailureFresh = true;
      return;
    }
    Command ended = command;
    command = null;
    if (ended != null) {
      // A new task, because the index may be in the middle of a batch update.
      executor.execute(() -> ended.result().complete(outcome));
    }
    boolean isRetried = ended == null && outcome.kind() != Outcome.Kind.APPLIED;
    failure = isRetried ? outcome : null;
    failureCount = isRetried ? failureCount + 1 : 0;
    isFailureFresh = !(outcome.isHold() && isRequestedAgain);
    isRequestedAgain = false;
  }
}
