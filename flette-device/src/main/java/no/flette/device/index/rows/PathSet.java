package no.flette.device.index.rows;

import java.util.List;
import no.flette.device.index.store.Table;

/** A set of paths that the index maintains with every write, so that no query scans it. */
public enum PathSet {
  CONFLICTS(Table.CONFLICTS),
  WITHHELD_FILES(Table.WITHHELD_FILES),
  /** The home paths of the {@linkplain StoredNode#isCollectable collectable} nodes. */
  HIDDEN_NODES(Table.HIDDEN_NODES),
  DISPLACED_NODES(Table.DISPLACED_NODES);

  public static final List<PathSet> ALL = List.of(values());

  public final Table table;

  PathSet(Table table) {
    this.table = table;
  }

  public boolean includesEntry(Entry entry) {
    return switch (this) {
      case CONFLICTS -> entry.isConflict();
      case WITHHELD_FILES -> entry.local() != null && entry.local().isWithheld();
      case HIDDEN_NODES -> entry.hasNode(StoredNode::isCollectable);
      case DISPLACED_NODES -> entry.hasNode(StoredNode::isDisplaced);
    };
  }
}
