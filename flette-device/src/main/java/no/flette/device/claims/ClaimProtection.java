package no.flette.device.claims;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import no.flette.core.Change;
import no.flette.core.PathKeys;
import no.flette.device.claims.ProtectedContents.ProtectedFile;
import no.flette.device.disk.ProtectedFiles;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.work.FolderContext;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileStat;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link ProtectedFiles} equal to the local files that only other devices have claimed.
 * It schedules nothing in a folder without claims. Confined to the event loop.
 */
public final class ClaimProtection {
  /** Combines the changes of a burst into one update. */
  private static final Duration UPDATE_DELAY = Duration.ofMillis(200);

  /** Finds expired claims, also after a suspend, and retries failures. */
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

  private record CopyKey(long inode, long modifiedNanos) {}

  /** The possible copies that no worker has examined. A renamed one is retried at its new path. */
  private final Set<CopyKey> pendingCopies = ConcurrentHashMap.newKeySet();

  private final FolderContext context;
  private final FolderIndex index;
  private final FolderClaims claims;
  private final ProtectedFiles protectedFiles;
  private final ProtectedContents contents;
  private final AttributeEvents attributeEvents;
  private final Supplier<CompletableFuture<Void>> flushEvents;
  private CompletableFuture<Void> lastUpdate = CompletableFuture.completedFuture(null);
  private boolean hasClaims;
  private boolean hasFailed;
  private boolean isUpdateScheduled;
  private boolean isPollScheduled;
  private boolean isStopped;

  /** {@code flushEvents} completes when {@code attributeEvents} has all earlier events. */
  public ClaimProtection(
      FolderContext context,
      FolderClaims claims,
      ProtectedContents contents,
      AttributeEvents attributeEvents,
      Supplier<CompletableFuture<Void>> flushEvents) {
    this.attributeEvents = attributeEvents;
    this.flushEvents = flushEvents;
    this.contents = contents;
    this.context = context;
    this.index = context.index();
    this.claims = claims;
    this.protectedFiles = context.workingCopy().protectedFiles();
  }

  public void startTracking() {
    index.setKnowledgeObserver(this::observeRecords);
    claims.setChangeObserver(() -> {
      observeRecords();
      return awaitUpdate();
    });
    index.addLocalObserver(this::observeRow);
    protectedFiles.setMoveObserver(() -> context.getScheduler().execute(this::requestUpdate));
    observeRecords();
    // A crash may have preceded the update after a rename.
    claims.listClaims().forEach(claim -> followRow(index.getEntry(claim.path())));
  }

  public void stopTracking() {
    isStopped = true;
  }

  /** Completes when the modes reflect the current claims, or the attempt has failed. */
  public CompletableFuture<Void> awaitUpdate() {
    if (isActive()) {
      lastUpdate = lastUpdate.thenCompose(_ -> updateFiles());
    }
    return lastUpdate.copy();
  }

  /** Returns the paths that only other devices have claimed, whether or not they are local. */
  public Set<String> listProtectedPaths() {
    return hasClaims ? selectPaths(claims.listClaims()) : Set.of();
  }

  /** Completes when the mode of {@code path} reflects its claims. */
  public CompletableFuture<Void> awaitProtection(String path) {
    return listProtectedPaths().contains(path)
        ? awaitUpdate()
        : CompletableFuture.completedFuture(null);
  }

  /** A copy of a protected file has a mode that no user chose, and that no release would end. */
  private void unprotectCopy(Entry before, Entry after) {
    LocalFile copy = after.getMain();
    if (copy == null || !copy.snapshot().stat().permissions().isReadOnly()) {
      return;
    }
    FileStat stat = copy.snapshot().stat();
    CopyKey key = new CopyKey(stat.inode(), stat.modifiedNanos());
    boolean isNew =
        copy.version() != null
            && copy.version().dot().isProvisional()
            && (before.local() == null || !before.local().isPublished());
    if (!isNew && !pendingCopies.contains(key)) {
      return;
    }
    List<ProtectedFile> originals = contents.listWithHash(copy.snapshot().hash());
    if (!originals.isEmpty()) {
      String diskPath = index.getDiskPath(after.path());
      pendingCopies.add(key);
      context
          .getScheduler()
          .observeFuture(
              Futures.ignoreIoFailure(
                  flushEvents
                      .get()
                      .thenApply(_ -> attributeEvents.getEvidence(diskPath))
                      .thenCompose(events ->
                          Workers.runAction(
                              context.getScheduler(),
                              Lane.INTERACTIVE,
                              () -> {
                                if (tryUnprotectCopy(
                                    diskPath, copy.snapshot(), originals, events)) {
                                  pendingCopies.remove(key);
                                }
                              }))),
              _ -> {});
    }
  }

