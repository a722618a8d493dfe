package no.flette.device.rebuild;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import no.flette.core.CopyNames;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.LiveRecord;
import no.flette.core.PathKeys;
import no.flette.core.PathView;
import no.flette.core.Permissions;
import no.flette.core.Version;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.RootIdentity;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.index.rows.StoredNode;
import no.flette.device.reconcile.Step;
import no.flette.device.recovery.RootTraits;
import no.flette.device.recovery.ShownVersion;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** Finds the version that an unmatched file shows. Only reads the index. */
public final class FileMatcher {
  /**
   * A later change time shows that a tool has set the modification time, as an incremental mirror
   * does.
   */
  private static final Duration MAX_SAVE_LAG = Duration.ofMillis(100);

  private final FolderIndex index;
  private final PreviousRecords records;
  private final LogReplay replay;

  /** The directories that were renamed after their files' records were written. */
  private final Map<String, String> sourcesByTarget;

  /** The versions that a conflict copy showed before the rebuild had installed any. */
  private final Set<Dot> conflictCopyDots = new HashSet<>();

  /** The unmatched files that are named like copies, during a search of the history. */
  private final Map<Hash, Set<String>> copyPathsByHash = new HashMap<>();

  /** The unmatched directories that this device has published since the previous index. */
  private final Set<String> forgottenDirectories = new HashSet<>();

  /** Whether the recorded permissions are those of these files. A copy may have lost them. */
  private final boolean isOriginalRoot;

  FileMatcher(FolderIndex index, PreviousRecords records, LogReplay replay) {
    this.index = index;
    this.records = records;
    this.replay = replay;
    this.sourcesByTarget = index.getMoves().rebuildLookups().readSourcesByTarget();

    RootIdentity identity = index.getMetadata().getRootIdentity();
    this.isOriginalRoot =
        index.getMetadata().isRootIntact()
            && identity != null
            && records.getTable().hasIdentity(identity);
  }

  /** Compares the file of {@code entry} with the live versions, and with what it last showed. */
  public Step.@Nullable Match findMatch(Entry entry) {
    Step.Match match = findBestMatch(entry);
    // Only the rest of the replay shows whether a permission is lifted, or not merged yet.
    return match != null
            && replay.isHidingVersions()
            && findLiftedBits(entry.path(), match.file()) != 0
        ? null
        : match;
  }

