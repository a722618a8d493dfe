package no.flette.device.index;

import java.util.List;

/** A set of paths that the index maintains with every write, so that no query scans it. */
public enum PathSet {
  CONFLICTS(Table.CONFLICTS),
  ORPHANS(Table.ORPHANS),
  UNPUBLISHED_MOVES(Table.UNPUBLISHED_MOVES),
  /** Lacks those of index version 7, which no move has caused. */
  IMPLIED_DIRECTORIES(Table.IMPLIED_DIRECTORIES);

  static final List<PathSet> ALL = List.of(values());

  final Table table;

  PathSet(Table table) {
    this.table = table;
  }

  boolean includesEntry(Entry entry) {
    return switch (this) {
      case CONFLICTS -> entry.isConflict();
      case ORPHANS -> entry.hasOrphan();
      case UNPUBLISHED_MOVES -> entry.hasUnpublishedMove();
      case IMPLIED_DIRECTORIES -> entry.isImpliedDirectory();
    };
  }
}
