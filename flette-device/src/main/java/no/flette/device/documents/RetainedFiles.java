package no.flette.device.documents;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import no.flette.core.PathView;
import no.flette.device.disk.DiscardedFiles;
import no.flette.device.disk.Orphans;
import no.flette.device.filter.PathWarning;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.RetainedFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.queue.AutomaticBackups;
import no.flette.device.queue.OperationQueue;
import no.flette.device.reconcile.RetentionBudget;
import no.flette.device.task.PathTask;
import no.flette.device.work.FolderContext;
import no.flette.platform.Errors;
import no.flette.platform.Lane;
import no.flette.platform.Workers;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Keeps the displaced files whose writers the operating system cannot report, and publishes each
 * save through a remaining descriptor as a concurrent version (I8). See journal/open-files.md. Also
 * holds those that the grid may lack, until they are among the discarded files.
 */
public final class RetainedFiles {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(10);

  /** The state of {@code file} on disk; null if it is absent. */
  private record Observation(RetainedFile file, @Nullable Snapshot current) {}

  private record Poll(List<Observation> observations, long usableBytes, boolean isNetworkDrive) {
    List<RetainedFile> listFiles() {
      return observations.stream().map(Observation::file).toList();
    }
  }

  /**
   * Queues the private file {@code privatePath} as an edit of {@code base}, and returns its view.
   */
  public interface SaveCapture {
    PathView addDisplacedSave(String path, String privatePath, Snapshot snapshot, PathView base);
  }

  private final FolderContext context;
  private final OperationQueue queue;
  private final SaveCapture saveCapture;
  private final RetainedFileTable rows;
  private final RetainedFileAccess access;

  /** The private paths that have a row, and whose orphan is yet to be moved there. */
  private final Set<String> pendingOrphanPaths = new HashSet<>();

  private final AutomaticBackups backups;
  private boolean isPollScheduled;
  private boolean isBackingUp;
  private boolean isOverBudget;
  private boolean isNetworkDrive;

  public RetainedFiles(
      FolderContext context,
      OperationQueue queue,
      SaveCapture saveCapture,
      AutomaticBackups backups) {
    this.backups = backups;
    this.context = context;
    this.queue = queue;
    this.access = new RetainedFileAccess(context);
    this.saveCapture = saveCapture;
    this.rows =
        new RetainedFileTable(
            context.index().getJournal(), context.environment().clock().getWallMillis());
  }

  public void startPolling() {
    schedulePoll();
  }

  public void retainFile(PathTask task, Displaced displaced, PathView base, boolean isLastCopy) {
    addFile(
        new RetainedFile(
            task.path,
            displaced.path(),
            displaced.snapshot(),
            base,
            getUseMillis(),
            task.lane == Lane.BULK,
            isLastCopy));
  }

  /** Retains a file that a lost index had displaced from {@code path}. A save of it has no base. */
  public CompletableFuture<Void> adoptOrphan(
      String path, Orphans.DisplacedFile orphan, boolean isLastCopy) {
    String privatePath =
        PathKeys.joinPath(
            context.privateArea().chooseDirectory(Lane.BULK),
            PathKeys.getName(orphan.orphanPath()));
    RetainedFile file =
        new RetainedFile(
            path, privatePath, orphan.snapshot(), PathView.EMPTY, getUseMillis(), true, isLastCopy);
    // A start deletes each private file that has no row, and a poll each row that has no file.
    rows.storeRow(file);
    pendingOrphanPaths.add(privatePath);
    return context
        .index()
        .getTransactions()
        .syncStore(Lane.BULK)
        .thenCompose(_ ->
            Workers.runAction(
                context.getScheduler(),
                Lane.BULK,
                () -> context.getFileSystem().renamePath(orphan.orphanPath(), privatePath)))
        .whenComplete((_, _) -> pendingOrphanPaths.remove(privatePath))
        .thenRun(() -> addFile(file));
  }

