package no.flette.device.queue;

import static no.flette.core.SmallLists.filterList;
import static no.flette.core.SmallLists.hasMatch;
import static no.flette.core.SmallLists.mapList;

import java.util.List;
import java.util.stream.Stream;
import no.flette.core.Chain;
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
    }
    if (!filter.hasOnlyDefaults()) {
      creations.forEach(this::withholdIfMovedUnderRule);
    }
    List<QueueEntry> ignored = filterList(creations, entry -> isIgnored(context, entry));
    if (!ignored.isEmpty()) {
      scheduler.withdrawAutomatically(
          ignored.stream().flatMap(entry -> includeOverwrites(store, entry)).distinct().toList());
    }
    return ignored.isEmpty();
  }

  /** Returns whether a rule covers the path of the capture, or one that the entry has now. */
  static boolean isIgnored(FolderContext context, QueueEntry entry) {
    PathFilter filter = context.filter();
    return isIgnoredAt(filter, entry, entry.getPath())
        || (!filter.hasOnlyDefaults()
            && hasMatch(
                context.index().listLocalPaths(entry.getNode()),
                path -> isIgnoredAt(filter, entry, path)));
  }

  /**
   * A merged rename can give a new entry an ignored path, to which the installer does not move it.
   */
  private void withholdIfMovedUnderRule(QueueEntry entry) {
    Chain chain = context.index().findChain(entry.getNode());
    if (chain != null && isIgnoredAt(context.filter(), entry, chain.getPath())) {
      for (String path : context.index().listLocalPaths(entry.getNode())) {
        context.filterLoader().withholdPath(path, context.index().isLocalDirectory(path));
      }
    }
  }

  private static boolean isIgnoredAt(PathFilter filter, QueueEntry entry, String path) {
    return filter.classifyPath(
            path, Operations.findItem(entry.getOperation()) instanceof Item.Directory)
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
    return Stream.concat(
        save.unit.entries.stream()
            .filter(entry -> entry.equals(save) || (!isVacated && entry.isOverwrittenBy(save))),
        streamFormerNames(store, save));
  }

  /**
   * A new extension makes a new node, so the content of {@code save} may be queued under other
   * names.
   */
  private static Stream<QueueEntry> streamFormerNames(EntryStore store, QueueEntry save) {
    return save.streamActionDeletes()
        .filter(delete -> !delete.isOverwrittenBy(save))
        .flatMap(delete -> store.listEntries(delete.getNode()).stream().limit(1))
        .filter(first ->
            first.isUnsealed()
                && first.unit.isIdle()
                && Operations.isCreation(first.getOperation())
                && first.getSequence() < save.getSequence())
        .flatMap(first ->
            Stream.concat(
                store.listEntries(first.getNode()).stream()
                    .filter(entry -> entry.unit.isIdle() || entry.unit.equals(save.unit)),
                streamFormerNames(store, first)));
  }
}
