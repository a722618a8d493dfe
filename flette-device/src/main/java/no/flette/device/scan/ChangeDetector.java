package no.flette.device.scan;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;
import no.flette.core.PathKeys;
import no.flette.device.engine.FolderEngine;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.reconcile.LocalState;
import no.flette.device.work.FolderContext;
import no.flette.device.work.LaneClassifier;
import no.flette.device.work.ScanQueue;
import no.flette.device.work.ScanQueue.Request;
import no.flette.device.work.ScanQueue.Scope;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Compares scan results with the index, and queues each path that may have changed.
 *
 * <p>An observation can be stale, so it only nominates a path. The engine reads the path again,
 * while no install runs there, and only that result is published.
 */
public final class ChangeDetector {
  private final FolderContext context;
  private final FolderIndex index;
  private final FolderEngine engine;
  private final ScanQueue scans;
  private final LaneClassifier classifier;
  private final DemotedSaves demotedSaves;
  private final SideFileState sideFileState;
  private final DirectoryPoller poller;
  private final ScanProblems problems;

  ChangeDetector(FolderContext context, FolderEngine engine, ScanQueue scans) {
    this.context = context;
    this.index = context.index();
    this.engine = engine;
    this.scans = scans;
    this.classifier = scans.getClassifier();
    this.demotedSaves = new DemotedSaves(context, scans);
    this.sideFileState =
        new SideFileState(
            context.lockNames(),
            context.notices()::setOpenPaths,
            engine.getLoadedDocuments()::recordLockedDocument);
    this.poller = new DirectoryPoller(context, scans);
    this.problems = new ScanProblems(context, engine, poller);
  }

  public SideFileState getSideFileState() {
    return sideFileState;
  }

  public ScanProblems getProblems() {
    return problems;
  }

  public DirectoryPoller getPoller() {
    return poller;
  }

  /** Passes the steps of a listing's comparison to {@code steps}. */
  void compareObservation(Request request, Observation observation, Lane lane, Executor steps) {
    String path = request.path();
    problems.recordWarnings(path, observation);
    switch (observation) {
      case Observation.Path(FileStat stat, _) -> comparePath(request, stat, lane);
      case Observation.Listing listing ->
          new ListingComparison(index, context.filter(), this, scans, steps, request, listing)
              .startComparison();
      case Observation.Unreadable(String reason) -> {
        if (request.scope() == Scope.PATH) {
          scans.scanDirectory(PathKeys.getParent(path), lane, request.generation());
          if (index.isLocalDirectory(path)) {
            // The directory may be new and unwatched, and its parent's listing does not descend.
            scans.scanTree(path, lane, request.generation());
          }
        } else {
          problems.recordListingFailure(path, reason);
        }
      }
    }
  }

  /** Queues the indexed children of a directory that is gone. Needs no disk access. */
  void compareMissingTree(Request request) {
    forgetDirectory(request.path());
    classifier.addTree(request.path(), context.getMonotonicNanos());
    for (Entry child : index.listLocalChildren(request.path())) {
      compareAbsent(child, scans.classifyPath(child.path()), request);
    }
    compareUnindexedChanges(request, _ -> true);
  }

  /** Reports a directory with only new entries, whose removal may have had no event. */
  void observeReplacement(String directory) {
    if (engine.getPreexistingFiles().isFirstScanRunning() || poller.isPolled(directory)) {
      engine.reportRemoval(index.getEntry(directory));
    }
  }

  /** Drops what the listings of a directory that is gone have shown. */
  void forgetDirectory(String directory) {
    problems.forgetDirectory(directory);
    sideFileState.updateDirectory(context.filter(), directory, List.of());
  }

