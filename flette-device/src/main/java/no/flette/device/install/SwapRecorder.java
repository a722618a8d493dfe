package no.flette.device.install;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import no.flette.core.DotSet;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.Intent;
import no.flette.device.index.LocalFile;
import no.flette.device.install.Outcome.Kind;
import no.flette.device.work.FolderContext;
import no.flette.device.work.SaveTrace;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/** Records the result of a swap in the index, and passes it on to the scanner and the job. */
final class SwapRecorder {
  private final FolderContext context;
  private final FolderIndex index;
  private final Installer.LocalChanges localChanges;
  private final Consumer<String> onPathChanged;

  SwapRecorder(
      FolderContext context, Installer.LocalChanges localChanges, Consumer<String> onPathChanged) {
    this.context = context;
    this.index = context.index();
    this.localChanges = localChanges;
    this.onPathChanged = onPathChanged;
  }

  /**
   * Ends {@code swap} and unlocks its path. Adds the private files to delete to {@code garbage}.
   */
  void recordResult(Swap swap, SwapExecutor.Result result, List<String> garbage) {
    String path = swap.intent().path();
    updateIndex(swap.intent(), result);
    SaveTrace.INSTALLED.recordStage(context, path);
    if (result.outcome().kind() == Kind.APPLIED && index.isLocalDirectory(path)) {
      localChanges.onDirectoryInstalled(path);
    }
    context.swapLocks().unlockPath(path);
    handleDisplaced(swap, result.displaced(), garbage);
    requestRescan(swap, result);
    releaseStagedFile(swap, result, garbage);
    reportOutcome(swap, result.outcome());
  }

  /** Returns the conflict copies of {@code path} that show a version of {@code next}. */
  List<Entry> listSourceCopies(String path, @Nullable LocalFile next) {
    if (next == null || next.isUnpublished()) {
      return List.of();
    }
    return index.getEntry(path).copyPaths().stream()
        .map(index::getEntry)
        .filter(copy -> copy.local() != null && copy.local().isConflictCopyOf(next.base()))
        .toList();
  }

  private void updateIndex(Intent intent, SwapExecutor.Result result) {
    String path = intent.path();
    LocalFile next = intent.next();
    Kind kind = result.outcome().kind();
    index.getJournal().removeIntent(intent);
    if (kind == Kind.APPLIED) {
      if (index.isLocalDirectory(path) && (next == null || !next.isDirectory())) {
        forgetUnpublishedDirectories(path);
      }
      index.setLocal(
          path,
          next == null ? null : next.withSnapshot(Objects.requireNonNull(result.installed())));
    } else if (result.displaced() != null) {
      // A non-atomic replace left the name vacant, so whoever took it has not seen the old file.
      index.setLocal(path, null);
    } else if (kind == Kind.CHANGED) {
      index.markRacy(path);
      for (Entry copy : listSourceCopies(path, next)) {
        index.markRacy(copy.path());
        localChanges.rescanPath(copy.path(), context.localWork().openToken());
      }
    }
  }

  /**
   * A stale listing can index subdirectories after the removal of {@code directory} was planned. No
   * scan reaches their rows once the parent is gone.
   */
  private void forgetUnpublishedDirectories(String directory) {
    for (Entry child : index.listChildren(directory)) {
      LocalFile local = child.local();
      if (local != null && local.isDirectory() && local.isUnpublished() && local.base().isEmpty()) {
        forgetUnpublishedDirectories(child.path());
        index.setLocal(child.path(), null);
      }
    }
  }

  /**
   * An old file that differs from its base is a save that raced with the swap: a concurrent edit.
   */
  private void handleDisplaced(
      Swap swap, SwapExecutor.@Nullable Displaced displaced, List<String> garbage) {
    Intent intent = swap.intent();
    LocalFile previous = intent.previous();
    if (displaced == null || previous == null) {
      return;
    }
    if (displaced.snapshot().hasContentOf(previous.snapshot())) {
      InstallJob.Move move = swap.findMove();
      if (move == null || !move.offerFile(displaced)) {
        garbage.add(displaced.path());
      }
    } else {
      localChanges.rescueDisplacedFile(
          intent.path(),
          displaced.path(),
          displaced.snapshot(),
          previous.copy() == null ? previous.base() : DotSet.EMPTY);
    }
  }

  private void requestRescan(Swap swap, SwapExecutor.Result result) {
    String path = swap.intent().path();
    LocalFile next = swap.intent().next();
    Kind kind = result.outcome().kind();
    if (kind == Kind.CHANGED) {
      if (swap.intent().previous() != null) {
        // A scan alone can starve: each retry locks the path before the scan's result arrives.
        localChanges.requestCapture(path);
      }
      localChanges.rescanPath(path, context.localWork().openToken());
    } else if (kind == Kind.APPLIED
        && next != null
        && (next.isUnpublished() || next.isDirectory())) {
      // A new directory needs a watch, and its parent may have none to report it.
      // A restored directory is a bulk change, which must not delay saves.
      localChanges.rescanPath(
          path, swap.job() == null ? Lane.BULK : swap.job().lane, context.localWork().openToken());
    } else if (result.installed() != null && result.installed().isRacy()) {
      context.scheduleRacyRescan(result.installed(), token -> localChanges.rescanPath(path, token));
    }
  }

  /** A job that may retry keeps its staged file. */
  private static void releaseStagedFile(
      Swap swap, SwapExecutor.Result result, List<String> garbage) {
    Kind kind = result.outcome().kind();
    InstallJob job = swap.job();
    if (job != null) {
      if (kind != Kind.APPLIED && kind != Kind.FAILED && result.displaced() == null) {
        return;
      }
      job.staged = null;
    }
    LocalFile next = swap.intent().next();
    // A staged directory remains if the user created the same directory first.
    if (kind != Kind.APPLIED || (next != null && next.isDirectory())) {
      garbage.add(swap.intent().stagedPath());
    }
  }

  private void reportOutcome(Swap swap, Outcome outcome) {
    Intent intent = swap.intent();
    InstallJob job = swap.job();
    Stream.of(intent.previous(), intent.next())
        .filter(local -> local != null && local.copy() != null)
        .findFirst()
        .ifPresent(copy ->
            onPathChanged.accept(
                job == null ? Objects.requireNonNull(copy.copy()).ownerPath() : intent.path()));
    if (job == null) {
      onPathChanged.accept(intent.path());
    } else {
      job.finishJob(outcome);
    }
  }
}
