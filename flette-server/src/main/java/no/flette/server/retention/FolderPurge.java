package no.flette.server.retention;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.grid.FolderId;
import no.flette.server.store.CommitIndex;
import no.flette.server.store.CommitKey;
import no.flette.server.store.PreparedIndex;
import no.flette.server.store.ReferenceIndex;
import no.flette.server.store.ShareStore;
import no.flette.server.store.StoredCheckpoint;
import no.flette.server.store.Table;

/**
 * Drops all that references the ranges of a purged folder, except its milestones, after which the
 * {@link RangeCollector} frees them. The administrator's statement is the only evidence needed, so
 * no device or peer takes part.
 */
record FolderPurge(
    FolderId folderId, ShareStore store, RangeCollector collector, Runnable pinListener)
    implements BackgroundJob.Step {
  private static final int BATCH_COUNT = 64;

  @Override
  public CompletableFuture<Long> runStep() throws IOException {
    if (dropCommits() || releasePrepared() || dropCheckpoint() || collectOrphans()) {
      store.getIndex().commitWrites();
      return BackgroundJob.continueAfter(BackgroundJob.BATCH_PAUSE_MILLIS);
    }
    pinListener.run();
    return BackgroundJob.continueAfter(BackgroundJob.IDLE);
  }

  private boolean dropCommits() {
    CommitIndex commits = store.getCommits();
    byte[] prefix = Table.COMMIT.encodeKey(folderId.value());
    List<CommitKey> keys = commits.listKeys(prefix, prefix, BATCH_COUNT);
    keys.forEach(key -> commits.dropCommit(commits.getCommit(key)));
    return !keys.isEmpty();
  }

  private boolean releasePrepared() {
    byte[] prefix = Table.PREPARED.encodeKey(folderId.value());
    List<PreparedIndex.Segment> segments =
        store.getCommits().getPrepared().listSegments(prefix, prefix, BATCH_COUNT);
    segments.forEach(segment -> store.getCommits().releasePrepared(folderId, segment.header()));
    return !segments.isEmpty();
  }

  private boolean dropCheckpoint() {
    List<StoredCheckpoint> checkpoints = store.getCheckpoints().listCheckpoints(folderId);
    if (!checkpoints.isEmpty() && !store.getGroups().releaseGroups(checkpoints.getFirst())) {
      store.getCheckpoints().dropCheckpoint(checkpoints.getFirst());
    }
    return !checkpoints.isEmpty();
  }

  /** No writer can seal these packs any more, so they get no grace period. */
  private boolean collectOrphans() throws IOException {
    collector.requirePins();
    for (int count = 0; count < BATCH_COUNT; count++) {
      ReferenceIndex.Orphan orphan = store.getReferences().findFirstOrphan(folderId);
      if (orphan == null) {
        return count > 0;
      }
      store.getReferences().collectOrphan(folderId, orphan);
    }
    return true;
  }
}
