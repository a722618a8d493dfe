package no.flette.device.engine;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import no.flette.device.work.FolderContext;
import no.flette.platform.fs.FileStat;

/**
 * The files that were written during the first scan, but created before it. Under a new name such a
 * file may come from a directory that has no watch yet, unlike the temporary file of a save.
 * Thread-safe.
 */
public final class PreexistingFiles {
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
        && predatesStart(diskPath)) {
      inodes.add(stat.inode());
    }
  }

  public void finishFirstScan() {
    isFirstScanRunning = false;
    inodes.clear();
  }

  boolean isFirstScanRunning() {
    return isFirstScanRunning;
  }

  boolean containsFile(FileStat stat) {
    return inodes.contains(stat.inode());
  }

  private boolean predatesStart(String diskPath) {
    try {
      long birthNanos = context.getFileSystem().readBirthNanos(diskPath);
      return birthNanos != 0 && birthNanos < startNanos;
    } catch (IOException _) {
      return false; // The file has moved again, or its read reports the error.
    }
  }
}