  private void comparePath(Request request, @Nullable FileStat stat, Lane lane) {
    String path = request.path();
    long generation = request.generation();
    if (path.isEmpty()) {
      return;
    }
    if (stat == null || stat.type() != FileStat.Type.DIRECTORY) {
      forgetDirectory(path);
    }
    String parent = PathKeys.getParent(path);
    if (!index.isLocalDirectory(parent)) {
      scans.scanPath(parent, lane, generation);
      if (stat == null) {
        // A file can be committed after its directory was removed.
        compareAbsent(index.getEntry(path), lane, request);
      }
      return;
    }
    Entry entry = index.getEntry(path);
    boolean hasOtherSpelling = entry.local() != null && entry.local().diskName() != null;
    boolean mayBeInvalidName =
        stat == null && entry.local() == null && !problems.isValidName(PathKeys.getName(path));
    if (hasOtherSpelling
        || mayBeInvalidName
        || problems.hasBlockedPaths(parent)
        || (stat != null && DirectoryListing.findProblem(path, stat).isPresent())) {

      // Only a listing shows all spellings of a name, and only a listing updates what is blocked.
      scans.scanDirectory(parent, lane, generation);
      if (entry.isLocalDirectory()
          && stat != null
          && stat.type() == FileStat.Type.DIRECTORY
          && !stat.isMountPoint()) {
        scans.scanTree(path, lane, generation);
      }
    } else if (stat == null || context.filter().isOmitted(path, stat, entry::local)) {
      compareAbsent(entry, lane, request);
    } else {
      comparePresent(entry, new DirectoryListing.Child(stat, null), true, lane, request);
    }
  }

  /** Returns whether a capture or a swap is about to change the rows of a child. */
  boolean hasPendingChildren(String directory) {
    return !listPendingChildren(directory).isEmpty();
  }

  private List<String> listPendingChildren(String directory) {
    List<String> paths = new ArrayList<>(engine.listChangingChildren(directory));
    paths.addAll(engine.listUnhashedChildren(directory));
    return paths;
  }

  /** A new file is indexed only after its seal or its swap, and can be removed before that. */
  void compareUnindexedChanges(Request request, Predicate<String> isAbsent) {
    for (String path : listPendingChildren(request.path())) {
      if (isAbsent.test(path) && index.getEntry(path).local() == null) {
        compareAbsent(index.getEntry(path), scans.classifyPath(path), request);
      }
    }
  }

  void compareAbsent(Entry indexed, Lane lane, Request request) {
    demotedSaves.takePromotion(indexed.path());
    Entry entry = engine.addVanishedRow(indexed, null);
    long generation = request.generation();
    if (entry.local() != null && scans.predatesInstall(request, entry.path())) {
      scans.scanPath(entry.path(), lane, generation);
      return;
    }
    if (entry.local() != null && !entry.isLocalDirectory() && tryDefer(entry, null, request)) {
      return;
    }
    engine.addRenameSource(entry, generation);
    if (engine.deferScanDuringSwap(entry.path(), generation)) {
      return;
    }
    if (entry.local() == null && !engine.hasChange(entry.path())) {
      return;
    }
    if (entry.isLocalDirectory()) {
      scans.scanMissingTree(entry.path(), generation);
    }
    poller.observeChange(entry.path());
    engine.markChanged(entry, null, null, lane, generation);
  }

