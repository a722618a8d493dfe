package no.flette.device.recovery;

import java.time.Duration;
import java.util.BitSet;
import no.flette.core.Dot;
import no.flette.device.index.Snapshot;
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

  private static final Duration EXPIRY_POLL_INTERVAL = Duration.ofMinutes(1);

  private final FolderContext context;
  private ShownVersionTable manifest = ShownVersionTable.EMPTY;
  private BitSet expectedSlots = new BitSet();
  private long progressNanos;

  public RestoredBackup(FolderContext context) {
    this.context = context;
  }

  public void expectFiles(ShownVersionTable table) {
    manifest = table;
    expectedSlots = table.listShownSlots();
    progressNanos = context.getMonotonicNanos();
    pollExpiry();
  }

  public boolean isIncomplete() {
    return !expectedSlots.isEmpty();
  }

  public boolean isExpected(String path) {
    return isIncomplete() && expectedSlots.get(manifest.findSlot(path));
  }

  public boolean mayBeWriting(String path) {
    return isExpected(path)
        && context.getMonotonicNanos() - progressNanos < RestoreBurst.OPEN_FILE_NANOS;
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
      expectedSlots.clear(manifest.findSlot(path));
      progressNanos = context.getMonotonicNanos();
    }
  }

  private void pollExpiry() {
    if (manifest.getByteCount() == 0
        || context.hasElapsed(progressNanos, isIncomplete() ? MAX_STALL : EXPIRY_POLL_INTERVAL)) {
      manifest = ShownVersionTable.EMPTY;
      expectedSlots = new BitSet();
    } else {
      context.getScheduler().scheduleTask(EXPIRY_POLL_INTERVAL, this::pollExpiry);
    }
  }
}
