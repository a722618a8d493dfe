package no.flette.device.history;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.device.filter.PathFilter;
import no.flette.device.work.BlockedPath;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.grid.history.FileScope;
import no.flette.grid.milestone.FolderMilestones;
import no.flette.grid.milestone.Milestone;
import no.flette.platform.Futures;

/** Creates a milestone of what a running folder has merged, including this device's own saves. */
public record MilestoneCapture(
    FolderContext context, Supplier<CompletableFuture<List<BlockedPath>>> awaitAcknowledged) {

  /** The caller may cancel the result, which has an effect only while the folder is awaited. */
  public CompletableFuture<Milestone> createMilestone(
      FolderMilestones milestones, String path, String name, Duration keepDuration)
      throws IOException {
    String normalizedName = Milestone.normalizeName(name);
    Optional<String> problem = context.log().findWriteProblem();
    if (problem.isPresent()) {
      throw new IOException(problem.get());
    }
    // The scope precedes the knowledge, so the log has every move that the scan of the index
    // missed.
    CompletableFuture<FileScope> scope =
        Futures.composeCancellable(
            awaitMerged(path),
            _ -> new MovedFiles(context.getScheduler(), context.index()).createScope(path));
    return Futures.composeCancellable(
        Futures.composeCancellable(
            Futures.composeCancellable(scope, _ -> awaitMerged(path)), _ -> readKnowledge(path)),
        knowledge -> {
          PathFilter filter = context.filter().toSharedRules();
          return milestones.createMilestone(
              normalizedName,
              scope.resultNow(),
              knowledge::containsAll,
              (versionPath, version) ->
                  filter.classifyPath(versionPath, version.item() instanceof Item.Directory)
                      == PathFilter.Verdict.IGNORED,
              keepDuration);
        });
  }

  private CompletableFuture<Void> awaitMerged(String path) {
    CompletableFuture<Void> barrier =
        Futures.composeCancellable(
            awaitAcknowledged.get(),
            unsaved -> {
              for (BlockedPath blocked : unsaved) {
                if (PathKeys.isWithin(blocked.path(), path)
                    || PathKeys.isWithin(path, blocked.path())) {
                  return failedFuture(
                      new IOException(
                          "'%s' is not saved on the grid: %s"
                              .formatted(blocked.path(), blocked.reason())));
                }
              }
              return context.log().awaitCompleteBarrier(context.folderName());
            });
    return Futures.composeCancellable(barrier, _ -> context.index().awaitProjection());
  }

  /** Returns the knowledge once the servers have all of it. */
  private CompletableFuture<DotSet> readKnowledge(String path) {
    if (!path.isEmpty()
        && (!context.index().getEntry(path).isLive()
            || context.filter().toSharedRules().classifyEntry(context.index().getEntry(path))
                == PathFilter.Verdict.IGNORED)) {
      return failedFuture(
          new IOException("the folder has no synced file or directory at '%s'".formatted(path)));
    }
    if (context.filter().getProblem().isPresent() || context.filter().isAwaitingRules()) {
      return failedFuture(
          new IOException(
              context
                  .filter()
                  .getProblem()
                  .orElse("the current ignore rules have not arrived yet")));
    }
    DotSet knowledge = context.index().getKnowledge();
    return context
        .generations()
        .awaitWork(Generations.Kind.ACKNOWLEDGEMENT)
        .thenApply(_ -> knowledge);
  }
}
