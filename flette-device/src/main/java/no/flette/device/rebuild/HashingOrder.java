package no.flette.device.rebuild;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.Snapshot;
import no.flette.platform.Clock;
import no.flette.platform.fs.FileStat;

/**
 * Keeps the hashing of a rebuild from delaying what other devices have changed (P5). The merge
 * comes first, then the files that look outdated, then the installs, and last the files that look
 * current, which are nearly all. A postponed file has no task; a later scan finds it again.
 */
public final class HashingOrder {
  private static final Duration RATE_PERIOD = Duration.ofSeconds(3);

  /** Installs at a lower rate wait for the link, and leave the processor free. */
  private static final int MIN_INSTALLS_PER_PERIOD = 200;

  private static final int BATCH_DIRECTORY_COUNT = 256;

  private final FolderIndex index;
  private final LogReplay replay;
  private final Clock clock;

  /** The directories whose files were postponed during a merge, and may be outdated or new. */
  private final SequencedSet<String> uncomparedDirectories = new LinkedHashSet<>();

  private final SequencedSet<String> currentDirectories = new LinkedHashSet<>();
  private boolean includesCurrentFiles;
  private boolean isSweeping;
  private boolean wasPaused;
  private int installCount;
  private long countStartNanos;
  private long busyUntilNanos;

  HashingOrder(FolderIndex index, LogReplay replay, Clock clock) {
    this.index = index;
    this.replay = replay;
    this.clock = clock;
    this.busyUntilNanos = clock.getMonotonicNanos();
  }

  /** Returns whether a file without a row was there before the rebuild, so that it is no save. */
  public boolean predatesRebuild(FileStat stat) {
    long changeNanos = stat.changeNanos() != 0 ? stat.changeNanos() : stat.modifiedNanos();
    return index.getMetadata().isHashing()
        && stat.type() == FileStat.Type.FILE
        && TimeUnit.NANOSECONDS.toMillis(changeNanos) < index.getMetadata().getRebuildStartMillis();
  }

  /** Returns whether the hashing of the file at {@code entry} is left to a later scan. */
  public boolean tryPostpone(Entry entry, FileStat stat) {
    if (isMerging()) {
      uncomparedDirectories.add(PathKeys.getParent(entry.path()));
      return true;
    }
    boolean isPostponed =
        entry.getLive().size() == 1
            && entry.getLive().getFirst().item() instanceof Item.File file
            && file.content().size() == stat.size()
            && (isInstalling() || !includesCurrentFiles)
            && Snapshot.ofItem(file).hasAttributesOf(stat);
    if (isPostponed) {
      currentDirectories.add(PathKeys.getParent(entry.path()));
    }
    return isPostponed;
  }

  public boolean mayHavePostponedNewFile() {
    return !uncomparedDirectories.isEmpty() || isMerging();
  }

  public boolean hasPostponedFiles() {
    return !uncomparedDirectories.isEmpty() || !currentDirectories.isEmpty();
  }

  /** Reports that a scan has reached every file. Returns false if it was reported before. */
  public boolean finishFirstScan() {
    boolean isFirst = !includesCurrentFiles;
    includesCurrentFiles = true;
    return isFirst;
  }

  /** Returns the next directories whose postponed files are due. The caller scans them. */
  public List<String> takeDirectories() {
    SequencedSet<String> directories =
        uncomparedDirectories.isEmpty() && includesCurrentFiles && !isInstalling()
            ? currentDirectories
            : uncomparedDirectories;
    List<String> batch =
        directories.stream().limit(isMerging() ? 0 : BATCH_DIRECTORY_COUNT).toList();
    batch.forEach(directories::remove);
    return batch;
  }

  public void setSweeping(boolean isActive) {
    isSweeping = isActive;
  }

  /** Returns whether listings wait: for a merge, and for the sweep that starts its installs. */
  public boolean pollPause() {
    wasPaused = isMerging() || (wasPaused && isSweeping);
    return wasPaused;
  }

  private boolean isMerging() {
    return index.getMetadata().isHashing()
        && ((replay.isRunning() && !index.getMetadata().hasKeptLog())
            || index.isMergingCheckpoint());
  }

  /** Counts an install, or the probe that precedes it. */
  public void countInstall() {
    long nowNanos = clock.getMonotonicNanos();
    if (installCount++ == 0) {
      countStartNanos = nowNanos;
    } else if (installCount == MIN_INSTALLS_PER_PERIOD) {
      installCount = 0;
      busyUntilNanos = countStartNanos + RATE_PERIOD.toNanos();
    }
  }

  private boolean isInstalling() {
    return clock.getMonotonicNanos() - busyUntilNanos < 0;
  }
}
