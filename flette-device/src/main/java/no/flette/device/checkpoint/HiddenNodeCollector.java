package no.flette.device.checkpoint;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import no.flette.core.Change;
import no.flette.core.NodeState;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Counter;
import no.flette.device.index.rows.PathSet;
import no.flette.device.work.FolderContext;

/**
 * Removes the records that a race has left without a path, such as a chmod of a deleted file. They
 * stay for the retention period, in which a concurrent change may still show their node again.
 */
public final class HiddenNodeCollector {
  private static final int SLICE_PATH_COUNT = 256;

  private final FolderContext context;
  private final FolderIndex index;
  private final Consumer<List<NodeState>> enqueueCollects;

  public HiddenNodeCollector(FolderContext context, Consumer<List<NodeState>> enqueueCollects) {
    this.context = context;
    this.index = context.index();
    this.enqueueCollects = enqueueCollects;
  }

  /** Visits the hidden nodes in deferred tasks. The writer of a checkpoint calls it. */
  public void startPass() {
    context.getScheduler().executeDeferred(() -> runSlice(""));
  }

  /** A device whose clock is ahead must not end the claims of others. */
  private List<NodeState> pollExpiredNodes(String path) {
    OptionalLong nowMillis =
        path.equals(Change.Claim.HOME_PATH)
            ? context.findGridMillis()
            : OptionalLong.of(context.environment().clock().getWallMillis());
    return nowMillis.isEmpty()
        ? List.of()
        : index
            .getHiddenNodes()
            .pollExpiredNodes(path, nowMillis.getAsLong(), context.retention().get());
  }

  private void runSlice(String afterPath) {
    // A missing record could enable a KEEP.
    if (index.getCount(Counter.PENDING) > 0
        || index.isMergingCheckpoint()
        || index.isProjecting("")
        || context.log().findWriteProblem().isPresent()) {
      return;
    }
    List<String> paths = index.listPaths(PathSet.HIDDEN_NODES, afterPath, SLICE_PATH_COUNT);
    List<NodeState> nodes =
        paths.stream().flatMap(path -> pollExpiredNodes(path).stream()).toList();
    if (!nodes.isEmpty()) {
      enqueueCollects.accept(nodes);
    }
    if (paths.size() == SLICE_PATH_COUNT) {
      context.getScheduler().executeDeferred(() -> runSlice(paths.getLast()));
    }
  }
}
