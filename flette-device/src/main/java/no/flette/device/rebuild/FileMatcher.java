package no.flette.device.rebuild;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import no.flette.core.CopyNames;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileState;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.IndexMetadata;
import no.flette.device.index.LocalFile;
import no.flette.device.index.RootIdentity;
import no.flette.device.index.Snapshot;
import no.flette.device.reconcile.Step;
import no.flette.device.recovery.ShownVersion;
import no.flette.device.recovery.ShownVersionTable;
import no.flette.grid.format.LatestDot;
import org.jspecify.annotations.Nullable;

/** Finds the version that an unmatched file shows. Only reads the index. */
public final class FileMatcher {
  private final FolderIndex index;
  private final LogReplay replay;
  private final String deviceName;

  /** The directories that were renamed after their files' records were written. */
  private final Map<String, String> sourcesByTarget = new HashMap<>();

  /** The versions that a conflict copy showed before the rebuild had installed any. */
  private final Set<Dot> conflictCopyDots = new HashSet<>();

  private final PreviousRecords records;

  /** Whether the recorded permissions are those of these files. A copy may have lost them. */
  private final boolean isOriginalRoot;

  FileMatcher(FolderIndex index, PreviousRecords records, LogReplay replay, String deviceName) {
    this.deviceName = deviceName;
    this.replay = replay;
    this.index = index;
    this.records = records;
    IndexMetadata metadata = index.getMetadata();
    RootIdentity identity = metadata.getRootIdentity();
    this.isOriginalRoot =
        metadata.isRootIntact() && identity != null && records.getTable().hasIdentity(identity);
    if (metadata.isRootIntact() || metadata.isRootCurrentCopy()) {
      replay.setChangeRecords(records.getTable());
    }
  }

  public ShownVersionTable getShownVersions() {
    return records.getTable();
  }

  /** Returns whether the file that the hashing has yet to reach had the live version. */
  public boolean wasCurrent(Entry entry) {
    return entry.local() == null
        && index.getMetadata().isHashing()
        && index.getMetadata().isRootIntact()
        && entry.hasLiveFile()
        && entry.getLive().size() == 1
        && entry.childCount() == 0
        && entry.copyPaths().isEmpty()
        && entry.placement().sourcePaths().isEmpty()
        && !entry.path().equals(PathFilter.IGNORE_FILE_PATH)
        && getShownVersions().wasShowing(entry.path(), entry.getLive().getFirst().dot());
  }

  /** Returns the row that the lost index had for a file for which {@link #wasCurrent} holds. */
  public @Nullable LocalFile findLostRow(Entry entry) {
    if (!wasCurrent(entry) || !index.isLocalDirectory(PathKeys.getParent(entry.path()))) {
      return null;
    }
    Version version = entry.getLive().getFirst();
    return new LocalFile(
        null,
        DotSet.of(version.dot()),
        version,
        Snapshot.ofItem(version.item()).markRacy(),
        null,
        false);
  }

  /** Compares the file of {@code entry} with the live versions, and with what it last showed. */
  public Step.@Nullable Match findMatch(Entry entry) {
    LocalFile file = entry.local();
    if (file == null || !file.hasUnknownBase()) {
      return null;
    }
    if (replay.isHidingVersions() && getShownVersions().hasMoveRecord(entry)) {
      return null; // The replay may be passing a state that had the file at this path before.
    }
    Map<String, Step.Match> matches = new HashMap<>();
    BiConsumer<String, Step.Match> keepBest =
        (path, match) ->
            matches.merge(path, match, (first, second) -> second.isProven() ? second : first);
    // The name of a copy does not tell its owner, because its stem may be shortened.
    List<Entry> owners =
        CopyNames.hasMarker(PathKeys.getName(entry.path()))
            ? index.listChildren(PathKeys.getParent(entry.path()))
            : List.of(entry);
    owners.forEach(
        owner -> owner.getLive().forEach(version -> findMatches(owner.path(), version, keepBest)));
    Step.Match match = matches.get(entry.path());
    if (match != null
        && !match.isProven()
        && !file.isDirectory()
        && replay.isHidingVersions()
        && replay.hasHiddenDots()) {
      return null; // The same, for a file that may be a removed one under a former name.
    }
    if (match != null
        && replay.hasHiddenDots()
        && getShownVersions().hasMoveRecord(entry)
        && !match
            .file()
            .base()
            .containsDot(Objects.requireNonNull(getShownVersions().findChangedDot(entry.path())))) {
      return null; // The entry has replaced an equal one, as any directory does.
    }
    return match != null
        ? match
        : matchReplacedVersion(entry, file, findShownDot(entry.path(), file));
  }

