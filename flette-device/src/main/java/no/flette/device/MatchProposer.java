package no.flette.device;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import no.flette.core.CopyNames;
import no.flette.core.PathKeys;
import no.flette.device.engine.FolderEngine;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.IndexCursor;
import no.flette.device.index.rows.Counter;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.rebuild.EditMatcher;
import no.flette.device.rebuild.HistorySearch;
import no.flette.device.rebuild.Rebuild;
import no.flette.device.rebuild.UnrecordedRenames;
import no.flette.device.reconcile.RebuildPhase;
import no.flette.device.reconcile.Step;
import no.flette.device.work.FolderContext;
import no.flette.grid.history.LogSearch;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** Proposes to the engine the matches that only the whole log can supply. */
final class MatchProposer {
  private static final int PAGE_ENTRY_COUNT = 256;

  private final FolderContext context;
  private final Scheduler scheduler;
  private final FolderIndex index;
  private final Rebuild rebuild;
  private final FolderEngine engine;
  private final LogSearch search;

  private final List<CompletableFuture<Void>> proposals = new ArrayList<>();

  MatchProposer(FolderContext context, Rebuild rebuild, FolderEngine engine, LogSearch search) {

    this.context = context;
    this.scheduler = context.getScheduler();
    this.index = context.index();
    this.rebuild = rebuild;
    this.engine = engine;
    this.search = search;
  }

  /** Completes once every hashed file is matched, withheld or known to be new. */
  CompletableFuture<Void> matchFiles() {
    UnrecordedRenames renames = new UnrecordedRenames(context, rebuild);
    EditMatcher edits =
        new EditMatcher(context, rebuild, engine.getRestoreDetector()::hasFormerContent);
    // The search for renamed directories needs these files unmatched.
    Map<String, Step.Match> movedCopiesByPath = new TreeMap<>();
    HistorySearch history =
        new HistorySearch(
            context,
            search,
            this::needsSearch,
            (path, view, record) -> {
              if (record.author().equals(context.deviceName())) {
                rebuild.matcher().addOwnRecord(record);
              }
              edits.addVersion(path, view);
              rebuild.matcher().findMovedCopies(view, movedCopiesByPath::put);
              rebuild.matcher().findMatches(path, view, this::proposeMatch);
            });
    return context
        .log()
        .awaitBarrier()
        .thenCompose(_ -> index.awaitProjection())
        .thenCompose(_ ->
            visitIndex(entry -> {
              renames.addEntry(entry);
              rebuild.matcher().addEntry(entry);
              proposeMatch(entry.path(), rebuild.matcher().findMatch(entry));
            }))
        .thenCompose(
            _ -> matchAfterMoves(renames.visitInterruptedMoves(engine::captureUnrecordedRename)))
        .thenCompose(_ -> history.visitVersions())
        .thenCompose(startMillis ->
            awaitProposals()
                .thenCompose(_ -> recoverRenames(renames, startMillis))
                .thenCompose(_ -> matchMovedCopies(movedCopiesByPath))
                .thenCompose(_ -> visitIndex(edits::addEntry))
                .thenCompose(
                    _ -> visitIndex(entry -> decideUnmatchedFile(entry, edits, startMillis))))
        .thenCompose(_ -> awaitProposals())
        .thenCompose(_ -> matchMovedCopies(movedCopiesByPath))
        .thenRun(() -> movedCopiesByPath.forEach(this::publishCopy));
  }

  /**
   * Matches the hashed files at paths that have no live version, while other files are still being
   * hashed. {@link #matchFiles} would find the same matches first.
   */
  CompletableFuture<Long> matchRemovedFiles() {
    BiConsumer<String, Step.Match> proposeIfRemoved =
        (path, match) -> {
          if (rebuild.scope().getPhase(path) == RebuildPhase.HASHING
              && !match.file().isDirectory()
              && !CopyNames.hasMarker(PathKeys.getName(path))
              && !index.getEntry(path).isLive()
              && !index.isProjecting(path)) {
            proposeMatch(path, match);
            if (engine.hasSpareInteractiveCapacity()) {
              engine.requestInstall(path, Lane.INTERACTIVE);
            }
          }
        };
    return new HistorySearch(
            context,
            search,
            () -> needsSearch() && index.getMetadata().isHashing(),
            (path, view, _) -> rebuild.matcher().findMatches(path, view, proposeIfRemoved))
        .visitVersions();
  }