  /** {@code eventLane} is null if a listing found {@code child}. */
  void comparePresent(
      Entry indexed,
      DirectoryListing.Child child,
      boolean isRecursive,
      @Nullable Lane eventLane,
      Request request) {
    Entry entry = engine.addVanishedRow(indexed, child.stat());
    long generation = request.generation();
    String path = entry.path();
    Supplier<Lane> getLane = () -> eventLane == null ? scans.classifyPath(path) : eventLane;
    boolean isPromoted = demotedSaves.takePromotion(path) && tryPromote(entry, child.stat());
    LocalFile local = entry.local();
    boolean isDirectory = child.stat().type() == FileStat.Type.DIRECTORY;
    if (engine.deferScanDuringSwap(path, generation)) {
      return;
    }
    if (local == null) {
      Entry restored = isDirectory ? entry : engine.restoreEvictedRow(entry, child.diskName());
      if (restored.local() != null) {
        comparePresent(restored, child, isRecursive, eventLane, request);
        return;
      }
      context.filterLoader().observeNewPath(path, child.stat());
    } else {
      context.filterLoader().observeIndexedPath(path, child.stat());
    }
    boolean isIgnored =
        context.filter().classifyPath(path, isDirectory) == PathFilter.Verdict.IGNORED;
    if (isIgnored && local == null) {
      engine.reportIgnored(path);
      if (isDirectory) {
        engine.addIgnoredTree(path);
      }
    }
    if (isIgnored
        && (local == null
            || (!isDirectory
                && (local.isUnpublished() || !local.snapshot().hasSizeAndTimeOf(child.stat()))))) {
      context.filterLoader().observeIgnoredPath(path, child.stat());
    }
    if (isIgnored
        && !engine.hasChange(path)
        && (local == null || !(local.isDirectory() || local.isUnpublished()))) {
      return;
    }
    if (isDirectory) {
      if (!isIgnored && engine.claimDirectory(path, child.stat(), child.diskName(), generation)) {
        return;
      }
      engine.observeDirectory(path, child.stat());
    }
    if (isDirectory && local == null && !engine.hasChange(path)) {
      if (eventLane != null) {
        // No event reports what was moved into the directory before it has a watch.
        poller.searchRename();
      }
      engine.addDirectory(path, child.stat(), child.diskName(), getLane.get(), generation);
      return;
    }
    boolean isRespelled = local != null && !Objects.equals(local.diskName(), child.diskName());
    if (local != null && local.isDirectory()) {
      if (isRespelled) {
        engine.setDirectorySpelling(path, child.diskName());
      }
      if (!isDirectory) {
        scans.scanMissingTree(path, generation);
      } else if (isRecursive || isRespelled) {
        if (local.hasUnknownBase()) {
          // An import that has waited for a rebuild is not one save per directory.
          classifier.addTree(path, context.getMonotonicNanos());
        }
        scans.scanTree(path, Lane.BULK, generation);
      }
    }
    if (local == null
        || isRespelled
        || local.isRemoved()
        || (local.presence() != LocalFile.Presence.IN_SCOPE
            && context.filter().classifyEntry(entry) == PathFilter.Verdict.SYNCED)
        || (local.isUnpublished() && !(engine.getLocalState(entry) instanceof LocalState.Unmatched))
        || !local.snapshot().isCurrent(child.stat())
        || engine.hasChange(path)) {
      if (local == null || !local.snapshot().matchesStat(child.stat())) {
        poller.observeChange(path);
      }
      Lane lane =
          isPromoted
              ? Lane.INTERACTIVE
              : classifyChange(entry, child.stat(), getLane.get(), eventLane != null);
      if (lane == Lane.INTERACTIVE || isDirectory || !tryDefer(entry, child.stat(), request)) {
        engine.markChanged(entry, child.stat(), child.diskName(), lane, generation);
      }
    }
  }

  /**
   * Returns whether a file of {@link DemotedSaves} is unpublished, and within the folder's limit.
   */
  private boolean tryPromote(Entry entry, FileStat stat) {
    LocalFile row = entry.local();
    boolean isPublished =
        row != null
            && engine.getLocalState(entry) instanceof LocalState.Clean
            && row.snapshot().matchesStat(stat);
    if (isPublished
        || classifier.limitPromotions(stat.size(), context.getMonotonicNanos()) == Lane.BULK) {
      return false;
    }
    if (row != null) {
      engine.promoteQueuedSave(row);
    }
    return true;
  }

  /** Returns the final lane of a change whose directory has put it in {@code lane}. */
  private Lane classifyChange(Entry entry, FileStat stat, Lane lane, boolean isReported) {
    long nowNanos = context.getMonotonicNanos();
    boolean isKnown = engine.hasChange(entry.path());
    if (entry.local() == null && !isKnown) {
      lane = classifier.classifyNewFile(entry.path(), stat.size(), lane, nowNanos);
    }
    if (lane == Lane.INTERACTIVE) {
      // One save has several events.
      lane = classifier.limitSaves(isReported && isKnown ? 0 : stat.size(), !isReported, nowNanos);
    }
    if (lane == Lane.BULK && isReported && !isKnown && stat.type() == FileStat.Type.FILE) {
      demotedSaves.addFile(entry.path(), stat.size());
    }
    return lane;
  }

  /** Returns whether a full queue leaves the change of a file to a later scan of its directory. */
  private boolean tryDefer(Entry entry, @Nullable FileStat stat, Request request) {
    boolean isDeferred = request.isQueueFull() && !engine.isRelatedToTask(entry, stat);
    if (isDeferred) {
      scans.deferScan(
          PathKeys.getParent(entry.path()),
          stat == null ? ScanQueue.ChangeType.ABSENT : ScanQueue.ChangeType.PRESENT,
          request.generation());
    }
    return isDeferred;
  }
}
