package no.flette.device.documents;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import no.flette.core.FileId;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.filter.LocklessTypes;
import no.flette.device.index.local.Journal;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.Intent;
import no.flette.device.index.rows.LoadedDocument;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.UnreadVersion;
import no.flette.device.reconcile.DiskState;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.task.RenameSource;
import no.flette.device.work.FolderContext;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.ReadMonitor;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Gives the save of a document of the {@link LocklessTypes} the base that its editor has loaded, if
 * no process has read the version that was installed since (P3). A document counts as loaded once
 * another process has read or written it, or if events about it may have been lost. An editor saves
 * to a path, so the record stays at the old path of a move and is copied to the new one. The {@link
 * UnlockedDocuments} are protected in the same way. See journal/open-files.md.
 */
public final class LoadedDocuments implements Closeable {
  /** A backup program reads every document. The least recently read ones are forgotten. */
  private static final int MAX_DOCUMENT_COUNT = 65_536;

  /** A colleague's bulk change must not displace the documents that are known to be loaded. */
  private static final int MAX_ASSUMED_LOCK_COUNT = MAX_DOCUMENT_COUNT / 2;

  /** Which file a read at this position of the event stream has read. */
  private enum Phase {
    /** The one that the current swap or move is about to replace. */
    BEFORE_SWAP,
    INSTALLED,
    /** A save that is not captured yet. */
    OVERWRITTEN
  }

  private final FolderContext context;
  private final Journal journal;
  private final PathTable table;
  private final LocklessTypes types;
  private final UnlockedDocuments unlocked = new UnlockedDocuments();
  private final ReadMonitor monitor;
  private final UnreadVersions unreadVersions;
  private final UnseenVersions unseenVersions;
  private final DeletedUnreadVersions deletedVersions;
  private final long startMillis;
  private final SequencedMap<String, LoadedDocument> documentsByPath = new LinkedHashMap<>();

  /** The latest pin of each file, which a rename leaves behind while that file is evicted. */
  private final Map<FileId, String> pinnedPathsByNode = new HashMap<>();

  /** The documents of other types that have had a lock file since the boot. Oldest first. */
  private final SequencedSet<String> lockedPaths = new LinkedHashSet<>();

  /** The unlocked documents whose only lock file, if any, has existed during a stop. */
  private final Set<String> assumedLockPaths = new HashSet<>();

  /** Has the paths that are pinned or in a swap. */
  private final Map<String, Phase> phasesByPath = new HashMap<>();

  /** The new names of unread versions whose rows have not moved yet. */
  private final Set<String> renameTargetPaths = new HashSet<>();

  private final AtomicBoolean hasLoggedFailure = new AtomicBoolean();

  private volatile @Nullable Consumer<String> readObserver;

  /** Every access since this wall time is recorded. */
  private long completeSinceMillis;

  /** The unread versions that were absent at the start, until a save may explain that. */
  private final Set<String> vanishedPaths = new LinkedHashSet<>();

  private volatile boolean hasVanishedPaths;

  /** The vanished paths whose next row is that of a recovered install, and shows no new file. */
  private final Set<String> recoveringPaths = new HashSet<>();

  /** The directories of the first scan, if a version has vanished. Any other was moved in later. */
  private final Set<String> initialDirectories = ConcurrentHashMap.newKeySet();

  private final Set<String> listedDirectories = ConcurrentHashMap.newKeySet();

