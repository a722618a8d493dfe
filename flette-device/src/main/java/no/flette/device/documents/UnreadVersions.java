package no.flette.device.documents;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import no.flette.core.IgnoreRules;
import no.flette.core.PathKeys;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.local.UnreadVersionTable;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.Intent;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.index.rows.UnreadVersion;
import no.flette.device.reconcile.DiskState;
import no.flette.device.task.PathTable;
import no.flette.device.work.FolderContext;
import no.flette.grid.coding.ContentHasher;
import no.flette.platform.Lane;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Finds, by access times, the saves over an installed version that no process has read (P3), on
 * systems that give {@link LoadedDocuments} no events. Covers the same documents: loaded ones of
 * the lockless types, and those whose lock file returns. See journal/stale-saves.md.
 */
public final class UnreadVersions {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(10);
  private static final int POLL_ROW_COUNT = 512;

  /** An unread version with what a worker needs from the index. */
  public record Pin(UnreadVersion version, String diskPath, Snapshot indexed) {}

  private final FolderContext context;
  private final UnreadVersionTable rows;
  private final VersionLinks links;
  private final PathTable table;
  private final boolean hasReadEvents;
  private final long startMillis;
  private final long startUptimeMillis;

  /** True whenever the table has a row. */
  private boolean isPolling;

  UnreadVersions(FolderContext context, PathTable table, boolean hasReadEvents) {
    this.context = context;
    this.rows = context.index().getJournal().getUnreadVersionTable();
    this.links = new VersionLinks(context.getFileSystem());
    this.table = table;
    this.hasReadEvents = hasReadEvents;
    this.startMillis = context.environment().clock().getWallMillis();
    this.startUptimeMillis = context.environment().clock().getUptimeMillis();
    if (!hasReadEvents) {
      context.index().addLocalObserver(this::observeRow);
      resumeVersions();
    }
  }

  /** Returns the pins of {@code paths}, by path. Call on the loop. */
  public Map<String, Pin> findPins(Stream<String> paths) {
    Map<String, Pin> pins = new HashMap<>();
    paths.forEach(path -> findPin(path).ifPresent(pin -> pins.put(path, pin)));
    return pins;
  }

  boolean isUnread(String path, LocalFile row) {
    UnreadVersion version = isPolling ? findVersion(path, row) : null;
    return version != null
        && !links.showsRead(version, context.index().getDiskPath(path), row.snapshot());
  }

  Stream<String> streamPaths() {
    return rows.listVersions(null, Integer.MAX_VALUE).stream().map(UnreadVersion::path);
  }

  Optional<Pin> findPin(String path) {
    LocalFile row = isPolling ? context.index().getEntry(path).local() : null;
    return row == null
        ? Optional.empty()
        : Optional.ofNullable(findVersion(path, row))
            .map(version -> new Pin(version, context.index().getDiskPath(path), row.snapshot()));
  }

  /**
   * Returns the row to store if {@code intent} is applied. Call before the swap, on a worker.
   *
   * @param pin that of the file to be replaced
   * @param isRecovery whether the swap may have happened, so that only its link shows the decision
   */
  public Optional<UnreadVersion> prepareSwap(Intent intent, @Nullable Pin pin, boolean isRecovery) {
    boolean isNewUnderLock = !hasReadEvents && isCreationUnderLock(intent);
    LocalFile previous = isNewUnderLock ? createEmptyBase(intent.next()) : intent.previous();
    LocalFile next = intent.next();
    if (hasReadEvents
        || previous == null
        || next == null
        || !isDocument(previous)
        || !isDocument(next)
        || intent.isRebase()) {
      return Optional.empty();
    }
    boolean wasLocked =
        isNewUnderLock
            || context.lockNames().getReleases().wasLocked(intent.path())
            || (pin != null && pin.version().needsLock() && !pin.version().isLockAssumed());
    boolean isLockless = context.locklessTypes().matchesPath(intent.path());
    boolean isLockAssumed = !wasLocked && !isLockless;
    if (isLockAssumed
        && (pin == null || showsRead(pin))
        && !mayHaveMissedLock(intent.path(), previous)) {
      return Optional.empty();
    }
    UnreadVersion version =
        new UnreadVersion(
            intent.path(),
            next.snapshot(),
            pin == null || showsRead(pin) ? previous : pin.version().loaded(),
            VersionLinks.getLinkPath(intent),
            wasLocked || isLockAssumed,
            context.environment().clock().getWallMillis(),
            isLockAssumed);
    try {
      boolean isLinked =
          isRecovery
              ? context.getFileSystem().statPath(version.linkPath()) != null
                  && (!predatesBoot(next.snapshot().stat())
                      || isOverwrittenBeforeBoot(intent.diskPath(), List.of(previous, next))
                      || isAbsentDocument(intent.path(), intent.diskPath()))
              : pin != null || wasLocked || links.mayBeRead(intent);
      if (isLinked && !isRecovery) {
        links.createLink(intent);
      }
      return isLinked ? Optional.of(version) : Optional.empty();
    } catch (IOException _) {
      return Optional.of(version); // Without a link, the file itself shows a read.
    }
  }

