package no.flette.device.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import no.flette.core.FileId;
import no.flette.core.NodeView;
import no.flette.core.PathKeys;
import no.flette.device.engine.Restorations;
import no.flette.device.history.UndoStatus.Outcome;
import no.flette.device.history.UndoStatus.PathOutcome;
import no.flette.device.work.FolderContext;
import no.flette.grid.history.UndoPlan.Move;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Errors;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Renames nodes back on the disk, as a user would, so that colleagues' changes follow them. The
 * renames of one round are independent, and are published before the next round reads the tree.
 */
final class UndoMoves {
  private record Step(Move move, String path, String targetPath) {}

  private final FolderContext context;
  private final Restorations restorations;
  private final UndoTree tree;
  private final UndoReport report;
  private final Supplier<CompletableFuture<Void>> awaitSynced;
  private final Supplier<CompletableFuture<Void>> removeNewDirectories;
  private final Map<FileId, Move> pendingMoves = new LinkedHashMap<>();

  /** The paths that nodes had before they got a temporary name. */
  private final Map<FileId, String> firstPaths = new HashMap<>();

  /** {@code removeNewDirectories} removes those that the renames so far have emptied. */
  UndoMoves(
      FolderContext context,
      Restorations restorations,
      UndoTree tree,
      UndoReport report,
      Supplier<CompletableFuture<Void>> awaitSynced,
      Supplier<CompletableFuture<Void>> removeNewDirectories) {
    this.removeNewDirectories = removeNewDirectories;
    this.context = context;
    this.restorations = restorations;
    this.tree = tree;
    this.report = report;
    this.awaitSynced = awaitSynced;
  }

  CompletableFuture<Void> undoMoves(List<Move> moves) {
    moves.forEach(move -> pendingMoves.put(move.chain().getNode(), move));
    return runRounds();
  }

  private CompletableFuture<Void> runRounds() {
    return AsyncLoop.repeatStep(
        context.getScheduler(), () -> listSteps().thenCompose(this::runRound));
  }

  /** A new directory can have a target's name, and contain entries that had to leave it first. */
  private CompletableFuture<Void> retrySteps(List<Step> steps) {
    List<Step> occupied =
        steps.stream().filter(step -> restorations.isInUse(step.targetPath())).toList();
    return removeNewDirectories
        .get()
        .thenCompose(_ -> {
          if (occupied.stream().anyMatch(step -> !restorations.isInUse(step.targetPath()))) {
            return runRounds();
          }
          steps.forEach(this::skipStep);
          return completedFuture(null);
        });
  }

  /** The nodes at one path are renamed together, by the first of their steps. */
  private static Map<String, Step> indexSteps(List<Step> steps) {
    Map<String, Step> stepsByPath = new LinkedHashMap<>();
    steps.forEach(step -> stepsByPath.putIfAbsent(step.path(), step));
    return stepsByPath;
  }

  private void skipStep(Step step) {
    report.skipRename(
        restorations.getPresentPath(step.path()), tree.getPresentLocation(step.targetPath()));
  }

  private CompletableFuture<List<Step>> listSteps() {
    List<Step> steps = new ArrayList<>();
    return tree.visitInPages(
            pendingMoves.values(),
            move -> {
              String path = tree.findPath(move.chain().getNode());
              String targetPath = tree.resolveLocation(move.source());
              if (path != null
                  && !path.equals(targetPath)
                  && (tree.hasLink(move.chain().link())
                      || firstPaths.containsKey(move.chain().getNode()))) {
                steps.add(new Step(move, path, targetPath));
              }
              return completedFuture(null);
            })
        .thenApply(_ -> steps);
  }

  /** Returns whether another round is needed. */
  private CompletableFuture<Boolean> runRound(List<Step> steps) {
    Map<String, Step> stepsByPath = indexSteps(steps);
    List<Step> ready =
        selectIndependent(
            stepsByPath.values().stream()
                .filter(step ->
                    findOccupant(step, stepsByPath) == null
                        && !restorations.isInUse(step.targetPath())
                        && !PathKeys.isWithin(step.targetPath(), step.path()))
                .toList());
    if (!ready.isEmpty()) {
      return finishRound(tree.visitInPages(ready, this::runStep));
    }
    // The remaining renames wait for each other, as those of a swap do.
    Map<Step, Boolean> isBlockedByStep = new HashMap<>();
    List<Step> occupants =
        selectIndependent(
            stepsByPath.values().stream()
                .flatMap(step -> Stream.ofNullable(findOccupant(step, stepsByPath)))
                .filter(step -> !isBlocked(step, stepsByPath, isBlockedByStep))
                .filter(step -> !firstPaths.containsKey(step.move().chain().getNode()))
                .toList());
    if (!occupants.isEmpty()) {
      return finishRound(vacatePaths(occupants, stepsByPath.values()));
    }
    return steps.isEmpty()
        ? completedFuture(false)
        : retrySteps(List.copyOf(stepsByPath.values())).thenApply(_ -> false);
  }

  /**
   * Returns whether {@code step} waits, perhaps through others, for an entry that does not move.
   */
  private boolean isBlocked(
      Step step, Map<String, Step> stepsByPath, Map<Step, Boolean> knownResults) {
    Set<Step> visited = new HashSet<>();
    Step last = step;
    Step next = step;
    while (next != null && !knownResults.containsKey(next) && visited.add(next)) {
      last = next;
      next = findOccupant(next, stepsByPath);
    }
    boolean isBlocked =
        next == null
            ? restorations.isInUse(last.targetPath())
            : knownResults.getOrDefault(next, false);
    visited.forEach(member -> knownResults.put(member, isBlocked));
    return isBlocked;
  }

