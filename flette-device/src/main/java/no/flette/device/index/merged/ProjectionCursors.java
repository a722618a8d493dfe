package no.flette.device.index.merged;

import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import no.flette.core.Dot;
import no.flette.core.PathKeys;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.store.Table;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * The ranges of entries whose nodes must be projected again, because a directory has moved or a
 * guard has changed. Each range has a stored cursor, so the work is done in slices and survives a
 * crash.
 */
public final class ProjectionCursors {
  /** In the order in which they are processed. The ordinals are stored. */
  enum Kind {
    /** The descendants of the path that a directory has left. */
    SUBTREE,
    /** The KEEPs whose guard has died or, after a discarded delete, is live again. */
    GUARD_LIVENESS,
    /** The KEEPs whose directory has a lower link. That changes neither a path nor a version. */
    LOWER_LINK,
    /** The same for a higher link, which concerns only those that the subtree has not applied. */
    HIGHER_LINK
  }

  private record Move(String sourcePath, String targetPath) {
    boolean impliesMove(String source, String target) {
      return PathKeys.isWithin(source, sourcePath)
          && target.equals(PathKeys.replacePrefix(source, sourcePath, targetPath));
    }
  }

  /** A subtree has no {@code guardDot}, and the KEEPs of a guard have no {@code root}. */
  private record Range(Kind kind, Dot guardDot, String root) {
    static Range ofSubtree(String root) {
      return new Range(Kind.SUBTREE, new Dot(0, 0), root);
    }

    byte[] getKey() {
      return Table.PROJECTION_CURSORS.getKey(guardDot, KINDS.indexOf(kind) + root);
    }

    static Range readKey(byte[] key) {
      String text = Table.readText(key, 1 + 2 * Long.BYTES);
      return new Range(KINDS.get(text.charAt(0) - '0'), Table.readDot(key), text.substring(1));
    }
  }

  private static final List<Kind> KINDS = List.of(Kind.values());

  private final KeyValueStore store;
  private final EntryTable entries;
  private final GuardTable guards;

  /** For each range, the last entry that is done, or else the empty path. */
  private final NavigableMap<Range, String> lastPaths =
      new TreeMap<>(
          Comparator.comparing(Range::kind)
              .thenComparing(Range::root)
              .thenComparing(Range::guardDot));

  /** The sources and targets of all moves since the projection was last complete. */
  private final NavigableSet<String> unstableRoots = new TreeSet<>();

  /** Set while all of {@link #unstableRoots} are due to this move, whose paths do not overlap. */
  private @Nullable Move soleMove;

  /** The range of the running slice, unless that slice has restarted it. */
  private @Nullable Range runningRange;

  private long startCount;

  public ProjectionCursors(KeyValueStore store, EntryTable entries, GuardTable guards) {
    this.store = store;
    this.entries = entries;
    this.guards = guards;
    for (KeyValueStore.Row row : Table.PROJECTION_CURSORS.scanAll(store)) {
      lastPaths.put(Range.readKey(row.key()), Table.readText(row.value(), 0));
    }
    if (!isStable()) {
      unstableRoots.add(""); // The targets of the previous run are not stored.
    }
  }

  boolean isEmpty() {
    return lastPaths.isEmpty();
  }

  /** Returns whether every node has its final path and versions. */
  boolean isStable() {
    return lastPaths.isEmpty() || lastPaths.firstKey().kind().compareTo(Kind.LOWER_LINK) >= 0;
  }

  /** Returns whether a later slice may change the versions at {@code path}, or its type. */
  public boolean isUnstable(String path) {
    // '0' is the successor of the separator.
    return !unstableRoots.isEmpty()
        && !(soleMove != null && hasMoved(path, soleMove))
        && (PathKeys.findAncestor(path, unstableRoots::contains) != null
            || (!unstableRoots.subSet(path + '/', path + '0').isEmpty()
                && !entries.getEntry(path).hasLiveDirectory()));
  }

