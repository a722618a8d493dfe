package no.flette.device.engine;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import no.flette.core.FileId;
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

  private interface Visitor {
    void visitMove(String path, FileId id, Rename rename);
  }

  /** The entry that the user renamed, which is the moved one or a directory above it. */
  private record Rename(String source, String target) {
    static Rename ofMove(FileMove move) {
      return new Rename(
          PathKeys.getAncestor(move.sourcePath(), move.depth()),
          PathKeys.getAncestor(move.targetPath(), move.depth()));
    }

    boolean isWithin(String root) {
      return PathKeys.isWithin(source, root) || PathKeys.isWithin(target, root);
    }

    /** Returns one of {@code paths} that is at or below the source or the target. */
    Optional<String> findAffectedPath(NavigableSet<String> paths) {
      return Stream.of(source, source + "/", target, target + "/")
          .flatMap(start -> Stream.ofNullable(paths.ceiling(start)))
          .filter(path -> PathKeys.isWithin(path, source) || PathKeys.isWithin(path, target))
          .findFirst();
    }
  }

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

  /**
   * Drops nothing if a change that stays queued is at the old or new name of one of the renames. It
   * would conflict with the returning entry, or move along with it.
   *
   * @param keptEditPaths the paths of the queued edits outside the root
   */
  CompletableFuture<Void> discardMoves(
      List<String> keptEditPaths, Map<String, String> failuresByPath) {
    NavigableSet<String> keptPaths = new TreeSet<>(keptEditPaths);
    Set<Rename> renames = new LinkedHashSet<>();
    return visitMoves(
            (path, _, rename) -> {
              if (rename.isWithin(root)) {
                renames.add(rename);
              } else {
                keptPaths.add(path);
              }
            })
        .thenCompose(_ -> {
          for (Rename rename : renames) {
            Optional<String> keptPath = rename.findAffectedPath(keptPaths);
            if (keptPath.isPresent()) {
              failuresByPath.put(
                  rename.target(),
                  "the change of %s depends on this rename; discard that first, or a directory that has both"
                      .formatted(keptPath.get()));
              return CompletableFuture.completedFuture(null);
            }
          }
          return visitMoves(this::discardMove);
        });
  }

  private void discardMove(String path, FileId id, Rename rename) {
    if (rename.isWithin(root)) {
      long generation = context.getGeneration();
      index.setUnpublishedLocation(
          id, null, changed -> publisher.requestInstall(changed, generation));
      onDiscarded.accept(path);
    }
  }

  private CompletableFuture<Void> visitMoves(Visitor visitor) {
    lastPath = "";
    return AsyncLoop.repeatStep(
        context.getScheduler(), () -> CompletableFuture.completedFuture(visitPage(visitor)));
  }

  private boolean visitPage(Visitor visitor) {
    if (context.log().findWriteProblem().isEmpty()) {
      return false;
    }
    List<String> paths = index.listPaths(PathSet.UNPUBLISHED_MOVES, lastPath, PAGE_PATH_COUNT);
    for (String path : paths) {
      lastPath = path;
      for (FileState file : index.listFiles(path)) {
        Version location = file.findUnpublishedLocation();
        if (location != null) {
          visitor.visitMove(path, file.id(), Rename.ofMove(FileMove.ofLocation(file, location)));
        }
      }
    }
    publisher.resumePublishing(context.getGeneration());
    return paths.size() == PAGE_PATH_COUNT;
  }
}
