package no.flette.device.index.rows;

import static no.flette.core.SmallLists.filterList;
import static no.flette.core.SmallLists.hasMatch;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.PathProjector;
import no.flette.core.PathView;
import no.flette.core.PlacedNode;
import no.flette.core.Projection;
import no.flette.core.SegmentMerge;
import no.flette.core.Sibling;
import no.flette.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * One row of the index: the projection and the working copy's state at one path.
 *
 * @param nodes the nodes that the projection puts here, and the hidden nodes of this home path
 * @param view what {@code nodes} show, including queued operations
 * @param departed the {@linkplain SegmentMerge#getDepartedDots departed dots}, until all of them
 *     have arrived
 * @param childCount the number of children that are {@linkplain #isLive live}
 * @param copyPaths the paths of the local conflict and incoming copies of this path
 */
public record Entry(
    String path,
    List<StoredNode> nodes,
    PathView view,
    DotSet departed,
    int childCount,
    HomeLinks home,
    @Nullable LocalFile local,
    List<String> copyPaths) {
  public static Entry ofEmpty(String path) {
    return ofView(path, PathView.EMPTY, 0, null, List.of());
  }

  /** Returns an input for the planner that has no stored nodes. */
  public static Entry ofView(
      String path,
      PathView view,
      int childCount,
      @Nullable LocalFile local,
      List<String> copyPaths) {
    return new Entry(
        path, List.of(), view, DotSet.EMPTY, childCount, HomeLinks.NONE, local, copyPaths);
  }

  /** Returns the shown versions, in dot order. */
  public List<Version> getLive() {
    return view.listVersions();
  }

  /** Returns the nodes of {@link #view}. */
  public List<StoredNode> listNodes() {
    return filterList(nodes, node -> view.findNode(node.id()) != null);
  }

  /** Returns whether the path has live descendants and no version of a directory. */
  public boolean isImpliedDirectory() {
    return childCount > 0 && !hasLiveDirectory();
  }

  /** Returns whether the projection has a directory here, with or without a version. */
  public boolean showsDirectory() {
    return childCount > 0 || hasLiveDirectory();
  }

  public boolean hasLiveDirectory() {
    return hasVersion(true);
  }

  public boolean hasLiveFile() {
    return hasVersion(false);
  }

  /** Returns whether a record that is known to precede the path's state has not arrived. */
  public boolean hasGap() {
    return !home.pending().isEmpty() || !departed.isEmpty();
  }

  /** Returns whether the path shows a version or has a descendant that does. */
  public boolean isLive() {
    return childCount > 0 || !getLive().isEmpty();
  }

  /** Returns the local file, unless it is a copy that belongs to another path. */
  public @Nullable LocalFile getMain() {
    return local != null && local.copy() == null ? local : null;
  }

  /** Returns whether the main file has the content of {@code version}, or would by a download. */
  public boolean showsContentOnceFetched(Version version, String deviceName) {
    if (local != null) {
      return local.copy() == null && local.snapshot().hasContentOf(version.item());
    }
    Sibling main =
        hasLiveFile()
            ? Projection.projectVersions(getLive(), deviceName, childCount > 0).main()
            : null;
    return main != null && main.version().hasContentOf(version);
  }

  /** Returns whether the working copy has a directory here, or would get one by a download. */
  public boolean isDirectoryOnceFetched() {
    return local == null ? showsDirectory() : isLocalDirectory();
  }

  public boolean isLocalDirectory() {
    return local != null && local.isDirectory();
  }

  public boolean isConflict() {
    // The device name decides only which sibling gets the file name.
    return (childCount > 0 || getLive().size() > 1)
        && hasLiveFile()
        && Projection.projectVersions(getLive(), "", childCount > 0).isConflict();
  }

  /** Returns whether the path has no conflict and the working copy has applied exactly its view. */
  public boolean isSettled() {
    LocalFile main = getMain();
    if (!copyPaths.isEmpty() || isConflict() || (main != null) != isLive()) {
      return false;
    }
    return main == null
        || ((main.isDirectory() || !isImpliedDirectory()) && main.view().equals(selectMainView()));
  }

  /**
   * Returns whether this is a new local file that the grid lacks, so nothing is to be installed.
   */
  public boolean isLocalOnly() {
    LocalFile main = getMain();
    return main != null
        && main.isUnpublished()
        && main.base().isEmpty()
        && !isLive()
        && copyPaths.isEmpty();
  }

  public boolean isEmpty() {
    return nodes.isEmpty()
        && childCount == 0
        && departed.isEmpty()
        && home.isEmpty()
        && local == null
        && copyPaths.isEmpty();
  }

  boolean hasNode(Predicate<StoredNode> isMatch) {
    for (StoredNode node : nodes) {
      if (isMatch.test(node)) {
        return true;
      }
    }
    return false;
  }

  /** Returns an input for the planner that shows {@code newView}. It must not be stored. */
  public Entry withView(PathView newView) {
    return new Entry(path, nodes, newView, departed, childCount, home, local, copyPaths);
  }

  /** Returns an input for the planner that has only the local files. It must not be stored. */
  public Entry withoutNodes() {
    return ofView(path, PathView.EMPTY, 0, local, copyPaths);
  }

  /** Returns this entry as a dry run sees it after a rename. It must not be stored. */
  public Entry withPath(String newPath) {
    return new Entry(newPath, nodes, view, departed, childCount, home, local, copyPaths);
  }

  public Entry withNodes(List<StoredNode> newNodes) {
    PathView projected = projectNodes(newNodes, departed);
    PathView newView = local != null && local.view().equals(projected) ? local.view() : projected;
    return new Entry(path, newNodes, newView, departed, childCount, home, local, copyPaths);
  }

  public Entry withDeparted(DotSet newDeparted) {
    PathView newView = projectNodes(nodes, newDeparted);
    return new Entry(path, nodes, newView, newDeparted, childCount, home, local, copyPaths);
  }

  public Entry withChildCount(int newCount) {
    return new Entry(path, nodes, view, departed, newCount, home, local, copyPaths);
  }

  public Entry withHome(HomeLinks newHome) {
    return new Entry(path, nodes, view, departed, childCount, newHome, local, copyPaths);
  }

  public Entry withLocal(@Nullable LocalFile newLocal) {
    // One instance of a settled view needs less memory, and no further comparison.
    LocalFile shared =
        newLocal != null && newLocal.view().equals(view)
            ? newLocal.withView(view, newLocal.version())
            : newLocal;
    return new Entry(path, nodes, view, departed, childCount, home, shared, copyPaths);
  }

  public Entry withCopyPaths(List<String> newCopyPaths) {
    return new Entry(path, nodes, view, departed, childCount, home, local, newCopyPaths);
  }

  public static PathView projectNodes(List<StoredNode> nodes, DotSet departed) {
    List<PlacedNode> placed = new ArrayList<>(nodes.size());
    for (StoredNode node : nodes) {
      PlacedNode shown = node.placed();
      if (shown != null) {
        placed.add(shown);
      }
    }
    return placed.isEmpty()
        ? PathView.EMPTY
        : PathProjector.projectPath(
            placed,
            departed,
            keep -> !hasMatch(nodes, node -> node.unappliedKeeps().containsDot(keep.dot())));
  }

  private PathView selectMainView() {
    return showsDirectory()
        ? view.selectDirectories()
        : view.nodes().size() == 1 ? view : view.selectVersions(view.getVersionDots());
  }

  private boolean hasVersion(boolean isDirectory) {
    for (Version version : getLive()) {
      if (version.item() instanceof Item.Directory == isDirectory) {
        return true;
      }
    }
    return false;
  }
}
