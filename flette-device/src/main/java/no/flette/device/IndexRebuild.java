package no.flette.device;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import no.flette.device.capture.LegacyChanges;
import no.flette.device.engine.FolderEngine;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Counter;
import no.flette.device.rebuild.Rebuild;
import no.flette.device.reconcile.WaitCondition;
import no.flette.device.work.BlockedPath;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.device.work.ScanQueue;
import no.flette.grid.history.LogSearch;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/**
 * Moves the roots of a {@link Rebuild} through their phases. The engine hashes, matches and updates
 * each file like any other path; this class only supplies what concerns the whole log.
 */
final class IndexRebuild {
  /** How long a device that reaches too few servers for a barrier delays its installs (P5). */
  private static final Duration PARTIAL_VIEW_DELAY = Duration.ofSeconds(10);

  /** A longer hashing would delay deletes (P5), and so justifies a second search of the history. */
  private static final Duration EARLY_SEARCH_DELAY = Duration.ofSeconds(10);

  private static final Duration HASHING_POLL_INTERVAL = Duration.ofMillis(100);

  private static final Duration UNREADABLE_POLL_INTERVAL = Duration.ofSeconds(2);

  private final FolderContext context;
  private final Scheduler scheduler;
  private final FolderIndex index;
  private final Rebuild rebuild;
  private final FolderEngine engine;
  private final ScanQueue scans;
  private final MatchProposer proposer;
  private final LegacyChanges legacyChanges;
  private final Supplier<List<BlockedPath>> listUnsaved;

  private final CompletableFuture<Void> rebuilt = new CompletableFuture<>();

  private CompletableFuture<Void> postponedFilesFound = CompletableFuture.completedFuture(null);
  private CompletableFuture<Void> lastRound = new CompletableFuture<>();

  IndexRebuild(
      FolderContext context,
      Rebuild rebuild,
      FolderEngine engine,
      ScanQueue scans,
      LogSearch search,
      Supplier<List<BlockedPath>> listUnsaved) {
    this.context = context;
    this.scheduler = context.getScheduler();
    this.index = context.index();
    this.rebuild = rebuild;
    this.engine = engine;
    this.scans = scans;
    this.listUnsaved = listUnsaved;
    this.legacyChanges = engine.createLegacyChanges(rebuild);

    this.proposer = new MatchProposer(context, rebuild, engine, search);
  }

  /** Starts after the subscription, and after the first scan was requested. */
  void startRebuild() {
    if (index.getMetadata().isRebuilding() && index.getMetadata().isRestore()) {
      engine.getRestoreDetector().expectFiles(rebuild.records().getTable());
    }
    lastRound.complete(null);
    if (index.getMetadata().isRebuilding() || index.getMetadata().isAwaitingLog()) {
      scheduler.observeFuture(
          context.log().awaitBarrier(),
          _ -> {
            index.getMetadata().finishLogMerge();
            engine.retryChanges();
            finishReplay();
          });
    }
    if (index.getMetadata().isRebuilding()) {
      schedulePartialView();
      scans.setPauseCondition(rebuild.hashing()::pollPause);
      pollHashing();
    } else {
      rebuilt.complete(null);
    }
    pollRoots();
  }

  void reportNewRules() {
    rebuild.scope().clearIgnoredPaths();
  }

  /** Completes once every readable file that predates the index is matched or queued. */
  CompletableFuture<Void> awaitRebuilt() {
    return rebuilt;
  }

  /** The same for the files that have become readable since. */
  CompletableFuture<Void> awaitRound() {
    if (rebuild.scope().hasSyncedRoots()) {
      lastRound = lastRound.thenCompose(_ -> AsyncLoop.repeatStep(scheduler, this::advanceRound));
    }
    return lastRound.copy();
  }

  private void pollRoots() {
    if (!rebuild.scope().isEmpty()) {
      scheduler.observeFuture(
          awaitRound(), _ -> scheduler.scheduleTask(UNREADABLE_POLL_INTERVAL, this::pollRoots));
    }
  }

  /** Returns whether postponed files remain to be hashed. */
  private CompletableFuture<Boolean> advanceRound() {
    return context
        .generations()
        .awaitWork(Generations.Kind.EXAMINATION)
        .thenCompose(_ -> {
          if (!rebuild.hashing().hasPostponedFiles()) {
            return finishReadRoots().thenApply(_ -> false);
          }
          if (rebuild.hashing().finishFirstScan()) {
            scheduler.scheduleTask(
                EARLY_SEARCH_DELAY,
                () -> scheduler.observeFuture(proposer.matchRemovedFiles(), _ -> {}));
          }
          postponedFilesFound = new CompletableFuture<>();
          return postponedFilesFound.thenApply(_ -> true);
        });
  }

