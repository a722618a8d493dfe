package no.flette.device.filter;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import no.flette.core.IgnoreRules;
import no.flette.core.PathKeys;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/**
 * Finds the entries of a working copy that may hold work that is not synced although no rule of the
 * user says so. Blocking, but it reads only symbolic links and unusual AppleDouble files.
 */
public record WarningFinder(FileSystem fileSystem, PathFilter filter) {
  /** macOS pads an AppleDouble file to this size. A folder can have one for every document. */
  private static final int USUAL_APPLE_DOUBLE_BYTES = 4096;

  /**
   * Returns true only for a file that no default rule and no warning concerns in any directory. A
   * scan need not build the path of such a file.
   */
  public static boolean isOrdinaryFile(String name, FileStat stat) {
    return stat.type() == FileStat.Type.FILE
        && !name.startsWith(".")
        && IgnoreRules.classifyName(name, false) == IgnoreRules.Tier.SYNCED;
  }

  /**
   * Returns the warning about one entry.
   *
   * @param siblings the entries of its directory; needed only for a lock file
   */
  public Optional<PathWarning> findWarning(
      String diskPath, @Nullable FileStat stat, List<DirectoryEntry> siblings) {
    if (stat == null) {
      return Optional.empty();
    }
    try {
      String reason = findReason(diskPath, stat, siblings);
      return reason == null
              || filter.isIgnoredExplicitly(diskPath, stat.type() == FileStat.Type.DIRECTORY)
          ? Optional.empty()
          : Optional.of(new PathWarning(diskPath, reason));
    } catch (IOException _) {
      // One entry that has vanished or is unreadable must not fail the scan of its directory.
      return Optional.empty();
    }
  }

  private @Nullable String findReason(String path, FileStat stat, List<DirectoryEntry> siblings)
      throws IOException {
    return switch (filter.getTier(path, stat.type() == FileStat.Type.DIRECTORY)) {
      case TEMPORARY -> describeDefaultRule("a temporary file");
      case LOCK ->
          isPlausibleLock(PathKeys.getName(path), stat, siblings)
              ? null
              : describeDefaultRule("a lock file");
      case OS_METADATA ->
          stat.size() != USUAL_APPLE_DOUBLE_BYTES
                  && OsMetadata.isMisnamedDocument(fileSystem, path, stat)
              ? describeDefaultRule("macOS metadata")
              : null;
      case SYNCED ->
          stat.type() == FileStat.Type.SYMLINK
              ? describeLink(path)
              : describeUnusedIgnoreFile(path);
    };
  }

  private static String describeDefaultRule(String kind) {
    return "not synced, because it is named like %s; to sync it, rename it or add a '!' rule to %s"
        .formatted(kind, PathFilter.IGNORE_FILE_PATH);
  }

  private static boolean isPlausibleLock(
      String name, FileStat stat, List<DirectoryEntry> siblings) {
    return !IgnoreRules.isTooLargeForLock(name, stat.size())
        && siblings.stream().anyMatch(sibling -> IgnoreRules.isLockFor(name, sibling.name()));
  }

  private @Nullable String describeLink(String path) throws IOException {
    String target = fileSystem.readSymlink(path);
    Optional<String> targetPath = LinkTargets.resolveDiskTarget(path, target);
    if (targetPath.isEmpty()) {
      return "only the symbolic link is synced, not the files at its target '" + target + "'";
    }
    return PathKeys.normalizePath(target).equals(target)
            || fileSystem.statPath(targetPath.get()) != null
        ? null
        : "the link's target '%s' is in decomposed Unicode, and no entry on this device has that spelling; create the link again here"
            .formatted(target);
  }

  /**
   * Git reads an ignore file in every directory, and Notepad appends ".txt" to a new file's name.
   */
  private static @Nullable String describeUnusedIgnoreFile(String path) {
    String name = PathKeys.getName(path);
    return !path.equals(PathFilter.IGNORE_FILE_PATH)
            && (name.equalsIgnoreCase(PathFilter.IGNORE_FILE_PATH)
                || name.equalsIgnoreCase(PathFilter.IGNORE_FILE_PATH + ".txt"))
        ? "its rules have no effect; only '"
            + PathFilter.IGNORE_FILE_PATH
            + "' at the folder's root is read"
        : null;
  }
}