  public Optional<PathWarning> findWarning() {
    return !isOverBudget
        ? Optional.empty()
        : Optional.of(new PathWarning(PathKeys.METADATA_DIRECTORY, describeUsage(isNetworkDrive)));
  }

  /** Returns whether a file is retained that left {@code path} at or after {@code wallMillis}. */
  public boolean hasFileDisplacedSince(String path, long wallMillis) {
    return rows.getUsage().fileCount() > 0
        && context.index().getJournal().listRetainedWithin(path).stream()
            .anyMatch(file -> file.displacedMillis() >= wallMillis);
  }

  /**
   * Completes with those of {@code paths} whose removal would retain their content a second time,
   * on a drive where no retained file is ever deleted.
   */
  public CompletableFuture<Set<String>> selectDuplicatePaths(List<String> paths) {
    List<RetainedFile> copies =
        rows.getUsage().fileCount() == 0
            ? List.of()
            : paths.stream().flatMap(this::streamEqualFiles).toList();
    return copies.isEmpty()
        ? CompletableFuture.completedFuture(Set.of())
        : context.getScheduler().offloadWork(Lane.BULK, () -> selectPermanentPaths(copies));
  }

  private Stream<RetainedFile> streamEqualFiles(String path) {
    LocalFile row = context.index().getEntry(path).local();
    return row == null || row.isDirectory()
        ? Stream.empty()
        : context.index().getJournal().listRetainedWithin(path).stream()
            .filter(file -> file.snapshot().hasContentOf(row.snapshot()));
  }

  private Set<String> selectPermanentPaths(List<RetainedFile> files) {
    return files.stream()
        .filter(access::isPermanent)
        .map(RetainedFile::path)
        .collect(Collectors.toSet());
  }

  /** Completes with a message that states the space of all files, and how it becomes free. */
  public CompletableFuture<String> describeUsage() {
    return context
        .getScheduler()
        .offloadWork(Lane.INTERACTIVE, context.getFileSystem()::isNetworkDrive)
        .thenApply(this::describeUsage);
  }

  private String describeUsage(boolean isOnNetworkDrive) {
    RetentionBudget.Usage usage = rows.getUsage();
    String remedy =
        isOverBudget
            ? "close those programs or restart the computer to free the space"
            : "closed ones are deleted after %d days, or when the disk needs the space"
                .formatted(RetentionBudget.MAX_AGE.toDays());
    return "%d replaced file(s) take %d MiB, because programs may still have them open; %s"
        .formatted(
            usage.fileCount(),
            Math.ceilDiv(usage.allocatedBytes(), 1 << 20),
            isOnNetworkDrive
                ? "to free the space, close the programs on all computers that use this network drive, run 'flette wait --until synced', and delete .flette/files/*/*.old"
                : remedy);
  }

  /** Returns the current time, which no step of the wall clock moves before the boot. */
  private long getUseMillis() {
    return Math.max(
        context.environment().clock().getWallMillis(), context.lockNames().getBootMillis());
  }

  private void addFile(RetainedFile file) {
    rows.putFile(file);
    schedulePoll();
    if (file.isLastCopy()) {
      backUpLastCopies();
    }
  }

