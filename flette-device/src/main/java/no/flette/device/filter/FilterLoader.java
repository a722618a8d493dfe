package no.flette.device.filter;

import static no.flette.device.filter.PathFilter.IGNORE_FILE_PATH;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;
import no.flette.core.Segment;
import no.flette.core.Version;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.merged.IndexMetadata;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.MovedDirectory;
import no.flette.grid.content.FolderContent;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a folder's {@link PathFilter} current. Confined to the event loop.
 *
 * <p>The rules in force are those of the ignore file on disk and of every live version that it does
 * not replace. A rule therefore ends only when someone who has seen it removes it.
 */
public final class FilterLoader {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

  /** Whether this device has seen each record between the rules in force and the live versions. */
  private enum HistoryState {
    UNREAD,
    SEARCHING,
    READ
  }

  private final Scheduler scheduler;
  private final FileSystem fileSystem;
  private final FolderIndex index;
  private final SelectionSetting setting;
  private final SelectionMatcher matcher;
  private final SelectionMoves selectionMoves;
  private final IgnoreFileVersions versions;
  private final EndedRules endedRules;

  private final @Nullable ResidentPaths residentPaths;
  private PathFilter filter;

  /** The previous names of selected paths. They apply until the last file has left them. */
  private Selection formerPaths = Selection.ALL;

  private Consumer<Boolean> onChange = _ -> {};
  private Runnable onRulesEnded = () -> {};
  private Runnable onEntryWithheld = () -> {};
  private Runnable onUnreadHistory = () -> {};

  /** The previous run may have ended before its search. */
  private HistoryState historyState = HistoryState.UNREAD;

  /** The knowledge when the rules in force last were those of the live versions, in this run. */
  private DotSet examinedDots = DotSet.EMPTY;

  private Entry loadedEntry = Entry.ofEmpty(IGNORE_FILE_PATH);

  /** The file on disk and, while that is invalid, its last valid content. */
  private List<IgnoreFile> diskFiles = List.of();

  private long diskModifiedNanos;

  /** Whether the last complete read found neither the file nor its row. */
  private boolean isDiskFileAbsent;

  /** The versions that {@code diskFiles} show or replace. */
  private DotSet diskBase = DotSet.EMPTY;

  /** The state of the file on disk at the last reload. */
  private @Nullable FileStat diskStat;

  /** The dots of the last segment, if it was committed while this device was connected. */
  private DotSet lastLiveDots = DotSet.EMPTY;

  /** During a rebuild, the knowledge that the selection belongs to; empty if it is unknown. */
  private DotSet previousKnowledge = DotSet.EMPTY;

  private boolean isPollScheduled;

  public FilterLoader(
      Scheduler scheduler,
      FileSystem fileSystem,
      FolderIndex index,
      FolderContent content,
      SelectionSetting setting) {
    this.scheduler = scheduler;
    this.fileSystem = fileSystem;
    this.index = index;
    this.setting = setting;
    index.setDirectoryMoveObserver(this::followMoves);
    this.matcher = new SelectionMatcher(index);
    this.selectionMoves = new SelectionMoves(scheduler, index, matcher);

    this.endedRules = new EndedRules(index);
    this.versions =
        new IgnoreFileVersions(scheduler, fileSystem, index, content, this::reloadRules);
    this.residentPaths = setting.getCacheBytes() == null ? null : new ResidentPaths(index);
    this.filter =
        new PathFilter(setting.getSelection(), false, List.of(), true, Set.of(), residentPaths);
  }

  /** Returns null unless files are fetched on demand. */
  public @Nullable ResidentPaths getResidentPaths() {
    return residentPaths;
  }

  public PathFilter getFilter() {
    return filter;
  }