  /**
   * Returns whether {@code intent} creates a document that an application has open but has not
   * saved yet. Blocking only if a lock file is known.
   */
  boolean isCreationUnderLock(Intent intent) {
    return intent.previous() == null
        && intent.next() != null
        && isDocument(intent.next())
        && hasOwnLock(intent.diskPath());
  }

  /**
   * Returns whether a file that moves to {@code targetDiskPath} must be installed by a swap. Its
   * own access time may show reads under its former name. Blocking only if a lock file is known.
   */
  public boolean needsStagedFile(String targetDiskPath) {
    return !hasReadEvents && hasOwnLock(targetDiskPath);
  }

  /** Returns whether {@code diskPath} has a lock file that belongs to no other file. */
  boolean hasOwnLock(String diskPath) {
    String directory = PathKeys.getParent(diskPath);
    String name = PathKeys.getName(diskPath);
    return context.lockNames().listKnownNames(directory).stream()
        .anyMatch(lockName ->
            IgnoreRules.isLockFor(lockName, name) && isOnlyLockOf(directory, lockName, name));
  }

  private boolean isOnlyLockOf(String directory, String lockName, String name) {
    List<String> lockNames = context.lockNames().listKnownNames(directory);
    try {
      FileStat lock = context.getFileSystem().statPath(PathKeys.joinPath(directory, lockName));
      return lock != null
          && !context.lockNames().isStale(lock)
          && context.getFileSystem().listNames(directory).stream()
              .filter(other -> !other.equals(name) && !lockNames.contains(other))
              .noneMatch(other -> IgnoreRules.isLockFor(lockName, other));
    } catch (IOException _) {
      return true; // A conflict keeps both versions.
    }
  }

  /** Returns the row of an application that has loaded no predecessor of {@code next}. */
  static LocalFile createEmptyBase(@Nullable LocalFile next) {
    return LocalFile.ofUnpublished(Objects.requireNonNull(next).snapshot(), null);
  }

  /** Returns whether {@code row} may have been loaded under a lock file during a stop. */
  boolean mayHaveMissedLock(String path, LocalFile row) {
    // A chmod, also that of a claim, sets only the change time.
    FileStat stat = row.snapshot().stat();
    return context.lockNames().mayHaveMissedLock(path)
        && TimeUnit.NANOSECONDS.toMillis(Math.min(stat.modifiedNanos(), stat.getLastChangeNanos()))
            < startMillis;
  }

  /** Undoes {@link #prepareSwap} for an intent that was not applied. Call on a worker. */
  public void cancelSwap(UnreadVersion version) {
    links.deleteLinks(List.of(version.linkPath()));
  }

  /** Call in the loop task in which the index records the install of {@code version}. */
  public void addVersion(UnreadVersion version) {
    UnreadVersion replaced = rows.findVersion(version.installed().hash(), version.path());
    if (replaced != null) {
      removeVersion(replaced);
    }
    rows.putVersion(version);
    startPolling();
  }

  /**
   * Returns whether {@code state} is a save by an application that has not read the pinned version.
   * Blocking.
   */
  public boolean isStaleSave(Pin pin, DiskState state, PathFilter filter) {
    try {
      return state instanceof DiskState.Present(FileStat stat, _, _, _)
          && !pin.indexed().hasSizeAndTimeOf(stat)
          && pin.indexed().stat().size() > 0 // The load of an empty file sets no access time.
          && !showsRead(pin)
          && mayBeOpen(pin, stat, filter)
          && !isAppended(pin, stat);
    } catch (IOException _) {
      return true; // A conflict keeps both versions.
    }
  }

