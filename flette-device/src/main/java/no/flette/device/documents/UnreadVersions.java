package no.flette.device.documents;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import no.flette.core.IgnoreRules;
import no.flette.core.PathKeys;
import no.flette.device.index.local.Journal;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.Intent;
import no.flette.device.index.rows.LoadedDocument;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.task.PathTable;
import no.flette.device.work.FolderContext;
import no.flette.grid.coding.ContentHasher;
import no.flette.platform.Lane;
import no.flette.platform.fs.AccessProbe;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Finds, by access times, the saves over an installed version that no process has read (P3), on
 * systems that give {@link LoadedDocuments} no events. Covers the same documents: loaded ones of
 * the lockless types, and those whose lock file returns. See journal/stale-saves.md.
 */
public final class UnreadVersions {
  /** Each pin holds a descriptor. */
  private static final int MAX_PIN_COUNT = 512;

  private static final class Pin {
    final LocalFile loaded;
    final Snapshot installed;
    final String diskPath;
    final AccessProbe probe;

    /** Whether a save has replaced the installed content while that was unread. */
    volatile boolean isOverwritten;

    /** Whether the watcher has delivered the events of the install. Confined to the loop. */
    boolean hasDeliveredEvents;

    Pin(LocalFile loaded, Snapshot installed, String diskPath, AccessProbe probe) {
      this.loaded = loaded;
      this.installed = installed;
      this.diskPath = diskPath;
      this.probe = probe;
    }
  }

  private final FolderContext context;
  private final Journal journal;
  private final PathTable table;
  private final boolean hasReadEvents;
  private final String scratchPrefix;
  private @Nullable Supplier<CompletableFuture<Void>> eventBarrier;

  /** Oldest first. This and the following fields are guarded by {@code this}. */
  private final SequencedMap<String, Pin> pinsByPath = new LinkedHashMap<>();

  /** The paths whose rows in the index are outdated. */
  private final Set<String> changedPaths = new LinkedHashSet<>();

  private long probeCount;
  private boolean isClosed;

  UnreadVersions(FolderContext context, PathTable table, boolean hasReadEvents) {
    this.context = context;
    this.journal = context.index().getJournal();
    this.table = table;
    this.hasReadEvents = hasReadEvents;
    this.scratchPrefix =
        PathKeys.joinPath(context.privateArea().chooseDirectory(Lane.INTERACTIVE), "probe-");
    context.index().addLocalObserver(this::observeRow);
  }

  /**
   * Returns the row that an application may have loaded from the path. Call before the swap, on a
   * worker.
   */
  public @Nullable LocalFile findLoadedRow(Intent intent) {
    LocalFile previous = intent.previous();
    if (previous == null
        || !isDocument(previous)
        || !isDocument(intent.next())
        || intent.isRebase()
        || hasReadEvents) {
      return null;
    }
    Pin pin = findPin(intent.path());
    if (pin != null) {
      return pin.probe.isUnread() ? pin.loaded : previous;
    }
    try {
      return wasLocked(intent.path())
              || (context.locklessTypes().matchesPath(intent.path())
                  && context.getFileSystem().showsRead(intent.diskPath()))
          ? previous
          : null;
    } catch (IOException _) {
      return null; // The swap reports a file that is missing or unreadable.
    }
  }

  /**
   * Call on a worker after {@code intent} was applied, with the result of {@link #findLoadedRow}.
   */
  public void observeSwap(Intent intent, @Nullable LocalFile loaded, Lane lane) {
    if (!intent.isRebase()) {
      removePin(intent.path());
      // A mass change after a backup's reads must not evict the documents that are in use.
      if (loaded != null && (lane != Lane.BULK || !isFull())) {
        addPin(intent.path(), intent.diskPath(), loaded, Objects.requireNonNull(intent.next()));
      }
    }
  }

  /** Examines {@code paths} on a worker, before this process's own read can set an access time. */
  public void inspectPaths(List<String> paths) {
    for (String path : paths) {
      Pin pin = findPin(path);
      try {
        if (pin != null && !pin.isOverwritten) {
          FileStat stat = context.getFileSystem().statPath(pin.diskPath);
          pin.isOverwritten =
              stat != null
                  && !pin.installed.hasSizeAndTimeOf(stat)
                  && pin.probe.isUnread()
                  && !isAppended(pin, stat);
        }
      } catch (IOException _) {
        // The capture reports the error and is repeated.
      }
    }
  }

  /** Sets the function whose result completes after all earlier watch events. */
  public void setEventBarrier(Supplier<CompletableFuture<Void>> barrier) {
    eventBarrier = barrier;
  }

  /**
   * Returns whether an event at {@code path} counts as that of an install. A read to verify the
   * content would set the access time. Call on the loop.
   */
  public boolean expectsInstallEvent(String path) {
    Pin pin = findPin(path);
    return eventBarrier != null && pin != null && !pin.hasDeliveredEvents;
  }