  /**
   * Reads the metadata again, since a {@code chmod} may have followed the capture. Returns false if
   * {@code diskPath} no longer has the captured file. Blocking.
   */
  private boolean tryUnprotectCopy(
      String diskPath,
      Snapshot captured,
      List<ProtectedFile> originals,
      AttributeEvents.Evidence events)
      throws IOException {
    FileStat directory = context.getFileSystem().statPath(PathKeys.getParent(diskPath));
    FileStat current = context.getFileSystem().statPath(diskPath);
    if (directory == null || current == null || !captured.hasSizeAndTimeOf(current)) {
      return false;
    }
    AttributeEvents.Evidence evidence =
        events == AttributeEvents.Evidence.LATER_CHANGE && isTouched(diskPath, current)
            ? AttributeEvents.Evidence.NO_LATER_CHANGE
            : events;
    for (ProtectedFile original : originals) {
      if (original.mayBeOriginalOf(current, directory, evidence)) {
        context.getFileSystem().setOwnerWritable(diskPath, true);
      }
    }
    return true;
  }

  /** A {@code touch} has the event of a {@code chmod}, but also sets the access time. Blocking. */
  private boolean isTouched(String diskPath, FileStat stat) throws IOException {
    long accessMillis = context.getFileSystem().readAccessMillis(diskPath);
    long birthNanos = context.getFileSystem().readBirthNanos(diskPath);
    return stat.changeNanos() == stat.modifiedNanos()
        && accessMillis == TimeUnit.NANOSECONDS.toMillis(stat.modifiedNanos())
        && birthNanos != 0
        && accessMillis > TimeUnit.NANOSECONDS.toMillis(birthNanos);
  }

  private void observeRow(Entry before, Entry after) {
    unprotectCopy(before, after);
    if (before.local() == null) {
      followRow(after);
    }
    requestUpdate();
  }

  private void followRow(Entry entry) {
    LocalFile row = entry.getMain();
    if (row != null && row.snapshot().isFile()) {
      protectedFiles.followRow(() -> index.getDiskPath(entry.path()), row.snapshot().stat());
    }
  }

  private void observeRecords() {
    hasClaims = !index.getEntry(Change.Claim.HOME_PATH).nodes().isEmpty();
    requestUpdate();
  }

  private boolean isActive() {
    return !isStopped && (hasClaims || hasFailed || protectedFiles.hasFiles());
  }

  private void requestUpdate() {
    if (!isUpdateScheduled && isActive()) {
      isUpdateScheduled = true;
      context.getScheduler().observeFuture(lastUpdate, _ -> scheduleUpdate());
    }
  }

  private void scheduleUpdate() {
    context
        .getScheduler()
        .scheduleTask(
            UPDATE_DELAY,
            () -> {
              isUpdateScheduled = false;
              context.getScheduler().observeFuture(awaitUpdate(), _ -> schedulePoll());
            });
  }

  private void schedulePoll() {
    if (!isPollScheduled && isActive()) {
      isPollScheduled = true;
      context
          .getScheduler()
          .scheduleTask(
              POLL_INTERVAL,
              () -> {
                isPollScheduled = false;
                requestUpdate();
              });
    }
  }

  private CompletableFuture<Void> updateFiles() {
    // Such an index lacks claims or local files.
    if (isStopped || index.getMetadata().isRebuilding() || index.isMergingCheckpoint()) {
      return CompletableFuture.completedFuture(null);
    }
    List<FileClaim> current = claims.listClaims();
    hasClaims = !current.isEmpty();
    recordContents(selectPaths(current));
    Set<String> diskPaths = selectDiskPaths(current);
    if (diskPaths.isEmpty() && !hasFailed && !protectedFiles.hasFiles()) {
      return CompletableFuture.completedFuture(null);
    }
    hasFailed = false;
    return FolderContext.recoverFromFailure(
        Workers.runAction(
            context.getScheduler(),
            Lane.INTERACTIVE,
            () -> {
              context.workingCopy().verifyRoot();
              protectedFiles.updateFiles(diskPaths);
            }),
        error -> {
          hasFailed = true;
          LoggerFactory.getLogger(ClaimProtection.class)
              .debug("folder {}: cannot update the claimed files", context.folderName(), error);
        });
  }

  private void recordContents(Set<String> paths) {
    Map<String, ProtectedFile> filesByPath = new HashMap<>();
    for (String path : paths) {
      LocalFile row = index.getEntry(path).getMain();
      if (row != null && !row.snapshot().stat().permissions().isReadOnly()) {
        filesByPath.put(
            path,
            new ProtectedFile(context.getFileSystem(), index.getDiskPath(path), row.snapshot()));
      }
    }
    contents.updateFolder(context.folderName(), paths, filesByPath);
  }

  private Set<String> selectDiskPaths(List<FileClaim> current) {
    return selectPaths(current).stream()
        .filter(path -> index.getEntry(path).getMain() != null)
        .map(index::getDiskPath)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static Set<String> selectPaths(List<FileClaim> current) {
    Set<String> paths =
        current.stream().map(FileClaim::path).collect(Collectors.toCollection(TreeSet::new));
    current.stream().filter(FileClaim::isOwn).map(FileClaim::path).forEach(paths::remove);
    return paths;
  }
}
