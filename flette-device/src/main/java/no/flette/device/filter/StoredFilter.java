package no.flette.device.filter;

import no.flette.device.index.local.IgnoreTable;

/** Reads the ignore rules of an index before its folder runs. */
public final class StoredFilter {
  private StoredFilter() {}

  /** Returns a filter that ignores the withheld paths, and what any stored rule covers. */
  public static PathFilter readFilter(IgnoreTable table) {
    return new PathFilter(
        Selection.ALL,
        true,
        table.listRules().stream().map(stored -> IgnoreFile.ofPatterns(stored.patterns())).toList(),
        false,
        table.listPaths().keySet(),
        null);
  }
}
