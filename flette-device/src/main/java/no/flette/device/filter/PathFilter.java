package no.flette.device.filter;

import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import no.flette.core.Hash;
import no.flette.core.PathKeys;
import no.flette.device.index.Entry;
import no.flette.device.index.LocalFile;
import no.flette.platform.Errors;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/**
 * Decides which paths of a folder this device syncs. Confined to the event loop.
 *
 * <p>The absence of a path that is not synced is never published, so neither a new rule nor a
 * smaller selection deletes anything elsewhere.
 */
public final class PathFilter {
  public static final String IGNORE_FILE_PATH = ".fletteignore";

  /** How a path is treated. */
  public enum Verdict {
    SYNCED,
    /** Matches the ignore file: neither published, installed nor removed. */
    IGNORED,
    /**
     * Is outside the selection: unchanged local files are removed, and edits are published first.
     */
    UNSELECTED
  }

  private final Selection selection;
  private @Nullable IgnoreFile ignoreFile;
  private @Nullable Hash ignoreFileHash;
  private @Nullable String problem;

  // Scans and installs go directory by directory, so one cached ancestor check serves most paths.
  private String cachedDirectory = "";
  private boolean isCachedDirectoryIgnored;

  public PathFilter(Selection selection) {
    this.selection = selection;
  }

  public boolean isEmpty() {
    return ignoreFile == null && selection.isAll();
  }

  public Verdict classifyPath(String path, boolean isDirectory) {
    if (isEmpty() || path.equals(IGNORE_FILE_PATH)) {
      return Verdict.SYNCED;
    }
    if (ignoreFile != null && isIgnored(ignoreFile, path, isDirectory)) {
      return Verdict.IGNORED;
    }
    return selection.containsPath(path, isDirectory) ? Verdict.SYNCED : Verdict.UNSELECTED;
  }

  /** Classifies an indexed path by its local file or, if it has none, by the grid's state. */
  public Verdict classifyEntry(Entry entry) {
    LocalFile local = entry.local();
    if (isEmpty()) {
      return Verdict.SYNCED;
    }
    if (local != null) {
      return classifyPath(
          local.copy() == null ? entry.path() : local.copy().ownerPath(), local.isDirectory());
    }
    return classifyPath(entry.path(), entry.childCount() > 0 || !entry.hasLiveFile());
  }

  /** Returns why a local path that is not indexed, and not ignored, must not be published. */
  public Optional<String> findPublishProblem(String path, boolean isDirectory) {
    if (classifyPath(path, isDirectory) == Verdict.UNSELECTED) {
      return Optional.of("the path is outside this device's selection, so it is not synced");
    }
    return path.equals(IGNORE_FILE_PATH) ? Optional.empty() : getProblem();
  }

  /** Returns the fault in the ignore file. New files wait, since it may be meant to cover them. */
  public Optional<String> getProblem() {
    return Optional.ofNullable(problem);
  }

  /**
   * Reads the ignore file. It blocks the loop for one small read, so that no later event is judged
   * by older rules.
   *
   * @param isIndexed whether the index still has the file; if so, its absence is a save in progress
   * @return whether the rules changed
   */
  public boolean reloadRules(FileSystem fileSystem, boolean isIndexed) {
    Hash oldHash = ignoreFileHash;
    String oldProblem = problem;
    try {
      FileStat stat = fileSystem.statPath(IGNORE_FILE_PATH);
      if (stat == null
          ? isIndexed
          : stat.type() == FileStat.Type.FILE
              && ignoreFile != null
              && fileSystem.isOpenForWriting(IGNORE_FILE_PATH)) {
        return false;
      }
      if (stat != null && stat.size() > IgnoreFile.MAX_BYTES) {
        throw new IOException(
            "the file has " + stat.size() + " bytes; the limit is " + IgnoreFile.MAX_BYTES);
      }
      byte[] bytes = stat == null ? null : FileOperations.readAll(fileSystem, IGNORE_FILE_PATH);
      ignoreFile = bytes == null ? null : IgnoreFile.parseRules(bytes);
      ignoreFileHash = bytes == null ? null : Hash.computeHash(bytes);
      problem = null;
    } catch (IOException e) {
      problem =
          "new files are not published until "
              + IGNORE_FILE_PATH
              + " is corrected: "
              + Errors.describeError(e);
    }
    cachedDirectory = "";
    isCachedDirectoryIgnored = false;
    return !Objects.equals(oldHash, ignoreFileHash) || !Objects.equals(oldProblem, problem);
  }

  private boolean isIgnored(IgnoreFile rules, String path, boolean isDirectory) {
    String directory = PathKeys.getParent(path);
    if (!directory.equals(cachedDirectory)) {
      cachedDirectory = directory;
      isCachedDirectoryIgnored =
          Stream.iterate(directory, ancestor -> !ancestor.isEmpty(), PathKeys::getParent)
              .anyMatch(ancestor -> rules.matchesPath(ancestor, true));
    }
    return isCachedDirectoryIgnored || rules.matchesPath(path, isDirectory);
  }
}
