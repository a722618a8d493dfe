package no.flette.device.filter;

import static no.flette.core.SmallLists.mapList;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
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
 * The pinned subtrees of a folder with files on demand. A pin follows its nodes through renames.
 * Once they are deleted, it applies to whatever takes their last path.
 */
public final class PinnedPaths {
  private final FolderIndex index;
  private final NavigableMap<String, Pin> pinsByPath = new TreeMap<>();
  private final Map<FileId, Pin> pinsByNode = new HashMap<>();

  PinnedPaths(FolderIndex index) {
    this.index = index;
    index.getOnDemandTable().listPins().forEach(this::cachePin);
  }

  /** Returns the pinned path that is {@code path} or its nearest ancestor. */
  public @Nullable String findPinnedPath(String path) {
    return pinsByPath.isEmpty()
        ? null
        : PathKeys.findAncestor(path, ancestor -> findPin(ancestor) != null);
  }

  /** Returns the present paths of all pins. */
  public List<String> listPaths() {
    return pinsByPath.values().stream()
        .map(pin -> Objects.requireNonNullElse(findShownPath(pin), pin.path()))
        .distinct()
        .sorted()
        .toList();
  }

  public void addPin(String path) {
    removePin(path);
    Pin moved = pinsByPath.get(path);
    if (moved != null) {
      deletePin(moved);
      addPin(Objects.requireNonNull(findShownPath(moved)));
    }
    Pin pin = new Pin(path, listNodes(path));
    index.getOnDemandTable().putPin(pin);
    cachePin(pin);
  }

  public void removePin(String path) {
    for (Pin pin = findPin(path); pin != null; pin = findPin(path)) {
      deletePin(pin);
    }
  }

  /** Stores the present path and nodes of a pin at {@code path}, if it has one. */
  public void refreshPin(String path) {
    // A rebuild merges nodes in any order.
    Pin pin = pinsByPath.isEmpty() || index.getMetadata().isAwaitingLog() ? null : findPin(path);
    if (pin != null && !pin.equals(new Pin(path, listNodes(path))) && !hasOtherOrigin(path, pin)) {
      addPin(path);
    }
  }

  private @Nullable Pin findPin(String path) {
    for (FileId node : Stream.concat(listNodes(path).stream(), streamOrigins(path)).toList()) {
      Pin pin = pinsByNode.get(node);
      if (pin != null) {
        return pin;
      }
    }
    Pin pin = pinsByPath.get(path);
    return pin != null && findShownPath(pin) == null ? pin : null;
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

  private @Nullable String findShownPath(Pin pin) {
    for (FileId id : pin.nodes()) {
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
  }

  private void deletePin(Pin pin) {
    pinsByPath.remove(pin.path());
    pin.nodes().forEach(node -> pinsByNode.remove(node, pin));
    index.getOnDemandTable().removePin(pin.path());
  }
}
