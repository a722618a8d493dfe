package no.flette.cli.mount;

import static no.flette.cli.mount.ErrnoException.callLibc;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import no.flette.core.PathKeys;

/**
 * The deleted files that are still open. libfuse renames an open file to a hidden name both for its
 * delete and before a rename over it, and the two calls are equal. So the file leaves the working
 * copy reversibly, and returns if the same system call continues with a rename. Thread-safe.
 */
final class HiddenFiles {
  private static final Pattern HIDDEN_NAME = Pattern.compile("\\.fuse_hidden[0-9a-f]{16}");

  private record Removal(Path file, Path hiddenFile) {}

  private final Path directory;
  private final IntSupplier getCallerId;
  private final Map<Integer, Removal> removalsByCallerId = new ConcurrentHashMap<>();

  /** Deletes the files that a crash has left. {@code getCallerId} identifies the calling thread. */
  HiddenFiles(Path root, IntSupplier getCallerId) throws IOException {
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

  void hideFile(Path file, String hiddenPath) throws IOException {
    createDirectory();
    Path hiddenFile = getHiddenFile(hiddenPath);
    callLibc("rename", file, hiddenFile);
    removalsByCallerId.put(getCallerId.getAsInt(), new Removal(file, hiddenFile));
  }

  /** Call for each lookup. One precedes every further system call that names a path. */
  void endSystemCall() {
    if (!removalsByCallerId.isEmpty()) {
      removalsByCallerId.remove(getCallerId.getAsInt());
    }
  }

  /** Returns {@code target} to the working copy, if the running system call has hidden it. */
  void restoreTarget(Path target) throws IOException {
    Removal removal = removalsByCallerId.remove(getCallerId.getAsInt());
    if (removal != null && removal.file().equals(target)) {
      callLibc("rename", removal.hiddenFile(), target);
    }
  }

  void deleteFile(String hiddenPath) throws IOException {
    Path hiddenFile = getHiddenFile(hiddenPath);
    removalsByCallerId.values().removeIf(removal -> removal.hiddenFile().equals(hiddenFile));
    Files.deleteIfExists(hiddenFile);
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
