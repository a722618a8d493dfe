package no.flette.device.queue;

import static no.flette.core.SmallLists.mapList;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.NodeOperation;
import no.flette.core.PathKeys;
import no.flette.core.RecordId;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.StoredNode;
import no.flette.device.work.FolderContext;
import no.flette.device.work.WriteAccess;
import no.flette.platform.Lane;
import no.flette.platform.Workers;
import org.jspecify.annotations.Nullable;

/** Selects the queued operations that must not be published after all. */
public final class Withdrawals {
  /**
   * The queued changes at and below one path.
   *
   * @param paths every path that has one
   * @param savedPaths the local entries that have a version which the grid lacks
   * @param failuresByPath why a change cannot be discarded
   */
  public record Discard(
      Set<String> paths,
      Set<String> savedPaths,
      Map<String, String> failuresByPath,
      List<Long> sequences) {
    public Discard() {
      this(new LinkedHashSet<>(), new LinkedHashSet<>(), new TreeMap<>(), new ArrayList<>());
    }
  }

  private final FolderContext context;
  private final EntryStore store;
  private final UnitScheduler scheduler;
  private @Nullable PathFilter appliedFilter;
  private boolean isSweepScheduled;

  /** The time from which the queued deletes were last withdrawn. */
  private long appliedLapseMillis = Long.MAX_VALUE;

  Withdrawals(FolderContext context, EntryStore store, UnitScheduler scheduler) {
    this.context = context;
    this.store = store;
    this.scheduler = scheduler;
    context
        .index()
        .addLocalObserver((before, after) -> {
          if (before.local() != null
              && before.local().isDirectory()
              && after.local() == null
              && !context.writeAccess().isGranted()
              && !isSweepScheduled) {
            isSweepScheduled = true;
            context.getScheduler().execute(this::withdrawVacantDeletes);
          }
        });
  }

  /**
   * A directory that has replaced a file can be captured in another action than that file's delete.
   */
  private void withdrawVacantDeletes() {
    isSweepScheduled = false;
    if (!context.writeAccess().isGranted()) {
      withdrawDeletes(this::isVacant);
    }
  }

  /** Such a device downloads the files again, so a later grant must not delete them (I10). */
  private void withdrawDeletes(Predicate<QueueEntry> isIncluded) {
    long lapseMillis = context.writeAccess().getRetirementMillis();
    withdrawIdle(
        store
            .streamEntries()
            .filter(
                entry -> isSharedDelete(entry) && entry.getOperation().timeMillis() >= lapseMillis)
            .filter(isIncluded)
            .flatMap(entry -> streamSeenEntries(entry.getNode(), DotSet.EMPTY)));
  }

  /**
   * Withdraws the operations of {@code file}, which was removed without write access. No delete
   * follows them, so they would replace the file everywhere.
   */
  public void withdrawFile(LocalFile file) {
    for (FileId node : file.listNodes()) {
      // The removed file may have been a conflict copy beside the edited one.
      if (store.listEntries(node).stream()
          .noneMatch(entry ->
              Operations.isFileSave(entry.getOperation()) && store.findLocalPath(entry) != null)) {
        withdrawIdle(streamSeenEntries(node, file.base()));
      }
    }
  }

  /** Returns whether the grid has a record of {@code node}. */
  public boolean isShared(FileId node) {
    List<QueueEntry> entries = store.listEntries(node);
    return entries.isEmpty()
        || !entries.getFirst().isUnsealed()
        || !Operations.isCreation(entries.getFirst().getOperation());
  }

  /**
   * Selects the unsealed operations at and below {@code root}, and the renames from or to there.
   *
   * @param keptPaths the changes outside {@code root} that are not captured yet
   */
  public Discard planDiscard(String root, Collection<String> keptPaths) {
    Discard discard = new Discard();
    NavigableSet<String> outsidePaths = new TreeSet<>(keptPaths);
    List<QueueEntry> selected = new ArrayList<>();
    for (QueueEntry entry : store.streamEntries().filter(QueueEntry::isUnsealed).toList()) {
      if (isWithin(entry, root)) {
        selected.add(entry);
      } else {
        outsidePaths.add(getCurrentPath(entry));
      }
    }
    for (QueueEntry entry : selected) {
      findDependentPath(entry, outsidePaths)
          .ifPresent(path ->
              discard.failuresByPath.put(
                  entry.getPath(),
                  "the change of %s depends on this rename; discard that first, or a directory that has both"
                      .formatted(path)));
    }
    boolean keepsRenames = !discard.failuresByPath.isEmpty();
    for (QueueEntry entry : selected) {
      String path = getCurrentPath(entry);
      if (!entry.unit.isIdle() || context.log().findWriteProblem().isEmpty()) {
        discard.failuresByPath.put(path, "the change is being published");
      } else if (!keepsRenames || entry.getOperation().sourcePath() == null) {
        discard.paths.add(path);
        discard.sequences.add(entry.getSequence());
        String localPath = store.findLocalPath(entry);
        if (localPath != null
            && (entry.getOperation().change() instanceof Change.Save || isOnlyRecord(entry))) {
          discard.savedPaths.add(localPath);
        }
      }
    }
    return discard;
  }