  /** Gives no temporary name while a rename of {@code steps} would fail, as the name would stay. */
  private CompletableFuture<Void> vacatePaths(List<Step> occupants, Collection<Step> steps) {
    int pendingCount = pendingMoves.size();

    return tree.visitInPages(
            steps,
            step ->
                skipOnFailure(
                    step,
                    runIfInPlace(
                        step,
                        () -> restorations.checkRename(step.path(), step.targetPath(), Lane.BULK))))
        .thenCompose(_ ->
            pendingMoves.size() < pendingCount
                ? completedFuture(null)
                : tree.visitInPages(occupants, this::vacatePath));
  }

  private CompletableFuture<Void> skipOnFailure(Step step, CompletableFuture<Boolean> rename) {
    return FolderContext.recoverFromFailure(
        rename.thenAccept(_ -> {}),
        error -> {
          pendingMoves.remove(step.move().chain().getNode());
          report.skipPath(restorations.getPresentPath(step.path()), Errors.describeError(error));
        });
  }

  private CompletableFuture<Boolean> finishRound(CompletableFuture<Void> renames) {
    return renames
        .thenRun(tree::invalidateDirectories)
        .thenCompose(_ -> awaitSynced.get())
        .thenApply(_ -> true);
  }

  /** Returns the step whose node has the target of {@code step}, or a deleted ancestor's path. */
  private @Nullable Step findOccupant(Step step, Map<String, Step> stepsByPath) {
    String path = step.targetPath();
    for (int count = tree.countMissingLevels(step.move().source());
        count > 0 && !path.isEmpty();
        count--) {
      if (stepsByPath.containsKey(path)) {
        return stepsByPath.get(path);
      }
      path = PathKeys.getParent(path);
    }
    return null;
  }

  /** Returns steps of which none has a source or target at or below that of another. */
  private static List<Step> selectIndependent(List<Step> steps) {
    NavigableSet<String> usedPaths = new TreeSet<>();
    Predicate<String> isUsed =
        path ->
            PathKeys.findAncestor(path, usedPaths::contains) != null
                || !usedPaths.subSet(path + "/", path + "0").isEmpty();
    List<Step> selected = new ArrayList<>();
    for (Step step : steps) {
      if (!isUsed.test(step.path()) && !isUsed.test(step.targetPath())) {
        usedPaths.addAll(List.of(step.path(), step.targetPath()));
        selected.add(step);
      }
    }
    return selected;
  }

  private CompletableFuture<Void> runStep(Step step) {
    pendingMoves.remove(step.move().chain().getNode());
    if (restorations.isInUse(step.targetPath())) {
      skipStep(step);
      return completedFuture(null);
    }
    FileId node = step.move().chain().getNode();
    return report.observeChange(
        new PathOutcome(
            Outcome.RENAMED,
            firstPaths.getOrDefault(node, restorations.getPresentPath(step.path())),
            tree.getPresentLocation(step.targetPath()),
            null),
        tree.ensureParent(step.move().source(), step.targetPath())
            .thenCompose(_ -> renameNode(step, step.targetPath())),
        () -> {
          if (!tree.hasLink(step.move().chain().link())
              || !(tree.hasLeftPath(node, step.path()) || hasTargetMoved(step))) {
            return Optional.empty();
          }
          // A colleague has renamed an ancestor. The next round has the new paths.
          pendingMoves.put(node, step.move());
          return Optional.of(completedFuture(null));
        });
  }

  private boolean hasTargetMoved(Step step) {
    return !tree.resolveLocation(step.move().source()).equals(step.targetPath());
  }

  /** The temporary name keeps the extension, because a new one would make it another file. */
  private CompletableFuture<Void> vacatePath(Step step) {
    FileId node = step.move().chain().getNode();
    firstPaths.put(node, restorations.getPresentPath(step.path()));
    String name =
        "undo-%08x-%s"
            .formatted(context.environment().random().nextInt(), PathKeys.getName(step.path()));
    return skipOnFailure(
        step, renameNode(step, PathKeys.joinPath(PathKeys.getParent(step.path()), name)));
  }

  private CompletableFuture<Boolean> renameNode(Step step, String targetPath) {
    return runIfInPlace(step, () -> restorations.renamePath(step.path(), targetPath, Lane.BULK));
  }

  private CompletableFuture<Boolean> runIfInPlace(Step step, BusyRetry.Attempt attempt) {
    return BusyRetry.runAttempts(
        context,
        () -> {
          if (!step.path().equals(tree.findPath(step.move().chain().getNode()))) {
            throw new IOException("it was renamed or deleted during the undo");
          }
          if (!restorations.getEntry(step.path()).view().nodes().stream()
              .allMatch(node -> tree.findPath(node.getId()) == null || sharesSource(node, step))) {
            throw new IOException(
                "another file or directory has got this name too, so it is not renamed to '%s'"
                    .formatted(step.targetPath()));
          }
          return attempt.startAttempt();
        });
  }

  /** A rename on the disk takes every node of its path along. */
  private boolean sharesSource(NodeView node, Step step) {
    FileId moved = step.move().chain().getNode();
    Move move = tree.findMove(node.getId());
    return tree.isSameNode(node.getId(), moved)
        || (move != null && tree.resolveLocation(move.source()).equals(step.targetPath()));
  }
}