  public void addMove(String sourcePath, String targetPath) {
    if (index.getMetadata().isRebuilding()) {
      sourcesByTarget.put(targetPath, getRecordedPath(sourcePath));
    }
  }

  private String getRecordedPath(String path) {
    String target = PathKeys.findAncestor(path, sourcesByTarget::containsKey);
    return target == null
        ? path
        : PathKeys.replacePrefix(path, target, Objects.requireNonNull(sourcesByTarget.get(target)));
  }

  /** Omits a dot that a rename has left live at its old path. */
  private @Nullable Dot findShownDot(String path, LocalFile file) {
    Dot dot = getShownVersions().findDot(path, file.snapshot());
    if (dot != null || sourcesByTarget.isEmpty()) {
      return dot;
    }
    String oldPath = getRecordedPath(path);
    Dot oldDot = getShownVersions().findDot(oldPath, file.snapshot());
    return oldDot == null || findLiveVersion(index.getEntry(oldPath), oldDot) != null
        ? null
        : oldDot;
  }

  /**
   * Matches a file that no version in the history explains: an edit, or a file whose unpublished
   * move is not recovered. A backup's move may have been published or undone since, so its file
   * returns to the grid's path. A join leaves all but copies where they are.
   *
   * @param matchEdit returns the match of the file as an edit, if it is one
   */
  public Step.@Nullable Match findLastMatch(
      Entry entry, Function<LocalFile, Step.@Nullable Match> matchEdit) {
    LocalFile file = entry.local();
    if (file == null || !file.hasUnknownBase()) {
      return null;
    }
    Dot movedDot =
        getShownVersions().findDot(entry.path(), file.snapshot(), ShownVersion.Kind.MOVED);
    if (CopyNames.hasMarker(PathKeys.getName(entry.path()))
        || (movedDot != null && (isRestore() || hasMovedSuccessor(entry, movedDot)))) {
      return matchReplacedVersion(entry, file, movedDot);
    }
    Step.Match edit = matchEdit.apply(file);
    Version base = edit == null ? null : edit.file().version();
    return base != null && hadConflictCopy(base.dot()) ? null : edit;
  }

  /**
   * Returns whether a matched file was a conflict copy of {@code dot}. A record that has that
   * version at the owner's path then predates the install of another entry there.
   */
  public boolean hadConflictCopy(Dot dot) {
    return conflictCopyDots.contains(dot);
  }

  /** Returns whether the move of {@code dot} has brought other content to {@code entry}. */
  private static boolean hasMovedSuccessor(Entry entry, Dot dot) {
    return entry.listFiles().stream()
        .filter(file -> !file.isOrphan())
        .flatMap(file -> file.listLocations().stream())
        .anyMatch(location -> FileState.getMove(location).shownDots().containsDot(dot));
  }

  private boolean isRestore() {
    IndexMetadata metadata = index.getMetadata();
    return !metadata.isRootIntact() && !metadata.isRootCurrentCopy() && !metadata.isJoin();
  }

  /** Reports each unmatched file that shows {@code version} of {@code path}, with its own path. */
  public void findMatches(String path, Version version, BiConsumer<String, Step.Match> onMatch) {
    matchFile(path, null, version, onMatch);
    if (!(version.item() instanceof Item.Directory)
        && index.hasUnmatchedCopy(PathKeys.getParent(path))) {
      LocalFile.Copy.listCopies(path, version)
          .forEach((copyPath, copy) -> matchFile(copyPath, copy, version, onMatch));
    }
  }