  public LoadedDocuments(
      FolderContext context, PathTable table, DeletedUnreadVersions deletedVersions) {
    this.deletedVersions = deletedVersions;
    this.unseenVersions = new UnseenVersions(context);
    this.startMillis = context.environment().clock().getWallMillis();
    this.context = context;
    this.journal = context.index().getJournal();
    this.table = table;
    this.types = context.locklessTypes();
    this.monitor =
        context
            .getFileSystem()
            .createReadMonitor(
                context.getScheduler(),
                path ->
                    (readObserver != null && !PathKeys.isWithin(path, PathKeys.METADATA_DIRECTORY))
                        || isDocument(path)
                        || unlocked.mayBeLockPath(path),
                this::handleEvent);
    this.unreadVersions = new UnreadVersions(context, table, !monitor.equals(ReadMonitor.NONE));
    long bootMillis = context.index().getMetadata().getBootMillis();
    for (LoadedDocument document : journal.listLoaded()) {
      if (document.readMillis() < bootMillis
          && (document.pinned() == null
              || !unreadVersions.isOverwrittenBeforeBoot(document.path()))) {
        journal.removeLoaded(document.path());
        continue;
      }
      if (!types.matchesPath(document.path())) {
        resumeLockedDocument(document);
      }
      if (isMonitored(document.path())) {
        documentsByPath.put(document.path(), document);
        if (document.pinned() != null) {
          phasesByPath.put(document.path(), Phase.INSTALLED);
        }
      }
    }
    documentsByPath.values().stream()
        .sorted(Comparator.comparingLong(LoadedDocument::readMillis))
        .forEach(document -> updatePinnedPaths(null, document));
    recoverLostEvents();
    Stream.concat(phasesByPath.keySet().stream(), unreadVersions.streamPaths())
        .filter(path -> hasUnreadVersion(path) && unreadVersions.isAbsentDocument(path))
        .forEach(vanishedPaths::add);
    journal.listIntents().stream()
        .filter(intent -> intent.next() != null && unreadVersions.isAbsentDocument(intent.path()))
        .forEach(intent -> recoveringPaths.add(intent.path()));
    vanishedPaths.addAll(recoveringPaths);
    hasVanishedPaths = !vanishedPaths.isEmpty();
    deletedVersions.resumeVersions(path ->
        unreadVersions.isOverwrittenBeforeBoot(context.index().getDiskPath(path), List.of()));
    try {
      context.lockNames().observeDirectory("", context.getFileSystem().statPath(""));
    } catch (IOException _) {
      // The scan reports the error.
    }
    context.index().addLocalObserver(this::observeRow);
  }

  private void observeRow(Entry before, Entry after) {
    LocalFile removed = before.getMain();
    String path = after.path();
    if (after.local() != null && !after.local().isRemoved()) {
      if (!recoveringPaths.remove(path)) {
        deletedVersions.removePath(path);
        vanishedPaths.remove(path);
      }
    } else if (after.local() == null
        && removed != null
        && removed.isRemoved()
        && removed.isPublished()
        && removed.version() != null
        && before.view().getVersionDots().containsDot(removed.version().dot())
        && removed.snapshot().isFile()
        && types.matchesPath(path)) {
      LocalFile pinned = findPinned(path);
      if ((pinned != null && isOutdated(pinned, removed))
          || unreadVersions.isUnread(path, removed)) {
        deletedVersions.addFile(path, removed);
      }
    }
  }

  /**
   * Reports a file at a path without a row. If it predates the start, it may be the save of a
   * document that was renamed during the stop, and then replaced.
   */
  private void observeNewDocument(String path, FileStat stat) {
    deletedVersions.observeSave(path);
    if (TimeUnit.NANOSECONDS.toMillis(stat.getLastChangeNanos()) > startMillis
        || !isInitialDirectory(PathKeys.getParent(path))) {
      return;
    }
    // Nothing shows which of them it has replaced.
    List<String> candidates =
        vanishedPaths.stream().filter(other -> !types.changesType(other, path)).toList();
    candidates.forEach(vanishedPaths::remove);
    candidates.forEach(deletedVersions::addReplacedPath);
  }

  /** Reports what a scan has found. Call on a worker. */
  public void observeEntries(String diskDirectory, List<DirectoryEntry> entries) {
    if (hasVanishedPaths && !context.lockNames().isScanned()) {
      String directory = PathKeys.normalizePath(diskDirectory);
      listedDirectories.add(directory);
      initialDirectories.add(directory);
      for (DirectoryEntry entry : entries) {
        if (entry.stat() != null && entry.stat().type() == FileStat.Type.DIRECTORY) {
          initialDirectories.add(
              PathKeys.joinPath(directory, PathKeys.normalizePath(entry.name())));
        }
      }
    }
    watchDirectory(diskDirectory, entries.stream().map(DirectoryEntry::name));
  }

