package no.flette.testkit.checker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Stream;
import no.flette.cli.api.Deadline;
import no.flette.cli.api.DeviceClient;
import no.flette.cli.api.WaitCondition;
import no.flette.device.DeviceApi.Conflict;
import no.flette.device.DeviceApi.FolderStatus;
import no.flette.device.DeviceApi.Status;
import no.flette.testkit.checker.Event.OperationEnded;
import no.flette.testkit.checker.Event.OperationStarted;
import no.flette.testkit.checker.Plan.Burst;
import no.flette.testkit.process.ClusterDevice;

/** Runs the workload of one device, and records its operations, responses and scans. */
final class DeviceRecorder {
  /** How long the healed phase may take before the device counts as not converged. */
  static final Duration CONVERGENCE_TIMEOUT = Duration.ofMinutes(10);

  private static final Duration FAULT_WAIT_TIMEOUT = Duration.ofSeconds(10);
  private static final long SCAN_DELAY_MILLIS = 400;
  private static final long ACKNOWLEDGEMENT_DELAY_MILLIS = 250;
  private static final long QUERY_DELAY_MILLIS = 1000;
  private static final long HISTORY_DELAY_MILLIS = 10_000;
  private static final long OPEN_DOCUMENT_MILLIS = 1500;

  /** A file follows its renamed directory within this time, which no wait covers. */
  private static final long FOLLOW_UP_MILLIS = 22_000;

  private final Plan plan;
  private final String name;
  private final DeviceClient client;
  private final Path root;
  private final RecordFile record;
  private final RunClock clock;
  private final DiskFiller filler;
  private final TreeScanner scanner;
  private final CountDownLatch pendingBursts;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();

  /** Keeps scans from reading the recorder's own incomplete writes. Guards {@link #scanner}. */
  private final Object treeLock = new Object();

  /** Shared by all that use the working copy, and exclusive while a fault replaces it. */
  private final ReadWriteLock rootLock = new ReentrantReadWriteLock();

  private volatile NavigableMap<String, String> shownFiles = new TreeMap<>();
  private volatile long lastChangeMillis;
  private volatile String lastPath = FileNames.DONE_DIRECTORY;
  private Set<Conflict> listedConflicts = Set.of();

  DeviceRecorder(
      Plan plan, ClusterDevice device, RecordFile record, RunClock clock, DiskFiller filler) {
    this.filler = filler;
    this.plan = plan;
    this.name = device.getName();
    this.client = device.getClient();
    this.root = device.getRoot(Plan.FOLDER_NAME);
    this.record = record;
    this.clock = clock;
    this.scanner = new TreeScanner(root);
    this.pendingBursts =
        new CountDownLatch((int) plan.bursts().stream().filter(this::isOwnBurst).count());
  }

  /** Completes after the final scan, or after {@link #CONVERGENCE_TIMEOUT} without it. */
  CompletableFuture<Void> getCompletion() {
    return completion;
  }

  /**
   * Examines the disk after a power loss, before the daemon starts. The recorder repeats its own
   * writes that were neither synced nor acknowledged. Any other damage is the product's.
   */
  void recoverWorkingCopy() throws IOException {
    if (record.getPreviousEvents().isEmpty()) {
      return;
    }
    long acknowledgedMillis =
        streamPrevious(Event.Acknowledged.class)
            .mapToLong(Event.Barrier::startMillis)
            .max()
            .orElse(0);
    Map<String, OperationStarted> volatileWrites = new TreeMap<>();
    streamPrevious(OperationStarted.class).forEach(start -> volatileWrites.put(start.id(), start));
    streamPrevious(OperationEnded.class)
        .filter(end ->
            end.timeMillis() < acknowledgedMillis
                || end.written().stream().noneMatch(write -> isArchived(write.file())))
        .forEach(end -> volatileWrites.remove(end.id()));
    for (OperationStarted write : volatileWrites.values()) {
      Path file = root.resolve(write.path());
      if ((write.kind() == OperationKind.CREATE || write.kind() == OperationKind.SAVE_IN_PLACE)
          && Files.exists(file)
          && Contents.isCorrupt(Contents.identifyFile(file))) {
        Files.write(file, Contents.generateBytes(write.id(), write.size()));
      }
    }
    try (Stream<Path> files = Files.find(root, 3, (file, _) -> isLeftOver(root.relativize(file)))) {
      for (Path file : files.toList()) {
        Files.delete(file);
      }
    }
    recoverBursts(acknowledgedMillis);
    streamPrevious(Event.Scanned.class)
        .forEach(scan -> {
          scan.removed().forEach(shownFiles::remove);
          shownFiles.putAll(scan.changed());
        });
    scanTree();
  }

