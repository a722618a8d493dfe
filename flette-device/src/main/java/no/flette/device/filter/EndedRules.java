package no.flette.device.filter;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.Lineage;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.local.IgnoreTable;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.platform.fs.FileStat;

/**
 * Keeps ignored files on their device if their rule ends without an edit that uncovers them. The
 * ended rules stay in force until a scan has found the paths that only they cover. Those paths are
 * then withheld: they count as ignored until their user releases them.
 */
final class EndedRules {
  /** The time of a save can follow its modification time by the coarsest timestamp tick. */
  private static final Duration MAX_SAVE_LAG = Duration.ofSeconds(2);

  private enum State {
    CURRENT(0),
    /** The ignore file was deleted, or replaced by an older one. */
    LOST(1),
    /** Replaced by an edit, whose author may not know of files that a rename has left behind. */
    EDITED(2);

    /** Part of the index's format. */
    final int code;

    State(int code) {
      this.code = code;
    }
  }

  /** One version of the ignore file, with the modification time that every device shows for it. */
  record Source(IgnoreFile file, long modifiedNanos) {}

  private record Ended(IgnoreFile file, State state) {}

  private final FolderIndex index;
  private final IgnoreTable table;

  private final NavigableMap<String, Boolean> isDirectoryByPath;
  private final List<Ended> ended = new ArrayList<>();

  private List<Source> sources = new ArrayList<>();

  /** The modification times of the versions of the ignore file in its last conflict. */
  private Set<Long> conflictTimesNanos = Set.of();

  /** By modification time, when a copy of an older file became a version of the ignore file. */
  private final Map<Long, Long> saveNanosByModifiedNanos = new HashMap<>();

  /** The modification times of the live versions of the ignore file at the last observation. */
  private Set<Long> liveTimesNanos = Set.of();

  /**
   * Whether a delete or an older version was merged since the disk last showed the live state.
   * Meanwhile each source is also stored as {@link State#LOST}.
   */
  private boolean hasLostVersion;

  private final WithheldIdentities identities;

  /** How many of {@code ended} precede the running scan. */
  private int scannedCount;

  EndedRules(FolderIndex index) {

    this.index = index;
    this.table = index.getIgnoreTable();
    this.isDirectoryByPath = new TreeMap<>(table.listPaths());
    this.identities = new WithheldIdentities(table);
    for (IgnoreTable.StoredRules stored : table.listRules()) {
      IgnoreFile file = IgnoreFile.ofPatterns(stored.patterns());
      if (stored.state() == State.CURRENT.code) {
        sources.add(new Source(file, stored.modifiedNanos()));
      } else {
        ended.add(new Ended(file, stored.state() == State.EDITED.code ? State.EDITED : State.LOST));
      }
    }
    hasLostVersion =
        ended.removeIf(rules ->
            rules.state() == State.LOST
                && sources.stream().anyMatch(source -> source.file().equals(rules.file())));
  }

  /** Returns the rules that stay in force whatever the ignore file has now. */
  Stream<IgnoreFile> streamRetainedFiles() {
    return Stream.concat(sources.stream().map(Source::file), ended.stream().map(Ended::file));
  }

  NavigableSet<String> getWithheldPaths() {
    return Collections.unmodifiableNavigableSet(isDirectoryByPath.navigableKeySet());
  }

  /** Sees every merged state of the ignore file, also one that is replaced before its download. */
  void observeLiveVersions(Set<Long> modifiedTimesNanos, boolean isConflict) {
    if (isConflict) {
      conflictTimesNanos = modifiedTimesNanos;
    }
    if (liveTimesNanos.stream()
        .anyMatch(
            previous -> modifiedTimesNanos.stream().noneMatch(time -> isEditOf(time, previous)))) {
      setLostVersion(true);
    }
    liveTimesNanos = modifiedTimesNanos;
  }