  /** The first scan finds a new directory, but may end before its listing. */
  private boolean isInitialDirectory(String directory) {
    if (initialDirectories.contains(directory)) {
      return true;
    }
    String parent = PathKeys.getParent(directory);
    return !directory.isEmpty()
        && !listedDirectories.contains(parent)
        && isInitialDirectory(parent);
  }

  /**
   * Monitors {@code diskDirectory} if one of {@code names} is such a document. Call on a worker.
   */
  public void watchDirectory(String diskDirectory, Stream<String> names) {
    try {
      if (readObserver != null || names.anyMatch(this::isDocument)) {
        monitor.addDirectory(diskDirectory);
      }
    } catch (NoSuchFileException _) {
      // The scan of a new directory registers it.
    } catch (IOException e) {
      if (!hasLoggedFailure.getAndSet(true)) {
        LoggerFactory.getLogger(LoadedDocuments.class)
            .warn(
                "folder {}: cannot observe reads in '{}'", context.folderName(), diskDirectory, e);
      }
    }
  }

  /**
   * Stores that {@code path} has a lock file, because a restart can fall into a gap of that lock.
   */
  public void recordLockedDocument(String path) {
    if (!types.matchesPath(path) && lockedPaths.add(path)) {
      if (assumedLockPaths.remove(path)) {
        putDocument(path, findPinned(path));
      }
      updateLockedRow(path);
      if (lockedPaths.size() > MAX_DOCUMENT_COUNT) {
        updateLockedRow(lockedPaths.removeFirst());
      }
    }
  }

  private void updateLockedRow(String path) {
    if (documentsByPath.containsKey(path)) {
      return;
    }
    if (lockedPaths.contains(path)) {
      journal.putLoaded(
          new LoadedDocument(path, context.environment().clock().getWallMillis(), null));
    } else {
      journal.removeLoaded(path);
    }
  }

  private void resumeLockedDocument(LoadedDocument document) {
    if (document.isLockAssumed()) {
      assumedLockPaths.add(document.path());
    } else {
      lockedPaths.add(document.path());
      context.lockNames().getReleases().addFormerlyLocked(document.path());
    }
    if (document.pinned() != null && !monitor.equals(ReadMonitor.NONE)) {
      unlocked.addPath(document.path());
    }
  }

  /** Reports the opens and reads of all files to {@code observer}. Call before the first scan. */
  public void setReadObserver(Consumer<String> observer) {
    readObserver = observer;
  }

  public DeletedUnreadVersions getDeletedVersions() {
    return deletedVersions;
  }

  public UnseenVersions getUnseenVersions() {
    return unseenVersions;
  }

  public UnreadVersions getUnreadVersions() {
    return unreadVersions;
  }

  @Override
  public void close() throws IOException {
    monitor.deliverEvents();
    monitor.close();
  }

  public void watchDocument(String diskPath) {
    watchDirectory(PathKeys.getParent(diskPath), Stream.of(diskPath));
  }

  public void beginSwap(Intent intent) {
    if (!intent.isRebase()) {
      pinUnlockedDocument(intent.path(), intent.previous());
    }
    if (!monitor.equals(ReadMonitor.NONE) && unreadVersions.isCreationUnderLock(intent)) {
      pinUnsavedDocument(intent.path(), intent.next());
    }
    if (isMonitored(intent)) {
      if (intent.previous() == null) {
        beginCreation(intent.path(), Objects.requireNonNull(intent.next()));
        copyEvictedDocument(intent.path(), intent.next());
      } else {
        beginReplacement(intent.path());
      }
    }
  }

  /** Call before the index records the outcome. */
  public void endSwap(Intent intent, boolean isApplied) {
    if (!isApplied) {
      recoveringPaths.remove(intent.path());
    }
    if (isMonitored(intent)) {
      monitor.deliverEvents();
      endChange(intent.path(), isApplied && intent.next() != null);
      releaseUnlockedDocument(intent.path(), isApplied, intent.next());
    }
  }

