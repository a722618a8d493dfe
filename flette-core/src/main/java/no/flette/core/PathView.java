package no.flette.core;

import static no.flette.core.SmallLists.concatLists;
import static no.flette.core.SmallLists.filterList;
import static no.flette.core.SmallLists.hasMatch;
import static no.flette.core.SmallLists.mapList;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The nodes at one path. It is the result of the projection, the base of a local row, and the input
 * of {@link Capture}. Directories at one path are one directory, and files are in conflict.
 *
 * @param nodes in the order of their IDs
 */
public record PathView(List<NodeView> nodes) {
  public static final PathView EMPTY = new PathView(List.of());

  public PathView {
    nodes =
        nodes.size() <= 1
            ? List.copyOf(nodes)
            : nodes.stream().sorted(Comparator.comparing(NodeView::getId)).toList();
  }

  public static PathView of(NodeView node) {
    return new PathView(List.of(node));
  }

  public boolean isEmpty() {
    return nodes.isEmpty();
  }

  public @Nullable NodeView findNode(FileId id) {
    for (int index = 0; index < nodes.size(); index++) {
      if (nodes.get(index).getId().equals(id)) {
        return nodes.get(index);
      }
    }
    return null;
  }

  public List<NodeView> listDirectories() {
    return filterList(nodes, NodeView::isDirectory);
  }

  /** Returns the regular files and symbolic links. */
  public List<NodeView> listFiles() {
    return filterList(nodes, node -> !node.isDirectory());
  }

  /** Returns the shown versions in dot order, which {@link Projection} assigns to file names. */
  public List<Version> listVersions() {
    if (nodes.isEmpty()) {
      return List.of();
    }
    return nodes.size() == 1
        ? nodes.getFirst().versions()
        : nodes.stream()
            .flatMap(node -> node.versions().stream())
            .sorted(Comparator.comparing(Version::dot))
            .toList();
  }

  public DotSet getVersionDots() {
    return Version.collectDots(listVersions());
  }

  /** Returns the permissions of a view that has only directories or only files. */
  public Permissions getPermissions() {
    return Link.combinePermissions(mapList(nodes, NodeView::link));
  }

  /** Returns the part of this view that the local directory applies. */
  public PathView selectDirectories() {
    return new PathView(listDirectories());
  }

  /**
   * Returns the part of this view that a local file with the versions {@code versionDots} applies.
   * That includes the records of its nodes that belong to no shown version, and the nodes that show
   * no version.
   */
  public PathView selectVersions(DotSet versionDots) {
    if (!hasMatch(listVersions(), shown -> !versionDots.containsDot(shown.dot()))) {
      return new PathView(listFiles());
    }
    return selectVersions(versionDots, getVersionDots());
  }

  /** The same for a caller that has {@code shownDots} from {@link #getVersionDots}. */
  public PathView selectVersions(DotSet versionDots, DotSet shownDots) {
    DotSet otherDots = shownDots.computeDifference(versionDots);
    Predicate<Version> isSelected = shown -> versionDots.containsDot(shown.dot());
    List<NodeView> selected = new ArrayList<>(1);
    for (NodeView node : nodes) {
      if (!node.isDirectory()
          && (node.versions().isEmpty() || hasMatch(node.versions(), isSelected))) {
        selected.add(
            node.withContents(
                filterList(node.versions(), isSelected),
                filterList(node.records(), record -> !record.belongsTo(otherDots))));
      }
    }
    return new PathView(selected);
  }

  /** Returns the view of a working copy that has the rows of this view and of {@code other}. */
  public PathView mergeView(PathView other) {
    PathView merged = this;
    for (NodeView node : other.nodes) {
      NodeView own = findNode(node.getId());
      merged = merged.withNode(own == null ? node : mergeNodes(own, node));
    }
    return merged;
  }

  /**
   * Returns this view of a local file after its move to the path that shows {@code target}. The
   * file has then applied the links and KEEPs of its nodes, and still has its own versions.
   */
  public PathView followMove(PathView target) {
    DotSet unseenDots = target.getVersionDots().computeDifference(getVersionDots());
    List<NodeView> moved = new ArrayList<>(1);
    for (NodeView node : nodes) {
      NodeView shown = target.findNode(node.getId());
      if (shown != null) {
        List<BaseRecord> applied =
            filterList(shown.records(), record -> !record.belongsTo(unseenDots));
        moved.add(shown.withContents(node.versions(), concatLists(applied, node.records())));
      }
    }
    return moved.isEmpty() ? this : new PathView(moved);
  }

  /** See {@link Change#mapDots}. */
  public PathView mapDots(UnaryOperator<Dot> mapping) {
    List<NodeView> mapped = new ArrayList<>(nodes.size());
    for (NodeView node : nodes) {
      mapped.add(
          node.withContents(
              mapList(node.versions(), version -> version.withDot(mapping.apply(version.dot()))),
              mapList(node.records(), record -> record.mapDots(mapping))));
    }
    return new PathView(mapped);
  }

  /** Adds {@code node}, or replaces the view with its ID. */
  public PathView withNode(NodeView node) {
    return new PathView(concatLists(withoutNode(node.getId()).nodes, List.of(node)));
  }

  public PathView withoutNode(FileId id) {
    return new PathView(filterList(nodes, node -> !node.getId().equals(id)));
  }

  private static NodeView mergeNodes(NodeView first, NodeView second) {
    NodeView newer = Link.MOVE_ORDER.compare(first.link(), second.link()) >= 0 ? first : second;
    return new NodeView(
        newer.link().withModes(first.link().modes().mergeCounts(second.link().modes())),
        newer.parent(),
        newer.isDirectory(),
        newer.isDerived(),
        concatLists(first.versions(), second.versions()),
        concatLists(first.records(), second.records()));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof PathView view
            && nodes.size() == view.nodes.size()
            && nodes.equals(view.nodes));
  }

  @Override
  public int hashCode() {
    return nodes.hashCode();
  }
}
