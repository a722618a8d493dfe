package no.flette.cli.mount;

import static no.flette.cli.mount.ErrnoException.callLibc;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import no.flette.cli.api.Deadline;
import no.flette.core.PathKeys;
import no.flette.platform.Errors;

/**
 * The deleted files that are still open. libfuse renames an open file to a hidden name both for its
 * delete and before a rename over it, and the two calls are equal. Unless the {@link RecentLookups}
 * show a delete, the file stays in the working copy until that system call has ended, so a crash
 * inside a rename deletes nothing. It leaves reversibly, in case a rename follows. Thread-safe.
 */
final class HiddenFiles {
  private static final Pattern HIDDEN_NAME = Pattern.compile("\\.fuse_hidden[0-9a-f]{16}");

  /** The end of a system call is shown only by its caller's next one, which may never come. */
  private static final Duration CALL_TIMEOUT = Duration.ofMillis(500);

  /** Another caller's lookup waits at most this long for that end. */
  private static final Duration LOOKUP_TIMEOUT = Duration.ofMillis(20);

  private record Removal(Path file, Path hiddenFile, long inode, Deadline lookupDeadline) {}

  private final Path directory;
  private final IntSupplier getCallerId;
  private final RecentLookups lookups = new RecentLookups();
  private final Map<Integer, Removal> removalsByCallerId = new ConcurrentHashMap<>();

  /** The removals whose files are still in the working copy. */
  private final Set<Removal> pendingRemovals = ConcurrentHashMap.newKeySet();

  private final Consumer<String> reportError;

  /** Deletes the files that a crash has left. {@code getCallerId} identifies the calling thread. */
  HiddenFiles(Path root, IntSupplier getCallerId, Consumer<String> reportError) throws IOException {
    this.reportError = reportError;
    this.directory = root.resolve(PathKeys.METADATA_DIRECTORY).resolve("mount");
    this.getCallerId = getCallerId;
    createDirectory();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        Files.deleteIfExists(file);
      }
    }
  }

  static boolean isHidden(String path) {
    return HIDDEN_NAME.matcher(PathKeys.getName(path)).matches();
  }

  void hideFile(String path, Path file, long inode, String hiddenPath) throws IOException {
    createDirectory();
    Removal removal =
        new Removal(file, getHiddenFile(hiddenPath), inode, new Deadline(LOOKUP_TIMEOUT));
    pendingRemovals.add(removal);
    removalsByCallerId.put(getCallerId.getAsInt(), removal);
    if (lookups.isDelete(getCallerId.getAsInt(), path)) {
      applyRemoval(removal);
    } else {
      CompletableFuture.delayedExecutor(CALL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .execute(() -> applyRemoval(removal));
    }
  }

  /** Call for each request of the kernel for the status of {@code path}. */
  void observeLookup(String path) throws IOException {
    lookups.addLookup(getCallerId.getAsInt(), path);
    endSystemCall();
  }

  /** A lookup precedes every further system call that names a path, and calls this. */
  void endSystemCall() throws IOException {
    Removal own =
        removalsByCallerId.isEmpty() ? null : removalsByCallerId.remove(getCallerId.getAsInt());
    for (Removal removal : pendingRemovals) {
      if (removal.equals(own)
          || !removal.lookupDeadline().pollUntil(() -> !pendingRemovals.contains(removal))) {
        applyRemoval(removal);
      }
    }
  }

  /** Returns {@code target} to the working copy, if the running system call has hidden it. */
  synchronized void restoreTarget(Path target) throws IOException {
    Removal removal = removalsByCallerId.remove(getCallerId.getAsInt());
    if (removal != null
        && removal.file().equals(target)
        && !pendingRemovals.remove(removal)
        && Files.exists(removal.hiddenFile())) {
      callLibc("rename", removal.hiddenFile(), target);
    }
  }

  void deleteFile(String hiddenPath) throws IOException {
    Path hiddenFile = getHiddenFile(hiddenPath);
    pendingRemovals.stream()
        .filter(removal -> removal.hiddenFile().equals(hiddenFile))
        .forEach(this::applyRemoval);
    removalsByCallerId.values().removeIf(removal -> removal.hiddenFile().equals(hiddenFile));
    Files.deleteIfExists(hiddenFile);
  }

  /** Leaves a version that was installed meanwhile, which no application has seen. */
  private synchronized void applyRemoval(Removal removal) {
    if (!pendingRemovals.contains(removal)) {
      return;
    }
    try {
      FileStatus current = FileStatus.readStatus(removal.file(), LinkOption.NOFOLLOW_LINKS);
      if (current != null && current.inode() == removal.inode()) {
        callLibc("rename", removal.file(), removal.hiddenFile());
      }
    } catch (IOException error) {
      reportError.accept(
          "cannot delete %s: %s".formatted(removal.file(), Errors.describeError(error)));
    } finally {
      pendingRemovals.remove(removal);
    }
  }

  /** The name is unique in one mount, and a folder may have several. */
  private Path getHiddenFile(String hiddenPath) {
    return directory.resolve(ProcessHandle.current().pid() + PathKeys.getName(hiddenPath));
  }

  private void createDirectory() throws IOException {
    if (!Files.isDirectory(directory)) {
      Files.createDirectory(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }
  }
}