  /** Returns whether the file of {@code entry} has no match and may be a collected version. */
  public boolean mustWithhold(Entry entry, long historyStartMillis) {
    LocalFile file = entry.local();
    if (file == null || !file.hasUnknownBase() || file.isDirectory()) {
      return false;
    }

    long startMillis = Math.min(historyStartMillis, index.getMetadata().getRebuildStartMillis());
    return getShownVersions().mustWithhold(entry.path(), file.snapshot(), startMillis)
        || isCollectedSave(entry, file.snapshot(), historyStartMillis);
  }

  /**
   * Returns whether {@code snapshot} is a save that a restored backup had queued, and this device
   * has published segments after that backup which the history may lack. The save was not among
   * them if its base is still live.
   */
  private boolean isCollectedSave(Entry entry, Snapshot snapshot, long historyStartMillis) {
    if (historyStartMillis == Long.MIN_VALUE
        || !getShownVersions().hasQueuedSave(entry.path(), snapshot)) {
      return false;
    }
    Dot baseDot = getShownVersions().findUncheckedDot(entry.path());
    LatestDot latest = index.getKnowledgeTable().getLatestDots().get(deviceName);
    return isRestore()
        && (baseDot == null || findLiveVersion(entry, baseDot) == null)
        && latest != null
        && !records.getKnowledge().containsDot(latest.dot());
  }

  private void matchFile(
      String path,
      LocalFile.@Nullable Copy copy,
      Version version,
      BiConsumer<String, Step.Match> onMatch) {
    LocalFile file = index.getEntry(path).local();
    if (file != null && file.hasUnknownBase() && file.snapshot().hasContentOf(version.item())) {
      if (copy != null && !copy.isIncoming()) {
        conflictCopyDots.add(version.dot());
      }
      onMatch.accept(
          path,
          new Step.Match(
              new LocalFile(
                  copy,
                  DotSet.of(version.dot()),
                  version,
                  applyRecordedPermissions(path, file.snapshot(), version),
                  file.diskName(),
                  false),
              // A directory is indexed from a listing, which can be stale.
              !file.isDirectory()
                  && version.dot().equals(getShownVersions().findDot(path, file.snapshot()))));
    }
  }

  /**
   * A dot that is known, and is neither live here nor moved, is dead, so the grid need not retain
   * its version. During the replay, a move that is still missing can hide a live dot.
   */
  public Step.@Nullable Match matchReplacedVersion(Entry entry, LocalFile file, @Nullable Dot dot) {
    if (dot == null
        || replay.isRunning()
        || !index.getKnowledge().containsDot(dot)
        || findLiveVersion(entry, dot) != null) {
      return null;
    }
    LocalFile.Copy copy = null;
    String target = index.getMoves().rebuildLookups().findPath(dot);
    Version moved = target == null ? null : findLiveVersion(index.getEntry(target), dot);
    if (target != null && moved != null) {
      copy = LocalFile.Copy.findCopy(entry.path(), moved, PathKeys.getName(target));
      moved = moved.changePath(target, copy == null ? entry.path() : copy.ownerPath());
    }
    return moved != null && replay.isHidingVersions()
        ? null
        : new Step.Match(
            new LocalFile(
                copy,
                DotSet.of(dot),
                moved,
                applyRecordedPermissions(entry.path(), file.snapshot(), moved),
                file.diskName(),
                false),
            !file.isDirectory());
  }

  /**
   * Returns {@code snapshot} with the permissions that {@code path} had when it showed {@code
   * version}, so that the next read publishes a later chmod.
   */
  Snapshot applyRecordedPermissions(String path, Snapshot snapshot, @Nullable Version version) {
    ShownVersion.Flags flags =
        isOriginalRoot && version != null ? getShownVersions().findFlags(path, version) : null;
    return flags == null || flags.permissions().isPartial()
        ? snapshot
        : snapshot.withPermissions(flags.permissions());
  }

  private static @Nullable Version findLiveVersion(Entry entry, Dot dot) {
    return entry.getLive().stream()
        .filter(version -> version.dot().equals(dot))
        .findAny()
        .orElse(null);
  }
}