  /**
   * Loads the first filter. {@code listener} runs when a later one may release paths, and receives
   * whether it has other rules.
   *
   * @param knowledgeBeforeRebuild that of the previous index; empty if it is unknown
   */
  public void startLoading(DotSet knowledgeBeforeRebuild, Consumer<Boolean> listener) {
    IndexMetadata metadata = index.getMetadata();
    if (metadata.isAwaitingLog() && (metadata.isRootIntact() || metadata.isRootCurrentCopy())) {
      previousKnowledge = knowledgeBeforeRebuild;
    }
    reloadRules();
    onChange = listener;
  }

  /** {@code listener} runs when ended rules need the scan that {@link #beginScan} announces. */
  public void setEndedRulesListener(Runnable listener) {
    onRulesEnded = listener;
  }

  /** {@code listener} runs when a path is withheld outside the scan of ended rules. */
  public void setWithheldEntryListener(Runnable listener) {
    onEntryWithheld = listener;
  }

  /** Returns whether ended rules await a scan of the folder, and if so takes that as begun. */
  public boolean beginScan() {
    return endedRules.beginScan();
  }

  /** Lifts the rules that had ended before {@link #beginScan}, except from the withheld paths. */
  public void endScan() {
    endedRules.endScan();
    reloadRules();
  }

  /** Reports an ignored entry that has content which the grid lacks. */
  public void observeIgnoredPath(String path, FileStat stat) {
    endedRules.observeIgnoredPath(path, stat);
  }

  /** Reports an entry that the index lacks, before it is classified. */
  public void observeNewPath(String path, FileStat stat) {
    if (!endedRules.getIdentities().isEmpty()
        && filter.classifyPath(path, stat.type() == FileStat.Type.DIRECTORY)
            != PathFilter.Verdict.IGNORED
        && endedRules.tryFollowEntry(path, stat)) {
      reloadRules();
      onEntryWithheld.run();
    }
  }

  /**
   * Reports an entry at a path that has a row. A withheld one that replaces a synced one is synced.
   */
  public void observeIndexedPath(String path, FileStat stat) {
    WithheldIdentities identities = endedRules.getIdentities();
    if (!identities.isEmpty()
        && identities.findPath(stat) != null
        && filter.classifyPath(path, stat.type() == FileStat.Type.DIRECTORY)
            != PathFilter.Verdict.IGNORED) {
      identities.removeEntry(stat);
    }
  }

  /** Returns the formerly ignored paths that stay on this device until their user releases them. */
  public NavigableSet<String> getWithheldPaths() {
    return endedRules.getWithheldPaths();
  }

  public void releasePaths(List<String> paths) {
    if (!paths.isEmpty()) {
      endedRules.releasePaths(paths);
      reloadRules();
    }
  }

  /** Withholds the unpublished entry at {@code path}, unless it is ignored already. */
  public void withholdPath(String path, boolean isDirectory) {
    if (filter.classifyPath(path, isDirectory) != PathFilter.Verdict.IGNORED) {
      endedRules.putPath(path, isDirectory);
      reloadRules();
      onEntryWithheld.run();
    }
  }

  /** Stops withholding the absent {@code paths}. An entry that returns is withheld again. */
  public void forgetAbsentPaths(List<String> paths) {
    if (!paths.isEmpty()) {
      endedRules.forgetAbsentPaths(paths);
      reloadRules();
    }
  }

  public WithheldIdentities getWithheldIdentities() {
    return endedRules.getIdentities();
  }

  public boolean isWithheldDirectory(String path) {
    return endedRules.isWithheldDirectory(path);
  }

  /**
   * Withholds only {@code isDirectoryByPath} instead of {@code path}. Call before {@link #endScan}.
   */
  public void narrowWithheldPath(String path, Map<String, Boolean> isDirectoryByPath) {
    endedRules.replacePath(path, isDirectoryByPath);
  }

  /** Keeps the withheld paths below {@code directory} withheld after its user has renamed it. */
  public void followRename(String directory, UnaryOperator<String> mapPath) {
    if (endedRules.movePaths(directory, mapPath)) {
      reloadRules();
    }
  }

