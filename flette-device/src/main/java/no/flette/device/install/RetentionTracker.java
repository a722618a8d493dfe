package no.flette.device.install;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Version;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.IndexCursor;
import no.flette.device.index.rows.Counter;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.ReplacedDots;
import no.flette.device.index.rows.StoredNode;
import no.flette.device.work.FolderContext;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the grid still has the bytes of a local file (I8). The servers keep a version for
 * the retention after its replacement, so this needs a lower bound of that time. Periodic checks
 * provide it: a version that is live after a barrier is replaced later than that barrier began.
 *
 * <p>Neither the clock nor the retention is known for the time of an absence. The servers collect
 * nothing before they have truncated the log, so {@link #reportTruncation} covers that time.
 */
public final class RetentionTracker {
  private static final int CHECKS_PER_RETENTION = 8;
  private static final long MIN_POLL_MILLIS = 500;
  private static final long MAX_POLL_MILLIS = 10_000;
  private static final int PAGE_ENTRY_COUNT = 256;
  private static final long IDLE_WRITE_INTERVAL_MILLIS = Duration.ofHours(1).toMillis();

  private final FolderContext context;
  private final FolderIndex index;

  /** Oldest first. The last is that of the latest check, and stands for all other dots. */
  private List<ReplacedDots> groups;

  /** The knowledge and the time of the last stored check. */
  private @Nullable DotSet storedKnowledge;

  private long storedMillis;

  /** Includes the dots that were below a base checkpoint when this index merged them. */
  private DotSet truncatedDots;

  /** A check that overlaps an adjustment of the groups is repeated. */
  private int adjustmentCount;

  /**
   * Without a disconnection or a suspend since the last barrier, the feeds have kept the index
   * current.
   */
  private boolean needsBarrier = true;

  public RetentionTracker(FolderContext context) {
    this.context = context;
    this.index = context.index();
    this.truncatedDots = index.getCommitStore().getCheckpointDots();
    this.groups = index.getJournal().listReplacedDots();
    if (groups.isEmpty()) {
      // An index of an earlier release may have merged its last segment at any time.
      setGroups(List.of(createGroup(index.getKnowledge().isEmpty() ? getWallMillis() : 0)));
    }
  }

  /**
   * Call once the log is subscribed. The start of a folder can fail before that, and is then
   * repeated.
   */
  public void startChecks() {
    schedulePoll();
  }

  /**
   * Returns whether {@code file}, which has left {@code path}, may be the only copy of its bytes.
   */
  public boolean mayBeLastCopy(String path, LocalFile file) {
    String ownerPath = file.getOwnerPath(path);
    return !isWithinRetention(file) && !isLive(ownerPath, file) && !isShown(ownerPath, file);
  }

  public void reportConnectivityChange() {
    needsBarrier = true;
  }

  /**
   * Reports the base checkpoints before a merge. If that has changes below them, what those replace
   * may be collected, however recent the last check seems.
   */
  public void reportTruncation(DotSet baseDots, boolean hasMissedChanges) {
    truncatedDots = truncatedDots.computeUnion(baseDots);
    if (hasMissedChanges) {
      needsBarrier = true;
      expireGroups();
    }
  }

  private void expireGroups() {
    adjustGroups(group -> new ReplacedDots(0, 0, group.dots()));
  }

  private void adjustGroups(UnaryOperator<ReplacedDots> adjustment) {
    List<ReplacedDots> adjusted = groups.stream().map(adjustment).toList();
    if (!adjusted.equals(groups)) {
      adjustmentCount++;
      groups = adjusted;
      index.getJournal().putReplacedDots(adjusted);
    }
  }

  private boolean isWithinRetention(LocalFile file) {
    Version version = file.version();
    if (version == null) {
      // The checks do not cover the time before a rebuild, and a copy can have any mtime.
      long modifiedMillis = TimeUnit.NANOSECONDS.toMillis(file.snapshot().stat().modifiedNanos());
      long ageMillis = getWallMillis() - modifiedMillis;
      return !file.isWithheld()
          && truncatedDots.intersect(file.base()).isEmpty()
          && ageMillis >= 0
          && ageMillis < getRetentionMillis();
    }
    ReplacedDots group =
        groups.stream()
            .filter(candidate -> candidate.dots().containsDot(version.dot()))
            .findFirst()
            .orElse(groups.getLast());
    long retentionMillis = Math.min(group.retentionMillis(), getRetentionMillis());
    // A check in the future shows that the clock was set back.
    return retentionMillis > 0
        && group.afterMillis() <= getWallMillis() + MAX_POLL_MILLIS
        && getWallMillis() - Math.max(group.afterMillis(), version.timeMillis()) < retentionMillis;
  }

  private boolean isLive(String ownerPath, LocalFile file) {
    Version version = file.version();
    StoredNode node = version == null ? null : index.findNode(version.node());
    return Stream.concat(
            index.getEntry(ownerPath).getLive().stream(),
            node == null ? Stream.empty() : index.getEntry(node.path()).getLive().stream())
        .anyMatch(live -> file.snapshot().hasContentOf(live.item()));
  }

  private boolean isShown(String ownerPath, LocalFile file) {
    return Stream.concat(Stream.of(ownerPath), index.getEntry(ownerPath).copyPaths().stream())
        .map(path -> index.getEntry(path).local())
        .anyMatch(other ->
            other != null && !other.isRemoved() && other.snapshot().hasContentOf(file.snapshot()));
  }

  private void schedulePoll() {
    long delayMillis = Math.clamp(getCheckIntervalMillis(), MIN_POLL_MILLIS, MAX_POLL_MILLIS);
    long dueMillis = getWallMillis() + delayMillis;
    context
        .getScheduler()
        .scheduleTask(
            Duration.ofMillis(delayMillis),
            () -> {
              long stepMillis = getWallMillis() - dueMillis;
              needsBarrier |= Math.abs(stepMillis) > delayMillis;
              if (stepMillis < -delayMillis) {
                expireGroups();
              }
              // Raising the retention again brings no history back.
              adjustGroups(group ->
                  new ReplacedDots(
                      group.afterMillis(),
                      Math.min(group.retentionMillis(), getRetentionMillis()),
                      group.dots()));
              checkIfDue();
            });
  }

  private void checkIfDue() {
    ReplacedDots next = createGroup(getWallMillis());
    if (Math.abs(next.afterMillis() - groups.getLast().afterMillis()) < getCheckIntervalMillis()) {
      schedulePoll();
      return;
    }
    List<Dot> replaced = new ArrayList<>();
    int previousAdjustmentCount = adjustmentCount;
    CompletableFuture<Void> merged =
        needsBarrier || context.log().getUnmergedRecordCount() > 0 || index.isMergingCheckpoint()
            ? context.log().awaitBarrier()
            : CompletableFuture.completedFuture(null);
    needsBarrier = false;
    CompletableFuture<Void> check =
        merged
            .thenCompose(_ ->
                new IndexCursor(index, PAGE_ENTRY_COUNT)
                    .visitEntries(
                        context.getScheduler()::executeDeferred,
                        () -> index.getCount(Counter.UNSETTLED) > 0,
                        entry -> addIfReplaced(entry, replaced)))
            .thenRun(() -> {
              if (adjustmentCount == previousAdjustmentCount) {
                recordCheck(DotSet.ofDots(replaced), next);
              }
            });
    context
        .getScheduler()
        .observeFuture(
            check,
            _ -> schedulePoll(),
            _ -> {
              needsBarrier = true;
              schedulePoll();
            });
  }

  private void addIfReplaced(Entry entry, List<Dot> replaced) {
    LocalFile file = entry.local();
    if (file != null
        && file.version() != null
        && !entry.isSettled()
        && !isLive(file.getOwnerPath(entry.path()), file)) {
      replaced.add(file.version().dot());
    }
  }

  private void recordCheck(DotSet replaced, ReplacedDots next) {
    List<ReplacedDots> updated = new ArrayList<>();
    DotSet remaining = replaced;
    for (ReplacedDots group : groups.subList(0, groups.size() - 1)) {
      updated.add(group.withDots(group.dots().intersect(replaced)));
      remaining = remaining.computeDifference(group.dots());
    }
    updated.add(groups.getLast().withDots(remaining));
    updated.removeIf(group -> group.dots().isEmpty());
    updated.add(next);
    setGroups(updated);
  }

  /**
   * An idle index is rarely written. An older stored time only makes the device keep more files.
   */
  private void setGroups(List<ReplacedDots> newGroups) {
    groups = newGroups;
    long checkMillis = newGroups.getLast().afterMillis();
    if (!index.getKnowledge().equals(storedKnowledge)
        || Math.abs(checkMillis - storedMillis) >= IDLE_WRITE_INTERVAL_MILLIS) {
      storedKnowledge = index.getKnowledge();
      storedMillis = checkMillis;
      index.getJournal().putReplacedDots(newGroups);
    }
  }

  private ReplacedDots createGroup(long afterMillis) {
    return new ReplacedDots(afterMillis, getRetentionMillis(), DotSet.EMPTY);
  }

  private long getCheckIntervalMillis() {
    return Math.min(groups.getLast().retentionMillis(), getRetentionMillis())
        / CHECKS_PER_RETENTION;
  }

  private long getRetentionMillis() {
    return context.retention().get().toMillis();
  }

  private long getWallMillis() {
    return context.environment().clock().getWallMillis();
  }
}
