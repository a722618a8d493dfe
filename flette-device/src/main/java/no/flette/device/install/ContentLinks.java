package no.flette.device.install;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import no.flette.core.Change;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;
import no.flette.core.Segment;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.reconcile.HeuristicDelay;
import no.flette.device.reconcile.InstallFacts;
import no.flette.device.reconcile.Operation;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.work.FolderContext;

/**
 * Relates the two paths of a rename that was not published as a move, such as a change of extension
 * or one whose old name was saved again. The new path copies the old file, and the old path keeps
 * it until then, so that the file always has a name (P1).
 */
public final class ContentLinks {
  /** How long an install waits for the segments that the writer of its own segment had merged. */
  private static final Duration CONTEXT_TIMEOUT = Duration.ofSeconds(5);

  private final FolderContext context;
  private final FolderIndex index;
  private final PathTable table;

  /** The unfinished installs of merged records, by their content. */
  private final Map<Hash, PathTask> targetsByHash = new HashMap<>();

  /** The dots that did not arrive in time. They may be lost, so no install waits for them again. */
  private DotSet overdueDots = DotSet.EMPTY;

  public ContentLinks(FolderContext context, PathTable table) {
    this.context = context;
    this.index = context.index();
    this.table = table;
  }

  /** Pairs the files that a merged segment removes with those that it adds, by content. */
  public void linkTasks(Segment segment) {
    DotSet missingDots = removeArrivedDots(segment.context()).computeDifference(overdueDots);
    if (!missingDots.isEmpty()) {
      context
          .getScheduler()
          .scheduleTask(
              CONTEXT_TIMEOUT,
              () -> overdueDots = removeArrivedDots(overdueDots.computeUnion(missingDots)));
    }
    Map<Hash, PathTask> sourcesByHash = new HashMap<>();
    for (LogRecord record : segment.records()) {
      PathTask source = table.findTask(record.getWrittenPath());
      LocalFile main = source == null ? null : index.getEntry(source.path).getMain();
      if (source != null && main != null && main.snapshot().isFile()) {
        source.install.missingDots = source.install.missingDots.computeUnion(missingDots);
        if (record.isDelete()) {
          sourcesByHash.put(main.snapshot().hash(), source);
        }
      }
    }
    for (LogRecord record : segment.records()) {
      PathTask target = table.findTask(record.getWrittenPath());
      if (target != null
          && record.change() instanceof Change.Save save
          && save.item() instanceof Item.File file) {
        Hash hash = file.content().hash();
        removeTask(target);
        target.install.linkedHash = hash;
        targetsByHash.put(hash, target);
        PathTask source = sourcesByHash.get(hash);
        if (source != null) {
          source.install.contentTargetPath = target.path;
          target.install.contentSourcePath = source.path;
        }
      }
    }
  }

  public void removeTask(PathTask task) {
    if (task.install.linkedHash != null) {
      targetsByHash.remove(task.install.linkedHash, task);
    }
  }

  /** Returns why {@code operation} must not yet remove the content of the file of {@code task}. */
  InstallFacts.Move findRetention(PathTask task, Operation operation) {
    LocalFile file = operation.previous();
    if (file == null
        || !file.snapshot().isFile()
        || (operation.target() != null
            && file.snapshot().hasContentOf(operation.getVersion().item()))) {
      return new InstallFacts.Move.None();
    }
    if (context.hasElapsed(task.createdNanos, HeuristicDelay.MAX_DELAY)) {
      return new InstallFacts.Move.None();
    }
    String ownerPath = file.copy() == null ? task.path : file.copy().ownerPath();
    PathTask target = targetsByHash.get(file.snapshot().hash());
    if (target != null && !target.path.equals(ownerPath) && canAwait(task, target, file)) {
      return new InstallFacts.Move.AwaitingNewName(List.of(target.path));
    }

    PathTask owner = table.findTask(ownerPath);
    if (owner == null) {
      return new InstallFacts.Move.None();
    }
    owner.install.missingDots =
        removeArrivedDots(owner.install.missingDots).computeDifference(overdueDots);
    return owner.install.missingDots.isEmpty()
        ? new InstallFacts.Move.None()
        : new InstallFacts.Move.AwaitingNewName(List.of());
  }

  private boolean canAwait(PathTask task, PathTask target, LocalFile file) {
    LocalFile shown = index.getEntry(target.path).local();
    return target.change == null
        && target.install.failure == null
        && !target.isStalled()
        && (shown == null || !shown.snapshot().hasContentOf(file.snapshot()))
        && !PathKeys.isWithin(target.path, task.path)
        && !table.awaitsTask(target, task);
  }

  private DotSet removeArrivedDots(DotSet dots) {
    return dots.isEmpty() ? dots : dots.computeDifference(index.getKnowledge());
  }
}
