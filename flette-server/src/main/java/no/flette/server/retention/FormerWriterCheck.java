package no.flette.server.retention;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Hash;
import no.flette.grid.FolderId;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.server.repair.CheckpointPolls;
import no.flette.server.store.CheckpointIndex;
import no.flette.server.store.StoredCheckpoint;

/**
 * Drops a checkpoint that this server accepted without knowing that its device had lost write
 * access. The other servers do not copy it, and no version depends on it.
 */
final class FormerWriterCheck implements BackgroundJob.Step {
  private final FolderId folderId;
  private final CheckpointIndex checkpoints;
  private final CheckpointPolls polls;
  private final Set<Hash> confirmedIds = new HashSet<>();

  FormerWriterCheck(FolderId folderId, CheckpointIndex checkpoints, CheckpointPolls polls) {
    this.folderId = folderId;
    this.checkpoints = checkpoints;
    this.polls = polls;
  }

  @Override
  public CompletableFuture<Long> runStep() {
    for (StoredCheckpoint stored : checkpoints.listCheckpoints(folderId)) {
      SignedCheckpoint checkpoint = stored.parsed().checkpoint();
      if (!stored.isBase()
          && !confirmedIds.contains(checkpoint.id())
          && !polls.peers().getMembership().canWrite(checkpoint.device(), folderId)) {
        return polls
            .pollWriter(checkpoint)
            .thenCompose(result -> applyResult(checkpoint.id(), result));
      }
    }
    return BackgroundJob.continueAfter(BackgroundJob.IDLE);
  }

  private CompletableFuture<Long> applyResult(Hash id, CheckpointPolls.Result result) {
    if (result == CheckpointPolls.Result.INCOMPLETE) {
      return CompletableFuture.failedFuture(
          new IOException("not every available server answered for checkpoint " + id));
    }
    StoredCheckpoint stored = checkpoints.findCheckpoint(folderId, id);
    if (result == CheckpointPolls.Result.CONFIRMED) {
      confirmedIds.add(id);
    } else if (stored != null && !stored.isBase()) {
      checkpoints.dropCheckpoint(stored);
    }
    return BackgroundJob.continueAfter(0);
  }
}
