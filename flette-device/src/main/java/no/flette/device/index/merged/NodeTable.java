package no.flette.device.index.merged;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.LiveRecord;
import no.flette.core.NodePosition;
import no.flette.core.PathState;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.StoredNode;
import org.jspecify.annotations.Nullable;

/** Finds the nodes of a home path, which are stored in the entries that show them. */
public record NodeTable(EntryTable entries) {
  public @Nullable StoredNode findNode(FileId id) {
    for (StoredNode node : listHomeNodes(entries.getEntry(id.homePath()))) {
      if (node.id().equals(id)) {
        return node;
      }
    }
    return null;
  }

  @Nullable NodePosition findPosition(FileId id) {
    StoredNode node = findNode(id);
    return node != null ? node.position() : null;
  }

  public List<StoredNode> listHomeNodes(Entry home) {
    List<StoredNode> nodes = new ArrayList<>(home.nodes());
    for (String path : home.home().shownPaths()) {
      nodes.addAll(entries.getEntry(path).nodes());
    }
    nodes.removeIf(node -> !node.id().homePath().equals(home.path()));
    return nodes;
  }

  /** Returns the merged state of the path of {@code home}, without queued operations. */
  PathState getHomeState(Entry home) {
    return collectState(listHomeNodes(home), home.home().pending());
  }

  static PathState collectState(List<StoredNode> nodes, DotSet pending) {
    return new PathState(
        switch (nodes.size()) {
          case 0 -> List.of();
          case 1 -> nodes.getFirst().published();
          default ->
              nodes.stream()
                  .flatMap(node -> node.published().stream())
                  .sorted(Comparator.comparing(LiveRecord::dot))
                  .toList();
        },
        pending);
  }
}