  /** Delivers the earlier events, and pins {@code previous} if it may have had a lock file. */
  private void pinUnlockedDocument(String path, @Nullable LocalFile previous) {
    boolean wasLocked = context.lockNames().getReleases().wasLocked(path);
    boolean isUnlocked =
        !monitor.equals(ReadMonitor.NONE)
            && previous != null
            && previous.copy() == null
            && previous.snapshot().isFile()
            && !types.matchesPath(path)
            && (wasLocked
                || (unreadVersions.mayHaveMissedLock(path, previous)
                    && assumedLockPaths.size() < MAX_ASSUMED_LOCK_COUNT));
    if (isUnlocked || isMonitored(path)) {
      monitor.deliverEvents();
    }
    forgetEndedLock(path);
    if (isUnlocked && !unlocked.containsPath(path)) {
      unlocked.addPath(path);
      if (!wasLocked) {
        assumedLockPaths.add(path);
      }
      putDocument(path, previous);
    }
  }

  /** A hold would also block the download of a file on demand, whose lock file may come first. */
  private void pinUnsavedDocument(String path, @Nullable LocalFile next) {
    if (!types.matchesPath(path)) {
      unlocked.addPath(path);
      unlocked.markRelocked(path);
    }
    if (findPinned(path) == null) {
      putDocument(path, UnreadVersions.createEmptyBase(next));
    }
  }

  /** A lock file that has returned and vanished without a save says nothing about later saves. */
  private void forgetEndedLock(String path) {
    if (unlocked.isRelocked(path)
        && phasesByPath.get(path) != Phase.OVERWRITTEN
        && !mayHaveLockFile(path)
        && !context.lockNames().getReleases().containsDocument(path)) {
      unlocked.clearRelocked(path);
    }
  }

  /** Ends a needless pin, and one that no read could end: an empty file's load causes no event. */
  private void releaseUnlockedDocument(String path, boolean isApplied, @Nullable LocalFile next) {
    boolean isUnreadable =
        next != null && !(next.snapshot().isFile() && next.snapshot().stat().size() > 0);
    if (unlocked.containsPath(path)
        && (isApplied ? isUnreadable : findDocumentRow(path) != null && !hasOutdatedPin(path))) {
      removeDocument(path);
    }
  }

  /** Call before a merged move is applied to the disk. */
  public void beginMove(String sourcePath, String targetPath) {
    LocalFile moved = findDocumentRow(sourcePath);
    pinUnlockedDocument(sourcePath, moved);
    if (!monitor.equals(ReadMonitor.NONE)
        && moved != null
        && unreadVersions.hasOwnLock(context.index().getDiskPath(targetPath))) {
      pinUnsavedDocument(targetPath, moved);
    }
    if (isMonitored(sourcePath) || isMonitored(targetPath)) {
      monitor.deliverEvents();
      beginReplacement(sourcePath);
      beginCreation(
          targetPath, Objects.requireNonNull(context.index().getEntry(sourcePath).local()));
      if (findPinned(targetPath) == null) {
        copyDocument(sourcePath, targetPath);
      }
    }
  }

  /** Call before the index records the outcome. */
  public void endMove(String sourcePath, String targetPath, boolean isApplied) {
    if (isMonitored(sourcePath) || isMonitored(targetPath)) {
      monitor.deliverEvents();
      endChange(sourcePath, false);
      endChange(targetPath, isApplied);
      if (isApplied && phasesByPath.get(sourcePath) == Phase.OVERWRITTEN) {
        // A save that races with a move follows it.
        advancePhase(targetPath);
      }
      releaseUnlockedDocument(sourcePath, isApplied, null);
      releaseUnlockedDocument(targetPath, isApplied, findDocumentRow(sourcePath));
    }
  }

  /** Call when a user's rename is first confirmed. Returns whether it moves an unread version. */
  public boolean beginRename(String sourcePath, String targetPath) {
    if (!hasUnreadVersion(sourcePath)) {
      return false;
    }
    monitor.deliverEvents();
    renameTargetPaths.add(targetPath);
    return true;
  }

  public void endRename(String targetPath) {
    renameTargetPaths.remove(targetPath);
  }

