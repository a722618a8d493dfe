package no.flette.device.index;

import java.util.List;

/** A set of paths that the index maintains with every write, so that no query scans it. */
public enum PathSet {
  CONFLICTS(Table.CONFLICTS),
  WITHHELD_FILES(Table.WITHHELD_FILES),
  /** The home paths of the {@linkplain StoredNode#isCollectable collectable} nodes. */
  HIDDEN_NODES(Table.HIDDEN_NODES),
  DISPLACED_NODES(Table.DISPLACED_NODES);

  static final List<PathSet> ALL = List.of(values());

  final Table table;

  PathSet(Table table) {
    this.table = table;
  }

  boolean includesEntry(Entry entry) {
    return switch (this) {
      case CONFLICTS -> entry.isConflict();
      case WITHHELD_FILES -> entry.local() != null && entry.local().isWithheld();
      case HIDDEN_NODES -> entry.hasNode(StoredNode::isCollectable);
      case DISPLACED_NODES -> entry.hasNode(StoredNode::isDisplaced);
    };
  }
}
