package no.flette.device.task;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.rebuild.Rebuild;
import no.flette.device.reconcile.Operation;
import no.flette.device.reconcile.Outcome;
import no.flette.device.reconcile.Plan;
import no.flette.device.reconcile.Planner;
import no.flette.device.reconcile.RebuildPhase;
import no.flette.device.work.FolderContext;
import org.jspecify.annotations.Nullable;

/** Collects the input of the {@link Planner}: what this device is to show, and what holds it. */
public final class PathPlans {
  private final FolderContext context;
  private final FolderIndex index;
  private final PathTable table;
  private final Rebuild rebuild;

  public PathPlans(FolderContext context, PathTable table, Rebuild rebuild) {
    this.context = context;
    this.index = context.index();
    this.table = table;
    this.rebuild = rebuild;
  }

  /** Returns whether the working copy may differ from what this device is to show. */
  public boolean needsTask(Entry indexed) {
    Entry entry = hideFilteredChildren(indexed);
    if (entry.isSettled()) {
      return entry.local() != null && context.filter().canEvict(entry);
    }
    return switch (classifyEntry(entry)) {
      case SYNCED ->
          (!entry.isLocalOnly()
                  || (!rebuild.scope().isEmpty() && rebuild.matcher().findMatch(entry) != null))
              && (entry.local() != null
                  || rebuild.replay().hideVersions(entry).isLive()
                  || !entry.copyPaths().isEmpty());
      case IGNORED -> awaitsMovedFile(entry);
      case UNSELECTED ->
          context.filter().canEvict(entry)
              ? entry.local() != null || !entry.copyPaths().isEmpty()
              : !listCopyRemovals(entry).isEmpty();
    };
  }

  public Plan planPath(Entry indexed) {
    if (!needsTask(indexed)) {
      return Plan.COMPLETE;
    }
    if (awaitsHash(indexed) || index.isProjecting(indexed.path())) {
      return new Plan(List.of(), false, false);
    }
    if (classifyEntry(indexed) == PathFilter.Verdict.UNSELECTED
        && !context.filter().canEvict(indexed)) {
      return new Plan(listCopyRemovals(indexed), false, false);
    }
    Entry entry =
        context.filter().canEvict(indexed)
            ? indexed.withoutNodes()
            : rebuild.replay().hideVersions(hideFilteredChildren(indexed));
    Map<String, LocalFile> copies = new LinkedHashMap<>();
    entry
        .copyPaths()
        .forEach(path -> copies.put(path, Objects.requireNonNull(index.getEntry(path).local())));
    return Planner.planPath(
        new Planner.Input(
            entry,
            copies,
            context.deviceName(),
            getHold(entry),
            findHeldHash(entry),
            path ->
                !copies.containsKey(path)
                    ? isTaken(index.getEntry(path))
                    : index.getEntry(path).isLive()));
  }

  /** With files on demand, a directory is installed as soon as a child waits for it. */
  private PathFilter.Verdict classifyEntry(Entry entry) {
    PathFilter filter = context.filter();
    return entry.childCount() > 0 && filter.isOnlyOnGrid(entry) && awaitsMovedFile(entry)
        ? PathFilter.Verdict.SYNCED
        : filter.classifyEntry(entry);
  }

  /** Returns whether a scan has found a file at the path that the rebuild has yet to hash. */
  boolean awaitsHash(Entry entry) {
    return entry.local() == null
        && rebuild.scope().getPhase(entry.path()) == RebuildPhase.HASHING
        && isChanging(entry);
  }

  /** Returns whether the main file is held by a local change that may turn out to be none. */
  public boolean isChanging(Entry entry) {
    LocalFile main = entry.getMain();
    PathTask task = table.findTask(entry.path());
    if (main != null && main.isUnpublished()) {
      return main.base().isEmpty();
    }
    return task != null && task.change != null;
  }