  /** Withdraws the operations of {@code discard}, except at its failed paths. */
  public CompletableFuture<Void> applyDiscard(Discard discard, String backupDirectory) {
    List<QueueEntry> entries =
        discard.sequences.stream()
            .flatMap(sequence -> Stream.ofNullable(store.findEntry(sequence)))
            .filter(entry ->
                entry.unit.isIdle()
                    && (entry.getOperation().sourcePath() != null
                        || !discard.failuresByPath.containsKey(getCurrentPath(entry))))
            .toList();
    return scheduler.withdrawAfterBackup(
        entries,
        backup ->
            Workers.runAction(
                context.getScheduler(), Lane.BULK, () -> backup.moveFiles(backupDirectory)));
  }

  /** Withdraws what a loss of write access or a new ignore rule forbids. */
  void applyRules() {
    WriteAccess access = context.writeAccess();
    long lapseMillis = access.isGranted() ? Long.MAX_VALUE : access.getRetirementMillis();
    if (lapseMillis < appliedLapseMillis) {
      withdrawDeletes(_ -> true);
    }
    appliedLapseMillis = lapseMillis;
    PathFilter filter = context.filter();
    if (!filter.equals(appliedFilter)) {
      appliedFilter = filter;
      withdrawIdle(
          store
              .streamEntries(Change.Save.class)
              .filter(entry ->
                  !isShared(entry.getNode())
                      && !isDisplaced(entry)
                      && CreationFilter.isIgnored(context, entry))
              .flatMap(entry -> CreationFilter.includeOverwrites(store, entry)));
    }
  }

  /**
   * Withdraws a waiting save that the new {@code unit} has overwritten before it was copied, so
   * that rapid saves cannot outrun their commits. Retries one that full servers have refused.
   */
  void examinePredecessors(Unit unit) {
    for (QueueEntry entry : unit.entries) {
      List<QueueEntry> entries = store.listEntries(entry.getNode());
      if (entries.size() > 1 && !context.writeAccess().isContinuousSince(unit.generation)) {
        context.getScheduler().execute(() -> withdrawVacatedOverwrites(entry.getNode()));
      }
      if (entries.size() > 1 && entries.getLast().equals(entry)) {
        Unit oldest = entries.getFirst().unit;
        QueueEntry previous = entries.get(entries.size() - 2);
        // The caller has yet to set the local rows.
        context
            .getScheduler()
            .execute(() -> {
              if (isOverwritten(previous, entry)) {
                scheduler.withdrawEntries(List.of(previous));
              }
              if (oldest.isGridFull) {
                scheduler.retryUnit(oldest);
              }
            });
      }
    }
  }

  /**
   * Without write access, a file that is removed or moves on does not delete the ones that it has
   * overwritten.
   */
  private void withdrawVacatedOverwrites(FileId node) {
    Set<QueueEntry> deletes = new LinkedHashSet<>();
    Deque<FileId> nodes = new ArrayDeque<>(List.of(node));
    while (!nodes.isEmpty()) {
      for (QueueEntry entry : store.listEntries(nodes.remove())) {
        entry
            .streamActionDeletes()
            .filter(delete -> delete.getPath().equals(entry.getPath()) && isVacant(delete))
            .filter(deletes::add)
            .forEach(delete -> nodes.add(delete.getNode()));
      }
    }
    withdrawIdle(
        deletes.stream()
            .filter(delete -> isShared(delete.getNode()))
            .flatMap(delete -> streamSeenEntries(delete.getNode(), DotSet.EMPTY)));
  }

