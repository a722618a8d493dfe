package no.flette.device.engine;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.core.FileMove;
import no.flette.core.FileState;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.PathSet;
import no.flette.device.work.FolderContext;
import no.flette.platform.AsyncLoop;

/**
 * Drops the unpublished locations of the renames from or to a root. They have no tasks. Installs
 * then return the files to their published paths.
 */
final class MoveDiscarder {
  private static final int PAGE_PATH_COUNT = 256;

  private final FolderContext context;
  private final FolderIndex index;
  private final MovePublisher publisher;
  private final String root;
  private final Consumer<String> onDiscarded;
  private String lastPath = "";

  /** {@code onDiscarded} receives the path to which each entry had been moved. */
  MoveDiscarder(
      FolderContext context, MovePublisher publisher, String root, Consumer<String> onDiscarded) {
    this.context = context;
    this.index = context.index();
    this.publisher = publisher;
    this.root = root;
    this.onDiscarded = onDiscarded;
  }

  CompletableFuture<Void> discardMoves() {
    return AsyncLoop.repeatStep(
        context.getScheduler(), () -> CompletableFuture.completedFuture(discardPage()));
  }

  private boolean discardPage() {
    if (context.log().findWriteProblem().isEmpty()) {
      return false;
    }
    long generation = context.getGeneration();
    List<String> paths = index.listPaths(PathSet.UNPUBLISHED_MOVES, lastPath, PAGE_PATH_COUNT);
    for (String path : paths) {
      lastPath = path;
      for (FileState file : index.listFiles(path)) {
        Version location = file.findUnpublishedLocation();
        if (location != null && isWithinRoot(FileMove.ofLocation(file, location))) {
          index.setUnpublishedLocation(
              file.id(), null, changed -> publisher.requestInstall(changed, generation));
          onDiscarded.accept(path);
        }
      }
    }
    publisher.resumePublishing(generation);
    return paths.size() == PAGE_PATH_COUNT;
  }

  /** The rename of a directory above the root is no change within it. */
  private boolean isWithinRoot(FileMove move) {
    return PathKeys.isWithin(PathKeys.getAncestor(move.sourcePath(), move.depth()), root)
        || PathKeys.isWithin(PathKeys.getAncestor(move.targetPath(), move.depth()), root);
  }
}