  /**
   * Call after the row {@code file} has followed its user's rename.
   *
   * @param isOwnRename false if an ancestor was renamed
   */
  public void followRename(
      String sourcePath, String targetPath, boolean isOwnRename, LocalFile file) {
    if (file.copy() != null || !file.snapshot().isFile() || !isMonitored(targetPath)) {
      return;
    }
    monitor.deliverEvents();
    pinRow(sourcePath, file);
    // The event of a file's own rename has removed the target's record, so this is a later read.
    boolean isReloaded =
        isOwnRename && documentsByPath.containsKey(targetPath) && findPinned(targetPath) == null;
    if (!isReloaded) {
      removeDocument(targetPath);
      copyDocument(sourcePath, targetPath);
      if (findPinned(targetPath) != null) {
        phasesByPath.put(targetPath, Phase.INSTALLED);
        verifyPhase(targetPath);
      }
    }
  }

  /** Returns whether the absence of the task's file may be part of a save of an earlier version. */
  public boolean mayBeInStaleSave(PathTask task) {
    PathTask newName = task.getChange().partner;
    return (newName == null || !types.changesType(task.path, newName.path))
        && hasUnreadVersion(task.path);
  }

  /** Returns whether an application may still have a predecessor of the file at {@code path}. */
  public boolean hasUnreadVersion(String path) {
    return (mayBeOpen(path) && hasOutdatedPin(path))
        || (types.matchesPath(path) && unreadVersions.findPin(path).isPresent());
  }

  private boolean mayBeOpen(String path) {
    return !unlocked.containsPath(path) || unlocked.isRelocked(path);
  }

  private boolean hasOutdatedPin(String path) {
    LocalFile pinned = findPinned(path);
    LocalFile installed = pinned == null ? null : findDocumentRow(path);
    return pinned != null && installed != null && isOutdated(pinned, installed);
  }

  /**
   * Gives the task's row the pinned base, if {@code capture} is a save over an unread version.
   *
   * @param stalePin set if {@link UnreadVersions#isStaleSave} is true for {@code capture}
   */
  public void observeCapture(
      PathTask task, DiskState.Present capture, UnreadVersions.@Nullable Pin stalePin) {
    if (context.filterLoader().getResidentPaths() != null) {
      unseenVersions.observeCapture(table, task, capture);
    }
    if (capture.stat().type() != FileStat.Type.FILE) {
      return;
    } else if (types.matchesPath(task.path)
        && context.index().getEntry(task.path).local() == null
        && task.getChange().renamedFrom == null) {
      observeNewDocument(task.path, capture.stat());
    }
    if (!isMonitored(task.path)) {
      if (stalePin != null) {
        observeStaleSave(task, capture, stalePin.version());
      }
      return;
    }
    monitor.deliverEvents();
    LocalFile installed = findDocumentRow(task.path);
    RenameSource source = task.getChange().renamedFrom;
    if (installed == null && source != null && hasOutdatedPin(source.path())) {
      followRename(source.path(), task.path, /* isOwnRename= */ true, source.file());
      return;
    }
    if (installed != null && keepsContent(installed, capture)) {
      if (phasesByPath.get(task.path) == Phase.OVERWRITTEN && isOnDisk(task.path, capture.stat())) {
        // The write has kept the content, so a later read is still one of the installed version.
        phasesByPath.put(task.path, Phase.INSTALLED);
        forgetEndedLock(task.path);
      }
      return;
    }
    LocalFile pinned = findPinned(task.path);
    // A save in a new directory has no event, because that has no watch yet.
    boolean isOverwritten =
        phasesByPath.get(task.path) == Phase.OVERWRITTEN
            || (installed != null && isOtherFile(installed.snapshot().stat(), capture.stat()));
    if (pinned != null
        && installed == null
        && !isOverwritten
        && context.index().getMetadata().isRebuilding()) {
      return; // A join finds the unread version that the former index had installed.
    }
    if (pinned != null && installed != null) {
      if (isOverwritten && hasUnreadVersion(task.path)) {
        table.setRow(task, createConcurrentRow(task.path, pinned, installed));
      } else if (!isOverwritten
          && capture.hash() == null
          && capture.stat().size() == installed.snapshot().stat().size()) {
        return; // Only the attributes of a large file have changed.
      }
    }
    phasesByPath.remove(task.path);
    if (pinned != null || !mayHaveLostEvents(capture.stat())) {
      putDocument(task.path, null);
    }
  }

