package no.flette.device.filter;

import static no.flette.core.SmallLists.mapList;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import no.flette.core.FileId;
import no.flette.core.NodeView;
import no.flette.core.PathKeys;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.local.OnDemandTable.Pin;
import no.flette.device.index.rows.StoredNode;
import org.jspecify.annotations.Nullable;

/**
 * The pinned subtrees of a folder with files on demand. A pin follows its nodes, and those that a
 * rename makes from them. Once they are deleted, it applies to whatever takes their last path.
 */
public final class PinnedPaths {
  private final FolderIndex index;
  private final NavigableMap<String, Pin> pinsByPath = new TreeMap<>();
  private final Map<FileId, Pin> pinsByNode = new HashMap<>();

  /**
   * A pin without nodes follows the deleted directory at its path, but not that one's successor.
   */
  private final Map<Pin, List<FileId>> deletedNodesByPin = new HashMap<>();

  PinnedPaths(FolderIndex index) {
    this.index = index;
    index.getOnDemandTable().listPins().forEach(this::cachePin);
  }

  /** Returns the pinned path that is {@code path} or its nearest ancestor. */
  public @Nullable String findPinnedPath(String path) {
    return pinsByPath.isEmpty()
        ? null
        : PathKeys.findAncestor(path, ancestor -> !listPins(ancestor).isEmpty());
  }

  /** Returns the present paths of all pins. */
  public List<String> listPaths() {
    return pinsByPath.values().stream()
        .flatMap(pin -> {
          List<String> paths = listShownPaths(pin);
          return paths.isEmpty() ? Stream.of(pin.path()) : paths.stream();
        })
        .distinct()
        .sorted()
        .toList();
  }

  public void addPin(String path) {
    listPins(path).stream().filter(pin -> !awaitsFile(pin, path)).forEach(this::deletePin);
    Pin moved = pinsByPath.get(path);
    if (moved != null) {
      List<String> paths = listShownPaths(moved);
      deletePin(moved);
      paths.forEach(this::addPin);
    }
    Pin pin = createPin(path);
    index.getOnDemandTable().putPin(pin);
    cachePin(pin);
  }

  public void removePin(String path) {
    listPins(path).forEach(this::deletePin);
  }

  /** Stores the present path and nodes of a pin at {@code path}, if it has one. */
  public void refreshPin(String path) {
    // A rebuild merges nodes in any order.
    List<Pin> pins =
        pinsByPath.isEmpty() || index.getMetadata().isAwaitingLog() ? List.of() : listPins(path);
    // A file can outlast its nodes, which the pin needs to find their successors.
    if (!pins.isEmpty()
        && !listNodes(path).isEmpty()
        && !pins.contains(createPin(path))
        && pins.stream().noneMatch(pin -> hasOtherOrigin(path, pin))) {
      addPin(path);
    }
  }

  /** In an exchange, a directory's former node can outlast the arrival of its new one. */
  private Pin createPin(String path) {
    List<FileId> successors =
        path.isEmpty()
            ? List.of()
            : index.getEntry(path).view().listDirectories().stream()
                .filter(node -> !node.link().sources().isEmpty())
                .map(NodeView::getId)
                .toList();
    Pin pin = new Pin(path, successors.isEmpty() ? listNodes(path) : successors);
    // A deleted directory that only its entries keep has passed its nodes on to a successor.
    List<String> shownPaths = listShownPaths(pin);
    return shownPaths.isEmpty() || shownPaths.contains(path) ? pin : new Pin(path, List.of());
  }

  private List<Pin> listPins(String path) {
    Set<Pin> pins = new LinkedHashSet<>();
    for (FileId node : Stream.concat(listNodes(path).stream(), streamSources(path)).toList()) {
      Pin pin = pinsByNode.get(node);
      if (pin != null
          && (findShownPath(pin.nodes()) == null || listShownPaths(pin).contains(path))) {
        pins.add(pin);
      }
    }
    deletedNodesByPin.keySet().stream()
        .filter(pin -> listShownPaths(pin).contains(path))
        .sorted(Comparator.comparing(Pin::path))
        .forEach(pins::add);
    Pin last = pinsByPath.get(path);
    if (last != null && (listShownPaths(last).isEmpty() || isReplacedByFiles(last))) {
      pins.add(last);
    }
    return List.copyOf(pins);
  }

