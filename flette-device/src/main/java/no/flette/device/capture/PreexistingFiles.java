package no.flette.device.capture;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import no.flette.core.PathKeys;
import no.flette.device.reconcile.DeleteRules;
import no.flette.device.work.FolderContext;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileStat;

/**
 * The files that were written during the first scan, but created before it. Under a new name such a
 * file may come from a directory that has no watch yet, unlike the temporary file of a save.
 * Thread-safe.
 */
public final class PreexistingFiles {
  /** Bounds the time from the start of the process to that of the watcher. */
  private static final long MAX_STARTUP_NANOS = Duration.ofMinutes(1).toNanos();

  private final FolderContext context;
  private final long startNanos;
  private final Set<Long> inodes = ConcurrentHashMap.newKeySet();
  private volatile boolean isFirstScanRunning = true;

  PreexistingFiles(FolderContext context) {
    this.context = context;
    this.startNanos = TimeUnit.MILLISECONDS.toNanos(context.environment().clock().getWallMillis());
  }

  /**
   * Examines the entry with {@code stat} that an event has reported at {@code diskPath}. Blocking.
   */
  public void probeEntry(String diskPath, FileStat stat) {
    if (isFirstScanRunning
        && stat.type() == FileStat.Type.FILE
        && stat.inode() != 0
        && stat.modifiedNanos() >= startNanos
        && isBornBefore(diskPath, startNanos)) {
      inodes.add(stat.inode());
    }
  }

  /** The same for files that were edited and renamed within one tick, just before the start. */
  public void probeListing(String diskDirectory, List<DirectoryEntry> entries) {
    for (DirectoryEntry entry : isFirstScanRunning ? entries : List.<DirectoryEntry>of()) {
      FileStat stat = entry.stat();
      if (stat != null
          && stat.type() == FileStat.Type.FILE
          && stat.inode() != 0
          && stat.changeNanos() == stat.modifiedNanos()
          && stat.modifiedNanos() >= startNanos - MAX_STARTUP_NANOS
          && isBornBefore(
              PathKeys.joinPath(diskDirectory, entry.name()),
              stat.modifiedNanos() - DeleteRules.SETTLE_DELAY.toNanos())) {
        inodes.add(stat.inode());
      }
    }
  }

  public void finishFirstScan() {
    isFirstScanRunning = false;
    inodes.clear();
  }

  public boolean isFirstScanRunning() {
    return isFirstScanRunning;
  }

  boolean containsFile(FileStat stat) {
    return inodes.contains(stat.inode());
  }

  private boolean isBornBefore(String diskPath, long limitNanos) {
    try {
      long birthNanos = context.getFileSystem().readBirthNanos(diskPath);
      return birthNanos != 0 && birthNanos < limitNanos;
    } catch (IOException _) {
      return false; // The file has moved again, or its read reports the error.
    }
  }
}
