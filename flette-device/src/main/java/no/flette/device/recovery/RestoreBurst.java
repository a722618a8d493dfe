package no.flette.device.recovery;

import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import no.flette.core.PathKeys;
import no.flette.device.reconcile.ChangeRate;
import org.jspecify.annotations.Nullable;

/**
 * A series of writes that look like a restore into a running folder. It only delays changes, until
 * the restore has reached {@code .flette} or has ended without doing so. Times are monotonic.
 */
public final class RestoreBurst {
  /** The longest pause between two files of a restore. It leaves time for the 60 s of P5. */
  public static final long STALL_NANOS = Duration.ofSeconds(30).toNanos();

  /** The same while the evidence is a single file, or only what a checkout or an undo also does. */
  private static final long QUIET_NANOS = Duration.ofSeconds(2).toNanos();

  /** A user who touches files does not overwrite this many without a pause. */
  private static final int TOOL_OVERWRITE_COUNT = 8;

  private static final int PATH_HASH_MASK = (1 << 20) - 1;

  /** What a restore does to a file, and an ordinary save does not. */
  public enum Sign {
    /** A synced file was written again with the same bytes. */
    REWRITTEN,
    /** A synced file got other bytes and an older modification time. */
    BACKDATED,
    /** A path got a content that it had before. */
    REVERTED,
    /** A directory was created again, which shows nothing about the age of any content. */
    RECREATED,
    /** A path got the content that a recognized backup has for it. */
    FROM_BACKUP
  }

  private final long startNanos;

  /** A restore writes each path once, so a program that rewrites a few files cannot extend this. */
  private final BitSet pathHashes = new BitSet();

  private final Set<String> openPaths = new HashSet<>();
  private final ChangeRate rate = new ChangeRate();

  /** The deepest directory that contains every rewritten file; null if there is none. */
  private @Nullable String rewrittenDirectory;

  private long lastSignNanos;
  private int overwriteCount;
  private int unpausedOverwriteCount;
  private boolean isFromTool;
  private boolean hasOlderContent;
  private boolean hasBackupFile;

  public RestoreBurst(long nowNanos) {
    startNanos = nowNanos;
    lastSignNanos = nowNanos;
  }

  public void addSign(String path, Sign sign, long nowNanos) {
    hasOlderContent |= sign != Sign.REWRITTEN && sign != Sign.RECREATED;
    hasBackupFile |= sign == Sign.FROM_BACKUP;
    if (sign == Sign.REWRITTEN) {
      rewrittenDirectory =
          PathKeys.findAncestor(
              Objects.requireNonNullElse(rewrittenDirectory, PathKeys.getParent(path)),
              directory -> directory.isEmpty() || PathKeys.isWithin(path, directory));
    }
    int pathHash = path.hashCode() & PATH_HASH_MASK;
    if (!pathHashes.get(pathHash)) {
      pathHashes.set(pathHash);
      rate.recordChange(nowNanos);
      int count = sign == Sign.REWRITTEN || sign == Sign.BACKDATED ? 1 : 0;
      unpausedOverwriteCount =
          count + (nowNanos - lastSignNanos < QUIET_NANOS ? unpausedOverwriteCount : 0);
      isFromTool |= unpausedOverwriteCount >= TOOL_OVERWRITE_COUNT;
      lastSignNanos = nowNanos;
      overwriteCount += count;
    }
  }

  /** Notes a file that has been open for writing since {@code openNanos}. */
  public void addOpenFile(String path, long openNanos, boolean isTruncated) {
    if (isSustained()
        && (hasOlderContent || isTruncated)
        && Math.abs(openNanos - lastSignNanos) < QUIET_NANOS) {
      openPaths.add(path);
    }
  }

  public void removeOpenFile(String path) {
    openPaths.remove(path);
  }

  public boolean hasOpenFile(String path) {
    return openPaths.contains(path);
  }

  /** Returns when a change that has a {@link Sign} may be published. */
  public long getEndNanos() {
    return lastSignNanos + (isSustained() ? STALL_NANOS : QUIET_NANOS);
  }

  /**
   * Returns whether a change of {@code path} waits until the end of the series. A job that rewrites
   * one directory is no restore of the others.
   */
  public boolean holdsPath(String path, long nowNanos) {
    return hasOlderContent
        && rate.isHigh(nowNanos)
        && (rewrittenDirectory == null || PathKeys.isWithin(path, rewrittenDirectory));
  }

  /**
   * The same for a delete, which a mirroring tool makes for each file that its backup lacks. Signs
   * that a user could cause delay it only once, because remote versions wait with it (P5).
   */
  public long getDeleteEndNanos(long removalNanos) {
    if (!isSustained() || !hasOlderContent) {
      return startNanos;
    }
    return isFromTool || hasBackupFile || !openPaths.isEmpty()
        ? getEndNanos()
        : Math.clamp(removalNanos + STALL_NANOS, lastSignNanos + QUIET_NANOS, getEndNanos());
  }

  /** The same for any other write, whose content may be too old to be remembered. */
  public long getWriteEndNanos(boolean hasOldTimestamp) {
    if (hasOldTimestamp && overwriteCount > 0) {
      return lastSignNanos + QUIET_NANOS;
    }
    return isSustained()
        ? Math.min(lastSignNanos + QUIET_NANOS, startNanos + STALL_NANOS)
        : startNanos;
  }

  private boolean isSustained() {
    return overwriteCount > 1 || hasBackupFile;
  }
}