  /** Sees that a version with {@code modifiedNanos} was saved at {@code saveMillis}. */
  void observeSave(long modifiedNanos, long saveMillis) {
    long saveNanos = TimeUnit.MILLISECONDS.toNanos(saveMillis) - MAX_SAVE_LAG.toNanos();
    if (saveNanos > modifiedNanos) {
      saveNanosByModifiedNanos.merge(modifiedNanos, saveNanos, Math::max);
    }
  }

  /** Sees a record of the ignore file that was replaced before this device merged it. */
  void observeReplacedRecord(LogRecord record) {
    long saveNanos = TimeUnit.MILLISECONDS.toNanos(record.timeMillis());
    if (sources.stream()
        .map(Source::modifiedNanos)
        .anyMatch(sourceNanos -> sourceNanos <= saveNanos && losesVersion(record, sourceNanos))) {
      setLostVersion(true);
    }
  }

  /** Sees that records which this device never read are collected. Any may have been a restore. */
  void observeUnreadableRecords() {
    if (hasUndecidedSource()) {
      setLostVersion(true);
    }
  }

  /** Returns whether {@code record} is no edit of a version with {@code previousNanos}. */
  private boolean losesVersion(LogRecord record, long previousNanos) {
    return switch (record.change()) {
      case Change.Remove remove -> !remove.isResolution() && record.survivors().isEmpty();
      case Change.Save save ->
          !isRepublication(save)
              && save.item() instanceof Item.File file
              && !isEditOf(file.modifiedNanos(), previousNanos);
      default -> record.sourcePath() != null;
    };
  }

  /** Returns whether {@code save} has the role of a KEEP in log format 2. */
  private static boolean isRepublication(Change.Save save) {
    Lineage lineage = save.lineage();
    return lineage != null && (lineage.keptSave() != null || lineage.originalDot() != null);
  }

  /**
   * Sees that the ignore file has left the disk. The version that follows need not have seen its
   * rules.
   */
  void observeRemoval() {
    if (!sources.isEmpty()) {
      setLostVersion(true);
    }
  }

  /** Reports that the sources are only what the disk shows, and that no live version differs. */
  void markCurrent() {
    setLostVersion(false);
  }

  private void setLostVersion(boolean isLost) {
    if (hasLostVersion != isLost) {
      hasLostVersion = isLost;
      storeRules();
    }
  }

  /**
   * Takes all versions of the ignore file that apply now. Returns whether a scan is needed.
   *
   * @param hasGap whether a record that precedes the live versions is missing. It may be a restore
   *     or a delete, so the older sources stay in force until it arrives.
   */
  boolean updateSources(List<Source> versions, boolean hasGap) {
    Stream<Source> undecided = hasGap ? sources.stream().filter(this::isUndecided) : Stream.empty();
    List<Source> current =
        Stream.concat(versions.stream(), undecided)
            .map(source ->
                new Source(new IgnoreFile(source.file().rules(), null), source.modifiedNanos()))
            .distinct()
            .toList();
    if (current.equals(sources)) {
      return false;
    }
    int previousCount = ended.size();
    for (Source previous : sources) {
      if (!previous.file().rules().isEmpty()
          && current.stream().noneMatch(source -> source.file().equals(previous.file()))) {
        if (hasLostVersion
            || current.stream()
                .noneMatch(source -> isEditOf(source.modifiedNanos(), previous.modifiedNanos()))) {
          ended.add(new Ended(previous.file(), State.LOST));
        } else if (current.stream()
            .noneMatch(source -> source.file().coversAllOf(previous.file()))) {
          ended.add(new Ended(previous.file(), State.EDITED));
        }
      }
    }
    sources = current;
    storeRules();
    PathFilter filter = createCurrentFilter();
    releasePaths(
        isDirectoryByPath.entrySet().stream()
            .filter(path -> filter.isIgnoredExplicitly(path.getKey(), path.getValue()))
            .map(Map.Entry::getKey)
            .toList());
    return ended.size() > previousCount;
  }

  /** Returns whether a record between a source and the live versions could make it lost. */
  boolean hasUndecidedSource() {
    return sources.stream().anyMatch(this::isUndecided);
  }

