package no.flette.device.recovery;

import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import no.flette.core.Dot;
import no.flette.device.index.local.RestoreTable;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.work.FolderContext;
import org.jspecify.annotations.Nullable;

/**
 * The files that a recognized restore has still to write. The backup's own log of shown versions
 * lists them, so one that arrives after a stall is no edit. Each path is expected once, so the same
 * bytes are an edit afterwards. Confined to the event loop.
 */
public final class RestoredBackup {
  /** A restore that writes nothing for this long was aborted, or skips newer files. */
  private static final Duration MAX_STALL = Duration.ofHours(1);

  /** After this long without progress, an open file is no longer taken for a half restored one. */
  private static final Duration MAX_OPEN_FILE_STALL = Duration.ofMinutes(10);

  private static final Duration EXPIRY_POLL_INTERVAL = Duration.ofMinutes(1);

  private final FolderContext context;
  private final RestoreTable restoreTable;
  private ShownVersionTable manifest = ShownVersionTable.EMPTY;
  private BitSet finishedSlots = new BitSet();
  private int expectedCount;
  private long progressNanos;

  /** Resumes the restore of the previous run at once, because the first scan needs it. */
  public RestoredBackup(FolderContext context) {
    this.context = context;
    this.restoreTable = context.index().getJournal().getRestoreTable();
    byte[] storedManifest = restoreTable.getManifest();
    if (storedManifest.length > 0) {
      try {
        startTracking(ShownVersionTable.parseLog(storedManifest, Long.MIN_VALUE));
      } catch (IOException error) {
        context.index().reportDamage("the manifest of a restore is invalid: " + error.getMessage());
      }
    }
  }

  /** Ignores {@code table} in a resumed rebuild, which has appended its own records to it. */
  public void expectFiles(ShownVersionTable table) {
    if (manifest.getByteCount() == 0 && table.getByteCount() > 0) {
      restoreTable.putManifest(table.getBytes());
      startTracking(table);
    }
  }

  public boolean isIncomplete() {
    return expectedCount > 0;
  }

  public boolean isExpected(String path) {
    if (!isIncomplete()) {
      return false;
    }
    int slot = manifest.findSlot(path);
    return manifest.isShown(slot) && !finishedSlots.get(slot);
  }

  public boolean mayBeWriting(String path) {
    return isExpected(path)
        && context.getMonotonicNanos() - progressNanos < MAX_OPEN_FILE_STALL.toNanos();
  }

  /** Returns whether a restore is recent, and its backup has nothing at {@code path}. */
  public boolean lacksPath(String path) {
    return manifest.isComplete() && !manifest.isShown(manifest.findSlot(path));
  }

  /** Returns the version that {@code snapshot} shows, if it is the file expected at its path. */
  public @Nullable Dot findDot(String path, Snapshot snapshot) {
    return isExpected(path) ? manifest.findDot(path, snapshot) : null;
  }

  /** Notes that the backup's file has arrived at {@code path}, or that a user's has replaced it. */
  public void removePath(String path) {
    if (isExpected(path)) {
      int slot = manifest.findSlot(path);
      finishedSlots.set(slot);
      expectedCount--;
      restoreTable.putFinishedSlots(finishedSlots, slot);
      if (context.hasElapsed(progressNanos, EXPIRY_POLL_INTERVAL)) {
        restoreTable.setStallNanos(0);
      }
      progressNanos = context.getMonotonicNanos();
    }
  }

  private void startTracking(ShownVersionTable table) {
    manifest = table;
    finishedSlots = restoreTable.getFinishedSlots();
    expectedCount = table.countShownSlots() - finishedSlots.cardinality();
    progressNanos = context.getMonotonicNanos() - restoreTable.getStallNanos();
    context.getScheduler().scheduleTask(EXPIRY_POLL_INTERVAL, this::pollExpiry);
  }

  private void pollExpiry() {
    if (context.hasElapsed(progressNanos, isIncomplete() ? MAX_STALL : EXPIRY_POLL_INTERVAL)) {
      manifest = ShownVersionTable.EMPTY;
      finishedSlots = new BitSet();
      expectedCount = 0;
      restoreTable.clearRows();
    } else {
      restoreTable.setStallNanos(context.getMonotonicNanos() - progressNanos);
      context.getScheduler().scheduleTask(EXPIRY_POLL_INTERVAL, this::pollExpiry);
    }
  }
}
