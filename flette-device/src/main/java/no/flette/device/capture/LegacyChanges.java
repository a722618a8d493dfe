package no.flette.device.capture;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import no.flette.core.CopyNames;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.core.PathView;
import no.flette.core.Version;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.IndexCursor;
import no.flette.device.index.RowCapture;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.index.rows.StoredNode;
import no.flette.device.rebuild.Rebuild;
import no.flette.device.recovery.RootTraits;
import no.flette.device.recovery.ShownVersion;
import no.flette.device.recovery.ShownVersionTable;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Captures the deletes and renames that an earlier release had queued, if a rebuild has only its
 * log of shown versions. The versions that they concern must not be installed before that.
 */
public final class LegacyChanges {
  private static final int PAGE_SIZE = 256;

  private record Move(FileId node, String targetPath) {}

  private final FolderContext context;
  private final FolderIndex index;
  private final CaptureSteps captures;
  private final ShownVersionTable records;
  private final Rebuild rebuild;
  private boolean isPending;

  public LegacyChanges(FolderContext context, Rebuild rebuild, CaptureSteps captures) {
    this.context = context;
    this.index = context.index();
    this.captures = captures;
    this.records = rebuild.records().getTable();
    this.rebuild = rebuild;
    this.isPending =
        index.getMetadata().isRebuilding()
            && !index.getMetadata().isJoin()
            && records.hasMarker(RootTraits.Marker.UNQUEUED_DELETES)
            && !records.getChangedDots().isEmpty();
  }

  public boolean isPending() {
    return isPending;
  }

  /**
   * Call once the files are hashed. A repetition after a crash finds only the remaining changes.
   */
  public CompletableFuture<Void> captureChanges() {
    if (!isPending) {
      return CompletableFuture.completedFuture(null);
    }
    // A device without write access publishes no delete.
    return context
        .log()
        .awaitBarrier()
        .thenCompose(_ -> captureMoves())
        .thenCompose(_ ->
            context.writeAccess().isGranted()
                ? captureDeletes()
                : CompletableFuture.<Void>completedFuture(null))
        .thenCompose(_ -> index.awaitProjection())
        .thenRun(() -> isPending = false);
  }

  private CompletableFuture<Void> captureMoves() {
    if (!records.hasMarker(RootTraits.Marker.UNQUEUED_MOVES)) {
      return CompletableFuture.completedFuture(null);
    }
    Map<Dot, Version> versionsByDot = new HashMap<>();
    Deque<Move> moves = new ArrayDeque<>();
    return visitIndex(entry ->
            entry.getLive().stream()
                .filter(version -> records.getChangedDots().containsDot(version.dot()))
                .forEach(version -> versionsByDot.put(version.dot(), version)))
        .thenCompose(_ ->
            visitIndex(entry -> {
              Version version = versionsByDot.get(records.findChangedDot(entry.path()));
              if (version != null
                  && entry.local() != null
                  && entry.local().isDirectory() == (version.item() instanceof Item.Directory)
                  && !CopyNames.hasMarker(PathKeys.getName(entry.path()))
                  && records.hasRecord(entry.path(), ShownVersion.Kind.MOVED, version)) {
                moves.add(new Move(version.node(), entry.path()));
              }
            }))
        .thenCompose(_ -> drainMoves(moves));
  }

  /** Captures {@code moves}, parents first. One whose target is occupied follows the others. */
  private CompletableFuture<Void> drainMoves(Deque<Move> moves) {
    Deque<Move> postponed = new ArrayDeque<>();
    Set<String> postponedPaths = new HashSet<>();
    int moveCount = moves.size();
    return AsyncLoop.repeatStep(
            context.getScheduler(),
            () ->
                index
                    .awaitProjection()
                    .thenApply(_ -> {
                      Move move = moves.poll();
                      if (move != null
                          && (PathKeys.findAncestor(move.targetPath(), postponedPaths::contains)
                                  != null
                              || !tryCaptureMove(move))) {
                        postponed.add(move);
                        postponedPaths.add(move.targetPath());
                      }
                      return move != null;
                    }))
        .thenCompose(_ ->
            postponed.size() < moveCount
                ? drainMoves(postponed)
                : CompletableFuture.completedFuture(null));
  }