  private boolean isUndecided(Source source) {
    return !hasLostVersion
        && !source.file().rules().isEmpty()
        && !liveTimesNanos.contains(source.modifiedNanos())
        && liveTimesNanos.stream().anyMatch(time -> time > source.modifiedNanos());
  }

  /** Returns false if no rule awaits a scan. */
  boolean beginScan() {
    scannedCount = ended.size();
    return scannedCount > 0;
  }

  void endScan() {
    ended.subList(0, scannedCount).clear();
    scannedCount = 0;
    storeRules();
  }

  /** Withholds the ignored and unpublished {@code path} if only ended rules cover it. */
  void observeIgnoredPath(String path, FileStat stat) {
    withholdIfUncovered(path, stat.type() == FileStat.Type.DIRECTORY);
    if (isDirectoryByPath.containsKey(path)) {
      identities.addEntry(path, stat);
    }
  }

  WithheldIdentities getIdentities() {
    return identities;
  }

  boolean isWithheldDirectory(String path) {
    return isDirectoryByPath.getOrDefault(path, false);
  }

  /** Withholds the new {@code path} if it is a withheld entry under another name. */
  boolean tryFollowEntry(String path, FileStat stat) {
    boolean isWithheld = identities.tryFollowEntry(path, stat);
    if (isWithheld) {
      putPath(path, stat.type() == FileStat.Type.DIRECTORY);
    }
    return isWithheld;
  }

  private void withholdIfUncovered(String path, boolean isDirectory) {
    if (ended.isEmpty()
        || PathKeys.findAncestor(path, isDirectoryByPath::containsKey) != null
        || isIgnored(createCurrentFilter(), path, isDirectory)) {
      return;
    }
    if (isIgnored(PathFilter.ofIgnoreFiles(listFiles(ended, State.LOST)), path, isDirectory)
        || isLeftBehind(path, isDirectory)
        || hasMovedRule(path, isDirectory)) {
      putPath(path, isDirectory);
    }
  }

  private static List<IgnoreFile> listFiles(List<Ended> versions, State state) {
    return versions.stream().filter(rules -> rules.state() == state).map(Ended::file).toList();
  }

  /** Gives the withheld paths below {@code directory} new names. Returns whether there are any. */
  boolean movePaths(String directory, UnaryOperator<String> mapPath) {
    // '0' follows '/'.
    Map<String, Boolean> moved =
        new TreeMap<>(isDirectoryByPath.subMap(directory + '/', directory + '0'));
    removePaths(List.copyOf(moved.keySet()));
    moved.forEach((path, isDirectory) -> putPath(mapPath.apply(path), isDirectory));
    identities.movePaths(moved.keySet(), mapPath);
    return !moved.isEmpty();
  }

  /** Replaces the withheld {@code path} by those {@code parts} that no current rule covers. */
  void replacePath(String path, Map<String, Boolean> parts) {
    if (isDirectoryByPath.containsKey(path) && !parts.containsKey(path)) {
      releasePaths(List.of(path));
      PathFilter filter = createCurrentFilter();
      parts.forEach((part, isDirectory) -> {
        if (!isIgnored(filter, part, isDirectory)) {
          putPath(part, isDirectory);
        }
      });
    }
  }

  /** Stops withholding the entries at {@code paths}, also under later names. */
  void releasePaths(List<String> paths) {
    identities.removeEntries(Set.copyOf(paths));
    removePaths(paths);
  }

  /** Stops withholding {@code paths}, but not the entries that were there. */
  void forgetAbsentPaths(List<String> paths) {
    identities.removeDescendants(Set.copyOf(paths));
    removePaths(paths);
  }

  private void removePaths(List<String> paths) {
    for (String path : paths) {
      isDirectoryByPath.remove(path);
      table.removePath(path);
    }
  }

  void putPath(String path, boolean isDirectory) {
    isDirectoryByPath.put(path, isDirectory);
    table.putPath(path, isDirectory);
  }