  /** Waits for the index, because the recovery of an intent needs its displaced file. */
  private void backUpLastCopies() {
    if (isBackingUp) {
      return;
    }
    isBackingUp = true;
    context
        .getScheduler()
        .execute(() -> {
          Set<String> queuedPaths = listQueuedPaths();
          List<RetainedFile> files =
              rows.listActiveFiles().stream()
                  .filter(file -> file.isLastCopy() && !queuedPaths.contains(file.privatePath()))
                  .toList();
          if (files.isEmpty()) {
            isBackingUp = false;
            return;
          }
          context
              .getScheduler()
              .observeFuture(
                  context
                      .index()
                      .getTransactions()
                      .syncStore(Lane.BULK)
                      .thenCompose(_ ->
                          backups.runBackup(
                              Lane.BULK,
                              directory -> {
                                for (RetainedFile file : files) {
                                  DiscardedFiles.keepPrivateFile(
                                      context.workingCopy(),
                                      file.privatePath(),
                                      directory,
                                      file.path());
                                }
                              })),
                  _ -> {
                    files.stream()
                        .map(file -> rows.findFile(file.privatePath()))
                        .filter(Objects::nonNull)
                        .forEach(file -> rows.putFile(file.markBackedUp()));
                    isBackingUp = false;
                    backUpLastCopies();
                  },
                  error -> {
                    LoggerFactory.getLogger(RetainedFiles.class)
                        .warn(
                            "cannot move files to {}: {}",
                            DiscardedFiles.ROOT,
                            Errors.describeError(error));
                    isBackingUp = false;
                  });
        });
  }

  /**
   * Lets later saves follow a rename of {@code root}. {@code mapPath} returns unaffected paths
   * unchanged.
   */
  public void movePaths(String root, UnaryOperator<String> mapPath) {
    rows.movePaths(root, mapPath);
  }

  /** Completes when every save made before the call is queued. */
  public CompletableFuture<Void> queueSaves() {
    return queueSavesAfter("");
  }

  private CompletableFuture<Void> queueSavesAfter(String privatePath) {
    List<RetainedFile> page = context.index().getJournal().listRetained(privatePath);
    return page.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : pollFiles(page).thenCompose(_ -> queueSavesAfter(page.getLast().privatePath()));
  }

  private void schedulePoll() {
    if (isPollScheduled || rows.getUsage().fileCount() == 0) {
      return;
    }
    isPollScheduled = true;
    context
        .getScheduler()
        .scheduleTask(
            POLL_INTERVAL,
            () ->
                context
                    .getScheduler()
                    .observeFuture(
                        pollFiles(rows.selectFilesToPoll()).thenCompose(this::applyBudget),
                        _ -> {
                          isPollScheduled = false;
                          schedulePoll();
                        }));
  }

  /**
   * Queues the saves to {@code candidates}, and completes with the observations of the expendable
   * ones.
   */
  private CompletableFuture<Poll> pollFiles(List<RetainedFile> candidates) {
    List<RetainedFile> files =
        candidates.stream()
            .filter(file -> !pendingOrphanPaths.contains(file.privatePath()))
            .toList();
    return files.isEmpty()
        ? CompletableFuture.completedFuture(new Poll(List.of(), 0, false))
        : context
            .retryOnWorker(Lane.INTERACTIVE, _ -> () -> readFiles(files))
            .thenApply(this::applyPoll);
  }

  private Poll readFiles(List<RetainedFile> files) throws IOException {
    List<Observation> observations = new ArrayList<>();
    context.workingCopy().verifyRoot();
    for (RetainedFile file : files) {
      try {
        observations.add(new Observation(file, access.readSnapshot(file)));
      } catch (IOException e) {
        LoggerFactory.getLogger(RetainedFiles.class)
            .warn(
                "cannot read {}, which was displaced from {}", file.privatePath(), file.path(), e);
      }
    }
    context.workingCopy().verifyRoot();
    return new Poll(
        observations,
        context.getFileSystem().getUsableBytes(),
        context.getFileSystem().isNetworkDrive());
  }

  private Poll applyPoll(Poll poll) {
    List<Observation> unchanged = new ArrayList<>();
    Set<String> queuedPaths = listQueuedPaths();
    for (Observation observation : poll.observations()) {
      // A concurrent poll or a seal may have updated the row since the read began.
      RetainedFile file = rows.findFile(observation.file().privatePath());
      Snapshot current = observation.current();
      if (file == null) {
        continue;
      }
      if (current == null) {
        rows.removeFile(file);
      } else if (!current.equals(observation.file().snapshot())) {
        recordState(file, current);
      } else if (file.isLastCopy()) {
        backUpLastCopies();
      } else if (!queuedPaths.contains(file.privatePath())) {
        unchanged.add(new Observation(file, current));
      }
    }
    return new Poll(unchanged, poll.usableBytes(), poll.isNetworkDrive());
  }