  /** Does nothing if another install has replaced the row of {@code version}. */
  void removeVersion(UnreadVersion version) {
    List<UnreadVersion> linked =
        rows.listWithHash(version.installed().hash()).stream()
            .filter(other -> other.linkPath().equals(version.linkPath()))
            .toList();
    if (linked.stream().anyMatch(other -> other.path().equals(version.path()))) {
      rows.removeVersion(version);
      if (linked.size() == 1) {
        context
            .getScheduler()
            .execute(
                () -> context.syncIndex(Lane.BULK, () -> deleteLinks(List.of(version.linkPath()))));
      }
    }
  }

  /** Drops the rows of earlier boots, and the links that no row or intent names. */
  private void resumeVersions() {
    Set<String> unusedPaths = new LinkedHashSet<>(links.listLinks());
    for (UnreadVersion version : rows.listVersions(null, Integer.MAX_VALUE)) {
      if (version.installMillis() < context.index().getMetadata().getBootMillis()
          && !isOverwrittenBeforeBoot(version.path())) {
        rows.removeVersion(version);
      } else {
        unusedPaths.remove(version.linkPath());
        startPolling();
      }
    }
    for (Intent intent : context.index().getJournal().listIntents()) {
      unusedPaths.remove(VersionLinks.getLinkPath(intent));
    }
    if (!unusedPaths.isEmpty()) {
      deleteLinks(List.copyOf(unusedPaths));
    }
  }

  /**
   * A reboot ends every editor, but an uncaptured save from before it may be stale. That of an
   * absent document may have another name. Blocking.
   */
  boolean isOverwrittenBeforeBoot(String path) {
    LocalFile row = context.index().getEntry(path).getMain();
    String diskPath = context.index().getDiskPath(path);
    return row != null
        && ((isOverwrittenBeforeBoot(diskPath, List.of(row))
                && isOverwrittenBeforeBoot(diskPath, listUnrecordedInstalls(path)))
            || isAbsentDocument(path));
  }

  private List<LocalFile> listUnrecordedInstalls(String path) {
    return context.index().getJournal().listIntents().stream()
        .filter(intent -> intent.path().equals(path))
        .flatMap(intent -> Stream.ofNullable(intent.next()))
        .toList();
  }

  /** Returns whether {@code path} has one of the lockless types, and no file. Blocking. */
  boolean isAbsentDocument(String path) {
    return isAbsentDocument(path, context.index().getDiskPath(path));
  }

  private boolean isAbsentDocument(String path, String diskPath) {
    try {
      return context.locklessTypes().matchesPath(path)
          && context.getFileSystem().statPath(diskPath) == null;
    } catch (IOException _) {
      return true; // Only a delete has a consequence, and that needs a successful read.
    }
  }

  boolean isOverwrittenBeforeBoot(String diskPath, List<LocalFile> knownFiles) {
    try {
      FileStat stat = context.getFileSystem().statPath(diskPath);
      return stat != null
          && knownFiles.stream().noneMatch(file -> file.snapshot().hasSizeAndTimeOf(stat))
          && TimeUnit.NANOSECONDS.toMillis(stat.getLastChangeNanos())
              <= context.lockNames().getBootMillis();
    } catch (IOException _) {
      return true; // A conflict keeps both versions.
    }
  }

  private boolean predatesBoot(FileStat staged) {
    return staged.changeNanos() != 0
        && TimeUnit.NANOSECONDS.toMillis(staged.changeNanos())
            < context.lockNames().getBootMillis();
  }

  /** A lock file may have come and gone while the daemon was stopped. */
  private boolean mayBeOpen(Pin pin, FileStat saved, PathFilter filter) throws IOException {
    if (!pin.version().needsLock()) {
      return context.locklessTypes().matchesPath(pin.version().path());
    }
    OpenDocuments documents =
        new OpenDocuments(context.getFileSystem(), filter, context.lockNames());
    Optional<String> lockName = documents.findLockName(pin.diskPath());
    if (pin.version().isLockAssumed() && lockName.isPresent()) {
      return documents.precedesSave(lockName.get(), pin.diskPath(), saved);
    }
    // After a backward step of the wall clock, later saves would seem to precede the start.
    long stopEndMillis =
        Math.min(
            startMillis, context.environment().clock().getBootWallMillis() + startUptimeMillis);
    return (!pin.version().isLockAssumed()
            && pin.version().installMillis() < stopEndMillis
            && TimeUnit.NANOSECONDS.toMillis(saved.getLastChangeNanos()) <= stopEndMillis)
        || lockName.isPresent()
        || context.lockNames().getReleases().containsDocument(pin.diskPath());
  }

