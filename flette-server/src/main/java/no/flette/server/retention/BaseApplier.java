package no.flette.server.retention;

import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import no.flette.grid.FolderId;
import no.flette.grid.checkpoint.CheckpointEvidence;
import no.flette.platform.Scheduler;
import no.flette.server.proto.BasePinsRow;
import no.flette.server.repair.CheckpointPolls;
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
  private final CheckpointPolls polls;
  private final Runnable pinListener;
  private @Nullable GroupPinner pinner;
  private @Nullable LogTruncation truncation;
  private int indexGeneration;

  BaseApplier(FolderId folderId, ShareStore store, CheckpointPolls polls, Runnable pinListener) {
    this.scheduler = polls.scheduler();
    this.folderId = folderId;
    this.peers = polls.peers();
    this.store = store;
    this.polls = polls;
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
      if (!store.getGroups().isPinnedFor(base, peers.getAvailability())
          || !store.getGroups().isPinnedFor(base, store.getAssignments())) {
        return pinGroups(base);
      }
      BasePinsRow progress = Objects.requireNonNull(store.getGroups().findProgress(base));
      if (!progress.getIsTruncated()) {
        if (truncation == null || !truncation.isFor(base)) {
          return startTruncation(base);
        }
        truncateLog(truncation, base, progress);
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

  /** This server's own flag is no evidence, because its store or its clock may be wrong. */
  private CompletableFuture<Long> startTruncation(StoredCheckpoint base) throws IOException {
    if (!polls.checkpointLog().hasPages(base)) {
      throw new IOException(
          "the pages of base checkpoint " + base.getId() + " are not rebuilt yet");
    }
    return polls
        .pollServers(base.parsed().checkpoint(), CheckpointEvidence::isBaseOfTwoServers)
        .thenCompose(result -> {
          if (result != CheckpointPolls.Result.CONFIRMED) {
            return CompletableFuture.failedFuture(
                new IOException("no other server confirms base checkpoint " + base.getId()));
          }
          truncation = new LogTruncation(store.getCommits(), base);
          return BackgroundJob.continueAfter(0);
        });
  }

  private void truncateLog(LogTruncation pass, StoredCheckpoint base, BasePinsRow progress) {
    if (pass.runStep()) {
      truncation = null;
      store.getGroups().saveProgress(base, progress.toBuilder().setIsTruncated(true).build());
      pinListener.run();
    }
    store.getIndex().commitWrites();
  }
}