  /** Call before the merge of {@code segment}, which may precede the live ignore file. */
  public void observeSegment(Segment segment, boolean isLive) {
    lastLiveDots = isLive ? segment.getDots() : DotSet.EMPTY;
    if (loadedEntry.hasGap()) {
      DotSet missingDots =
          loadedEntry
              .home()
              .pending()
              .computeUnion(loadedEntry.departed())
              .computeDifference(index.getKnowledge());
      observeReplacedRecords(segment, missingDots::containsDot);
    }
  }

  /** Call after the merge of a checkpoint, which omits the replaced versions of the ignore file. */
  public void observeCheckpoint() {
    historyState = HistoryState.UNREAD;
    reloadRules();
  }

  /** {@code listener} runs while older rules wait for the search of {@link #beginSearch}. */
  public void setUnreadHistoryListener(Runnable listener) {
    onUnreadHistory = listener;
  }

  /** Returns whether the ignore file's history must be read, and if so takes that as begun. */
  public boolean beginSearch() {
    if (historyState != HistoryState.UNREAD) {
      return false;
    }
    historyState = HistoryState.SEARCHING;
    return true;
  }

  /** Reports a segment that the search has found. */
  public void observeHistory(Segment segment) {
    observeReplacedRecords(
        segment,
        dot ->
            index.getKnowledge().containsDot(dot)
                && !examinedDots.containsDot(dot)
                && loadedEntry.getLive().stream().noneMatch(version -> version.dot().equals(dot)));
  }

  /** Reports that the search cannot find the records with {@code truncatedDots}. */
  public void observeTruncation(DotSet truncatedDots) {
    if (!examinedDots.containsAll(truncatedDots)) {
      endedRules.observeUnreadableRecords();
    }
  }

  /** Ends a complete search. If another checkpoint has overtaken it, it is needed again. */
  public void endSearch() {
    if (historyState == HistoryState.SEARCHING) {
      historyState = HistoryState.READ;
    }
    reloadRules();
  }

  private void observeReplacedRecords(Segment segment, Predicate<Dot> isReplaced) {
    for (int position = 0; position < segment.records().size(); position++) {
      LogRecord record = segment.records().get(position);
      String replacedPath =
          Objects.requireNonNullElseGet(record.sourcePath(), record::getWrittenPath);
      if (replacedPath.equals(IGNORE_FILE_PATH) && isReplaced.test(segment.getDot(position))) {
        endedRules.observeReplacedRecord(record);
      }
    }
  }

  /**
   * Reloads the rules if the index row of the ignore file, or the type of an included path, has
   * changed.
   */
  public void refreshRules() {
    if (!index.getEntry(IGNORE_FILE_PATH).equals(loadedEntry)
        || matcher.updateFileIncludes(setting.getSelection())) {
      reloadRules();
    }
  }

  /** Reloads the rules if the file on disk has changed. A scan can overtake the watcher's event. */
  public void verifyRules() {
    try {
      if (Objects.equals(fileSystem.statPath(IGNORE_FILE_PATH), diskStat)) {
        return;
      }
    } catch (IOException _) {
      // The reload reports the error.
    }
    reloadRules();
  }

  /** Reloads the rules without waiting for the next poll, if one is scheduled. */
  public void retryRules() {
    if (isPollScheduled) {
      reloadRules();
    }
  }