  /** An append needs no read, and keeps the installed content. */
  private boolean isAppended(Pin pin, FileStat stat) throws IOException {
    long installedSize = pin.indexed().stat().size();
    if (stat.size() <= installedSize) {
      return false;
    }
    try (FileHandle file = context.getFileSystem().openYielding(pin.diskPath())) {
      return ContentHasher.hashFile(file, installedSize).equals(pin.indexed().hash());
    }
  }

  /** Lets a row follow its file's rename, whose two halves share a loop task in either order. */
  private void observeRow(Entry before, Entry after) {
    if (!isPolling) {
      return;
    }
    UnreadVersion former = findVersion(before.path(), before.local());
    LocalFile row = after.local();
    if (findVersion(after.path(), row) != null) {
      return;
    }
    if (former != null) {
      context.getScheduler().execute(() -> removeIfReplaced(former));
    }
    // Without inode numbers, an installed copy looks like its source at each update of its row.
    if (row != null && isDocument(row) && !hasContent(before.local(), row.snapshot())) {
      rows.listWithHash(row.snapshot().hash()).stream()
          .filter(source -> source.installed().isSameFile(row.snapshot().stat()))
          .filter(source -> !table.isSwapping(after.path()) || !isIndexed(source))
          .findFirst()
          .ifPresent(source -> rows.putVersion(source.withPath(after.path())));
    }
  }

  private void removeIfReplaced(UnreadVersion version) {
    // A rebuild may not have reached the file yet.
    if (!isIndexed(version) && !context.index().getMetadata().isHashing()) {
      removeVersion(version);
    }
  }

  private boolean isIndexed(UnreadVersion version) {
    return hasContent(context.index().getEntry(version.path()).getMain(), version.installed());
  }

  private static boolean hasContent(@Nullable LocalFile row, Snapshot snapshot) {
    return row != null && row.snapshot().hasContentOf(snapshot);
  }

  private void startPolling() {
    if (!isPolling) {
      isPolling = true;
      schedulePoll(null);
    }
  }

  private void schedulePoll(@Nullable UnreadVersion previous) {
    context.getScheduler().scheduleTask(POLL_INTERVAL, () -> pollVersions(previous));
  }

  /** Removes the versions that have been read from the page after {@code previous}. */
  private void pollVersions(@Nullable UnreadVersion previous) {
    List<UnreadVersion> page = rows.listVersions(previous, POLL_ROW_COUNT);
    if (page.isEmpty() && previous == null) {
      isPolling = false;
      return;
    }
    page.forEach(this::removeIfReplaced);
    List<Pin> pins = page.stream().flatMap(version -> findPin(version.path()).stream()).toList();
    context
        .getScheduler()
        .observeFuture(
            context
                .getScheduler()
                .offloadWork(Lane.BULK, () -> pins.stream().filter(this::showsRead).toList()),
            readPins -> {
              readPins.forEach(pin -> removeVersion(pin.version()));
              schedulePoll(page.size() < POLL_ROW_COUNT ? null : page.getLast());
            });
  }

  private void deleteLinks(List<String> linkPaths) {
    context
        .getScheduler()
        .observeFuture(
            Workers.runAction(
                context.getScheduler(), Lane.BULK, () -> links.deleteLinks(linkPaths)),
            _ -> {});
  }

  private boolean showsRead(Pin pin) {
    return links.showsRead(pin.version(), pin.diskPath(), pin.indexed());
  }

  private @Nullable UnreadVersion findVersion(String path, @Nullable LocalFile row) {
    return row != null && isDocument(row) ? rows.findVersion(row.snapshot().hash(), path) : null;
  }

  private static boolean isDocument(LocalFile file) {
    return file.copy() == null && file.snapshot().isFile();
  }
}
