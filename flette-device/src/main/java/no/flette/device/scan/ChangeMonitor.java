package no.flette.device.scan;

import static no.flette.core.SmallLists.filterList;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.core.PathKeys;
import no.flette.device.engine.FolderEngine;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.work.FolderContext;
import no.flette.device.work.SaveTrace;
import no.flette.device.work.ScanQueue;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.Watcher;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Turns watch events into scans, and schedules the full scans that cover what events miss. */
public final class ChangeMonitor implements Closeable {
  /** A file that is written but never closed is examined after this delay. */
  private static final Duration WRITE_DELAY = Duration.ofSeconds(1);

  private static final Duration OVERFLOW_LOG_INTERVAL = Duration.ofMinutes(1);
  private static final Duration COOKIE_TIMEOUT = Duration.ofSeconds(3);

  /** With the 40 s for which a capture waits for a writer, this stays below 60 s. */
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(10);

  /** Writes from another machine produce no event. */
  private static final Duration FULL_SCAN_INTERVAL = Duration.ofHours(4);

  private static final String COOKIE_DIRECTORY = PathKeys.METADATA_DIRECTORY;

  private final FolderContext context;
  private final FolderEngine engine;
  private final ScanQueue scans;
  private final Watcher watcher;
  private final Scanner scanner;
  private final HardLinkPoller hardLinks;
  private final MappingPoller mappings;
  private final Set<String> writtenDiskPaths = new LinkedHashSet<>();
  private final Map<String, CompletableFuture<Void>> cookies = new HashMap<>();
  private final boolean hasChangeTime;
  private boolean isWriteTimerRunning;
  private long fullScanUptimeMillis;
  private @Nullable Long overflowLogNanos;

  /**
   * Starts watching, and passes each event to {@code observer}. The caller starts the first scan.
   */
  public ChangeMonitor(
      FolderContext context, FolderEngine engine, ScanQueue scans, Consumer<Watcher.Event> observer)
      throws IOException {
    this.context = context;
    this.engine = engine;
    this.scans = scans;
    FileStat marker =
        context.getFileSystem().statPath(context.workingCopy().marker().getIdentityPath());
    this.hasChangeTime = marker != null && marker.changeNanos() != 0;
    this.watcher =
        context
            .getFileSystem()
            .createWatcher(
                context.getScheduler(),
                events -> {
                  events.forEach(observer);
                  List<Watcher.Event> changes =
                      filterList(events, event -> event.kind() != Watcher.Kind.ATTRIBUTES);
                  engine.reportEvents(changes);
                  changes.forEach(this::handleEvent);
                });
    this.hardLinks = new HardLinkPoller(context, scans);
    this.mappings = new MappingPoller(context, scans);
    this.scanner = new Scanner(context, engine, scans, watcher, hardLinks);
    context.getScheduler().observeFuture(scanner.awaitFirstScan(), _ -> hardLinks.markSearched());
    this.fullScanUptimeMillis = context.environment().clock().getUptimeMillis();
    schedulePoll();
  }

  public Scanner getScanner() {
    return scanner;
  }

  /** Completes when every change made before the call has a generation. */
  public CompletableFuture<Void> flushEvents() {
    return Futures.awaitAll(List.of(flushWatcher(), pollFiles(Duration.ZERO)));
  }

  /**
   * The same without the writes through hard links and mappings. It creates a file and waits for
   * that file's event, which the watcher delivers after all earlier events.
   */
  public CompletableFuture<Void> flushWatcher() {
    Scheduler scheduler = context.getScheduler();
    String cookie = context.privateArea().allocatePath(COOKIE_DIRECTORY);
    CompletableFuture<Void> flushed = new CompletableFuture<>();
    cookies.put(cookie, flushed);
    Runnable scanInstead =
        () -> {
          if (cookies.containsKey(cookie)) {
            scans.scanAll();
            completeCookie(cookie);
          }
        };
    scheduler.scheduleTask(COOKIE_TIMEOUT, scanInstead);
    scheduler.observeFuture(
        Workers.runAction(
            scheduler,
            Lane.INTERACTIVE,
            () -> {
              context.workingCopy().verifyRoot();
              watcher.addDirectory("");
              watcher.addDirectory(COOKIE_DIRECTORY);
              context.getFileSystem().openFile(cookie, FileSystem.OpenMode.CREATE_NEW).close();
              context.getFileSystem().deleteFile(cookie);
            }),
        _ -> {},
        _ -> scanInstead.run());
    return flushed;
  }

  @Override
  public void close() throws IOException {
    watcher.close();
  }