  /** Blocks the loop for a small read, so that no later event is judged by older rules. */
  public void reloadRules() {
    loadedEntry = index.getEntry(IGNORE_FILE_PATH);
    if (readDiskFile()) {
      isDiskFileAbsent = diskFiles.isEmpty();
      LocalFile main = loadedEntry.getMain();
      // During a swap, the disk may already have the next version.
      boolean isSwapping =
          index.getJournal().listIntents().stream()
              .anyMatch(intent -> intent.path().equals(IGNORE_FILE_PATH));
      diskBase = main == null || isSwapping ? DotSet.EMPTY : main.base();
    }
    formerPaths =
        formerPaths.retainPaths(path ->
            !setting.getSelection().hasRule(path)
                && matcher.matchPath(path)
                && PathKeys.findAncestor(
                        path,
                        ancestor ->
                            !ancestor.isEmpty() && !index.getEntry(ancestor).hasLiveDirectory())
                    != null);
    boolean areIncludesMatched =
        matcher.listUnmatchedPaths(setting.getSelection().getIncludedPaths()).isEmpty();
    PathFilter previous = filter;
    filter = buildFilter(areIncludesMatched);
    // Neither the end of a read error nor the arrival of an included path causes a reload.
    if (!isPollScheduled
        && (filter.getProblem().isPresent() || !areIncludesMatched || !formerPaths.isAll())) {
      isPollScheduled = true;
      scheduler.scheduleTask(
          POLL_INTERVAL,
          () -> {
            isPollScheduled = false;
            reloadRules();
          });
    }
    boolean hasNewRules = !filter.hasRulesOf(previous);
    if (hasNewRules || previous.isAwaitingRules()) {
      onChange.accept(hasNewRules);
    }
  }

  public Optional<String> findDownloadProblem() {
    return versions
        .getDownloadError()
        .filter(_ -> filter.isAwaitingRules())
        .map(error -> "new files wait for the download of " + IGNORE_FILE_PATH + ": " + error);
  }

