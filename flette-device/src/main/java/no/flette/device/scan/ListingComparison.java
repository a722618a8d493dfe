package no.flette.device.scan;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.scan.DirectoryListing.Child;
import no.flette.device.work.Generations;
import no.flette.device.work.ScanQueue;
import no.flette.device.work.ScanQueue.Request;
import no.flette.platform.Lane;
import no.flette.platform.fs.DirectoryEntry;

/**
 * Compares one listing with the index, in steps of bounded size. Other tasks can run between two
 * steps, so each step reads the entries that it compares.
 */
final class ListingComparison {
  private static final int PAGE_SIZE = 256;

  private final FolderIndex index;
  private final PathFilter filter;
  private final ChangeDetector detector;
  private final ScanQueue scans;
  private final Executor steps;
  private final Request request;
  private final Observation.Listing observation;
  private final DirectoryListing listing = DirectoryListing.createEmpty();
  private final boolean isRecursive;
  private boolean hasUnknownEntry;

  ListingComparison(
      FolderIndex index,
      PathFilter filter,
      ChangeDetector detector,
      ScanQueue scans,
      Executor steps,
      Request request,
      Observation.Listing observation) {
    this.index = index;
    this.filter = filter;
    this.detector = detector;
    this.scans = scans;
    this.steps = steps;
    // A wait that no longer reports the directory as unreadable must cover what it hid.
    this.request =
        detector.getProblems().hasUnsavedPaths(request.path())
            ? request.withGeneration(Generations.OLDEST)
            : request;
    this.observation = observation;
    // A directory that was polled may have subdirectories that were never reached.
    this.isRecursive =
        request.scope() == ScanQueue.Scope.TREE
            || (observation.watchProblem() == null
                && detector.getPoller().isPolled(request.path()));
  }

  void startComparison() {
    scheduleStep(this::compareDigests);
  }

  private void compareDigests() {
    detector
        .getSideFileState()
        .updateDirectory(
            filter, request.path(), observation.hasSideFiles() ? observation.entries() : List.of());
    if (observation.digest() != index.getDirectoryDigest(request.path())
        || detector.hasPendingChildren(request.path())) {
      classifyEntries(0);
      return;
    }
    addToListing(observation.subdirectories());
    compareRemainingChildren();
  }

  private void classifyEntries(int startIndex) {
    List<DirectoryEntry> entries = observation.entries();
    int endIndex = Math.min(entries.size(), startIndex + PAGE_SIZE);
    addToListing(entries.subList(startIndex, endIndex));
    if (endIndex < entries.size()) {
      scheduleStep(() -> classifyEntries(endIndex));
    } else {
      // This comes first, because a seal can index a queued path behind the cursor.
      detector.compareUnindexedChanges(request, listing::isAbsent);
      if (hasOnlyNewEntries()) {
        detector.observeReplacement(request.path());
      }
      compareIndexedChildren("");
    }
  }

  /**
   * Returns whether the directory has entries, none of which is an indexed one. Without inode
   * numbers and events, nothing else may show that it was created again.
   */
  private boolean hasOnlyNewEntries() {
    Map<String, Child> children = listing.children();
    if (request.path().isEmpty()
        || children.isEmpty()
        || children.values().iterator().next().stat().inode() != 0) {
      return false;
    }
    List<Entry> rows =
        index.listChildren(request.path(), "", PAGE_SIZE).stream()
            .filter(entry -> entry.local() != null)
            .toList();
    return !rows.isEmpty()
        && rows.stream().allMatch(entry -> listing.isAbsent(entry.path()))
        && rows.stream()
            .map(entry -> Objects.requireNonNull(entry.local()).snapshot())
            .noneMatch(snapshot ->
                children.values().stream()
                    .anyMatch(child -> snapshot.hasSizeAndTimeOf(child.stat())));
  }

  /** Absent paths go first, so that a rename's source is known before its target. */
  private void compareIndexedChildren(String afterPath) {
    List<Entry> page = index.listChildren(request.path(), afterPath, PAGE_SIZE);
    for (Entry entry : page) {
      hasUnknownEntry |= listing.unknownPaths().contains(entry.path());
      if (entry.local() != null && listing.isAbsent(entry.path())) {
        detector.compareAbsent(entry, scans.classifyPath(entry.path()), request);
      }
    }
    for (Entry entry : page) {
      Child child = listing.children().remove(entry.path());
      if (child != null) {
        compareChild(entry, child);
      }
    }
    if (page.size() == PAGE_SIZE) {
      scheduleStep(() -> compareIndexedChildren(page.getLast().path()));
    } else {
      compareRemainingChildren();
    }
  }

  private void compareRemainingChildren() {
    for (int count = 0; count < PAGE_SIZE && !listing.children().isEmpty(); count++) {
      Map.Entry<String, Child> child = listing.children().pollFirstEntry();
      compareChild(index.getEntry(child.getKey()), child.getValue());
    }
    if (listing.children().isEmpty()) {
      recordProblems();

    } else {
      scheduleStep(this::compareRemainingChildren);
    }
  }

  private void compareChild(Entry entry, Child child) {

    detector.comparePresent(entry, child, isRecursive, /* eventLane= */ null, request);
  }

  private void recordProblems() {
    DirectoryPoller poller = detector.getPoller();
    poller.stopPolling(request.path());
    detector
        .getProblems()
        .recordListing(request.path(), observation.entries(), listing.blockedReasons());
    if (observation.watchProblem() != null) {
      poller.setWatchProblem(observation.watchProblem());
    }
    if (observation.watchProblem() != null || hasUnknownEntry) {
      poller.startPolling(request.path());
    }
  }

  private void addToListing(List<DirectoryEntry> entries) {
    listing.addEntries(filter, request.path(), entries, path -> index.getEntry(path).local());
  }

  private void scheduleStep(Runnable step) {
    steps.execute(() -> {
      if (index.isLocalDirectory(request.path())) {
        step.run();
      } else {
        detector.forgetDirectory(request.path());
        scans.scanPath(request.path(), Lane.BULK, request.generation());
      }
    });
  }
}