  private void handleEvent(Watcher.Event event) {
    String diskPath = event.path();
    if (event.kind() == Watcher.Kind.OVERFLOW) {
      logOverflow();
    }
    if (event.kind() == Watcher.Kind.OVERFLOW
        || diskPath.isEmpty()
        || diskPath.equals(PathKeys.METADATA_DIRECTORY)) {
      context.filterLoader().reloadRules();
      scans.scanAll();
    } else if (diskPath.startsWith(COOKIE_DIRECTORY + "/")) {
      completeCookie(diskPath);
    } else if (event.kind() == Watcher.Kind.UNPAIRED_RENAME) {
      scanner.getDetector().getPoller().addUnpairedRename(PathKeys.normalizePath(diskPath));
    } else if (event.kind() == Watcher.Kind.CLOSED) {
      engine.reportWrite(PathKeys.normalizePath(diskPath));
    } else if (event.kind() == Watcher.Kind.WRITING) {
      writtenDiskPaths.add(diskPath);
      if (!isWriteTimerRunning) {
        isWriteTimerRunning = true;
        context
            .getScheduler()
            .scheduleTask(
                WRITE_DELAY,
                () -> {
                  isWriteTimerRunning = false;
                  scanWrittenFiles();
                });
      }
    } else {
      writtenDiskPaths.remove(diskPath);
      if (diskPath.equals(PathFilter.IGNORE_FILE_PATH)) {
        // A rule that follows a rename must not be published before it.
        scanner.getDetector().getPoller().searchRename();
      }
      if (event.kind() == Watcher.Kind.REMOVED) {
        engine.reportRemoval(context.index().getEntry(PathKeys.normalizePath(diskPath)));
      }
      scanDiskPath(diskPath);
    }
  }

  private void logOverflow() {
    if (overflowLogNanos == null || context.hasElapsed(overflowLogNanos, OVERFLOW_LOG_INTERVAL)) {
      overflowLogNanos = context.getMonotonicNanos();
      LoggerFactory.getLogger(ChangeMonitor.class)
          .warn("folder {}: the watcher dropped events; scanning all files", context.folderName());
    }
  }

  private void scanDiskPath(String diskPath) {
    String path = PathKeys.normalizePath(diskPath);
    String name = PathKeys.getName(path);
    if (path.equals(PathFilter.IGNORE_FILE_PATH)) {
      context.filterLoader().reloadRules();
    }
    engine.reportActivity(PathKeys.getParent(path));
    if (SideFileState.isSideFile(context.filter(), path)) {
      context.lockNames().addName(PathKeys.getParent(path), PathKeys.getName(diskPath));
      scans.scanDirectory(PathKeys.getParent(path), Lane.BULK, context.getGeneration());
    }
    SaveTrace.EVENT.recordStage(context, path);
    long generation = context.getGeneration();
    // An event during a swap is almost always the echo of that swap.
    boolean isEcho = engine.deferScanDuringSwap(path, generation);
    Lane lane = isEcho ? Lane.BULK : scans.classifyPath(path);
    if (!name.equals(PathKeys.getName(diskPath))) {
      scans.scanDirectory(PathKeys.getParent(path), lane, generation);
    }
    if (!isEcho) {
      LocalFile file = context.index().getEntry(path).local();
      // Without a change time, only the event shows a write that restored the size and mtime. exFAT
      // reports the mtime as the change time.
      if (!hasChangeTime
          || (file != null
              && file.snapshot().isFile()
              && file.snapshot().stat().changeNanos() == file.snapshot().stat().modifiedNanos())) {
        engine.reportWrite(path);
      }
      scans.scanPath(path, lane, generation);
    }
  }

  private void scanWrittenFiles() {
    writtenDiskPaths.forEach(this::scanDiskPath);
    writtenDiskPaths.clear();
  }

  private void completeCookie(String cookie) {
    CompletableFuture<Void> flushed = cookies.remove(cookie);
    if (flushed != null) {
      scanWrittenFiles();
      scanner.getDetector().getPoller().pollDirectories();
      flushed.complete(null);
    }
  }

  private CompletableFuture<Void> pollFiles(Duration maxListingAge) {
    return Futures.awaitAll(List.of(hardLinks.pollFiles(), mappings.pollFiles(maxListingAge)));
  }

  private void schedulePoll() {
    Scheduler scheduler = context.getScheduler();
    scheduler.scheduleTask(
        POLL_INTERVAL,
        () -> {
          startFullScanIfDue();
          renewRootWatch();
          scheduler.observeFuture(pollFiles(POLL_INTERVAL.dividedBy(2)), _ -> schedulePoll());
        });
  }

  /** Finds a root that was mounted again. The scans report a missing root and the watch limit. */
  private void renewRootWatch() {
    Scheduler scheduler = context.getScheduler();
    scheduler.observeFuture(
        Workers.runAction(scheduler, Lane.INTERACTIVE, () -> watcher.addDirectory("")),
        _ -> {},
        _ -> {});
  }

  /** Uses the uptime, because a timer does not count the time that the machine is suspended. */
  private void startFullScanIfDue() {
    long uptimeMillis = context.environment().clock().getUptimeMillis();
    if (uptimeMillis - fullScanUptimeMillis >= FULL_SCAN_INTERVAL.toMillis()) {
      fullScanUptimeMillis = uptimeMillis;
      scans.scanAll();
    }
  }
}
