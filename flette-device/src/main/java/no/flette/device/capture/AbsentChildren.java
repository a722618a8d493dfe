package no.flette.device.capture;

import static no.flette.core.SmallLists.filterList;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import no.flette.core.FileId;
import no.flette.core.PathKeys;
import no.flette.core.PathView;
import no.flette.device.index.RowCapture;
import no.flette.device.index.RowCapture.Replacement;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.StoredNode;
import no.flette.device.work.FolderContext;
import no.flette.platform.Lane;

/**
 * Moves the entries that a device has not downloaded, when their directory is renamed over another.
 * Such a rename is captured entry by entry from the disk, which lacks them.
 */
record AbsentChildren(FolderContext context, CaptureSteps captures) {

  /** Returns the replacements among {@code directories} that leave an absent entry behind. */
  List<Replacement> listReplacements(List<String> directories) {
    List<Replacement> replacements = new ArrayList<>(0);
    for (String path : directories) {
      List<FileId> origins = context.index().getMoves().inodes().listOrigins(path);
      StoredNode origin = origins.isEmpty() ? null : context.index().findNode(origins.getFirst());
      if (origin != null
          && context.index().listChildren(origin.path()).stream()
              .anyMatch(context.filter()::isOnlyOnGrid)) {
        replacements.add(new Replacement(path, origin.path(), origins));
      }
    }
    return replacements;
  }

  /**
   * Call once the new directories are captured. The other half of an exchange is captured at once,
   * so that equal names conflict only until both moves are merged.
   */
  void moveChildren(List<Replacement> replacements, Lane lane, long generation) {
    for (Replacement replacement : replacements) {
      RowCapture action = beginAction(_ -> false);
      captures.addRecreations(action, PathKeys.joinPath(replacement.originPath(), "child"));
      captures.commitAction(action, lane, generation);
      moveChildren(replacement, lane, generation);
    }
  }

  private void moveChildren(Replacement replacement, Lane lane, long generation) {
    for (Entry child : context.index().listChildren(replacement.originPath())) {
      // In an exchange, the other directory's children may have arrived already.
      PathView view =
          new PathView(
              filterList(
                  child.view().nodes(),
                  node ->
                      node.parent() != null
                          && replacement.origins().contains(node.parent())
                          && context.index().listLocalPaths(node.getId()).isEmpty()));
      if (!view.isEmpty()) {
        String targetPath = PathKeys.joinPath(replacement.path(), PathKeys.getName(child.path()));
        RowCapture action = beginAction(_ -> true);
        action.getTree().overrideView(child.path(), view);
        action.getTree().overrideView(targetPath, PathView.EMPTY);
        action.addNodeMoves(child.path(), targetPath);
        captures.commitAction(action, lane, generation);
      }
    }
  }

  private RowCapture beginAction(Predicate<String> isActedOn) {
    return captures.beginAction(context.environment().clock().getWallMillis(), isActedOn);
  }
}
