package no.flette.server.retention;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Hash;
import no.flette.grid.FolderId;
import no.flette.platform.Futures;
import no.flette.server.proto.BasePinsRow;
import no.flette.server.repair.Peers;
import no.flette.server.store.Availability;
import no.flette.server.store.MilestoneIndex;
import no.flette.server.store.ShareStore;
import no.flette.server.store.StoredCheckpoint;
import org.jspecify.annotations.Nullable;

/** Pins the groups of one folder's milestones, and releases those of the ended ones. */
final class MilestonePinner implements BackgroundJob.Step {
  private final FolderId folderId;
  private final Peers peers;
  private final ShareStore store;
  private final MilestoneIndex milestones;
  private final Runnable pinListener;
  private final Set<Hash> endedIds = new HashSet<>();

  /**
   * These wait until the others are pinned, so that one unreadable page delays no other milestone.
   */
  private final Set<Hash> unreadableIds = new HashSet<>();

  private @Nullable GroupPinner pinner;
  private int indexGeneration;

  MilestonePinner(FolderId folderId, Peers peers, ShareStore store, Runnable pinListener) {
    this.folderId = folderId;
    this.peers = peers;
    this.store = store;
    this.milestones = store.getCheckpoints().getMilestones();
    this.pinListener = pinListener;
  }

  /** Makes the next steps drop {@code milestone}. */
  void markEnded(StoredCheckpoint milestone) {
    endedIds.add(milestone.getId());
  }

  @Override
  public CompletableFuture<Long> runStep() throws IOException {
    if (indexGeneration != store.getIndex().getGeneration()) {
      // The reopened index may lack rows that the pass in progress has written.
      indexGeneration = store.getIndex().getGeneration();
      pinner = null;
    }
    List<StoredCheckpoint> stored = milestones.listMilestones(folderId);
    for (StoredCheckpoint milestone : stored) {
      if (pinner != null && pinner.isCurrent(milestone)) {
        return continuePass(pinner, milestone);
      }
    }
    pinner = null;
    Availability availability = peers.getAvailability();
    for (StoredCheckpoint milestone : stored) {
      if (endedIds.contains(milestone.getId()) || hasPinnedSuccessor(milestone)) {
        dropBatch(milestone);
        return BackgroundJob.continueAfter(BackgroundJob.BATCH_PAUSE_MILLIS);
      }
      if (!unreadableIds.contains(milestone.getId())
          && !(store.getGroups().isPinnedFor(milestone, availability)
              && store.getGroups().isPinnedFor(milestone, store.getAssignments()))) {
        pinner = new GroupPinner(store.getScheduler(), peers, store, milestone);
        return continuePass(pinner, milestone);
      }
    }
    int unreadableCount = unreadableIds.size();
    unreadableIds.clear();
    if (unreadableCount > 0) {
      throw new IOException(
          "%d milestones of folder %s have an unreadable reference page"
              .formatted(unreadableCount, folderId));
    }
    return BackgroundJob.continueAfter(BackgroundJob.IDLE);
  }

  private boolean hasPinnedSuccessor(StoredCheckpoint draft) {
    return milestones
        .findSuccessor(draft.parsed().checkpoint())
        .filter(saved -> store.getGroups().findProgress(saved) != null)
        .isPresent();
  }

  private void dropBatch(StoredCheckpoint milestone) {
    // This matches no availability, so a restart pins the released groups again.
    store.getGroups().saveProgress(milestone, BasePinsRow.getDefaultInstance());
    if (!store.getGroups().releaseGroups(milestone)) {
      store.getCheckpoints().dropCheckpoint(milestone);
      endedIds.remove(milestone.getId());
      pinListener.run();
    }
    store.getIndex().commitWrites();
  }

  private CompletableFuture<Long> continuePass(GroupPinner pass, StoredCheckpoint milestone) {
    return pass.runStep()
        .handle((isComplete, error) -> {
          if (error != null) {
            var _ = Futures.requireIoException(error);
            unreadableIds.add(milestone.getId());
            pinner = null;
          } else if (isComplete) {
            pinner = null;
            pinListener.run();
          }
          return BackgroundJob.BATCH_PAUSE_MILLIS;
        });
  }
}