  /**
   * An unselected directory that stays can have copies at selected paths, which must not go stale.
   */
  private List<Operation> listCopyRemovals(Entry owner) {
    DotSet liveDots = DotSet.ofDots(owner.getLive().stream().map(Version::dot).toList());
    return owner.copyPaths().stream()
        .map(index::getEntry)
        .filter(copy ->
            context.filter().classifyEntry(copy) == PathFilter.Verdict.SYNCED
                && (copy.isLive()
                    || liveDots.intersect(Objects.requireNonNull(copy.local()).base()).isEmpty()))
        .map(copy -> new Operation(copy.path(), copy.local(), null))
        .toList();
  }

  /**
   * Returns whether the ignored {@code entry} is the new path of a file in the working copy, or a
   * missing directory above one. That file follows its move, as it did on the disk of the mover.
   * Otherwise it would be in no working copy.
   */
  private boolean awaitsMovedFile(Entry entry) {
    if (entry.childCount() > 0) {
      PathTask task = table.findTask(entry.path());
      // The end of the staging wakes the children, which are then no dependents for a moment.
      return entry.local() == null
          && ((task != null && task.install.fetched != null)
              || table.listDependents(entry.path()).stream()
                  .anyMatch(child -> PathKeys.getParent(child.path).equals(entry.path())));
    }
    String sourcePath = index.findSource(entry);
    return sourcePath != null
        && !index.isLocalDirectory(sourcePath)
        && !hasIgnoredObstacle(entry.path())
        && context.filter().classifyEntry(index.getEntry(sourcePath)) == PathFilter.Verdict.SYNCED;
  }

  /** Returns whether an ancestor of {@code path} is no directory, and no install may replace it. */
  private boolean hasIgnoredObstacle(String path) {
    return PathKeys.findAncestor(
            PathKeys.getParent(path),
            ancestor -> {
              Entry entry = index.getEntry(ancestor);
              LocalFile row = entry.local();
              return row != null
                  && (!row.isDirectory() || row.isRemoved())
                  && context.filter().classifyEntry(entry) == PathFilter.Verdict.IGNORED;
            })
        != null;
  }

  /** A deleted directory does not stay for descendants that this device does not sync. */
  private Entry hideFilteredChildren(Entry entry) {
    return entry.isLocalDirectory()
            && entry.childCount() > 0
            && entry.getLive().isEmpty()
            && index.getDirectoryDigest(entry.path()) == 0
            && !hasSyncedDescendant(entry.path())
        ? entry.withoutNodes()
        : entry;
  }

  private boolean hasSyncedDescendant(String directory) {
    return index.listChildren(directory).stream()
        .filter(child ->
            child.isLive()
                && (context.filter().classifyEntry(child) == PathFilter.Verdict.SYNCED
                    || context.filter().isOnlyOnGrid(child)))
        .anyMatch(child -> !child.getLive().isEmpty() || hasSyncedDescendant(child.path()));
  }

  /** An unmatched file under a copy's name is probably that copy. */
  private boolean isTaken(Entry entry) {
    LocalFile file = entry.local();
    return entry.isLive()
        || (file != null
            && !(file.hasUnknownBase()
                && rebuild.scope().getPhase(entry.path()) != RebuildPhase.DONE));
  }

  private Planner.HoldReason getHold(Entry entry) {
    LocalFile main = entry.getMain();
    PathTask task = table.findTask(entry.path());
    if ((main != null && main.isUnpublished() && !main.base().isEmpty())
        || (task != null && task.change != null && task.change.isModified)
        || (task != null && task.install.hasFailed(Outcome.Kind.NOT_EMPTY))) {
      return Planner.HoldReason.MODIFIED;
    }
    boolean isInUse =
        isChanging(entry)
            || index.hasDeparted(main)
            || (main != null && main.isWithheld())
            || (task != null && task.install.hasFailed(Outcome.Kind.OPEN));
    if (!isInUse) {
      return Planner.HoldReason.NONE;
    }
    return index.findTarget(entry.path()) == null
        ? Planner.HoldReason.IN_USE
        : Planner.HoldReason.IN_USE_AND_MOVED;
  }

  private @Nullable Hash findHeldHash(Entry entry) {
    PathTask task = table.findTask(entry.path());
    if (task != null && task.change != null) {
      return task.change.modifiedHash;
    }
    LocalFile main = entry.getMain();
    return main == null || main.isDirectory() ? null : main.snapshot().hash();
  }
}