  /** A save can precede the close, so each file is examined again after the probe. */
  private CompletableFuture<Void> applyBudget(Poll expendable) {
    long wallMillis = context.environment().clock().getWallMillis();
    List<RetainedFile> expired =
        RetentionBudget.listExpired(
            expendable.listFiles(), rows.getUsage(), expendable.usableBytes(), wallMillis);
    isNetworkDrive = expendable.isNetworkDrive();
    // Nothing proves that another machine has closed a file, so only a user may delete it.
    return selectClosedFiles(isNetworkDrive ? List.of() : expired)
        .thenCompose(this::pollFiles)
        .thenCompose(closed -> deleteFiles(closed.listFiles()))
        .thenAccept(deletedPaths -> {
          deletedPaths.stream()
              .map(rows::findFile)
              .filter(Objects::nonNull)
              .forEach(rows::removeFile);
          isOverBudget =
              RetentionBudget.isExceeded(rows.getUsage(), expendable.usableBytes())
                  && deletedPaths.size() < expired.size();
          rows.evictInactiveFiles(wallMillis);
        });
  }

  /**
   * Returns the private paths of the deleted {@code files}. Waits for the index, because the
   * recovery of an intent or of a queued save needs its file.
   */
  private CompletableFuture<List<String>> deleteFiles(List<RetainedFile> files) {
    if (files.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    return context
        .index()
        .getTransactions()
        .syncStore(Lane.BULK)
        .thenCompose(_ ->
            context
                .getScheduler()
                .offloadWork(
                    Lane.BULK,
                    () ->
                        listPrivatePaths(files.stream().filter(this::deleteIfUnchanged).toList())))
        .exceptionally(error -> {
          LoggerFactory.getLogger(RetainedFiles.class)
              .warn("cannot delete {} displaced file(s)", files.size(), error);
          return List.of();
        });
  }

  private boolean deleteIfUnchanged(RetainedFile file) {
    return access.deleteIfUnchanged(file, /* mayBeOpen= */ !predatesBoot(file));
  }

  /** A reboot has closed even the descriptors that no probe reports. */
  private boolean predatesBoot(RetainedFile file) {
    return file.displacedMillis() < context.lockNames().getBootMillis();
  }

  private CompletableFuture<List<RetainedFile>> selectClosedFiles(List<RetainedFile> files) {
    Predicate<RetainedFile> predatesBoot = this::predatesBoot;
    List<String> probedPaths =
        listPrivatePaths(files.stream().filter(predatesBoot.negate()).toList());
    if (probedPaths.isEmpty()) {
      return CompletableFuture.completedFuture(files);
    }
    return context
        .getScheduler()
        .offloadWork(Lane.BULK, () -> context.getFileSystem().selectClosedFiles(probedPaths))
        .exceptionally(error -> {
          LoggerFactory.getLogger(RetainedFiles.class)
              .warn("cannot probe {} displaced file(s)", probedPaths.size(), error);
          return Set.of();
        })
        .thenApply(closedPaths ->
            files.stream()
                .filter(predatesBoot.or(file -> closedPaths.contains(file.privatePath())))
                .toList());
  }

  private static List<String> listPrivatePaths(List<RetainedFile> files) {
    return files.stream().map(RetainedFile::privatePath).toList();
  }

  private void recordState(RetainedFile file, Snapshot current) {
    if (current.hasContentOf(file.snapshot())) {
      rows.putFile(file.withState(current, file.base()));
    } else {
      PathView saved =
          saveCapture.addDisplacedSave(file.path(), file.privatePath(), current, file.base());
      rows.putFile(file.withState(current, saved).markSaved(getUseMillis()));
    }
  }

  private Set<String> listQueuedPaths() {
    return queue.listDisplacedFiles();
  }
}