  /** Names the included paths that match nothing. Meaningful once the log is merged. */
  public Optional<String> findSelectionProblem() {
    List<String> paths = matcher.listUnmatchedPaths(setting.getSelection().getIncludedPaths());
    return paths.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "nothing in the folder matches the included path '"
                + String.join("', '", paths)
                + "'; until the selection is corrected, files outside it are neither updated nor removed");
  }

  /** Returns a warning for each excluded path that matches nothing. */
  public List<PathWarning> listSelectionWarnings() {
    return matcher.listUnmatchedPaths(setting.getSelection().getExcludedPaths()).stream()
        .map(path -> new PathWarning(path, "nothing in the folder matches this excluded path"))
        .toList();
  }

  /** Runs during a merge, and changes the filter before any task sees the new path. */
  private void followMoves(List<MovedDirectory> moves) {
    for (MovedDirectory move : moves) {
      // A rebuild may not have scanned the directory yet.
      if (index.isLocalDirectory(move.sourcePath()) || index.getMetadata().isHashing()) {
        index.getMoves().leftoverDirectories().putDirectory(move.sourcePath(), move.node().id());
      }
    }
    Selection previous = setting.getSelection();
    Selection moved =
        selectionMoves.followMoves(
            previous, moves.stream().filter(move -> !predatesIndex(move)).toList());
    if (!moved.equals(previous)) {
      setting.setSelection(moved);
      formerPaths = formerPaths.addPaths(previous);
      filter = filter.withSelection(matcher.markFileIncludes(moved.addPaths(formerPaths)));
      scheduler.execute(this::reloadRules);
    }
  }

  /** The selection of a new index already has the names that the earlier renames gave. */
  private boolean predatesIndex(MovedDirectory move) {
    IndexMetadata metadata = index.getMetadata();
    return metadata.isAwaitingLog()
        && (previousKnowledge.isEmpty()
            || previousKnowledge.containsAll(move.node().state().getDots()))
        && move.node().state().records().stream()
            .allMatch(record ->
                record.timeMillis() < metadata.getRebuildStartMillis()
                    && !lastLiveDots.containsDot(record.dot())
                    && !record.dot().isProvisional());
  }

  private PathFilter buildFilter(boolean areIncludesMatched) {
    versions.retainVersions(loadedEntry.getLive());
    List<IgnoreFile> files = new ArrayList<>(diskFiles);
    List<EndedRules.Source> sources = new ArrayList<>();
    diskFiles.forEach(file -> sources.add(new EndedRules.Source(file, diskModifiedNanos)));
    boolean isAwaitingRules = false;
    for (Version version : loadedEntry.getLive()) {
      if (diskBase.containsDot(version.dot())) {
        continue;
      }
      IgnoreFile file = versions.loadVersion(loadedEntry, version);
      if (file == null) {
        isAwaitingRules = true;
        continue;
      }
      sources.add(new EndedRules.Source(file, getModifiedNanos(version)));
      if (file.problem() == null || diskFiles.contains(file)) {
        files.add(file);
      } else {
        files.add(
            new IgnoreFile(
                file.rules(), "in the version by " + version.author() + ", " + file.problem()));
      }
    }
    loadedEntry
        .getLive()
        .forEach(
            version -> endedRules.observeSave(getModifiedNanos(version), version.timeMillis()));
    endedRules.observeLiveVersions(
        loadedEntry.getLive().stream()
            .map(FilterLoader::getModifiedNanos)
            .collect(Collectors.toSet()),
        loadedEntry.isConflict());
    if (!endedRules.hasUndecidedSource()) {
      historyState = HistoryState.READ;
      examinedDots = index.getKnowledge();
    } else if (historyState == HistoryState.UNREAD) {
      onUnreadHistory.run();
    }
    boolean hasGap =
        loadedEntry.hasGap() || index.isMergingCheckpoint() || historyState != HistoryState.READ;
    // No rule has ended while a version is unknown or unreadable.
    if (!isAwaitingRules
        && files.stream().noneMatch(file -> file.problem() != null && file.rules().isEmpty())) {
      if (endedRules.updateSources(sources, hasGap)) {
        onRulesEnded.run();
      }
      if (sources.size() == diskFiles.size()
          && loadedEntry.getLive().isEmpty() == diskFiles.isEmpty()) {
        endedRules.markCurrent();
      }
    }
    endedRules.streamRetainedFiles().forEach(files::add);
    return new PathFilter(
        matcher.markFileIncludes(setting.getSelection().addPaths(formerPaths)),
        areIncludesMatched,
        files,
        isAwaitingRules,
        endedRules.getWithheldPaths(),
        residentPaths);
  }

  private static long getModifiedNanos(Version version) {
    return version.item() instanceof Item.File file ? file.modifiedNanos() : 0;
  }

  /** Updates {@code diskFiles}. Returns false if the file is being saved or cannot be read. */
  private boolean readDiskFile() {
    try {
      FileStat stat = fileSystem.statPath(IGNORE_FILE_PATH);
      diskStat = stat;
      if (stat == null) {
        // Until the delete is indexed, the absence may be a step of a save.
        if (loadedEntry.local() != null) {
          return false;
        }
        if (!isDiskFileAbsent) {
          endedRules.observeRemoval();
        }
        diskFiles = List.of();
      } else if (stat.size() > IgnoreFile.MAX_BYTES) {
        setDiskFile(IgnoreFile.ofOversizedFile(stat.size()));
      } else {
        boolean isOpen =
            stat.type() == FileStat.Type.FILE && fileSystem.isOpenForWriting(IGNORE_FILE_PATH);
        if (!isOpen || diskFiles.isEmpty()) {
          setDiskFile(
              IgnoreFile.parseRules(
                  FileOperations.readAll(fileSystem, IGNORE_FILE_PATH), fileSystem.getRootPath()));
          diskModifiedNanos = stat.modifiedNanos();
        }
        return !isOpen;
      }
      return true;
    } catch (IOException e) {
      setDiskFile(IgnoreFile.ofReadError(e));
      return false;
    }
  }

  private void setDiskFile(IgnoreFile file) {
    Stream<IgnoreFile> lastValid =
        diskFiles.stream().filter(previous -> file.problem() != null && previous.problem() == null);
    diskFiles = Stream.concat(Stream.of(file), lastValid).toList();
  }
}