  private void observeStaleSave(PathTask task, DiskState.Present capture, UnreadVersion unread) {
    LocalFile installed = findDocumentRow(task.path);
    if (installed != null && !keepsContent(installed, capture)) {
      unreadVersions.removeVersion(unread);
      if (task.getChange().renamedFrom == null && isOutdated(unread.loaded(), installed)) {
        table.setRow(task, createConcurrentRow(task.path, unread.loaded(), installed));
      }
    }
  }

  private static boolean isOtherFile(FileStat indexed, FileStat current) {
    return indexed.inode() != current.inode() || RenameSource.isReusedInode(indexed, current);
  }

  static boolean keepsContent(LocalFile installed, DiskState.Present capture) {
    return capture.hash() == null
        ? installed.snapshot().matchesStat(capture.stat())
        : installed.snapshot().hash().equals(capture.hash());
  }

  /**
   * The save stays at {@code path} and replaces nothing if another file has taken that. So it does
   * if the loaded version is now a conflict copy, which an export over the main file must not
   * replace.
   */
  private LocalFile createConcurrentRow(String path, LocalFile pinned, LocalFile installed) {
    Version loaded = pinned.version();
    Version unread = installed.version();
    return loaded != null
            && unread != null
            && loaded.node().equals(unread.node())
            && !context.index().getEntry(path).view().getVersionDots().containsDot(loaded.dot())
        ? pinned
            .markUnpublished(pinned.view().followMove(installed.view()))
            .withDiskName(installed.diskName())
        : LocalFile.ofUnpublished(installed.snapshot(), installed.diskName());
  }

  private static boolean isOutdated(LocalFile pinned, LocalFile installed) {
    return pinned.hasUnknownBase() || !installed.snapshot().hasContentOf(pinned.snapshot());
  }

  private void beginReplacement(String path) {
    // A swap over a save fails, and must not hide that save.
    phasesByPath.compute(
        path, (_, phase) -> phase == Phase.OVERWRITTEN ? phase : Phase.BEFORE_SWAP);
    LocalFile row = findDocumentRow(path);
    if (row != null) {
      pinRow(path, row);
    }
  }

  /** A document that was loaded from a path which its user has vacated has no base there. */
  private void beginCreation(String path, LocalFile next) {
    phasesByPath.put(path, Phase.BEFORE_SWAP);
    if (documentsByPath.containsKey(path) && findPinned(path) == null) {
      putDocument(path, LocalFile.ofUnpublished(next.snapshot(), null));
    }
  }

  private void endChange(String path, boolean hasWrittenPath) {
    if (findPinned(path) == null) {
      phasesByPath.remove(path);
    } else if (hasWrittenPath) {
      // The event of that write may have been lost.
      phasesByPath.replace(path, Phase.BEFORE_SWAP, Phase.INSTALLED);
    } else {
      // The swap has caused no event, so any that arrived is a save.
      advancePhase(path);
    }
  }

  /** Pins {@code row}, which is about to leave {@code path}, if it is the loaded version. */
  private void pinRow(String path, LocalFile row) {
    if (isMonitored(path)
        && findPinned(path) == null
        && (documentsByPath.containsKey(path) || mayHaveLostEvents(row.snapshot().stat()))) {
      putDocument(path, row);
      phasesByPath.putIfAbsent(path, Phase.INSTALLED);
    }
  }

  private void copyDocument(String sourcePath, String targetPath) {
    LocalFile pinned = findPinned(sourcePath);
    if (pinned != null && isMonitored(targetPath)) {
      putDocument(targetPath, pinned);
    }
  }

  /** Gives {@code path} the pin that the file of {@code next} has left at a former path. */
  private void copyEvictedDocument(String path, LocalFile next) {
    String formerPath =
        next.version() == null ? null : pinnedPathsByNode.get(next.version().node());
    if (formerPath != null
        && context.filterLoader().getResidentPaths() != null
        && next.copy() == null
        && findPinned(path) == null) {
      copyDocument(formerPath, path);
    }
  }

  private void updatePinnedPaths(@Nullable LoadedDocument before, @Nullable LoadedDocument after) {
    if (before != null && before.pinned() != null && before.pinned().version() != null) {
      pinnedPathsByNode.remove(before.pinned().version().node(), before.path());
    }
    if (after != null && after.pinned() != null && after.pinned().version() != null) {
      pinnedPathsByNode.put(after.pinned().version().node(), after.path());
    }
  }