  /** Returns whether the cursor of {@code move} has left {@code path} in its final state. */
  private boolean hasMoved(String path, Move move) {
    boolean isTarget = PathKeys.isWithin(path, move.targetPath());
    String sourcePath =
        isTarget ? PathKeys.replacePrefix(path, move.targetPath(), move.sourcePath()) : path;
    String lastPath = lastPaths.getOrDefault(Range.ofSubtree(move.sourcePath()), "");
    return PathKeys.isWithin(sourcePath, move.sourcePath())
        && PathKeys.compareInIndexOrder(sourcePath, lastPath) <= 0
        && ((isTarget && entries.getEntry(path).hasLiveDirectory())
            || entries.getEntry(sourcePath).childCount() == 0);
  }

  /** Returns how many cursors were started in this run. */
  long getStartCount() {
    return startCount;
  }

  /** Reports that a directory's node leaves the entry {@code sourcePath} for {@code targetPath}. */
  void addMove(String sourcePath, String targetPath) {
    boolean isFirst = unstableRoots.isEmpty();
    if (soleMove != null && !soleMove.impliesMove(sourcePath, targetPath)) {
      soleMove = null;
    }
    if (PathKeys.findAncestor(targetPath, unstableRoots::contains) == null) {
      unstableRoots.add(targetPath);
    }
    // Descendants follow their directory, so a cursor that has not passed it will visit them.
    Predicate<String> coversSource =
        root -> {
          String lastPath = lastPaths.get(Range.ofSubtree(root));
          return lastPath != null && PathKeys.compareInIndexOrder(lastPath, sourcePath) < 0;
        };
    if (PathKeys.findAncestor(sourcePath, coversSource) == null) {
      unstableRoots.add(sourcePath);
      startCursor(Range.ofSubtree(sourcePath));
      boolean isNested =
          PathKeys.isWithin(sourcePath, targetPath) || PathKeys.isWithin(targetPath, sourcePath);
      soleMove = isFirst && !isNested ? new Move(sourcePath, targetPath) : null;
    }
  }

  void addGuardChange(Dot guardDot, Kind kind) {
    if (kind == Kind.GUARD_LIVENESS) {
      unstableRoots.add("");
      soleMove = null;
    }
    startCursor(new Range(kind, guardDot, ""));
  }

  /**
   * Advances the first cursor by at most {@code limit} entries, and returns their number.
   *
   * @param projectHomes projects the nodes of some home paths again. Its second argument is whether
   *     their records must be evaluated too.
   */
  int runSlice(int limit, BiConsumer<List<String>, Boolean> projectHomes) {
    Range range = lastPaths.firstKey();
    String lastPath = lastPaths.firstEntry().getValue();
    boolean isSubtree = range.kind() == Kind.SUBTREE;
    List<Entry> page =
        isSubtree
            ? entries.listDescendants(range.root(), lastPath, limit)
            : range.kind() == Kind.HIGHER_LINK && !guards.hasUnappliedKeeps(range.guardDot())
                ? List.of()
                : guards.listKeepHomes(range.guardDot(), lastPath, limit);
    page.forEach(entries::addToCache);
    runningRange = range;
    projectHomes.accept(
        isSubtree
            ? page.stream()
                .flatMap(entry -> entry.nodes().stream())
                .map(node -> node.id().homePath())
                .toList()
            : page.stream().map(Entry::path).toList(),
        range.kind() == Kind.GUARD_LIVENESS);
    if (runningRange != null && page.size() == limit) {
      setLastPath(range, page.getLast().path());
    } else if (runningRange != null) {
      lastPaths.remove(range);
      store.deleteKey(range.getKey());
    }
    if (isStable()) {
      unstableRoots.clear();
      soleMove = null;
    }
    return page.size();
  }

  /** Call after the rows were deleted. */
  void clearCache() {
    lastPaths.clear();
    soleMove = null;
    unstableRoots.clear();
  }

  private void startCursor(Range range) {
    runningRange = range.equals(runningRange) ? null : runningRange;
    startCount++;
    setLastPath(range, "");
  }

  private void setLastPath(Range range, String path) {
    lastPaths.put(range, path);
    store.putValue(range.getKey(), path.getBytes(StandardCharsets.UTF_8));
  }
}