  private void pollHashing() {
    if (rebuild.hashing().mayHavePostponedNewFile() || !scans.hasDirectoriesToList()) {
      for (String directory : rebuild.hashing().takeDirectories()) {
        scans.scanDirectory(directory, Lane.BULK, Generations.OLDEST);
      }
    }
    if (!postponedFilesFound.isDone() && !rebuild.hashing().hasPostponedFiles()) {
      postponedFilesFound.complete(null);
    }
    scans.scheduleConsumer();
    if (index.getMetadata().isHashing()) {
      scheduler.scheduleTask(HASHING_POLL_INTERVAL, this::pollHashing);
    }
  }

  private CompletableFuture<Void> finishReadRoots() {
    List<String> roots =
        rebuild.scope().finishHashing(listUnsaved.get().stream().map(BlockedPath::path).toList());
    if (roots.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    engine.endWaits(WaitCondition.HISTORY_SEARCH);
    // A file that kept its path from being installed may have vanished before its scan.
    engine.requestSweep(Generations.OLDEST);
    boolean isEmpty =
        !proposer.needsSearch()
            && (index.getCount(Counter.PUBLISHED) == 0 || !index.getMetadata().isRebuilding());
    return captureLegacyChanges()
        .thenCompose(_ -> isEmpty ? CompletableFuture.<Void>completedFuture(null) : matchFiles())
        .thenCompose(_ -> finishRoots(roots));
  }

  private CompletableFuture<Void> captureLegacyChanges() {
    return legacyChanges.isPending()
        ? legacyChanges.captureChanges().thenRun(this::finishReplay)
        : CompletableFuture.completedFuture(null);
  }

  /**
   * A match needs a barrier, and so more servers than a save. A file that was saved after a join
   * needs no match, even if the first scan has found it.
   */
  private CompletableFuture<Void> matchFiles() {
    if (!index.getMetadata().isJoin() || !index.getMetadata().isRebuilding()) {
      return proposer.matchFiles();
    }
    CompletableFuture<Boolean> needsMatch = context.log().awaitBarrier().thenApply(_ -> true);
    scheduler.scheduleTask(
        PARTIAL_VIEW_DELAY,
        () -> {
          if (!needsMatch.isDone()) {
            scheduler.observeFuture(
                proposer.hasOnlyNewFiles(),
                areNew -> {
                  if (areNew) {
                    needsMatch.complete(false);
                  }
                });
          }
        });
    return needsMatch.thenCompose(
        isNeeded -> isNeeded ? proposer.matchFiles() : CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Void> finishRoots(List<String> roots) {
    if (proposer.needsSearch()) {
      // The deletes that have waited may be halves of renames.
      scans.startRenameSearch();
      scans.scanTree("", Lane.BULK, Generations.OLDEST);
    }

    rebuild.scope().finishSearch(roots);
    index.getMoves().rebuildLookups().clearTables();
    // An ignored path is matched when its rule ends.
    rebuild.records().finishRebuild(!rebuild.scope().isEmpty());
    finishReplay();
    engine.endWaits(WaitCondition.HISTORY_SEARCH);

    // A power loss must not repeat the matching, which cannot tell later deletes and edits.
    return index
        .getTransactions()
        .syncStore(Lane.INTERACTIVE)
        .thenRun(() -> rebuilt.complete(null));
  }

  /** Without a barrier, installs start once the reachable part of the log is merged. */
  private void schedulePartialView() {
    scheduler.scheduleTask(
        PARTIAL_VIEW_DELAY,
        () -> {
          if (rebuild.replay().isHidingVersions()) {
            scheduler.observeFuture(
                context.log().awaitPartialBarrier(),
                _ -> {
                  rebuild
                      .replay()
                      .showVersionsAfter(rebuild.records().getTable().getModifiedMillis());
                  engine.requestSweep(Generations.OLDEST);
                },
                _ -> schedulePartialView());
          }
        });
  }

  private void finishReplay() {
    if (rebuild.replay().isHidingVersions() && !legacyChanges.isPending()) {
      rebuild.replay().finishReplay();
      engine.requestSweep(Generations.OLDEST);
    }
  }
}
