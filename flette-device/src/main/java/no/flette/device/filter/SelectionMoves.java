package no.flette.device.filter;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import no.flette.core.Chain;
import no.flette.core.FileId;
import no.flette.core.NodeView;
import no.flette.core.PathKeys;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.MovedDirectory;
import no.flette.platform.Scheduler;

/**
 * Makes a selection follow its directories. It binds each selected path and its ancestors to their
 * nodes before a merge moves any, and then reads their new paths. So a directory that takes the
 * name of another in the same merge does not take its rule.
 */
final class SelectionMoves {
  private final Scheduler scheduler;
  private final FolderIndex index;
  private final SelectionMatcher matcher;

  /** The nodes of the paths of {@code original} and of their ancestors, until the merge ends. */
  private final Map<String, Set<FileId>> nodesByPath = new LinkedHashMap<>();

  private Selection original = Selection.ALL;

  SelectionMoves(Scheduler scheduler, FolderIndex index, SelectionMatcher matcher) {
    this.scheduler = scheduler;
    this.index = index;
    this.matcher = matcher;
  }

  /** Returns {@code current} after {@code moves}, which the entries do not reflect yet. */
  Selection followMoves(Selection current, List<MovedDirectory> moves) {
    if (current.isAll() || moves.isEmpty()) {
      return current;
    }
    if (nodesByPath.isEmpty()) {
      bindPaths(current);
    }
    List<Selection.Move> targets = new ArrayList<>();
    nodesByPath.forEach((path, nodes) -> {
      String foldedPath = Selection.foldPath(path);
      // A move in log format 2 gives a directory another ID.
      moves.stream()
          .filter(move ->
              move.node().id().hasCreationDot()
                  && Selection.foldPath(move.sourcePath()).equals(foldedPath))
          .forEach(move -> nodes.add(move.node().id()));
      nodes.stream()
          .flatMap(node -> Stream.ofNullable(index.findChain(node)))
          .map(Chain::getPath)
          .min(Comparator.comparing(target -> Selection.foldPath(target).equals(foldedPath)))
          .ifPresent(target -> targets.add(new Selection.Move(path, target)));
    });
    return original.followMoves(targets);
  }

  private void bindPaths(Selection selection) {
    original = selection;
    for (List<String> paths : List.of(selection.getIncludedPaths(), selection.getExcludedPaths())) {
      for (String path : paths) {
        for (String ancestor = path; !ancestor.isEmpty(); ancestor = PathKeys.getParent(ancestor)) {
          nodesByPath.computeIfAbsent(ancestor, this::listDirectories);
        }
      }
    }
    if (index.isMergingCheckpoint()) {
      scheduler.observeFuture(index.awaitCheckpointMerge(), _ -> releasePaths());
    } else {
      scheduler.execute(this::releasePaths);
    }
  }

  /** The entries of a half-moved directory could bind a path to the wrong nodes. */
  private void releasePaths() {
    scheduler.observeFuture(index.awaitProjection(), _ -> nodesByPath.clear());
  }

  private Set<FileId> listDirectories(String path) {
    return matcher.findSpelling(path).stream()
        .flatMap(spelling -> index.getEntry(spelling).view().listDirectories().stream())
        .map(NodeView::getId)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }
}
