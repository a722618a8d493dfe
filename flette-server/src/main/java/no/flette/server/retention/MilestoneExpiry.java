package no.flette.server.retention;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import no.flette.core.Hash;
import no.flette.grid.FolderId;
import no.flette.grid.coding.ReedSolomon;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.milestone.MilestoneReports;
import no.flette.grid.trust.Membership;
import no.flette.platform.Clock;
import no.flette.server.repair.MilestoneCensus;
import no.flette.server.store.MilestoneIndex;
import no.flette.server.store.StoredCheckpoint;

/** Finds the milestones of one folder that have expired, or whose release has taken effect. */
final class MilestoneExpiry implements BackgroundJob.Step {
  private static final long POLL_INTERVAL_MILLIS = Duration.ofMinutes(1).toMillis();
  private static final long MAX_GRACE_MILLIS = Duration.ofHours(12).toMillis();
  private static final int GRACE_DIVISOR = 8;

  private final Clock clock;
  private final FolderId folderId;
  private final MilestoneIndex milestones;
  private final MilestoneCensus census;
  private final Consumer<StoredCheckpoint> endListener;

  /** On the monotonic clock, so that a jump of all wall clocks can be corrected in time. */
  private final Map<Hash, Long> graceEndNanosById = new HashMap<>();

  MilestoneExpiry(
      Clock clock,
      FolderId folderId,
      MilestoneIndex milestones,
      MilestoneCensus census,
      Consumer<StoredCheckpoint> endListener) {
    this.clock = clock;
    this.folderId = folderId;
    this.milestones = milestones;
    this.census = census;
    this.endListener = endListener;
  }

  @Override
  public CompletableFuture<Long> runStep() {
    long delayMillis =
        milestones.listMilestones(folderId).stream()
            .mapToLong(this::getCensusDelay)
            .min()
            .orElse(BackgroundJob.IDLE);
    if (delayMillis > 0) {
      graceEndNanosById.clear();
      return BackgroundJob.continueAfter(delayMillis);
    }
    return census.collectReports(folderId).thenApply(this::applyCensus);
  }

  /** Other servers may have known a release for longer than this one. */
  private long getCensusDelay(StoredCheckpoint stored) {
    return census.peers().getMembership().getMilestoneReleases(folderId).containsKey(stored.getId())
        ? 0
        : census.log().getRemainingMillis(stored);
  }

  private long applyCensus(MilestoneReports reports) {
    Membership membership = census.peers().getMembership();
    long delayMillis = POLL_INTERVAL_MILLIS;
    for (StoredCheckpoint stored : milestones.listMilestones(folderId)) {
      SignedCheckpoint milestone = stored.parsed().checkpoint();
      boolean isExpired =
          reports.isExpired(milestone, membership) && !hasSuccessor(reports, milestone);
      if (!isExpired) {
        graceEndNanosById.remove(milestone.id());
      }
      if (reports.isReleased(milestone, membership)
          || (isExpired && isGraceOver(reports, milestone))) {
        endListener.accept(stored);
      }
      delayMillis = Math.min(delayMillis, getGraceMillis(milestone));
    }
    return delayMillis;
  }

  /** The draft protects the content until this server has pinned the saved milestone. */
  private static boolean hasSuccessor(MilestoneReports reports, SignedCheckpoint draft) {
    return !draft.isVerified()
        && reports.listSaved().stream()
            .anyMatch(saved -> saved.headerHash().equals(draft.headerHash()));
  }

  /** Starts the grace period. A milestone that too few servers have kept to read it gets none. */
  private boolean isGraceOver(MilestoneReports reports, SignedCheckpoint milestone) {
    long nowNanos = clock.getMonotonicNanos();
    long endNanos =
        graceEndNanosById.computeIfAbsent(
            milestone.id(),
            _ -> nowNanos + TimeUnit.MILLISECONDS.toNanos(getGraceMillis(milestone)));
    return nowNanos >= endNanos
        || reports.listServers(milestone, _ -> true).size() < ReedSolomon.FRAGMENT_COUNT;
  }

  private static long getGraceMillis(SignedCheckpoint milestone) {
    return Math.clamp(milestone.keepMillis() / GRACE_DIVISOR, 1000, MAX_GRACE_MILLIS);
  }
}
