package no.flette.device.index.merged;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import no.flette.core.DotSet;
import no.flette.core.PathKeys;
import no.flette.device.index.rows.Counter;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.HomeLinks;
import no.flette.device.index.rows.PathSet;
import no.flette.device.index.rows.StoredNode;
import no.flette.device.index.store.Table;
import no.flette.device.index.store.Transactions;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * Writes entries together with what derives from them: child counts, counters, path sets, pending
 * sets, the catalog, and the pre-images of an open {@link IndexView}.
 */
public final class EntryWriter {
  /** Precedes a path in {@link PendingSets} as the owner of its departed dots. No path has it. */
  private static final String DEPARTED_PREFIX = "/";

  private final KeyValueStore store;
  private final EntryTable entries;
  private final Transactions transactions;
  private final IndexMetadata metadata;
  private final KnowledgeTable knowledgeTable;
  private final PendingSets pendingSets;
  private final Catalog catalog;
  private @Nullable IndexView view;

  public EntryWriter(
      KeyValueStore store,
      EntryTable entries,
      Transactions transactions,
      IndexMetadata metadata,
      KnowledgeTable knowledgeTable,
      PendingSets pendingSets,
      Catalog catalog) {
    this.store = store;
    this.entries = entries;
    this.transactions = transactions;
    this.metadata = metadata;
    this.knowledgeTable = knowledgeTable;
    this.pendingSets = pendingSets;
    this.catalog = catalog;
  }

  public IndexView openView() {
    view = new IndexView(entries, knowledgeTable.getKnowledge(), knowledgeTable.getLatestDots());
    return view;
  }

  List<StoredNode> listDisplacedNodes() {
    return Table.DISPLACED_NODES.listPaths(store, "", Integer.MAX_VALUE).stream()
        .flatMap(path -> entries.getEntry(path).nodes().stream())
        .filter(StoredNode::isDisplaced)
        .toList();
  }

  /** Replaces the stored nodes of {@code home} by its current ones. */
  void putHome(HomeDraft home, Consumer<String> onChange) {
    String homePath = home.getPath();
    if (home.isMerged()) {
      keepPreImage(entries.getEntry(homePath));
    }
    Map<String, List<StoredNode>> nodesByPath = new LinkedHashMap<>();
    for (StoredNode node : home.listNodes()) {
      nodesByPath.computeIfAbsent(node.path(), _ -> new ArrayList<>(1)).add(node);
    }
    List<String> shownPaths = new ArrayList<>(nodesByPath.keySet());
    shownPaths.remove(homePath);
    home.listStoredNodes().forEach(node -> nodesByPath.putIfAbsent(node.path(), List.of()));
    nodesByPath.forEach((path, nodes) -> {
      if (replaceNodes(path, homePath, nodes, onChange) || home.isReported()) {
        onChange.accept(path);
        // A file has no task while the rename of its directory is being captured.
        entries.getEntry(homePath).home().localPaths().forEach(onChange);
      }
    });
    Entry entry = entries.getEntry(homePath);
    DotSet pending = home.getPublished().pending();
    HomeLinks links =
        new HomeLinks(
            knowledgeTable.getKnowledge().containsAll(pending) ? DotSet.EMPTY : pending,
            List.copyOf(shownPaths),
            entry.home().localPaths());
    if (!links.equals(entry.home())) {
      putEntry(entry, entry.withHome(links));
    }
  }

  void addDepartedDots(String path, DotSet dots, Consumer<String> onChange) {
    if (!dots.isEmpty() && !knowledgeTable.getKnowledge().containsAll(dots)) {
      Entry entry = entries.getEntry(path);
      setDepartedDots(entry, entry.departed().computeUnion(dots), onChange);
    }
  }

  /** Removes the sets of pending and departed dots that {@code arrived} has completed. */
  void releaseDots(DotSet arrived, Consumer<String> onChange) {
    if (metadata.getCount(Counter.PENDING) == 0) {
      return;
    }
    for (String owner : pendingSets.listReleasedPaths(arrived, knowledgeTable.getKnowledge())) {
      boolean isDeparted = owner.startsWith(DEPARTED_PREFIX);
      Entry entry =
          entries.getEntry(isDeparted ? owner.substring(DEPARTED_PREFIX.length()) : owner);
      if (isDeparted) {
        setDepartedDots(entry, DotSet.EMPTY, onChange);
      } else {
        HomeLinks home = entry.home();
        keepPreImage(entry);
        putEntry(
            entry,
            entry.withHome(new HomeLinks(DotSet.EMPTY, home.shownPaths(), home.localPaths())));
      }
    }
  }

  /** Stores a change that does not affect the view. */
  public void putEntry(Entry before, Entry after) {
    putEntry(before, after, _ -> {});
  }

  private void putEntry(Entry before, Entry after, Consumer<String> onAncestorChange) {
    String path = after.path();
    catalog.invalidateEntry(before, after);
    entries.putEntry(after);
    transactions.markDirty();
    metadata.updateCounts(before, after);
    for (PathSet set : PathSet.ALL) {
      if (set.includesEntry(after) != set.includesEntry(before)) {
        setKey(set.table.getKey(path), set.includesEntry(after));
      }
    }
    DotSet knowledge = knowledgeTable.getKnowledge();
    if (!after.departed().equals(before.departed())) {
      pendingSets.movePath(DEPARTED_PREFIX + path, before.departed(), after.departed(), knowledge);
    }
    if (!after.home().pending().equals(before.home().pending())) {
      pendingSets.movePath(path, before.home().pending(), after.home().pending(), knowledge);
    }
    if (after.isLive() != before.isLive() && !PathKeys.getParent(path).isEmpty()) {
      Entry parent = entries.getEntry(PathKeys.getParent(path));
      int childCount = parent.childCount() + (after.isLive() ? 1 : -1);
      if (childCount == 0 || parent.childCount() == 0) {
        putEntry(parent, parent.withChildCount(childCount), onAncestorChange);
        onAncestorChange.accept(parent.path());
      } else {
        entries.putEntry(parent.withChildCount(childCount)); // Nothing derives from the count.
      }
    }
  }

  /**
   * Gives {@code path} exactly {@code homeNodes} from {@code homePath}. Returns whether that
   * changes its view or its number of nodes, which a new guarded KEEP does not.
   */
  private boolean replaceNodes(
      String path, String homePath, List<StoredNode> homeNodes, Consumer<String> onChange) {
    Entry entry = entries.getEntry(path);
    List<StoredNode> nodes = new ArrayList<>(entry.nodes());
    nodes.removeIf(node -> node.id().homePath().equals(homePath));
    nodes.addAll(homeNodes);
    nodes.sort(Comparator.comparing(StoredNode::id));
    if (nodes.equals(entry.nodes())) {
      return false;
    }
    Entry changed = entry.withNodes(List.copyOf(nodes));
    putEntry(entry, changed, onChange);
    return nodes.size() != entry.nodes().size() || !changed.view().equals(entry.view());
  }

  private void setDepartedDots(Entry entry, DotSet departed, Consumer<String> onChange) {
    Entry changed = entry.withDeparted(departed);
    keepPreImage(entry);
    putEntry(entry, changed, onChange);
    if (!changed.view().equals(entry.view())) {
      onChange.accept(entry.path());
    }
  }

  private void keepPreImage(Entry entry) {
    if (view != null) {
      view.keepPreImage(entry);
    }
  }

  private void setKey(byte[] key, boolean isPresent) {
    if (isPresent) {
      store.putValue(key, new byte[0]);
    } else {
      store.deleteKey(key);
    }
  }
}