  private void handleEvent(ReadMonitor.Event event) {
    String path = PathKeys.normalizePath(event.path());
    Phase phase = phasesByPath.getOrDefault(path, Phase.INSTALLED);
    Consumer<String> observer = readObserver;
    if (observer != null
        && (event.kind() == ReadMonitor.Kind.READ || event.kind() == ReadMonitor.Kind.OPENED)) {
      observer.accept(path);
    }
    if (event.kind() == ReadMonitor.Kind.OVERFLOW) {
      recoverLostEvents();
    } else if (!isDocument(path)) {
      if (event.kind() == ReadMonitor.Kind.WRITTEN && unlocked.mayBeLockPath(path)) {
        unlocked.recordLock(path, document -> phasesByPath.get(document) != Phase.OVERWRITTEN);
      }
    } else if (event.kind() == ReadMonitor.Kind.WRITTEN && renameTargetPaths.contains(path)) {
      phasesByPath.put(path, Phase.OVERWRITTEN);
    } else if (event.kind() == ReadMonitor.Kind.WRITTEN) {
      advancePhase(path);
      if (documentsByPath.containsKey(path)
          && !table.isSwapping(path)
          && findDocumentRow(path) == null) {
        // A user has put a file at the vacant path, and its capture or its rename records it.
        removeDocument(path);
      }
    } else if (phase != Phase.OVERWRITTEN
        && (event.kind() == ReadMonitor.Kind.READ || isMappedLoad(path, phase))) {
      putDocument(path, phase == Phase.BEFORE_SWAP ? findDocumentRow(path) : null);
      if (!table.isSwapping(path)) {
        phasesByPath.remove(path);
      }
    }
  }

  /**
   * Returns whether the open of {@code path} counts as a read. A mapping causes no other event, so
   * any open may be a load. But only the access time proves the reload that ends a pin. Blocking.
   */
  private boolean isMappedLoad(String path, Phase phase) {
    LocalFile installed = findDocumentRow(path);
    if (findPinned(path) == null) {
      return true;
    } else if (phase != Phase.INSTALLED || installed == null || table.isSwapping(path)) {
      return false;
    }
    return findReadEvidence(path, installed).orElse(false);
  }

  private boolean mayBeReloaded(String path, LocalFile installed) {
    return findReadEvidence(path, installed).orElseGet(() -> mayHaveLockFile(path));
  }

