package no.flette.device;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import no.flette.core.DotSet;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.engine.FolderEngine;
import no.flette.device.engine.SpoolVerifier;
import no.flette.device.index.Counter;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.IndexCursor;
import no.flette.device.index.LocalFile;
import no.flette.device.rebuild.EditMatcher;
import no.flette.device.rebuild.HistorySearch;
import no.flette.device.rebuild.Rebuild;
import no.flette.device.rebuild.UnrecordedRenames;
import no.flette.device.reconcile.LocalState;
import no.flette.device.reconcile.RebuildPhase;
import no.flette.device.reconcile.Step;
import no.flette.device.recovery.LostChanges;
import no.flette.device.work.FolderContext;
import no.flette.grid.history.LogSearch;
import no.flette.platform.Futures;
import no.flette.platform.Scheduler;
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
  private boolean hasUnverifiedSaves;

  MatchProposer(FolderContext context, Rebuild rebuild, FolderEngine engine, LogSearch search) {

    this.context = context;
    this.scheduler = context.getScheduler();
    this.index = context.index();
    this.rebuild = rebuild;
    this.engine = engine;
    this.search = search;
    this.hasUnverifiedSaves =
        index.getMetadata().isRebuilding() && !index.getJournal().getUnverifiedSaves().isEmpty();
  }

  /** Completes once every hashed file is matched, withheld or known to be new. */
  CompletableFuture<Void> matchFiles() {
    LostChanges lostChanges =
        new LostChanges(index, context.deviceName(), rebuild.replay().getChangeRecords());
    UnrecordedRenames renames = new UnrecordedRenames(context, rebuild);
    EditMatcher edits = new EditMatcher(context, rebuild, lostChanges, renames);
    SpoolVerifier spooled = engine.createSpoolVerifier();
    // A file that was moved back to a former path would match as one that has yet to leave it.
    List<Runnable> deferredMatches = new ArrayList<>();
    Map<String, Step.Match> unrecordedMatches = new LinkedHashMap<>();
    HistorySearch history =
        new HistorySearch(
            context,
            search,
            this::needsSearch,
            (path, version) -> {
              edits.addVersion(path, version);
              if (hasLostChanges()
                  && rebuild.matcher().getShownVersions().hasMoveRecord(index.getEntry(path))) {
                deferredMatches.add(() -> proposeMatches(path, version));
              } else {
                rebuild
                    .matcher()
                    .findMatches(
                        path,
                        version,
                        (filePath, match) -> {
                          if (hasLostChanges()
                              && !match.isProven()
                              && !match.file().isDirectory()
                              && match.file().copy() == null) {
                            unrecordedMatches.putIfAbsent(filePath, match);
                          } else {
                            proposeMatch(filePath, match);
                          }
                        });
              }
            },
            (homePath, version) -> {
              lostChanges.addVersion(homePath, version);
              spooled.addVersion(homePath, version);
            });
    return context
        .log()
        .awaitBarrier()
        .thenCompose(_ ->
            visitIndex(entry -> {
              edits.addEntry(entry);
              renames.addEntry(entry);
              proposeMatch(entry.path(), rebuild.matcher().findMatch(entry));
            }))
        .thenCompose(_ -> history.visitVersions())
        .thenCompose(startMillis ->
            proposeUnrecordedMatches(unrecordedMatches, lostChanges)
                .thenCompose(_ -> recoverChanges(lostChanges, startMillis))
                .thenRun(() -> deferredMatches.forEach(Runnable::run))
                .thenCompose(_ -> awaitProposals())
                .thenCompose(_ -> recoverRenames(renames))
                .thenRun(() -> {
                  spooled.verifySaves(startMillis, lostChanges::isRemovedCopy);
                  hasUnverifiedSaves = false;
                })
                .thenCompose(_ ->
                    visitIndex(entry -> {
                      boolean mayDelete = mayRecoverDeletes(lostChanges, startMillis);
                      if (mayDelete) {
                        engine.addResolution(entry, lostChanges.findResolvedDots(entry));
                      }
                      decideUnmatchedFile(
                          entry,
                          file ->
                              edits.matchEdit(
                                  entry,
                                  file,
                                  findOrigin(entry, file, lostChanges, spooled),
                                  mayDelete ? lostChanges.findRejectedDots(entry) : DotSet.EMPTY),
                          startMillis);
                    })));
  }

  /** A file with the content of a removed one may be that file, back under a former name. */
  private CompletableFuture<Void> proposeUnrecordedMatches(
      Map<String, Step.Match> matchesByPath, LostChanges changes) {
    matchesByPath.forEach((path, match) -> {
      if (!changes.isChangedContent(match.file().snapshot())) {
        proposeMatch(path, match);
      }
    });
    return awaitProposals();
  }

  private CompletableFuture<Void> recoverChanges(LostChanges changes, long historyStartMillis) {
    if (!hasLostChanges() || !changes.areRecordsCurrent(historyStartMillis)) {
      return CompletableFuture.completedFuture(null);
    }
    return visitIndex(
            entry -> {
              if (engine.getLocalState(entry) instanceof LocalState.Unmatched(LocalFile file)) {
                changes.addUnmatchedFile(entry.path(), file.snapshot());
                proposeMatch(entry.path(), changes.findResolution(entry, file));
              }
            })
        .thenCompose(_ -> {
          boolean mayDelete = mayRecoverDeletes(changes, historyStartMillis);
          if (mayDelete) {
            engine.spoolRemovals(changes.findOverwrittenRemovals());
          }
          changes.visitMoves(engine::addMove, this::proposeMatches);
          return visitIndex(entry -> {
            LocalFile removed = mayDelete ? changes.findRemovedFile(entry) : null;
            if (removed != null) {
              engine.addRemoval(entry, removed, changes.findNewPath(removed));
            }
          });
        })
        .thenCompose(_ -> matchInRenamedDirectories(changes))
        .thenCompose(_ -> awaitProposals());
  }

  /** An unreadable file may be a removed one under a new name. */
  private boolean mayRecoverDeletes(LostChanges changes, long historyStartMillis) {
    return changes.areRecordsCurrent(historyStartMillis) && !rebuild.scope().hasUnreadRoots();
  }

  private CompletableFuture<Void> recoverRenames(UnrecordedRenames renames) {
    if (!renames.hasSources()) {
      return CompletableFuture.completedFuture(null);
    }
    return visitIndex(renames::compareEntry)
        .thenCompose(_ ->
            renames.visitMoves(engine::addMove)
                ? visitIndex(
                    entry -> proposeMatch(entry.path(), rebuild.matcher().findMatch(entry)))
                : CompletableFuture.completedFuture(null))
        .thenCompose(_ -> awaitProposals());
  }

  /** Matches the files whose own records of the move were not written. */
  private CompletableFuture<Long> matchInRenamedDirectories(LostChanges changes) {
    return new HistorySearch(
            context,
            search,
            () -> changes.hasDirectoryMoves() && index.getCount(Counter.UNPUBLISHED) > 0,
            (path, version) ->
                proposeMatches(
                    changes.mapPath(path), version.changePath(path, changes.mapPath(path))),
            changes::addVersion)
        .visitVersions();
  }

  private EditMatcher.Origin findOrigin(
      Entry entry, LocalFile file, LostChanges changes, SpoolVerifier spooled) {
    if (changes.isChangedContent(file.snapshot())) {
      return EditMatcher.Origin.RENAME;
    } else if (spooled.isSpooled(entry.path(), file.snapshot())) {
      return EditMatcher.Origin.SPOOLED_SAVE;
    }
    return engine.getRestoreDetector().hasFormerContent(entry)
        ? EditMatcher.Origin.FORMER_CONTENT
        : EditMatcher.Origin.UNKNOWN;
  }

  private void decideUnmatchedFile(
      Entry entry, Function<LocalFile, Step.@Nullable Match> matchEdit, long historyStartMillis) {
    proposeMatch(entry.path(), rebuild.matcher().findLastMatch(entry, matchEdit));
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

  boolean needsSearch() {
    return index.getCount(Counter.UNPUBLISHED) > 0 || hasLostChanges() || hasUnverifiedSaves;
  }

  boolean hasLostChanges() {
    return rebuild.replay().hasHiddenDots();
  }

  private void proposeMatches(String path, Version version) {
    rebuild.matcher().findMatches(path, version, this::proposeMatch);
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
