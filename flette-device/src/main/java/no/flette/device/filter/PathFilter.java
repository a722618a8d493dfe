package no.flette.device.filter;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import no.flette.core.IgnoreRules;
import no.flette.core.IgnoreRules.Tier;
import no.flette.core.PathKeys;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.LocalFile.Presence;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Decides which paths of a folder this device syncs, from the default rules, the versions of the
 * ignore file and the selection. Immutable, so workers may use it; {@link FilterLoader} has the
 * current one.
 *
 * <p>The absence of a path that is not synced is never published, so neither a new rule nor a
 * smaller selection deletes anything elsewhere.
 */
public final class PathFilter {
  public static final String IGNORE_FILE_PATH = ".fletteignore";

  /** The filter without an ignore file and a selection. */
  public static final PathFilter DEFAULT = new PathFilter(Selection.ALL, true, List.of(), false);

  /** How a path is treated. */
  public enum Verdict {
    SYNCED,
    /** Matches a default rule or the ignore file: neither published, installed nor removed. */
    IGNORED,
    /**
     * Is outside the selection: unchanged local files are removed, and edits are published first.
     */
    UNSELECTED
  }

  private record DirectoryVerdict(String path, boolean isIgnored) {}

  private final Selection selection;
  private final boolean areIncludesMatched;
  private final List<IgnoreFile> ignoreFiles;
  private final boolean isAwaitingRules;

  /** Treated as ignored: see {@link EndedRules}. */
  private final Set<String> withheldPaths;

  /** Null unless files are fetched on demand. The methods that take rows then need the loop. */
  private final @Nullable ResidentPaths residentPaths;

  /** Scans and installs go directory by directory, so one cached check serves most paths. */
  private volatile DirectoryVerdict cachedDirectory = new DirectoryVerdict("", false);

  PathFilter(
      Selection selection,
      boolean areIncludesMatched,
      List<IgnoreFile> ignoreFiles,
      boolean isAwaitingRules) {
    this(selection, areIncludesMatched, ignoreFiles, isAwaitingRules, Set.of(), null);
  }

  PathFilter(
      Selection selection,
      boolean areIncludesMatched,
      List<IgnoreFile> ignoreFiles,
      boolean isAwaitingRules,
      Set<String> withheldPaths,
      @Nullable ResidentPaths residentPaths) {
    this.residentPaths = residentPaths;
    this.withheldPaths = Set.copyOf(withheldPaths);
    this.selection = selection;
    this.areIncludesMatched = areIncludesMatched;
    this.ignoreFiles = ignoreFiles.stream().distinct().toList();
    this.isAwaitingRules = isAwaitingRules;
  }

  public PathFilter withSelection(Selection changed) {
    return new PathFilter(
        changed, areIncludesMatched, ignoreFiles, isAwaitingRules, withheldPaths, residentPaths);
  }

  /** Returns the filter without a selection that these versions of the ignore file define. */
  public static PathFilter parseIgnoreFiles(List<byte[]> contents, String rootPath) {
    return ofIgnoreFiles(
        contents.stream().map(bytes -> IgnoreFile.parseRules(bytes, rootPath)).toList());
  }

  static PathFilter ofIgnoreFiles(List<IgnoreFile> files) {
    return new PathFilter(Selection.ALL, true, files, false);
  }

  /** Returns the filter of the shared rules alone, without this device's withheld paths. */
  public PathFilter toSharedRules() {
    return ofIgnoreFiles(ignoreFiles);
  }

  public boolean hasOnlyDefaults() {
    return ignoreFiles.isEmpty() && withheldPaths.isEmpty() && selection.isAll();
  }

  public Verdict classifyPath(String path, boolean isDirectory) {
    if (path.isEmpty() || path.equals(IGNORE_FILE_PATH)) {
      return Verdict.SYNCED;
    }
    if (isInIgnoredDirectory(path) || matchesRules(path, isDirectory)) {
      return Verdict.IGNORED;
    }
    return selection.containsPath(path, isDirectory) ? Verdict.SYNCED : Verdict.UNSELECTED;
  }

  /** Classifies an indexed path by its local file or, if it has none, by the grid's state. */
  public Verdict classifyEntry(Entry entry) {
    LocalFile local = entry.local();
    if (local != null) {
      return classifyFile(entry.path(), local);
    }
    return isOnlyOnGrid(entry) ? Verdict.UNSELECTED : classifyAbsentEntry(entry);
  }

  /** Returns whether {@code entry} is absent only because nobody has opened or pinned it. */
  public boolean isOnlyOnGrid(Entry entry) {
    return residentPaths != null
        && isAbsentOnDemand(entry)
        && !residentPaths.includesAbsentEntry(entry);
  }

  /** Like {@link #isOnlyOnGrid}, but also true for an entry that is to be downloaded. */
  public boolean isAbsentOnDemand(Entry entry) {
    return residentPaths != null
        && entry.local() == null
        && entry.isLive()
        && classifyAbsentEntry(entry) == Verdict.SYNCED;
  }

  private Verdict classifyAbsentEntry(Entry entry) {
    return classifyPath(
        entry.path(), entry.childCount() > 0 || entry.hasLiveDirectory() || !entry.hasLiveFile());
  }

  /**
   * Returns whether {@code entry} is outside the selection and its unchanged local files may be
   * removed. A mistyped include selects nothing, so it must not empty the working copy.
   */
  public boolean canEvict(Entry entry) {
    return isEvicted(entry.path())
        || (!selection.isAll()
            && classifyEntry(entry) == Verdict.UNSELECTED
            && !isOnlyOnGrid(entry)
            && selection.allowsEviction(entry.path(), areIncludesMatched));
  }