  /** Returns whether the access time shows a read of {@code installed}, if it has one. Blocking. */
  private Optional<Boolean> findReadEvidence(String path, LocalFile installed) {
    try {
      String diskPath = context.index().getDiskPath(path);
      long accessMillis = context.getFileSystem().readAccessMillis(diskPath);
      FileStat stat = context.getFileSystem().statPath(diskPath);
      return stat != null && installed.snapshot().isSameFile(stat) && accessMillis != 0
          ? Optional.of(accessMillis > TimeUnit.NANOSECONDS.toMillis(stat.changeNanos()))
          : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Assumes that every existing document was loaded, and that no pinned one was loaded again. */
  private void recoverLostEvents() {
    completeSinceMillis = context.environment().clock().getWallMillis();
    List.copyOf(phasesByPath.keySet()).forEach(this::verifyPhase);
  }

  /**
   * Finds a save over an unread version whose event may have been lost. It blocks the loop, so that
   * no later read of that save passes for a read of the version.
   */
  private void verifyPhase(String path) {
    if (hasOutdatedPin(path) && !table.isSwapping(path)) {
      LocalFile installed = Objects.requireNonNull(findDocumentRow(path));
      watchDocument(context.index().getDiskPath(path));
      boolean isOverwritten = !isOnDisk(path, installed.snapshot().stat());
      if (assumedLockPaths.contains(path)
          && (isOverwritten
              ? !mayBeSavedUnreadUnderLock(path, installed)
              : mayBeReloaded(path, installed))) {
        removeDocument(path);
        return;
      }
      if (isOverwritten) {
        phasesByPath.put(path, Phase.OVERWRITTEN);
      }
      if (unlocked.containsPath(path) && (isOverwritten || mayHaveLockFile(path))) {
        unlocked.markRelocked(path);
      }
    }
  }

  /**
   * Returns whether a lock file precedes the save over {@code installed}, and nothing proves a read
   * in between. Only a save in place keeps the access time. Blocking.
   */
  private boolean mayBeSavedUnreadUnderLock(String path, LocalFile installed) {
    String diskPath = context.index().getDiskPath(path);
    FileStat indexed = installed.snapshot().stat();
    try {
      OpenDocuments documents = createOpenDocuments();
      Optional<String> lockName = documents.findLockName(diskPath);
      FileStat saved = context.getFileSystem().statPath(diskPath);
      if (lockName.isEmpty() || saved == null) {
        return lockName.isPresent();
      }
      return documents.precedesSave(lockName.get(), diskPath, saved)
          && (isOtherFile(indexed, saved)
              || !context
                  .getFileSystem()
                  .showsReadOfVersion(diskPath, indexed.modifiedNanos(), indexed.modifiedNanos()));
    } catch (IOException _) {
      return true; // A conflict keeps both versions.
    }
  }

  private boolean mayHaveLockFile(String path) {
    try {
      return createOpenDocuments().findLockName(context.index().getDiskPath(path)).isPresent();
    } catch (IOException _) {
      return true;
    }
  }

  private OpenDocuments createOpenDocuments() {
    return new OpenDocuments(context.getFileSystem(), context.filter(), context.lockNames());
  }

  private boolean isOnDisk(String path, FileStat expected) {
    try {
      FileStat actual = context.getFileSystem().statPath(context.index().getDiskPath(path));
      return actual != null
          && actual.inode() == expected.inode()
          && actual.size() == expected.size()
          && actual.modifiedNanos() == expected.modifiedNanos();
    } catch (IOException _) {
      return false;
    }
  }

  private boolean mayHaveLostEvents(FileStat stat) {
    return TimeUnit.NANOSECONDS.toMillis(stat.getLastChangeNanos()) < completeSinceMillis;
  }

  private void advancePhase(String path) {
    phasesByPath.computeIfPresent(
        path, (_, phase) -> phase == Phase.BEFORE_SWAP ? Phase.INSTALLED : Phase.OVERWRITTEN);
  }

  private boolean isMonitored(Intent intent) {
    return isMonitored(intent.path()) && !intent.isRebase();
  }

  /** Where no read is reported, a reload could never end a pin. */
  private boolean isMonitored(String path) {
    return !monitor.equals(ReadMonitor.NONE) && isDocument(path);
  }

  /** Thread-safe. */
  private boolean isDocument(String path) {
    return types.matchesPath(path) || unlocked.containsPath(path);
  }

  private @Nullable LocalFile findPinned(String path) {
    LoadedDocument document = documentsByPath.get(path);
    return document == null ? null : document.pinned();
  }

  private @Nullable LocalFile findDocumentRow(String path) {
    LocalFile main = context.index().getEntry(path).getMain();
    return main != null && main.snapshot().isFile() ? main : null;
  }

  private void putDocument(String path, @Nullable LocalFile pinned) {
    if (pinned == null && unlocked.containsPath(path)) {
      removeDocument(path);
      return;
    }
    long wallMillis = context.environment().clock().getWallMillis();
    LoadedDocument known = documentsByPath.get(path);
    LoadedDocument document =
        new LoadedDocument(
            path,
            known == null ? wallMillis : known.readMillis(),
            pinned,
            assumedLockPaths.contains(path));
    updatePinnedPaths(known, document);
    if (!document.equals(documentsByPath.putLast(path, document))) {
      journal.putLoaded(document);
    }
    if (documentsByPath.size() > MAX_DOCUMENT_COUNT) {
      removeDocument(documentsByPath.firstEntry().getKey());
      completeSinceMillis = wallMillis;
    }
  }

  private void removeDocument(String path) {
    unlocked.removePath(path);
    assumedLockPaths.remove(path);
    phasesByPath.remove(path);
    updatePinnedPaths(documentsByPath.get(path), null);
    if (documentsByPath.remove(path) != null) {
      updateLockedRow(path);
    }
  }
}
