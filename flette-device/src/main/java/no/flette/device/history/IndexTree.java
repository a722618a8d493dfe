package no.flette.device.history;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import no.flette.core.Chain;
import no.flette.core.FileId;
import no.flette.core.LegacyRecords;
import no.flette.core.LiveRecord;
import no.flette.core.NodeView;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.StoredNode;
import no.flette.grid.history.CurrentTree;
import org.jspecify.annotations.Nullable;

/** Finds the nodes of a history query in the index. */
record IndexTree(FolderIndex index) implements CurrentTree {
  @Override
  public @Nullable String findPath(FileId id) {
    StoredNode node = findShownNode(id);
    return node == null ? null : node.path();
  }

  @Override
  public List<Version> listVersions(String path) {
    return index.getEntry(path).getLive();
  }

  @Override
  public List<FileId> listHomeFiles(String homePath) {
    return streamHomeNodes(homePath)
        .filter(node -> !node.state().isDirectory())
        .map(StoredNode::id)
        .toList();
  }

  /** Returns the files or directories that were created at {@code homePath}, and are elsewhere. */
  List<FileId> listMovedNodes(String homePath, boolean isDirectory) {
    return streamHomeNodes(homePath)
        .filter(node -> node.state().isDirectory() == isDirectory && !node.path().equals(homePath))
        .map(StoredNode::id)
        .toList();
  }

  /** Returns a shown file that was made from {@code id}, if any. */
  @Nullable StoredNode findShownSuccessor(FileId id) {
    return index.listDependents(id).stream()
        .flatMap(dependent -> Stream.ofNullable(findShownNode(dependent)))
        .filter(dependent -> !dependent.state().isDirectory())
        .findFirst()
        .orElse(null);
  }

  boolean hasOwnerOnlyAncestor(String path) {
    return PathKeys.listAncestors(path).stream()
        .anyMatch(ancestor -> index.getEntry(ancestor).view().getPermissions().isOwnerOnly());
  }

  boolean isOwnerOnly(FileId id) {
    StoredNode node = findShownNode(id);
    NodeView view = node == null ? null : index.getEntry(node.path()).view().findNode(node.id());
    return view != null && view.link().modes().getPermissions().isOwnerOnly();
  }

  /** Returns the node that a record names {@code id}, unless no path shows it. */
  @Nullable StoredNode findShownNode(FileId id) {
    StoredNode node = index.findNode(id);
    if (node == null && id.hasCreationDot()) {
      node =
          index.findNode(LegacyRecords.translateNode(id, index.getHomeState(id.homePath()).live()));
    }
    return node == null || node.isHidden() ? null : node;
  }

  /** Returns where the node of {@code chain} is, or would be below its nearest shown ancestor. */
  String resolveChain(Chain chain) {
    FileId id = chain.getNode();
    String path = findPath(id);
    if (path == null && id.isLegacyDirectory()) {
      path = findCreatedDirectory(id.homePath());
    }
    Chain parent = chain.parent();
    return path != null
        ? path
        : PathKeys.joinPath(parent == null ? "" : resolveChain(parent), chain.link().name());
  }

  /** Returns {@code path} below the present paths of the directories that were created above it. */
  String followDirectory(String path) {
    String parent = PathKeys.getParent(path);
    if (parent.isEmpty() || index.getEntry(parent).hasLiveDirectory()) {
      return path;
    }
    return PathKeys.joinPath(
        Objects.requireNonNullElseGet(findCreatedDirectory(parent), () -> followDirectory(parent)),
        PathKeys.getName(path));
  }

  /**
   * Returns the present path of what had the home path {@code directory} at {@code timeMillis}.
   * That follows its nearest ancestor from that time, whichever directories have taken the names.
   */
  String followFormerDirectory(String directory, long timeMillis) {
    if (directory.isEmpty()) {
      return directory;
    }
    return streamHomeNodes(directory)
        .filter(node -> node.state().isDirectory())
        .filter(node ->
            node.state().records().stream()
                .flatMap(record -> Stream.ofNullable(record.findVersion()))
                .anyMatch(version -> version.timeMillis() <= timeMillis))
        .map(StoredNode::path)
        .findFirst()
        .orElseGet(() ->
            PathKeys.joinPath(
                followFormerDirectory(PathKeys.getParent(directory), timeMillis),
                PathKeys.getName(directory)));
  }

  private @Nullable String findCreatedDirectory(String homePath) {
    return streamHomeNodes(homePath)
        .filter(node -> node.state().isDirectory())
        .map(StoredNode::path)
        .findFirst()
        .orElse(null);
  }

  private Stream<StoredNode> streamHomeNodes(String homePath) {
    return LegacyRecords.translateLive(index.getHomeState(homePath).live()).stream()
        .map(LiveRecord::getNode)
        .distinct()
        .map(this::findShownNode)
        .filter(Objects::nonNull);
  }
}