  /**
   * Stops the user, and runs {@code task} once all operations are acknowledged. Returns false
   * instead if the device is offline or importing.
   */
  boolean runWhenAcknowledged(TaskGroup.Task task) throws IOException, InterruptedException {
    if (!rootLock.writeLock().tryLock(FAULT_WAIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
      return false;
    }
    try {
      // A wait covers only the operations that ended in an earlier millisecond.
      Thread.sleep(2);
      boolean isAcknowledged = recordWait(WaitCondition.ACKNOWLEDGED, FAULT_WAIT_TIMEOUT);
      if (isAcknowledged) {
        task.run();
      }
      return isAcknowledged;
    } finally {
      rootLock.writeLock().unlock();
    }
  }

  void startTasks(TaskGroup tasks, CountDownLatch faultsEnded) {
    if (name.equals(plan.getReader())) {
      tasks.startTask(name + " reader", () -> finishRun(new Deadline(CONVERGENCE_TIMEOUT)));
      return;
    }
    tasks.startLoop(
        name + " scans", SCAN_DELAY_MILLIS, () -> runUnlessComplete(() -> useRoot(this::scanTree)));
    tasks.startLoop(
        name + " acknowledgements",
        ACKNOWLEDGEMENT_DELAY_MILLIS,
        () -> runUnlessComplete(() -> recordWait(WaitCondition.ACKNOWLEDGED, CONVERGENCE_TIMEOUT)));
    tasks.startLoop(
        name + " barriers",
        QUERY_DELAY_MILLIS,
        () -> runUnlessComplete(() -> recordWait(WaitCondition.SYNCED, CONVERGENCE_TIMEOUT)));
    tasks.startLoop(
        name + " conflicts", QUERY_DELAY_MILLIS, () -> runUnlessComplete(this::recordConflicts));
    HistoryRecorder history = new HistoryRecorder(client, record, clock);
    tasks.startLoop(
        name + " history",
        HISTORY_DELAY_MILLIS,
        () -> runUnlessComplete(() -> history.recordHistory(lastPath)));
    plan.bursts().forEach(burst -> tasks.startTask(name + " burst", () -> runBurst(burst)));
    tasks.startTask(name + " workload", () -> runWorkload(faultsEnded));
  }

  private void useRoot(TaskGroup.Task task) throws IOException, InterruptedException {
    rootLock.readLock().lockInterruptibly();
    try {
      task.run();
    } finally {
      rootLock.readLock().unlock();
    }
  }

  private void runUnlessComplete(TaskGroup.Task task) throws IOException, InterruptedException {
    if (!completion.isDone()) {
      task.run();
    }
  }

  private void runWorkload(CountDownLatch faultsEnded) throws IOException, InterruptedException {
    Workload workload =
        new Workload(plan, name, (int) streamPrevious(OperationStarted.class).count());
    clock.sleepUntil(0);
    while (clock.getMillis() < plan.durationMillis()) {
      useRoot(() -> runOperation(workload.drawOperation(clock.getMillis(), shownFiles)));
      Thread.sleep(workload.drawIntervalMillis());
    }
    pendingBursts.await();
    faultsEnded.await();
    Deadline deadline = new Deadline(CONVERGENCE_TIMEOUT);
    if (recordWait(WaitCondition.ACKNOWLEDGED, deadline.getRemaining())) {
      runOperation(workload.createLastOperation(clock.getMillis()));
    }
    List<String> doneFiles = plan.listDevices().stream().map(Workload::getDoneFile).toList();
    if (deadline.pollUntil(
        () ->
            shownFiles.keySet().containsAll(doneFiles)
                && clock.getMillis() - lastChangeMillis > FOLLOW_UP_MILLIS)) {
      finishRun(deadline);
    }
    completion.complete(null);
  }

  private void runOperation(OperationStarted operation) throws IOException, InterruptedException {
    record.appendEvent(operation);
    lastPath = FileNames.getOriginalPath(operation.path());
    if (operation.kind() == OperationKind.RESOLVE) {
      resolveConflict(operation);
      return;
    }
    filler.runWithFreeSpace(() -> editFiles(operation));
  }

  private void editFiles(OperationStarted operation) throws IOException, InterruptedException {
    Editor editor = new Editor(root, operation);
    Path lockFile = null;
    if (operation.kind() == OperationKind.SAVE_OPEN_DOCUMENT) {
      lockFile = editor.lockDocument();
      Thread.sleep(OPEN_DOCUMENT_MILLIS);
    }
    synchronized (treeLock) {
      editor.applyOperation();
    }
    if (lockFile != null) {
      Files.delete(lockFile);
    }
    record.appendEvent(
        new OperationEnded(clock.getMillis(), operation.id(), editor.written, editor.displaced));
    if (editor.displaced.stream().anyMatch(content -> FileNames.isCopy(content.file()))) {
      // Bounds the interval in which DeviceView.isDuplicateRemoval accepts a surviving version.
      scanTree();
    }
  }

  /** The files shown just before the call are a lower bound of what the resolution replaces. */
  private void resolveConflict(OperationStarted operation) throws IOException {
    String path = FileNames.getOriginalPath(operation.path());
    List<FileContent> shown =
        scanTree().entrySet().stream()
            .filter(entry -> FileNames.isWithin(entry.getKey(), path))
            .map(entry -> new FileContent(entry.getKey(), entry.getValue()))
            .toList();
    try {
      client.resolveConflict(Plan.FOLDER_NAME, path, operation.path());
    } catch (IOException _) {
      // Refused, or the daemon was stopped. Without an end event the outcome counts as unknown.
      return;
    }
    List<FileContent> written = List.of(new FileContent(path, operation.target()));
    record.appendEvent(new OperationEnded(clock.getMillis(), operation.id(), written, shown));
  }

  private void runBurst(Burst burst) throws IOException, InterruptedException {
    BurstFiles files = new BurstFiles(burst, root, record, clock);
    clock.sleepUntil(burst.startMillis());
    if (isOwnBurst(burst)) {
      if (findWriteMillis(burst) == Long.MAX_VALUE) {
        useRoot(() -> filler.runWithFreeSpace(files::writeFiles));
      }
      pendingBursts.countDown();
    } else if (streamPrevious(Event.BurstShown.class)
        .noneMatch(shown -> shown.name().equals(burst.name()))) {
      while (!files.isShown()) {
        Thread.sleep(SCAN_DELAY_MILLIS);
        useRoot(files::verifyNewFiles);
      }
      record.appendEvent(new Event.BurstShown(clock.getMillis(), burst.name()));
    }
  }

  private void recoverBursts(long acknowledgedMillis) throws IOException {
    for (Burst burst : plan.bursts()) {
      BurstFiles files = new BurstFiles(burst, root, record, clock);
      if (burst.startMillis() > clock.getMillis()) {
        continue;
      }
      if (isOwnBurst(burst) && findWriteMillis(burst) >= acknowledgedMillis) {
        files.writeFiles();
      } else {
        files.verifyAllFiles(false);
      }
    }
  }

  private void finishRun(Deadline deadline) throws IOException {
    if (recordWait(WaitCondition.ACKNOWLEDGED, deadline.getRemaining())
        && recordWait(WaitCondition.SYNCED, deadline.getRemaining())) {
      for (Burst burst : plan.bursts()) {
        new BurstFiles(burst, root, record, clock).verifyAllFiles(true);
      }
      if (name.equals(plan.getReader())) {
        HistoryRecorder history = new HistoryRecorder(client, record, clock);
        history.recordPublications(FileNames.SHARED_DIRECTORY);
        history.recordPublications(FileNames.ARCHIVE_DIRECTORY);
      }
      // A version counts as missing only if two consecutive scans lack it.
      scanTree();
      synchronized (treeLock) {
        scanner.clearCache();
        scanTree();
        record.appendEvent(new Event.Finished(clock.getMillis(), client.listConflicts()));
      }
    }
    completion.complete(null);
  }

  private boolean recordWait(WaitCondition condition, Duration timeout) throws IOException {
    long startMillis = clock.getMillis();
    Optional<Status> status;
    try {
      status = client.waitForStatus(condition, timeout);
    } catch (IOException _) {
      // A response that a kill cuts short is an error, and promises nothing.
      return false;
    }
    if (status.isEmpty()) {
      return false;
    }
    Collection<FolderStatus> folders = status.get().folders().values();
    record.appendEvent(
        condition == WaitCondition.SYNCED
            ? new Event.Synced(
                startMillis,
                clock.getMillis(),
                folders.stream().flatMap(folder -> folder.blocked().stream()).toList(),
                folders.stream().mapToLong(FolderStatus::blockedCount).sum())
            : new Event.Acknowledged(startMillis, clock.getMillis()));
    return true;
  }

  private void recordConflicts() throws IOException {
    List<Conflict> conflicts;
    try {
      conflicts = client.listConflicts();
    } catch (IOException _) {
      // The daemon is down or suspended.
      return;
    }
    List<Conflict> added =
        conflicts.stream().filter(item -> !listedConflicts.contains(item)).toList();
    listedConflicts = Set.copyOf(conflicts);
    if (!added.isEmpty()) {
      record.appendEvent(new Event.ConflictsListed(clock.getMillis(), added));
    }
  }

  private NavigableMap<String, String> scanTree() throws IOException {
    synchronized (treeLock) {
      long startMillis = clock.getMillis();
      NavigableMap<String, String> files = scanner.scanFiles();
      Map<String, String> changed = new TreeMap<>(files);
      shownFiles.forEach(changed::remove);
      List<String> removed =
          shownFiles.keySet().stream().filter(file -> !files.containsKey(file)).toList();
      record.appendEvent(new Event.Scanned(startMillis, clock.getMillis(), changed, removed));
      if (!files.equals(shownFiles)) {
        lastChangeMillis = startMillis;
      }
      shownFiles = files;
      return files;
    }
  }

  /** Returns when an earlier run of the recorder last completed {@code burst}, if it did. */
  private long findWriteMillis(Burst burst) {
    return streamPrevious(Event.BurstWritten.class)
        .filter(event -> event.name().equals(burst.name()))
        .mapToLong(Event::timeMillis)
        .max()
        .orElse(Long.MAX_VALUE);
  }

  private boolean isOwnBurst(Burst burst) {
    return burst.device().equals(name);
  }

  private <T> Stream<T> streamPrevious(Class<T> type) {
    return record.getPreviousEvents().stream().filter(type::isInstance).map(type::cast);
  }

  private static boolean isArchived(String file) {
    return FileNames.isWithin(file, FileNames.ARCHIVE_DIRECTORY);
  }

  private static boolean isLeftOver(Path file) {
    return !file.startsWith(".flette") && FileNames.isIgnored(file.toString());
  }
}