  /** Returns false if the target of {@code move} is occupied. */
  private boolean tryCaptureMove(Move move) {
    StoredNode node = index.findNode(move.node());
    String targetPath = move.targetPath();
    if (node == null
        || node.isHidden()
        || PathKeys.isWithin(targetPath, node.path())
        || mayBePublished(node)) {
      return true;
    } else if (index.getEntry(targetPath).isLive()) {
      return false;
    }
    Entry source = index.getEntry(node.path());
    if (node.state().isDirectory()) {
      List<String> reusedPaths =
          Stream.concat(
                  Stream.of(source),
                  index.listDescendants(source.path(), "", Integer.MAX_VALUE).stream())
              .filter(Entry::isLocalDirectory)
              .map(Entry::path)
              .toList();
      captures.captureProjectedRename(source.path(), targetPath, reusedPaths);
    } else {
      RowCapture action = beginAction(source.path());
      showProjection(action, PathKeys.getParent(targetPath));
      action.getTree().overrideView(targetPath, PathView.EMPTY);
      action.getCapture().moveFile(source.path(), targetPath);
      captures.commitAction(action, Lane.BULK, Generations.OLDEST);
    }
    return true;
  }

  /** The move of a backup may have been published and undone since. */
  private boolean mayBePublished(StoredNode node) {
    return !rebuild.matcher().isOriginalRoot()
        && node.published().stream()
            .anyMatch(record -> record.timeMillis() > records.getModifiedMillis());
  }

  private CompletableFuture<Void> captureDeletes() {
    Deque<String> paths = new ArrayDeque<>();
    return visitIndex(
            entry -> {
              if (findRemovedVersion(entry) != null) {
                paths.add(entry.path());
              }
            })
        .thenCompose(_ ->
            AsyncLoop.repeatStep(
                context.getScheduler(),
                () ->
                    index
                        .awaitProjection()
                        .thenApply(_ -> {
                          String path = paths.pollLast();
                          if (path != null) {
                            captureDelete(index.getEntry(path));
                          }
                          return path != null;
                        })));
  }

  private void captureDelete(Entry entry) {
    Version version = findRemovedVersion(entry);
    if (version == null) {
      return;
    }
    rebuild.records().addRemovedContent(Snapshot.getHash(version.item()));
    RowCapture action = beginAction(entry.path());
    // The versions that have arrived since are no choice of this user.
    if (version.item() instanceof Item.Directory) {
      action.getCapture().removeDirectory(entry.path());
    } else if (entry.getLive().size() == 1) {
      action.getCapture().removeFile(entry.path());
    } else {
      action.getCapture().removeEarlierVersions(entry.path(), DotSet.of(version.dot()));
    }
    captures.commitAction(action, Lane.BULK, Generations.OLDEST);
  }

  private @Nullable Version findRemovedVersion(Entry entry) {
    return entry.local() != null
        ? null
        : entry.getLive().stream()
            .filter(version -> records.hasRecord(entry.path(), ShownVersion.Kind.REMOVED, version))
            .findFirst()
            .orElse(null);
  }

  private RowCapture beginAction(String path) {
    RowCapture action =
        captures.beginAction(context.environment().clock().getWallMillis(), _ -> false);
    showProjection(action, path);
    return action;
  }

  /**
   * Lets {@code action} see the live entries at and above {@code path}, which need not have rows.
   */
  private void showProjection(RowCapture action, String path) {
    for (String ancestor = path; !ancestor.isEmpty(); ancestor = PathKeys.getParent(ancestor)) {
      PathView view = index.getEntry(ancestor).view();
      if (!view.isEmpty()) {
        action.getTree().overrideView(ancestor, view);
      }
    }
  }

  private CompletableFuture<Void> visitIndex(Consumer<Entry> visitor) {
    return index
        .awaitProjection()
        .thenCompose(_ ->
            new IndexCursor(index, PAGE_SIZE)
                .visitEntries(context.getScheduler(), () -> true, visitor));
  }
}