  /** Returns whether a user waits for the download of {@code path}. */
  public boolean isRequested(String path) {
    return residentPaths != null && residentPaths.isRequested(path);
  }

  private boolean isEvicted(String path) {
    return residentPaths != null && residentPaths.isEvicted(path);
  }

  /** Returns the row to store for {@code file}. Only a read at a synced path clears the mark. */
  public LocalFile markIfOutOfScope(String path, LocalFile file) {
    return file.presence() == Presence.IN_SCOPE
            && !file.isRemoved()
            && classifyFile(path, file) != Verdict.SYNCED
        ? file.withPresence(Presence.OUT_OF_SCOPE)
        : file;
  }

  /** Returns whether a default rule matches the last name of {@code path}, and no negation does. */
  public boolean isIgnoredByDefault(String path, boolean isDirectory) {
    return path.equals(PathKeys.METADATA_DIRECTORY) || getTier(path, isDirectory) != Tier.SYNCED;
  }

  /**
   * Returns whether a default rule makes the entry at {@code path} count as absent. One that was
   * synced before the rule applied keeps its index row, as under a rule of the ignore file. An
   * entry that is ignored only for its type also hides no delete of one of the other type.
   *
   * @param stat null if the entry is unreadable
   */
  public boolean isOmitted(
      String path, @Nullable FileStat stat, Supplier<@Nullable LocalFile> findIndexed) {
    boolean isDirectory = stat != null && stat.type() == FileStat.Type.DIRECTORY;
    boolean isIgnoredByDefault = isIgnoredByDefault(path, isDirectory);
    if (!isIgnoredByDefault
        && (ignoreFiles.isEmpty()
            || !matchesRules(path, isDirectory)
            || matchesRules(path, !isDirectory))) {
      return false;
    }
    LocalFile indexed = findIndexed.get();
    return indexed == null
        ? isIgnoredByDefault
        : stat != null && indexed.isDirectory() != isDirectory;
  }

  public boolean isLockFile(String path) {
    return getTier(path, false) == Tier.LOCK;
  }

  /** Returns the fault in the ignore file. New files wait, since it may be meant to cover them. */
  public Optional<String> getProblem() {
    return ignoreFiles.stream()
        .map(IgnoreFile::problem)
        .filter(Objects::nonNull)
        .findFirst()
        .map(problem ->
            "new files are not published until " + IGNORE_FILE_PATH + " is corrected: " + problem);
  }

  /** Returns whether the ignore file on disk could not be read. */
  public boolean hasUnreadableRules() {
    return ignoreFiles.stream().anyMatch(IgnoreFile::isUnreadable);
  }

  /** Returns whether new files wait for the download of a live version of the ignore file. */
  public boolean isAwaitingRules() {
    return isAwaitingRules;
  }

  /** Returns the default treatment of the last name of {@code path}, after negations. */
  Tier getTier(String path, boolean isDirectory) {
    Tier tier = IgnoreRules.classifyName(PathKeys.getName(path), isDirectory);
    return tier == Tier.SYNCED || matchesRules(path, isDirectory) ? tier : Tier.SYNCED;
  }

  /** Returns whether {@code path} would be ignored even without a default rule for its name. */
  boolean isIgnoredExplicitly(String path, boolean isDirectory) {
    return isInIgnoredDirectory(path) || matchesIgnoreFiles(path, isDirectory, Tier.SYNCED);
  }

  /** Returns whether {@code other} syncs, blocks and evicts the same paths. */
  boolean hasRulesOf(PathFilter other) {
    return areIncludesMatched == other.areIncludesMatched
        && selection.equals(other.selection)
        && withheldPaths.equals(other.withheldPaths)
        && Set.copyOf(ignoreFiles).equals(Set.copyOf(other.ignoreFiles));
  }

  private Verdict classifyFile(String path, LocalFile file) {
    String ownerPath = file.getOwnerPath(path);
    Verdict verdict = classifyPath(ownerPath, file.isDirectory());
    return verdict == Verdict.SYNCED && isEvicted(ownerPath) ? Verdict.UNSELECTED : verdict;
  }

  private boolean isInIgnoredDirectory(String path) {
    String directory = PathKeys.getParent(path);
    DirectoryVerdict verdict = cachedDirectory;
    if (!directory.equals(verdict.path())) {
      String ignoredAncestor =
          PathKeys.findAncestor(
              directory, ancestor -> !ancestor.isEmpty() && matchesRules(ancestor, true));
      verdict = new DirectoryVerdict(directory, ignoredAncestor != null);
      cachedDirectory = verdict;
    }
    return verdict.isIgnored();
  }

  private boolean matchesRules(String path, boolean isDirectory) {
    if (path.equals(PathKeys.METADATA_DIRECTORY) || withheldPaths.contains(path)) {
      return true;
    }
    Tier tier = IgnoreRules.classifyName(PathKeys.getName(path), isDirectory);
    return ignoreFiles.isEmpty()
        ? tier != Tier.SYNCED
        : matchesIgnoreFiles(path, isDirectory, tier);
  }

  private boolean matchesIgnoreFiles(String path, boolean isDirectory, Tier tier) {
    String foldedPath = Selection.foldPath(path);
    return ignoreFiles.stream().anyMatch(file -> file.ignoresPath(foldedPath, isDirectory, tier));
  }
}
