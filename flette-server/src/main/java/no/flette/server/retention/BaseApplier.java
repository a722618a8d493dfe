package no.flette.server.retention;

import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import no.flette.grid.FolderId;
import no.flette.platform.Scheduler;
import no.flette.server.feed.CheckpointLog;
import no.flette.server.proto.BasePinsRow;
import no.flette.server.repair.Peers;
import no.flette.server.store.CheckpointIndex;
import no.flette.server.store.ShareStore;
import no.flette.server.store.StoredCheckpoint;
import org.jspecify.annotations.Nullable;

/**
 * Applies one folder's base: pins its groups, then truncates the log, then drops older checkpoints.
 * A live range is therefore never without a reference. An interrupted pass is repeated.
 */
final class BaseApplier implements BackgroundJob.Step {
  private final Scheduler scheduler;
  private final FolderId folderId;
  private final Peers peers;
  private final ShareStore store;
  private final CheckpointLog checkpointLog;
  private final Runnable pinListener;
  private @Nullable GroupPinner pinner;
  private @Nullable LogTruncation truncation;
  private int indexGeneration;

  BaseApplier(
      Scheduler scheduler,
      FolderId folderId,
      Peers peers,
      ShareStore store,
      CheckpointLog checkpointLog,
      Runnable pinListener) {
    this.scheduler = scheduler;
    this.folderId = folderId;
    this.peers = peers;
    this.store = store;
    this.checkpointLog = checkpointLog;
    this.pinListener = pinListener;
  }

  @Override
  public CompletableFuture<Long> runStep() throws IOException {
    if (indexGeneration != store.getIndex().getGeneration()) {
      // The reopened index may lack rows that the passes in progress have written.
      indexGeneration = store.getIndex().getGeneration();
      pinner = null;
      truncation = null;
    }
    CheckpointIndex checkpoints = store.getCheckpoints();
    for (StoredCheckpoint base : checkpoints.listCurrentBases(folderId)) {
      if (!store.getGroups().isPinnedFor(base, peers.getAvailability())) {
        return pinGroups(base);
      }
      BasePinsRow progress = Objects.requireNonNull(store.getGroups().findProgress(base));
      if (!progress.getIsTruncated()) {
        truncateLog(base, progress);
        return BackgroundJob.continueAfter(BackgroundJob.BATCH_PAUSE_MILLIS);
      }
    }
    for (StoredCheckpoint stored : checkpoints.listCheckpoints(folderId)) {
      if (checkpoints.isBelowBase(stored.parsed())) {
        if (!store.getGroups().releaseGroups(stored)) {
          checkpoints.dropCheckpoint(stored);
          pinListener.run();
        }
        store.getIndex().commitWrites();
        return BackgroundJob.continueAfter(BackgroundJob.BATCH_PAUSE_MILLIS);
      }
    }
    return BackgroundJob.continueAfter(BackgroundJob.IDLE);
  }

  private CompletableFuture<Long> pinGroups(StoredCheckpoint base) {
    if (pinner == null || !pinner.isCurrent(base)) {
      pinner = new GroupPinner(scheduler, peers, store, base);
    }
    return pinner
        .runStep()
        .thenApply(isComplete -> {
          if (isComplete) {
            pinner = null;
            pinListener.run();
          }
          return BackgroundJob.BATCH_PAUSE_MILLIS;
        });
  }

  private void truncateLog(StoredCheckpoint base, BasePinsRow progress) throws IOException {
    if (truncation == null || !truncation.isFor(base)) {
      if (!checkpointLog.hasPages(base)) {
        throw new IOException(
            "the pages of base checkpoint " + base.getId() + " are not rebuilt yet");
      }
      truncation = new LogTruncation(store.getCommits(), base);
    }
    if (truncation.runStep()) {
      truncation = null;
      store.getGroups().saveProgress(base, progress.toBuilder().setIsTruncated(true).build());
      pinListener.run();
    }
    store.getIndex().commitWrites();
  }
}