  private Step.@Nullable Match findBestMatch(Entry entry) {
    LocalFile file = entry.local();
    if (file == null || !file.hasUnknownBase() || index.isProjecting(entry.path())) {
      return null;
    } else if (replay.isHidingVersions()
        && !index.getMetadata().hasKeptLog()
        && records.getTable().hasMoveRecord(entry)) {
      return null; // The replay may be passing a state that had the file at this path before.
    } else if (file.isDirectory() && !entry.view().listDirectories().isEmpty()) {
      PathView view = entry.view().selectDirectories();
      return createMatch(entry, null, view, view.listVersions().stream().findFirst().orElse(null));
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
    owners.forEach(owner -> findMatches(owner.path(), owner.view(), keepBest));
    Step.Match match = matches.get(entry.path());
    match = match != null ? match : matchOutdatedRow(entry, file);
    return match != null || mayHaveNewRestriction(entry, file)
        ? match
        : matchReplacedVersion(entry, file, findShownDot(entry.path(), file));
  }

  /** A chmod on either side needs the version from the history, and not only its dot. */
  private static boolean mayHaveNewRestriction(Entry entry, LocalFile file) {
    Permissions live = entry.view().getPermissions();
    return !entry.getLive().isEmpty()
        && !live.keepLocalRestrictions(file.snapshot().stat().permissions(), live).equals(live);
  }

  /**
   * Returns the permissions that the file of {@code row} has kept from its version, and that this
   * lacks now.
   */
  private int findLiftedBits(String path, LocalFile row) {
    Version version = row.version();
    ShownVersion.Flags flags = version == null ? null : records.getTable().findFlags(path, version);
    return version == null || flags == null
        ? 0
        : flags.syncedPermissions().bits()
            & row.snapshot().stat().permissions().bits()
            & ~version.item().permissions().bits();
  }

  /**
   * Gives {@code row} the permissions that have been lifted since its record, so that the installer
   * removes them. The index must have every record that the previous one had.
   */
  private LocalFile deferLift(String path, LocalFile row) {
    int liftedBits = findLiftedBits(path, row);
    return liftedBits == 0 || !index.getKnowledge().containsAll(records.getKnowledge())
        ? row
        : row.withShownPermissions(
            Permissions.of(
                Objects.requireNonNull(row.version()).item().permissions().bits() | liftedBits));
  }

  /** Matches a file in a whole copy with its former row, which needs no history. */
  private Step.@Nullable Match matchOutdatedRow(Entry entry, LocalFile file) {
    LocalFile row = index.getMoves().rebuildLookups().findOutdatedRow(entry.path());
    return row != null && row.snapshot().hasContentOf(file.snapshot())
        ? createMatch(entry, null, row.view(), row.version())
        : null;
  }

  /**
   * Returns the version that an edit of the unmatched {@code file} replaces, according to its
   * record.
   */
  public @Nullable Dot findRecordedBase(String path, LocalFile file) {
    if (index.getMetadata().isJoin() || CopyNames.hasMarker(PathKeys.getName(path))) {
      return null;
    }
    Dot dot = records.getTable().findDot(path, file.snapshot());
    return dot != null
        ? dot
        : records.getTable().findDot(path, file.snapshot(), ShownVersion.Kind.MOVED);
  }

  /** Returns whether the previous index described this root, and no copy of it. */
  public boolean isOriginalRoot() {
    return isOriginalRoot;
  }

  public void addMove(String sourcePath, String targetPath) {
    if (index.getMetadata().isRebuilding()) {
      String recordedPath = getRecordedPath(sourcePath);
      sourcesByTarget.put(targetPath, recordedPath);
      index.getMoves().rebuildLookups().putRename(recordedPath, targetPath);
    }
  }

  /**
   * Matches a file that no version in the history explains: an edit, or a file whose move was
   * queued. A backup's move may have been published or undone since, so its file returns to the
   * grid's path. A join leaves all but copies where they are.
   */
  public Step.@Nullable Match findLastMatch(Entry entry, EditMatcher edits) {
    LocalFile file = entry.local();
    if (file == null || !file.hasUnknownBase()) {
      return null;
    }
    Step.Match replaced =
        mayHaveNewRestriction(entry, file)
            ? matchReplacedVersion(entry, file, findShownDot(entry.path(), file))
            : null;
    if (replaced != null) {
      return replaced;
    }
    Dot movedDot =
        records.getTable().findDot(entry.path(), file.snapshot(), ShownVersion.Kind.MOVED);
    if (CopyNames.hasMarker(PathKeys.getName(entry.path()))
        || (movedDot != null && !index.getMetadata().isJoin())) {
      return matchReplacedVersion(entry, file, movedDot);
    }
    Step.Match edit = edits.matchEdit(entry, file);
    Version base = edit == null ? null : edit.file().version();
    // A record of a copy's version at the owner's path predates the install of another file there.
    return base != null && conflictCopyDots.contains(base.dot()) ? null : edit;
  }

  /**
   * Reports each unmatched file that shows a version of {@code view} at {@code path}, with its own
   * path.
   */
  public void findMatches(String path, PathView view, BiConsumer<String, Step.Match> onMatch) {
    for (Version version : view.listVersions()) {
      matchFile(path, null, view, version, onMatch);
      if (!(version.item() instanceof Item.Directory)
          && index.hasUnmatchedCopy(PathKeys.getParent(path))) {
        LocalFile.Copy.listCopies(path, version)
            .forEach((copyPath, copy) -> matchFile(copyPath, copy, view, version, onMatch));
      }
    }
  }

  /** Reports a record of this device, before the matches of its version are searched. */
  public void addOwnRecord(LiveRecord record) {
    // This run publishes the queue of the previous index, which that does not know either.
    boolean isForgotten =
        index.getMetadata().hasLaterRecords()
            ? !records.getKnowledge().containsDot(record.dot())
            : index.getMetadata().getForgottenDots().containsDot(record.dot());
    String path = record.chain().getPath();
    LocalFile file = isForgotten ? index.getEntry(path).local() : null;
    if (file != null && file.isDirectory() && file.hasUnknownBase()) {
      forgottenDirectories.add(path);
    }
  }

  /** Reports each entry before a search of the history. */
  public void addEntry(Entry entry) {
    LocalFile file = entry.local();
    if (file != null
        && file.hasUnknownBase()
        && !file.isDirectory()
        && CopyNames.hasMarker(PathKeys.getName(entry.path()))) {
      copyPathsByHash
          .computeIfAbsent(file.snapshot().hash(), _ -> new TreeSet<>())
          .add(entry.path());
    }
  }

  /**
   * Reports the copies of the version of {@code view} in any directory, which may have been
   * renamed.
   */
  public void findMovedCopies(PathView view, BiConsumer<String, Step.Match> onMatch) {
    Version version = view.listVersions().getFirst();
    for (String path : copyPathsByHash.getOrDefault(Snapshot.getHash(version.item()), Set.of())) {
      LocalFile.Copy copy =
          LocalFile.Copy.findCopy(path, version, view.nodes().getFirst().link().name());
      if (copy != null) {
        matchFile(path, copy, view, version, onMatch);
      }
    }
  }

  /**
   * Returns whether {@code match} of {@link #findMovedCopies} is a conflict copy whose owner or
   * directory will be published as a new one.
   */
  public boolean hasUnknownOwner(Step.Match match) {
    Entry owner = index.getEntry(Objects.requireNonNull(match.file().copy()).ownerPath());
    LocalFile row =
        owner.local() != null
            ? owner.local()
            : index.getEntry(PathKeys.getParent(owner.path())).local();
    return match.file().isConflictCopy() && !owner.isLive() && row != null && row.hasUnknownBase();
  }

  /** Returns whether the file of {@code entry} has no match and may be a collected version. */
  public boolean mustWithhold(Entry entry, long historyStartMillis) {
    LocalFile file = entry.local();
    if (file == null || !file.hasUnknownBase() || file.isDirectory()) {
      return false;
    }
    long startMillis = Math.min(historyStartMillis, index.getMetadata().getRebuildStartMillis());
    return records.getTable().mustWithhold(entry.path(), file.snapshot(), startMillis)
        || (historyStartMillis != Long.MIN_VALUE && isCollectedSave(entry, file.snapshot()));
  }

  /**
   * A dot that is known, and is neither live here nor moved, is dead, so the grid need not retain
   * its version. During the replay, a move that is still missing can hide a live dot.
   */
  public Step.@Nullable Match matchReplacedVersion(Entry entry, LocalFile file, @Nullable Dot dot) {
    if (dot == null
        || replay.isRunning()
        || !index.getKnowledge().containsDot(dot)
        || isLive(entry, dot)) {
      return null;
    }
    Entry target = findMovedEntry(entry.path(), dot);
    if (target == null) {
      return new Step.Match(
          LocalFile.ofReplacedDot(entry.path(), dot, file.snapshot(), file.diskName()),
          !file.isDirectory());
    } else if (replay.isHidingVersions()) {
      return null;
    }
    Version moved =
        target.getLive().stream().filter(live -> live.dot().equals(dot)).findAny().orElseThrow();
    return new Step.Match(
        deferLift(
                entry.path(),
                LocalFile.ofView(
                    LocalFile.Copy.findCopy(entry.path(), moved, PathKeys.getName(target.path())),
                    selectVersion(target.view(), moved),
                    moved,
                    applyRecordedPermissions(entry.path(), file.snapshot(), moved),
                    file.diskName()))
            .deferRestriction(Permissions.DEFAULT),
        !file.isDirectory() && (file.isRemoved() || !lacksPermissions(file, moved)));
  }

  /** Returns the part of {@code view} that a file or directory with {@code version} has applied. */
  static PathView selectVersion(PathView view, Version version) {
    return version.item() instanceof Item.Directory
        ? view.selectDirectories()
        : view.selectVersions(DotSet.of(version.dot()));
  }

  /** Returns the path that has the record of the file at {@code path}. */
  String getRecordedPath(String path) {
    String target = PathKeys.findAncestor(path, sourcesByTarget::containsKey);
    return target == null
        ? path
        : PathKeys.replacePrefix(path, target, Objects.requireNonNull(sourcesByTarget.get(target)));
  }

  /**
   * Returns {@code snapshot} with the permissions that {@code path} had when it showed {@code
   * version}, so that the next read publishes a later chmod.
   */
  Snapshot applyRecordedPermissions(String path, Snapshot snapshot, @Nullable Version version) {
    ShownVersion.Flags flags = version != null ? records.getTable().findFlags(path, version) : null;
    if (flags == null || flags.permissions().isPartial()) {
      return snapshot;
    } else if (isOriginalRoot) {
      return snapshot.withPermissions(flags.permissions());
    }
    // A copy may have lost permissions, so only a new restriction counts.
    return records.getTable().hasMarker(RootTraits.Marker.KEPT_MODES)
            && !index.getMetadata().isJoin()
            && !flags.permissions().isOwnerOnly()
        ? snapshot.withPermissions(
            Permissions.of(snapshot.stat().permissions().bits() & ~Permissions.OWNER_ONLY))
        : snapshot;
  }

  /** Returns whether {@code file} is a directory at a path that a rename has vacated. */
  private boolean isNewDirectory(String path, LocalFile file) {
    return file.isDirectory()
        && PathKeys.findAncestor(path, sourcesByTarget::containsValue) != null
        && PathKeys.findAncestor(path, sourcesByTarget::containsKey) == null;
  }

  /**
   * Returns whether {@code entry} was created after the previous index, so that it only equals the
   * dead {@code version}. A file counts only after a queued delete, since a backup may have read it
   * before a published one.
   */
  private boolean isUnrecordedEntry(Entry entry, Version version) {
    return (version.item() instanceof Item.Directory
            || index.getMoves().rebuildLookups().wasVacated(entry.path()))
        && !forgottenDirectories.contains(entry.path())
        && index.getMetadata().hasKeptLog()
        && index.getMetadata().isRebuilding()
        && records.getTable().isComplete()
        && !isLive(entry, version.dot())
        && records.getTable().findUncheckedDot(getRecordedPath(entry.path())) == null;
  }

  /** Returns whether a user has saved {@code file} in a whole copy, after the copy was made. */
  boolean postdatesCopy(LocalFile file) {
    RootIdentity identity = index.getMetadata().getRootIdentity();
    long modifiedNanos = file.snapshot().stat().modifiedNanos();
    return index.getMetadata().hasKeptLog()
        && identity != null
        && records.getTable().hasMarker(RootTraits.Marker.KEPT_TIMES)
        && modifiedNanos > identity.changeNanos()
        && Math.abs(file.snapshot().stat().changeNanos() - modifiedNanos) <= MAX_SAVE_LAG.toNanos();
  }

  /** Returns whether such a save only equals a {@code version} that the copy had replaced. */
  private boolean repeatsFormerContent(Entry entry, LocalFile file, Version version) {
    FileStat stat = file.snapshot().stat();
    return postdatesCopy(file)
        // A mirror can copy a version as soon as a save would write it, but keeps its time.
        && !Snapshot.ofItem(version.item())
            .withPermissions(stat.permissions())
            .hasAttributesOf(stat)
        && !CopyNames.hasMarker(PathKeys.getName(entry.path()))
        && !isLive(entry, version.dot())
        && records.getKnowledge().containsDot(version.dot())
        && (!version.dot().equals(records.getTable().findUncheckedDot(entry.path()))
            || postdatesQueuedSave(entry.path(), file));
  }

  /**
   * Returns whether {@code file} was saved after the copy, over a queued save that is still live.
   * The record of {@code path} then has the queued save's base, which {@code file} does not show.
   */
  private boolean postdatesQueuedSave(String path, LocalFile file) {
    return !file.isDirectory()
        && postdatesCopy(file)
        && index.getEntry(path).getLive().stream()
            .anyMatch(live -> records.getTable().hasQueuedSave(path, Snapshot.ofItem(live.item())));
  }

  /** Only the probe of a match adds such permissions. */
  private static boolean lacksPermissions(LocalFile file, Version version) {
    int missingBits =
        version.item().permissions().bits() & ~file.snapshot().stat().permissions().bits();
    return (file.isRemoved() ? missingBits & Permissions.OWNER_ONLY : missingBits) != 0;
  }

  /** Omits a dot that a rename has left live at its old path. */
  private @Nullable Dot findShownDot(String path, LocalFile file) {
    if (isNewDirectory(path, file) || postdatesQueuedSave(path, file)) {
      return null;
    }
    Dot dot = records.getTable().findDot(path, file.snapshot());
    if (dot != null || sourcesByTarget.isEmpty()) {
      return dot;
    }
    String oldPath = getRecordedPath(path);
    Dot oldDot = records.getTable().findDot(oldPath, file.snapshot());
    return oldDot == null || isLive(index.getEntry(oldPath), oldDot) ? null : oldDot;
  }

  /**
   * Returns the other entry that shows {@code dot}, if its node was created at {@code formerPath}.
   * Any other moved file is downloaded again.
   */
  private @Nullable Entry findMovedEntry(String formerPath, Dot dot) {
    return index.listHomeNodes(formerPath).stream()
        .map(StoredNode::path)
        .filter(path -> !path.equals(formerPath))
        .map(index::getEntry)
        .filter(entry -> isLive(entry, dot))
        .findAny()
        .orElse(null);
  }

  /**
   * Returns whether {@code snapshot} is a save that a restored backup had queued, and this device
   * has published since that backup. The save was not among those records if its base is live.
   */
  private boolean isCollectedSave(Entry entry, Snapshot snapshot) {
    if (!index.getMetadata().isRestore()
        || !records.getTable().hasQueuedSave(entry.path(), snapshot)) {
      return false;
    }
    Dot baseDot = records.getTable().findUncheckedDot(entry.path());

    return (baseDot == null || !isLive(entry, baseDot)) && index.getMetadata().hasLaterRecords();
  }

  private void matchFile(
      String path,
      LocalFile.@Nullable Copy copy,
      PathView view,
      Version version,
      BiConsumer<String, Step.Match> onMatch) {
    Entry entry = index.getEntry(path);
    LocalFile file = entry.local();
    if (file != null
        && file.hasUnknownBase()
        && file.snapshot().hasContentOf(version.item())
        && !isNewDirectory(path, file)
        && !isUnrecordedEntry(entry, version)
        && !repeatsFormerContent(entry, file, version)) {
      if (copy != null && !copy.isIncoming()) {
        conflictCopyDots.add(version.dot());
      }
      onMatch.accept(path, createMatch(entry, copy, selectVersion(view, version), version));
    }
  }

  private Step.Match createMatch(
      Entry entry, LocalFile.@Nullable Copy copy, PathView view, @Nullable Version version) {
    LocalFile file = Objects.requireNonNull(entry.local());
    Snapshot snapshot = applyRecordedPermissions(entry.path(), file.snapshot(), version);
    return new Step.Match(
        deferLift(entry.path(), LocalFile.ofView(copy, view, version, snapshot, file.diskName())),
        // A directory's listing can be stale.
        (!file.isDirectory() || file.isRemoved())
            && version != null
            && !lacksPermissions(file, version)
            && (version.dot().equals(records.getTable().findDot(entry.path(), snapshot))
                || (file.isRemoved()
                    && version.dot().equals(findRecordedBase(entry.path(), file)))));
  }

  private static boolean isLive(Entry entry, Dot dot) {
    return entry.view().getVersionDots().containsDot(dot);
  }
}