  /**
   * A restore keeps the modification time of its version, and so does a conflict's resolution. An
   * edit follows the save of its predecessor, whose own modification time can be much older.
   */
  private boolean isEditOf(long successorNanos, long previousNanos) {
    return successorNanos == previousNanos
        || successorNanos >= saveNanosByModifiedNanos.getOrDefault(previousNanos, previousNanos)
        || (conflictTimesNanos.contains(successorNanos)
            && conflictTimesNanos.contains(previousNanos));
  }

  /**
   * Returns whether an edit has begun to cover the end of {@code path} below another directory. It
   * then follows a move, however and whenever that reaches this device.
   */
  private boolean hasMovedRule(String path, boolean isDirectory) {
    List<IgnoreFile> editedFiles = listFiles(ended, State.EDITED);
    PathFilter previous = PathFilter.ofIgnoreFiles(editedFiles);
    PathFilter current = createCurrentFilter();
    List<String> directories =
        sources.stream()
            .flatMap(source -> source.file().streamNamedDirectories())
            .distinct()
            .filter(directory -> !isIgnored(current, directory, true))
            .toList();
    for (String ancestor = path; !ancestor.isEmpty(); ) {
      ancestor = PathKeys.getParent(ancestor);
      String suffix = path.substring(ancestor.isEmpty() ? 0 : ancestor.length() + 1);
      boolean coveredAnyName = coversAnyName(previous, ancestor, isDirectory);
      if (directories.stream()
          .filter(directory -> coveredAnyName || !coversAnyName(current, directory, isDirectory))
          .map(directory -> PathKeys.joinPath(directory, suffix))
          .anyMatch(moved ->
              isIgnored(current, moved, isDirectory) && !isIgnored(previous, moved, isDirectory))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether a directory above {@code path} was renamed or deleted. One whose name is in use
   * again counts only if a rule has followed its rename.
   */
  private boolean isLeftBehind(String path, boolean isDirectory) {
    for (String ancestor = PathKeys.getParent(path);
        !ancestor.isEmpty();
        ancestor = PathKeys.getParent(ancestor)) {
      FileId id = index.getMoves().leftoverDirectories().findNode(ancestor);
      Chain renamed = id == null ? null : index.findChain(id);
      Entry entry = index.getEntry(ancestor);
      LocalFile row = entry.local();
      // An ignored directory can have a row without ever having been published.
      boolean wasPublished =
          id != null
              || (row != null
                  && !row.isUnpublished()
                  && !isIgnored(
                      PathFilter.ofIgnoreFiles(listFiles(ended, State.EDITED)), ancestor, true));
      if ((wasPublished && !entry.hasLiveDirectory())
          || (renamed != null
              && isIgnored(
                  createCurrentFilter(),
                  PathKeys.replacePrefix(path, ancestor, renamed.getPath()),
                  isDirectory))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether {@code filter} ignores even a name in {@code directory} that no rule can spell.
   */
  private static boolean coversAnyName(PathFilter filter, String directory, boolean isDirectory) {
    return isIgnored(filter, PathKeys.joinPath(directory, "\u0001"), isDirectory);
  }

  private static boolean isIgnored(PathFilter filter, String path, boolean isDirectory) {
    return filter.classifyPath(path, isDirectory) == PathFilter.Verdict.IGNORED;
  }

  private PathFilter createCurrentFilter() {
    return PathFilter.ofIgnoreFiles(sources.stream().map(Source::file).toList());
  }

  private void storeRules() {

    Stream<Ended> lostSources =
        sources.stream()
            .filter(_ -> hasLostVersion)
            .map(source -> new Ended(source.file(), State.LOST));
    table.putRules(
        Stream.concat(
                sources.stream()
                    .map(source ->
                        formatRules(source.file(), State.CURRENT, source.modifiedNanos())),
                Stream.concat(ended.stream(), lostSources)
                    .map(rules -> formatRules(rules.file(), rules.state(), 0)))
            .toList());
  }

  private static IgnoreTable.StoredRules formatRules(
      IgnoreFile file, State state, long modifiedNanos) {
    return new IgnoreTable.StoredRules(state.code, modifiedNanos, file.formatPatterns());
  }
}
