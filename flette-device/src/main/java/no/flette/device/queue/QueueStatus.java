package no.flette.device.queue;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import no.flette.device.index.rows.OutboxCommit;
import no.flette.device.work.BlockedPath;
import no.flette.device.work.FolderContext;

/** Reads the unfinished work of an {@link OperationQueue}. */
public final class QueueStatus {
  public static final int MAX_ACTIVITY_PATH_COUNT = RecentSaves.MAX_PATH_COUNT;

  private final FolderContext context;
  private final EntryStore store;
  private final UnitScheduler scheduler;

  QueueStatus(FolderContext context, EntryStore store, UnitScheduler scheduler) {
    this.context = context;
    this.store = store;
    this.scheduler = scheduler;
  }

  /** Returns the number of files and directories with a change that is not acknowledged. */
  public long getNodeCount() {
    return store.getNodeCount()
        + streamUntrackedCommits().mapToLong(commit -> commit.paths().size()).sum();
  }

  /** Returns the paths that the signed commits write. */
  public List<String> listSignedPaths() {
    return scheduler.getOutbox().listCommits().stream()
        .flatMap(commit -> commit.paths().stream())
        .distinct()
        .toList();
  }

  public Collection<BlockedPath> listBlocked() {
    return scheduler.listBlocked();
  }

  /** Returns why the servers refused a change, if they have accepted none since. */
  public Optional<String> findLastFailure() {
    return scheduler.findLastFailure();
  }

  public Optional<String> findLimitProblem() {
    return store.isFull()
        ? Optional.of(
            "the queue is full; further deletes, renames of directories and the changes below those"
                + " stay in the working copy until the folder can be written")
        : Optional.empty();
  }

  public Activity getActivity() {
    RecentSaves recentSaves = scheduler.getOutbox().getRecentSaves();
    Set<String> listedPaths = new HashSet<>();
    return new Activity(
        store
            .streamEntries()
            .filter(entry ->
                entry.getOperation().change().isWorkingCopyChange()
                    && listedPaths.add(entry.getPath()))
            .limit(MAX_ACTIVITY_PATH_COUNT)
            .map(entry -> new Activity.QueuedPath(entry.getPath(), getQueueReason(entry.unit)))
            .toList(),
        recentSaves.listSaved());
  }

  /** Returns the commits whose operations the queue lacks. */
  Stream<OutboxCommit> streamUntrackedCommits() {
    return scheduler.getOutbox().listCommits().stream()
        .filter(commit ->
            commit.operationSequences().isEmpty()
                || store.findEntry(commit.operationSequences().getFirst()) == null);
  }

  private Activity.QueueReason getQueueReason(Unit unit) {
    return switch (unit.state) {
      case WAITING -> Activity.QueueReason.BACKLOG;
      case DEFERRED ->
          unit.timer == null || context.log().findWriteProblem().isPresent()
              ? Activity.QueueReason.FOLDER_PROBLEM
              : unit.failureCount > 0 ? Activity.QueueReason.RETRY : Activity.QueueReason.BACKLOG;
      case STORING, READY, SEALING -> Activity.QueueReason.UPLOAD;
      case SEALED, FINISHED -> Activity.QueueReason.ACKNOWLEDGEMENT;
    };
  }
}
