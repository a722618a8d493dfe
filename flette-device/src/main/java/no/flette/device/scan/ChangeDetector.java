package no.flette.device.scan;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.index.Snapshot;
import no.flette.device.publish.ChangeQueue;
import no.flette.device.scan.ScanQueue.Request;
import no.flette.device.scan.ScanQueue.Scope;
import no.flette.device.work.FolderContext;
import no.flette.device.work.WorkToken;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Compares scan results with the index, and queues each path that may have changed.
 *
 * <p>An observation can be stale, so it only nominates a path. The capture reads the path again,
 * while the installer is excluded, and only that result is published.
 */
public final class ChangeDetector {
  private final FolderContext context;
  private final FolderIndex index;
  private final ChangeQueue changes;
  private final Scanner scanner;
  private final LaneClassifier classifier;
  private final SideFileState sideFileState;
  private final DirectoryPoller poller;
  private final ScanProblems problems;

  ChangeDetector(
      FolderContext context, ChangeQueue changes, Scanner scanner, LaneClassifier classifier) {
    this.context = context;
    this.index = context.index();
    this.changes = changes;
    this.scanner = scanner;
    this.classifier = classifier;
    this.sideFileState = new SideFileState(context.notices()::setOpenPaths);
    this.poller = new DirectoryPoller(context, scanner);
    this.problems = new ScanProblems(context, poller);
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
      case Observation.Path(FileStat stat, _) -> comparePath(path, stat, lane, request.token());
      case Observation.Listing listing ->
          new ListingComparison(index, context.filter(), scanner, steps, request, listing)
              .startComparison();
      case Observation.Unreadable(String reason) -> {
        if (request.scope() == Scope.PATH) {
          scanner.scanDirectory(PathKeys.getParent(path), lane, request.token().forkToken());
          if (index.isLocalDirectory(path)) {
            // The directory may be new and unwatched, and its parent's listing does not descend.
            scanner.scanTree(path, lane, request.token().forkToken());
          }
        } else {
          problems.recordListingFailure(path, reason);
        }
      }
    }
    request.token().close();
  }

  /** Queues the indexed children of a directory that is gone. Needs no disk access. */
  void compareMissingTree(Request request) {
    problems.forgetDirectory(request.path());
    sideFileState.updateDirectory(context.filter(), request.path(), List.of());
    classifier.addTree(request.path(), context.getMonotonicNanos());
    for (Entry child : index.listChildren(request.path())) {
      if (child.local() != null) {
        compareAbsent(child, scanner.classifyPath(child.path()), request.token());
      }
    }
    compareUnindexedChanges(request, _ -> true);
    request.token().close();
  }

  private void comparePath(String path, @Nullable FileStat stat, Lane lane, WorkToken token) {
    if (path.isEmpty()) {
      return;
    }
    if (stat == null || stat.type() != FileStat.Type.DIRECTORY) {
      problems.forgetDirectory(path);
    }
    String parent = PathKeys.getParent(path);
    if (!index.isLocalDirectory(parent)) {
      scanner.scanPath(parent, lane, token.forkToken());
      return;
    }
    Entry entry = index.getEntry(path);
    boolean hasOtherSpelling = entry.local() != null && entry.local().diskName() != null;
    if (hasOtherSpelling
        || problems.hasBlockedPaths(parent)
        || (stat != null
            && DirectoryListing.findProblem(path, stat)
                .or(() -> findFilterProblem(entry, stat))
                .isPresent())) {
      // Only a listing shows all spellings of a name, and only a listing updates what is blocked.
      scanner.scanDirectory(parent, lane, token.forkToken());
      if (entry.isLocalDirectory()
          && stat != null
          && stat.type() == FileStat.Type.DIRECTORY
          && !stat.isMountPoint()) {
        scanner.scanTree(path, lane, token.forkToken());
      }
    } else if (stat == null || context.filter().isOmitted(path, stat, entry::local)) {
      compareAbsent(entry, lane, token);
    } else {
      comparePresent(entry, new DirectoryListing.Child(stat, null), true, () -> lane, token);
    }
  }

  /** Returns whether a capture or a swap is about to change the rows of a child. */
  boolean hasPendingChildren(String directory) {
    return !listPendingChildren(directory).isEmpty();
  }

  private List<String> listPendingChildren(String directory) {
    return Stream.concat(
            changes.listChildPaths(directory).stream(),
            context.swapLocks().listLockedChildren(directory).stream())
        .toList();
  }

  /** A new file is indexed only after its seal or its swap, and can be removed before that. */
  void compareUnindexedChanges(Request request, Predicate<String> isAbsent) {
    for (String path : listPendingChildren(request.path())) {
      if (isAbsent.test(path) && index.getEntry(path).local() == null) {
        compareAbsent(index.getEntry(path), scanner.classifyPath(path), request.token());
      }
    }
  }

  void compareAbsent(Entry entry, Lane lane, WorkToken token) {
    if (context.swapLocks().isLocked(entry.path())) {
      scanner.scanPath(entry.path(), lane, token.forkToken());
      return;
    }
    if (entry.local() == null && !changes.containsPath(entry.path())) {
      return;
    }
    if (entry.isLocalDirectory()) {
      scanner.scanMissingTree(entry.path(), token.forkToken());
    }
    changes.addChange(entry, null, null, lane, token.forkToken());
  }

  void comparePresent(
      Entry entry,
      DirectoryListing.Child child,
      boolean isRecursive,
      Supplier<Lane> getLane,
      WorkToken token) {
    String path = entry.path();
    LocalFile local = entry.local();
    boolean isDirectory = child.stat().type() == FileStat.Type.DIRECTORY;
    if (context.swapLocks().isLocked(path)) {
      scanner.scanPath(path, Lane.BULK, token.forkToken());
      return;
    }
    boolean isIgnored =
        context.filter().classifyPath(path, isDirectory) == PathFilter.Verdict.IGNORED;
    if ((isIgnored && (local == null || !(local.isDirectory() || local.isUnpublished())))
        || findFilterProblem(entry, child.stat()).isPresent()) {
      return;
    }
    if (isDirectory && local == null && !changes.containsPath(path)) {
      // Indexed at once, so that its children need not wait until it is published.
      index.setLocal(
          path,
          LocalFile.ofUnpublished(
              Snapshot.ofDirectory(child.stat().permissions()), child.diskName()));
      Lane lane = getLane.get();
      classifier.addTree(path, context.getMonotonicNanos());
      changes.addChange(
          index.getEntry(path), child.stat(), child.diskName(), lane, token.forkToken());
      scanner.scanNewTree(path, lane, token.forkToken());
      return;
    }
    boolean isRespelled = local != null && !Objects.equals(local.diskName(), child.diskName());
    if (local != null && local.isDirectory()) {
      if (isRespelled) {
        index.setLocal(path, local.withDiskName(child.diskName()));
      }
      if (!isDirectory) {
        scanner.scanMissingTree(path, token.forkToken());
      } else if (isRecursive || isRespelled) {
        scanner.scanTree(path, Lane.BULK, token.forkToken());
      }
    }
    if (local == null
        || isRespelled
        || local.isUnpublished()
        || !local.snapshot().isCurrent(child.stat())
        || changes.containsPath(path)) {
      Lane lane = getLane.get();
      if (local == null && !changes.containsPath(path)) {
        lane =
            classifier.classifyNewFile(
                path, child.stat().size(), lane, context.getMonotonicNanos());
      }
      changes.addChange(entry, child.stat(), child.diskName(), lane, token.forkToken());
    }
  }

  Optional<String> findFilterProblem(Entry entry, FileStat stat) {
    boolean isDirectory = stat.type() == FileStat.Type.DIRECTORY;
    return entry.local() != null
            || context.filter().classifyPath(entry.path(), isDirectory)
                == PathFilter.Verdict.IGNORED
        ? Optional.empty()
        : context.filter().findPublishProblem(entry.path(), isDirectory);
  }
}
