package no.flette.device.queue;

import static no.flette.core.SmallLists.filterList;
import static no.flette.core.SmallLists.hasMatch;
import static no.flette.core.SmallLists.mapList;

import java.util.List;
import java.util.stream.Stream;
import no.flette.core.Change;
import no.flette.core.Item;
import no.flette.device.filter.PathFilter;
import no.flette.device.work.FolderContext;

/** Applies the present ignore rules and selection to the new nodes that were captured earlier. */
final class CreationFilter {
  private final FolderContext context;
  private final EntryStore store;
  private final UnitScheduler scheduler;
  private final UnitStates states;
  private boolean isFirstScanDone;

  CreationFilter(
      FolderContext context, EntryStore store, UnitScheduler scheduler, UnitStates states) {
    this.context = context;
    this.store = store;
    this.scheduler = scheduler;
    this.states = states;
  }

  void reportFirstScan() {
    isFirstScanDone = true;
  }

  /** Returns whether {@code unit} may proceed. Otherwise it is deferred, or loses operations. */
  boolean confirmUnit(Unit unit) {
    List<QueueEntry> creations =
        filterList(
            unit.entries,
            entry ->
                Operations.isCreation(entry.getOperation())
                    && !entry.getPath().equals(PathFilter.IGNORE_FILE_PATH)
                    && (entry.getRow().spooled() == null
                        || !entry.getRow().spooled().isDisplaced()));
    PathFilter filter = context.filter();
    if (creations.isEmpty()) {
      return true;
    } else if (filter.getProblem().isPresent()
        || filter.isAwaitingRules()
        || scheduler.getListener().isMergingReachableLogs()) {
      states.deferUnit(unit, null);
      filter.getProblem().ifPresent(problem -> states.blockUnit(unit, problem));
      return false;
    } else if (!isFirstScanDone
        && hasMatch(
            creations,
            entry ->
                filter.classifyPath(entry.getPath(), false) == PathFilter.Verdict.UNSELECTED)) {
      // Only until its seal is the absence of such a file a delete.
      states.deferUnit(unit, null);
      return false;
    } else if (filter.equals(unit.checkedFilter)) {
      return true;
    }
    List<QueueEntry> ignored = filterList(creations, entry -> isIgnored(filter, entry));
    if (ignored.isEmpty()) {
      unit.checkedFilter = filter;
    } else {
      scheduler.withdrawAutomatically(
          ignored.stream().flatMap(entry -> includeOverwrites(store, entry)).toList());
    }
    return ignored.isEmpty();
  }

  static boolean isIgnored(PathFilter filter, QueueEntry entry) {
    return filter.classifyPath(
            entry.getPath(), Operations.findItem(entry.getOperation()) instanceof Item.Directory)
        == PathFilter.Verdict.IGNORED;
  }

  /**
   * Returns the ignored {@code save}, and the REMOVEs of the files that it was renamed over. Alone,
   * those would publish a delete that no user made, unless the user has vacated the path since.
   */
  static Stream<QueueEntry> includeOverwrites(EntryStore store, QueueEntry save) {
    boolean isVacated =
        hasMatch(
            mapList(store.listEntries(save.getNode()), QueueEntry::getOperation),
            later ->
                later.change() instanceof Change.Remove
                    || (later.sourcePath() != null && !Operations.isGuardedKeep(later)));
    return save.unit.entries.stream()
        .filter(entry -> entry.equals(save) || (!isVacated && entry.isOverwrittenBy(save)));
  }
}