  /**
   * Returns whether the node of {@code entry} is deleted, so that only the queue keeps it alive.
   */
  private boolean isOnlyRecord(QueueEntry entry) {
    StoredNode node = context.index().findNode(entry.getNode());
    return node != null
        && node.published().stream().noneMatch(record -> record.findVersion() != null);
  }

  private boolean isVacant(QueueEntry entry) {
    return context.index().getEntry(getCurrentPath(entry)).local() == null;
  }

  private static boolean isOverwritten(QueueEntry previous, QueueEntry next) {
    return previous.unit.state == Unit.State.WAITING
        && previous.unit.entries.equals(List.of(previous))
        && previous.upload != null
        && previous.getRow().spooled() == null
        && Operations.isFileSave(next.getOperation())
        && next.getOperation().base().containsDot(previous.getOperation().getProvisionalDot());
  }

  /**
   * Returns the entries of a removed {@code node}, without the displaced saves that its user has
   * neither removed nor replaced.
   *
   * @param removedDots the versions whose removal has no operation
   */
  private Stream<QueueEntry> streamSeenEntries(FileId node, DotSet removedDots) {
    return store.listEntries(node).stream()
        .filter(entry ->
            !isDisplaced(entry)
                || entry.isReplaced()
                || removedDots.containsDot(entry.getOperation().getProvisionalDot()));
  }

  private static boolean isDisplaced(QueueEntry entry) {
    return entry.getRow().spooled() != null && entry.getRow().spooled().isDisplaced();
  }

  private void withdrawIdle(Stream<QueueEntry> candidates) {
    List<QueueEntry> entries = candidates.filter(entry -> entry.unit.isIdle()).distinct().toList();
    if (!entries.isEmpty()) {
      scheduler.withdrawAutomatically(entries);
    }
  }

  /** The unit of a choice has a KEEP, and that of an overwritten file the SAVE of its successor. */
  private boolean isSharedDelete(QueueEntry entry) {
    return entry.getOperation().change() instanceof Change.Remove remove
        && !remove.isResolution()
        && isShared(entry.getNode())
        && (isVacant(entry)
            || entry.unit.entries.stream()
                .noneMatch(other ->
                    other.getOperation().change() instanceof Change.Keep
                        || (Operations.isFileSave(other.getOperation())
                            && other.getPath().equals(entry.getPath()))));
  }

  private boolean isWithin(QueueEntry entry, String root) {
    NodeOperation operation = entry.getOperation();
    String sourcePath = operation.sourcePath();
    if (sourcePath == null) {
      return PathKeys.isWithin(getCurrentPath(entry), root);
    }
    // A guarded KEEP belongs to the rename of its guard's directory.
    List<FileId> guardNodes = mapList(Operations.getGuard(operation), RecordId::node);
    int depth = 0;
    for (Chain chain = operation.chain();
        !guardNodes.isEmpty() && chain.parent() != null && !guardNodes.contains(chain.getNode());
        chain = chain.parent()) {
      depth++;
    }
    return PathKeys.isWithin(PathKeys.getAncestor(sourcePath, depth), root)
        || PathKeys.isWithin(PathKeys.getAncestor(entry.getPath(), depth), root);
  }

  /** A change that stays would conflict with the returning entry, or move along with it. */
  private static Optional<String> findDependentPath(QueueEntry rename, NavigableSet<String> paths) {
    String source = rename.getOperation().sourcePath();
    if (source == null || Operations.isGuardedKeep(rename.getOperation())) {
      return Optional.empty();
    }
    return Stream.of(source, source + "/", rename.getPath(), rename.getPath() + "/")
        .flatMap(start -> Stream.ofNullable(paths.ceiling(start)))
        .filter(
            path -> PathKeys.isWithin(path, source) || PathKeys.isWithin(path, rename.getPath()))
        .findFirst();
  }

  /** Returns where the working copy has the node of {@code entry}, or would have it. */
  private String getCurrentPath(QueueEntry entry) {
    return getCurrentPath(entry.getOperation().chain());
  }

  private String getCurrentPath(@Nullable Chain chain) {
    if (chain == null) {
      return "";
    }
    List<String> paths = context.index().listLocalPaths(chain.getNode());
    return paths.isEmpty()
        ? PathKeys.joinPath(getCurrentPath(chain.parent()), chain.link().name())
        : Objects.requireNonNull(context.index().getEntry(paths.getFirst()).local())
            .getOwnerPath(paths.getFirst());
  }
}
