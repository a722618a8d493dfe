package no.flette.device.transfer;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import no.flette.core.Hash;
import no.flette.core.PathKeys;
import no.flette.device.disk.WorkingCopy;
import no.flette.platform.Environment;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/**
 * The files in which one direction's unfinished transfers survive a restart. Nothing in them is
 * trusted or needed: a lost or damaged file costs only its transfer's progress. Confined to the
 * event loop, except where noted.
 */
final class SessionFiles {
  /** Servers collect the packs of an unfinished upload after about this long. */
  private static final Duration MAX_AGE = Duration.ofDays(7);

  private static final Duration SWEEP_INTERVAL = Duration.ofHours(1);
  private static final int MAX_IDLE_FILE_COUNT = 256;
  private static final int KEY_LENGTH = 32;

  private final Environment environment;
  private final WorkingCopy workingCopy;
  private final String directory;
  private final Consumer<String> onExpiry;

  /** The names of the files that may exist, each of which starts with its session's key. */
  private final NavigableSet<String> names = new TreeSet<>();

  private final Map<String, CompletableFuture<Void>> lastActionsByKey = new HashMap<>();
  private final CompletableFuture<Void> loaded;

  /** Passes the key of each session that expires to {@code onExpiry}. */
  SessionFiles(
      Environment environment,
      WorkingCopy workingCopy,
      String directoryName,
      Consumer<String> onExpiry) {
    this.environment = environment;
    this.workingCopy = workingCopy;
    this.directory = PathKeys.joinPath(PathKeys.METADATA_DIRECTORY, directoryName);
    this.onExpiry = onExpiry;
    this.loaded = sweepFiles();
  }

  /** Returns a digest of {@code text} for use in file names. */
  static String computeKey(String text) {
    return Hash.computeHash(text.getBytes(StandardCharsets.UTF_8))
        .toString()
        .substring(0, KEY_LENGTH);
  }

  /** Completes when the files of earlier runs are known. */
  CompletableFuture<Void> awaitLoaded() {
    return loaded;
  }

  static String getKey(String path) {
    return PathKeys.getName(path).substring(0, KEY_LENGTH);
  }

  static String getSuffix(String path) {
    return PathKeys.getName(path).substring(KEY_LENGTH + 1);
  }

  boolean hasSession(String key) {
    return lastActionsByKey.containsKey(key) || !getNames(key).isEmpty();
  }

  /** Returns the paths of the files that any session may have. */
  Stream<String> streamFiles() {
    return names.stream().map(name -> PathKeys.joinPath(directory, name));
  }

  /** Renames a file of the session whose action is running to a registered one, or deletes it. */
  CompletableFuture<Void> moveFile(String sourcePath, String targetPath) {
    return Futures.ignoreIoFailure(
            Workers.runAction(
                environment.scheduler(),
                Lane.BULK,
                () -> workingCopy.fileSystem().renamePath(sourcePath, targetPath)))
        .thenCompose(_ -> deleteFiles(List.of(sourcePath)));
  }

  boolean isEmpty() {
    return loaded.isDone() && names.isEmpty() && lastActionsByKey.isEmpty();
  }

  /** Runs {@code action} after the earlier actions of the session {@code key} have ended. */
  <T extends @Nullable Object> CompletableFuture<T> runExclusively(
      String key, Supplier<CompletableFuture<T>> action) {
    CompletableFuture<Void> ended = new CompletableFuture<>();
    CompletableFuture<T> result =
        Objects.requireNonNullElse(lastActionsByKey.put(key, ended), loaded)
            .thenCompose(_ -> action.get());
    environment
        .scheduler()
        .observeFuture(
            Futures.ignoreIoFailure(result),
            _ -> {
              lastActionsByKey.remove(key, ended);
              ended.complete(null);
            });
    return result;
  }

  /** Returns the path of a file that the session {@code key} may create. */
  String registerFile(String key, String suffix) {
    names.add(key + "." + suffix);
    return PathKeys.joinPath(directory, key + "." + suffix);
  }

  /** Returns the paths of the files that the session {@code key} may have. */
  List<String> listFiles(String key) {
    return getNames(key).stream().map(name -> PathKeys.joinPath(directory, name)).toList();
  }

  /** Deletes files of the session whose action is running. */
  CompletableFuture<Void> deleteFiles(List<String> paths) {
    paths.forEach(path -> names.remove(PathKeys.getName(path)));
    return paths.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : Workers.runAction(
            environment.scheduler(), Lane.BULK, () -> workingCopy.discardFiles(paths));
  }

  /** Deletes the files of the session {@code key} after its earlier actions. */
  void deleteSession(String key) {
    if (hasSession(key)) {
      environment
          .scheduler()
          .observeFuture(runExclusively(key, () -> deleteFiles(listFiles(key))), _ -> {});
    }
  }

  /** Opens or creates a registered file for reading and writing. Blocking and thread-safe. */
  FileHandle openFile(String path) throws IOException {
    FileSystem fileSystem = workingCopy.fileSystem();
    if (fileSystem.statPath(path) != null) {
      return fileSystem.openFile(path, FileSystem.OpenMode.READ_WRITE);
    }
    if (fileSystem.statPath(directory) == null) {
      workingCopy.verifyRoot();
      FileOperations.ensureDirectory(fileSystem, directory);
    }
    return fileSystem.openFile(path, FileSystem.OpenMode.CREATE_NEW);
  }

  /** Blocking and thread-safe. */
  void syncFile(String path) throws IOException {
    workingCopy.fileSystem().syncPaths(List.of(path, directory));
  }

  private Set<String> getNames(String key) {
    return names.subSet(key + ".", key + "/");
  }

  private CompletableFuture<Void> sweepFiles() {
    Scheduler scheduler = environment.scheduler();
    scheduler.scheduleTask(SWEEP_INTERVAL, () -> scheduler.observeFuture(sweepFiles(), _ -> {}));
    return Futures.ignoreIoFailure(
        scheduler
            .offloadWork(Lane.INTERACTIVE, () -> workingCopy.fileSystem().listDirectory(directory))
            .thenAccept(this::expireFiles));
  }

  /**
   * Deletes what no caller will resume or forget, such as the upload of a file deleted meanwhile.
   */
  private void expireFiles(List<DirectoryEntry> entries) {
    List<DirectoryEntry> newestFirst =
        entries.stream()
            .filter(entry -> entry.stat() != null && entry.name().indexOf('.') == KEY_LENGTH)
            .sorted(Comparator.comparingLong(SessionFiles::getModifiedNanos).reversed())
            .toList();
    newestFirst.forEach(entry -> names.add(entry.name()));
    for (int index = 0; index < newestFirst.size(); index++) {
      DirectoryEntry entry = newestFirst.get(index);
      if (index >= MAX_IDLE_FILE_COUNT || !workingCopy.isRecent(getModifiedNanos(entry), MAX_AGE)) {
        expireIfIdle(entry.name().substring(0, KEY_LENGTH));
      }
    }
  }

  private void expireIfIdle(String key) {
    if (!lastActionsByKey.containsKey(key)) {
      onExpiry.accept(key);
      deleteSession(key);
    }
  }

  private static long getModifiedNanos(DirectoryEntry entry) {
    return Objects.requireNonNull(entry.stat()).modifiedNanos();
  }
}
