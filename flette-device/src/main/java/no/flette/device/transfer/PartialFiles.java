package no.flette.device.transfer;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import no.flette.device.disk.WorkingCopy;
import no.flette.device.index.rows.Snapshot;
import no.flette.platform.Environment;
import no.flette.platform.Futures;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished downloads of one folder. Each is named after its path, its file and its content,
 * so that another path finds it after a rename. Confined to the event loop.
 */
final class PartialFiles {
  /** Also covers a rename whose delete arrives before its create. */
  private static final Duration CLEANUP_INTERVAL = Duration.ofSeconds(30);

  interface Attempt {
    /**
     * Downloads into {@code partialPath}, which has what any path has received of the same content.
     *
     * @param renamedPaths the partial files of other versions, from the file's former paths
     */
    CompletableFuture<Void> downloadFile(String partialPath, List<String> renamedPaths);
  }

  final SessionFiles files;

  private final Scheduler scheduler;
  private final BooleanSupplier hasPendingInstalls;

  /** The sessions that no path is known to need. */
  private final Set<String> abandonedKeys = new LinkedHashSet<>();

  private final CompletableFuture<Void> loaded;
  private Scheduler.@Nullable Timer cleanupTimer;

  PartialFiles(
      Environment environment, WorkingCopy workingCopy, BooleanSupplier hasPendingInstalls) {
    this.scheduler = environment.scheduler();
    this.hasPendingInstalls = hasPendingInstalls;
    this.files = new SessionFiles(environment, workingCopy, "downloads", abandonedKeys::remove);
    this.loaded =
        files
            .awaitLoaded()
            .thenRun(
                () -> files.streamFiles().map(SessionFiles::getKey).forEach(this::abandonSession));
  }

  /** Runs {@code attempt} after the earlier ones of its path, and of its file's former paths. */
  CompletableFuture<Void> runAttempt(FileStager.Request request, Attempt attempt) {
    return loaded.thenCompose(_ -> {
      String key = SessionFiles.computeKey(request.path());
      String extension = "." + Snapshot.getHash(request.version().item());
      List<String> equalPaths =
          files.streamFiles().filter(path -> path.endsWith(extension)).toList();
      String suffix = computeFileKey(request) + extension;
      String partialPath = files.registerFile(key, suffix);
      abandonedKeys.remove(key);
      List<String> renamedPaths = listRenamedFiles(request);
      List<CompletableFuture<Void>> prerequisites = new ArrayList<>();
      if (!equalPaths.contains(partialPath)) {
        equalPaths.forEach(path ->
            prerequisites.add(runInSessionOf(path, () -> files.moveFile(path, partialPath))));
      }
      renamedPaths.forEach(path ->
          prerequisites.add(runInSessionOf(path, () -> CompletableFuture.completedFuture(null))));
      // Each action waits only for those that were queued before it, so there is no deadlock.
      return files.runExclusively(
          key,
          () ->
              Futures.awaitAll(prerequisites)
                  .thenCompose(
                      _ -> attempt.downloadFile(files.registerFile(key, suffix), renamedPaths)));
    });
  }

  private CompletableFuture<Void> runInSessionOf(
      String path, Supplier<CompletableFuture<Void>> action) {
    return files.runExclusively(SessionFiles.getKey(path), action);
  }

  private List<String> listRenamedFiles(FileStager.Request request) {
    String fileKey = computeFileKey(request);
    return abandonedKeys.stream()
        .flatMap(key -> files.listFiles(key).stream())
        .filter(path -> SessionFiles.getSuffix(path).startsWith(fileKey))
        .toList();
  }

  /** Deletes the session's files once no install is pending that could be their new path. */
  void abandonSession(String key) {
    if (files.hasSession(key)) {
      abandonedKeys.add(key);
      scheduleCleanup();
    }
  }

  void deleteAbandonedSessions() {
    List<String> keys = List.copyOf(abandonedKeys);
    abandonedKeys.clear();
    keys.forEach(files::deleteSession);
  }

  private void scheduleCleanup() {
    if (cleanupTimer != null) {
      cleanupTimer.cancel();
    }
    cleanupTimer =
        scheduler.scheduleTask(
            CLEANUP_INTERVAL,
            () -> {
              abandonedKeys.removeIf(key -> !files.hasSession(key));
              if (!abandonedKeys.isEmpty() && hasPendingInstalls.getAsBoolean()) {
                scheduleCleanup();
              } else {
                deleteAbandonedSessions();
              }
            });
  }

  private static String computeFileKey(FileStager.Request request) {
    return SessionFiles.computeKey(request.version().node().nonce().toString());
  }
}