  /** Proposes and removes the matches of the copies whose owners are known. */
  private CompletableFuture<Void> matchMovedCopies(Map<String, Step.Match> matchesByPath) {
    for (String path : List.copyOf(matchesByPath.keySet())) {
      if (!rebuild.matcher().hasUnknownOwner(Objects.requireNonNull(matchesByPath.get(path)))) {
        proposeMatch(path, matchesByPath.remove(path));
      }
    }
    return awaitProposals();
  }

  private void publishCopy(String path, Step.Match match) {
    LocalFile row = index.getEntry(path).local();
    if (row != null
        && row.hasUnknownBase()
        && row.snapshot().equals(match.file().snapshot())
        && rebuild.scope().getPhase(path) != RebuildPhase.DONE) {
      engine.captureCopiedConflict(path, match.file());
    }
  }

  private CompletableFuture<Void> matchAfterMoves(boolean hasMove) {
    return hasMove
        ? index
            .awaitProjection()
            .thenCompose(_ ->
                visitIndex(entry -> proposeMatch(entry.path(), rebuild.matcher().findMatch(entry))))
        : CompletableFuture.completedFuture(null);
  }

  private CompletableFuture<Void> recoverRenames(
      UnrecordedRenames renames, long historyStartMillis) {
    if (!renames.hasSources()) {
      return CompletableFuture.completedFuture(null);
    }
    return visitIndex(renames::compareEntry)
        .thenCompose(_ ->
            matchAfterMoves(
                renames.visitMoves(engine::captureUnrecordedRename, historyStartMillis)))
        .thenCompose(_ -> awaitProposals());
  }

  private void decideUnmatchedFile(Entry entry, EditMatcher edits, long historyStartMillis) {
    proposeMatch(entry.path(), rebuild.matcher().findLastMatch(entry, edits));
    if (rebuild.matcher().mustWithhold(entry, historyStartMillis)) {
      // Its directories may have been deleted with it.
      for (String path = entry.path(); !path.isEmpty(); path = PathKeys.getParent(path)) {
        LocalFile row = index.getEntry(path).local();
        if (row != null && row.hasUnknownBase()) {
          proposeMatch(path, new Step.Match(row.withoutVersion(), true));
        }
      }
    }
  }

  /** Each page waits for the proposals of the previous one, which bounds the engine's tasks. */
  private CompletableFuture<Void> visitIndex(Consumer<Entry> visitor) {
    return new IndexCursor(index, PAGE_ENTRY_COUNT)
        .visitEntries(
            nextPage ->
                scheduler.observeFuture(awaitProposals(), _ -> scheduler.executeDeferred(nextPage)),
            this::needsSearch,
            visitor);
  }

  /**
   * Returns whether every unmatched entry was written after the rebuild began, or contains others.
   */
  CompletableFuture<Boolean> hasOnlyNewFiles() {
    long startNanos = TimeUnit.MILLISECONDS.toNanos(index.getMetadata().getRebuildStartMillis());
    boolean[] isNew = {true};
    return visitIndex(
            entry -> {
              LocalFile file = entry.local();
              if (file != null && file.hasUnknownBase()) {
                FileStat stat = file.snapshot().stat();
                isNew[0] &=
                    file.isDirectory()
                        ? !index.listChildren(entry.path(), "", 1).isEmpty()
                        : Math.min(stat.modifiedNanos(), stat.changeNanos()) >= startNanos;
              }
            })
        .thenApply(_ -> isNew[0]);
  }

  boolean needsSearch() {
    return index.getCount(Counter.UNPUBLISHED) > 0;
  }

  private void proposeMatch(String path, Step.@Nullable Match match) {
    if (match != null && rebuild.scope().getPhase(path) != RebuildPhase.DONE) {
      proposals.add(engine.proposeMatch(path, match));
    }
  }

  private CompletableFuture<Void> awaitProposals() {
    CompletableFuture<Void> decided = Futures.awaitAll(List.copyOf(proposals));
    proposals.clear();
    return decided;
  }
}