  /** The file at {@code path} may be a backup, and its application about to save the document. */
  private boolean awaitsFile(Pin pin, String path) {
    return !pin.path().equals(path) && isReplacedByFiles(pin);
  }

  private boolean isReplacedByFiles(Pin pin) {
    return findShownPath(pin.nodes()) == null
        && listShownPaths(pin).stream().noneMatch(path -> index.getEntry(path).showsDirectory());
  }

  /** The other half of an exchange may not be merged yet, and the pin must follow that. */
  private boolean hasOtherOrigin(String path, Pin pin) {
    return streamOrigins(path).anyMatch(origin -> !pin.nodes().contains(origin))
        && streamOrigins(path).noneMatch(pin.nodes()::contains)
        && !pin.nodes().containsAll(listNodes(path));
  }

  /** A directory that was renamed over another is a new node, whose first source it is. */
  private Stream<FileId> streamOrigins(String path) {
    return path.isEmpty()
        ? Stream.empty()
        : index.getEntry(path).view().listDirectories().stream()
            .flatMap(node -> node.link().sources().stream().limit(1));
  }

  /** A file is a new node after a rename to a longer stem, another extension or a name in use. */
  private Stream<FileId> streamSources(String path) {
    return path.isEmpty()
        ? Stream.empty()
        : Stream.concat(
            streamOrigins(path),
            index.getEntry(path).view().listFiles().stream()
                .flatMap(node -> node.link().sources().stream()));
  }

  /** Returns the paths of the pin's nodes or, after a rename, of those that were made from them. */
  private List<String> listShownPaths(Pin pin) {
    List<FileId> deletedNodes = deletedNodesByPin.get(pin);
    if (deletedNodes != null) {
      String deletedPath = findShownPath(deletedNodes);
      return deletedPath == null ? List.of() : List.of(deletedPath);
    }
    String shownPath = findShownPath(pin.nodes());
    if (shownPath != null && staysInPlace(pin, shownPath)) {
      return List.of(shownPath);
    }
    List<String> successorPaths =
        pin.nodes().stream()
            .flatMap(node -> index.listDependents(node).stream())
            .map(node -> findShownPath(List.of(node)))
            .filter(Objects::nonNull)
            .filter(path ->
                (shownPath == null ? streamSources(path) : streamOrigins(path))
                    .anyMatch(pin.nodes()::contains))
            .distinct()
            .toList();
    return successorPaths.isEmpty() && shownPath != null ? List.of(shownPath) : successorPaths;
  }

  /** A restore can make a directory from one that is neither deleted nor replaced. */
  private boolean staysInPlace(Pin pin, String shownPath) {
    List<NodeView> directories = index.getEntry(shownPath).view().listDirectories();
    return directories.stream()
            .anyMatch(node -> pin.nodes().contains(node.getId()) && !node.isDerived())
        && directories.stream()
            .allMatch(
                node -> pin.nodes().contains(node.getId()) || node.link().sources().isEmpty());
  }

  private @Nullable String findShownPath(List<FileId> nodes) {
    for (FileId id : nodes) {
      StoredNode node = index.findNode(id);
      if (node != null && listNodes(node.path()).contains(id)) {
        return node.path();
      }
    }
    return null;
  }

  private List<FileId> listNodes(String path) {
    return path.isEmpty()
        ? List.of()
        : mapList(index.getEntry(path).view().nodes(), NodeView::getId);
  }

  private void cachePin(Pin pin) {
    pinsByPath.put(pin.path(), pin);
    pin.nodes().forEach(node -> pinsByNode.put(node, pin));
    if (pin.nodes().isEmpty() && !pin.path().isEmpty()) {
      List<FileId> deletedNodes =
          index.getEntry(pin.path()).view().listDirectories().stream()
              .filter(NodeView::isDerived)
              .map(NodeView::getId)
              .toList();
      if (!deletedNodes.isEmpty()) {
        deletedNodesByPin.put(pin, deletedNodes);
      }
    }
  }

  private void deletePin(Pin pin) {
    pinsByPath.remove(pin.path());
    deletedNodesByPin.remove(pin);
    pin.nodes().forEach(node -> pinsByNode.remove(node, pin));
    index.getOnDemandTable().removePin(pin.path());
  }
}