  private void awaitInstallEvents(List<Pin> pins) {
    if (eventBarrier != null && !pins.isEmpty()) {
      context
          .getScheduler()
          .observeFuture(
              eventBarrier.get(), _ -> pins.forEach(pin -> pin.hasDeliveredEvents = true));
    }
  }

  /** Stores the pins for the next run, which knows of no former lock file. Call on the loop. */
  synchronized void storePins() {
    awaitInstallEvents(changedPaths.stream().map(this::findPin).filter(Objects::nonNull).toList());
    for (String path : changedPaths) {
      Pin pin = findPin(path);
      if (pin != null && !wasLocked(path)) {
        journal.putLoaded(
            new LoadedDocument(path, context.environment().clock().getWallMillis(), pin.loaded));
      } else {
        journal.removeLoaded(path);
      }
    }
    changedPaths.clear();
  }

  /** Resumes a stored pin. Returns false if its file has been read or replaced since. */
  boolean tryResumePin(LoadedDocument document) {
    LocalFile installed = context.index().getEntry(document.path()).getMain();
    if (context.locklessTypes().matchesPath(document.path())
        && document.pinned() != null
        && installed != null
        && isDocument(installed)) {
      String diskPath = context.index().getDiskPath(document.path());
      addPin(document.path(), diskPath, document.pinned(), installed);
    }
    Pin pin = findPin(document.path());
    if (pin != null) {
      pin.hasDeliveredEvents = true;
    }
    return pin != null;
  }

  /** Ends the pin of the saved {@code path}, and returns the loaded row if the save is stale. */
  @Nullable LocalFile takeLoadedRow(String path) {
    Pin pin = findPin(path);
    if (pin == null) {
      return null;
    }
    endPin(path);
    return pin.isOverwritten && mayBeOpen(path) ? pin.loaded : null;
  }

  /** Reports that a write has kept the content of {@code path}. */
  void observeUnchanged(String path) {
    Pin pin = findPin(path);
    if (pin != null) {
      pin.isOverwritten = false;
    }
  }

  synchronized void closeProbes() {
    isClosed = true;
    List.copyOf(pinsByPath.keySet()).forEach(this::removePin);
  }

  /** An application that uses a lock file has closed its document unless that file has returned. */
  private boolean mayBeOpen(String path) {
    return !wasLocked(path)
        || context.lockNames().getReleases().containsDocument(path)
        || context.lockNames().listKnownNames(PathKeys.getParent(path)).stream()
            .anyMatch(name -> IgnoreRules.isLockFor(name, PathKeys.getName(path)));
  }

  private boolean wasLocked(String path) {
    return context.lockNames().getReleases().wasLocked(path);
  }

  /** An append needs no read, and keeps the installed content. */
  private boolean isAppended(Pin pin, FileStat stat) throws IOException {
    long installedSize = pin.installed.stat().size();
    if (stat.size() <= installedSize) {
      return false;
    }
    try (FileHandle file = context.getFileSystem().openYielding(pin.diskPath)) {
      return ContentHasher.hashFile(file, installedSize).equals(pin.installed.hash());
    }
  }

  private static boolean isDocument(@Nullable LocalFile file) {
    return file != null && file.copy() == null && file.snapshot().isFile();
  }

  /** The load of an empty file sets no access time, so it gets no pin. */
  private void addPin(String path, String diskPath, LocalFile loaded, LocalFile installed) {
    try {
      AccessProbe probe =
          installed.snapshot().stat().size() == 0
              ? null
              : context.getFileSystem().openAccessProbe(diskPath, allocateScratchPath());
      if (probe != null) {
        putPin(path, new Pin(loaded, installed.snapshot(), diskPath, probe));
      }
    } catch (IOException _) {
      // The file has left the path, or the volume has no hard links.
    }
  }

  private void observeRow(Entry before, Entry after) {
    Pin pin = findPin(before.path());
    LocalFile row = after.local();
    if (pin != null
        && (row == null
            || !(table.isSwapping(after.path()) || row.snapshot().hasContentOf(pin.installed)))) {
      endPin(after.path());
    }
  }

  private void endPin(String path) {
    removePin(path);
    storePins();
  }

  private synchronized String allocateScratchPath() {
    return scratchPrefix + probeCount++;
  }

  private synchronized boolean isFull() {
    return pinsByPath.size() >= MAX_PIN_COUNT;
  }

  private synchronized @Nullable Pin findPin(String path) {
    return pinsByPath.get(path);
  }

  private synchronized void putPin(String path, Pin pin) {
    pinsByPath.put(path, pin);
    changedPaths.add(path);
    if (isClosed || pinsByPath.size() > MAX_PIN_COUNT) {
      removePin(pinsByPath.firstEntry().getKey());
    }
  }

  private synchronized void removePin(String path) {
    Pin pin = pinsByPath.remove(path);
    if (pin != null) {
      pin.probe.close();
      changedPaths.add(path);
    }
  }
}
