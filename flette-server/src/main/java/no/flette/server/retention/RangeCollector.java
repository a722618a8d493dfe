package no.flette.server.retention;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import no.flette.grid.FolderId;
import no.flette.platform.Clock;
import no.flette.server.repair.Recovery;
import no.flette.server.repair.RetentionPolicy;
import no.flette.server.store.CheckpointIndex;
import no.flette.server.store.Receipts;
import no.flette.server.store.ReferenceIndex;
import no.flette.server.store.ShareStore;
import no.flette.server.store.StoredCheckpoint;

/** Frees the ranges of one folder that nothing on this server references. */
final class RangeCollector implements BackgroundJob.Step {
  private static final int BATCH_PACK_COUNT = 64;

  private final Clock clock;
  private final FolderId folderId;
  private final Receipts receipts;
  private final ShareStore store;
  private final Recovery recovery;
  private long lastUploadMillis;

  RangeCollector(
      Clock clock, FolderId folderId, Receipts receipts, ShareStore store, Recovery recovery) {
    this.clock = clock;
    this.folderId = folderId;
    this.receipts = receipts;
    this.store = store;
    this.recovery = recovery;
    this.lastUploadMillis = clock.getWallMillis();
  }

  void recordUpload() {
    lastUploadMillis = clock.getWallMillis();
  }

  /**
   * Throws while a missing reference is no evidence, because a base or a milestone may list the
   * range.
   */
  void requirePins() throws IOException {
    CheckpointIndex checkpoints = store.getCheckpoints();
    if (!recovery.knowsBases()
        || Stream.concat(
                checkpoints.listCurrentBases(folderId).stream(),
                checkpoints.getMilestones().listMilestones(folderId).stream()
                    .filter(StoredCheckpoint::isSavedMilestone))
            .anyMatch(stored -> store.getGroups().findProgress(stored) == null)) {
      throw new IOException(
          "the base checkpoint or a milestone of folder " + folderId + " is not pinned yet");
    }
  }

  @Override
  public CompletableFuture<Long> runStep() throws IOException {
    requirePins();
    long delayMillis = 0;
    for (int count = 0; count < BATCH_PACK_COUNT && delayMillis <= 0; count++) {
      delayMillis = store.getReferences().collectReleasedPack(folderId) ? 0 : collectOrphan();
    }
    store.getIndex().commitWrites();
    return BackgroundJob.continueAfter(Math.max(delayMillis, BackgroundJob.BATCH_PAUSE_MILLIS));
  }

  /** Collects the oldest orphan if it is due or wholly referenced; otherwise returns the delay. */
  private long collectOrphan() {
    ReferenceIndex.Orphan orphan = store.getReferences().findFirstOrphan(folderId);
    if (orphan == null) {
      return BackgroundJob.IDLE;
    }
    long nowMillis = clock.getWallMillis();
    lastUploadMillis = Math.min(lastUploadMillis, nowMillis);
    long delayMillis =
        RetentionPolicy.of(receipts, folderId)
                .getOrphanDeadline(orphan.timeMillis(), lastUploadMillis)
            - nowMillis;
    if (delayMillis > 0
        && !store.getReferences().findUnreferencedRanges(folderId, orphan.packId()).isEmpty()) {
      return delayMillis;
    }
    store.getReferences().collectOrphan(folderId, orphan);
    return 0;
  }
}
