package no.flette.device.queue;

import static no.flette.core.SmallLists.hasMatch;
import static no.flette.core.SmallLists.mapList;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import no.flette.core.Change;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.LiveRecord;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.rows.OutboxCommit;
import no.flette.device.index.rows.SpooledFile;
import no.flette.device.transfer.FileChangedException;
import no.flette.device.transfer.TransferSlots;
import no.flette.device.work.Backoff;
import no.flette.device.work.BlockedPath;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.device.work.SaveTrace;
import no.flette.grid.log.FolderLog;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Errors;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/** Moves each unit through its {@linkplain Unit.State stages}. */
final class UnitScheduler implements SegmentLane.Listener, Outbox.Listener {
  /** A save takes at most this many of its prerequisites into the interactive lane. */
  private static final int MAX_PROMOTED_UNIT_COUNT = 64;

  /** A unit is reported, and no longer awaited, after this many failures of the local disk. */
  private static final int BLOCKED_FAILURE_COUNT = 4;

  private static final int WITHDRAWAL_SLICE_SIZE = 1024;

  private static final Duration ROW_POLL_INTERVAL = Duration.ofMillis(100);

  private final FolderContext context;
  private final EntryStore store;
  private final LegacyRaces legacyRaces;
  private final Spool spool;
  private final AutomaticBackups backups;
  private final DependencyGraph graph;
  private final ContentUploader uploader;
  private final Outbox outbox;
  private final GuardedKeeps guardedKeeps;
  private final ForgottenOperations forgotten;
  private final Map<Lane, SegmentLane> segmentLanes = new EnumMap<>(Lane.class);
  private final UnitStates states;
  private final UnitBacklog backlog;
  private final CreationFilter creationFilter;
  private final LargeUploads largeUploads;
  private @Nullable QueueListener listener;
  private @Nullable String lastFailure;
  private boolean isAdmissionScheduled;

  UnitScheduler(
      FolderContext context,
      EntryStore store,
      Spool spool,
      LargeUploads largeUploads,
      TransferSlots slots,
      AutomaticBackups backups,
      LegacyRaces legacyRaces) {
    this.context = context;
    this.store = store;
    this.legacyRaces = legacyRaces;
    this.spool = spool;
    this.largeUploads = largeUploads;
    this.backups = backups;
    this.states = new UnitStates(context, this::retryUnit);
    this.backlog = new UnitBacklog(context.budgets().scheduledUnits(), states);
    this.creationFilter = new CreationFilter(context, store, this, states);
    this.graph =
        new DependencyGraph(sequence -> {
          QueueEntry entry = store.findEntry(sequence);
          return entry == null ? null : entry.unit;
        });
    this.uploader = new ContentUploader(context, store, spool, slots);
    this.outbox = new Outbox(context, this);
    this.guardedKeeps = new GuardedKeeps(context);
    this.forgotten = new ForgottenOperations(context, store, this);
  }

  Outbox getOutbox() {
    return outbox;
  }

  ForgottenOperations getForgottenOperations() {
    return forgotten;
  }

  /** Returns why the servers refused a change, if they have accepted none since. */
  Optional<String> findLastFailure() {
    return Optional.ofNullable(lastFailure);
  }

  /** A lack of servers is reported by the log, and only while it lasts. */
  void setLastFailure(IOException error) {
    lastFailure = context.log().findWriteProblem().isPresent() ? null : Errors.describeError(error);
  }

  Collection<BlockedPath> listBlocked() {
    return states.listBlocked();
  }

  void startPublishing(QueueListener engine) {
    listener = engine;
    context.writeAccess().setLapseObserver(this::retryUnits);
    outbox.resendCommits();
    retryUnits();
  }

  void close() {
    backlog.releaseSlots();
  }

  void reportFirstScan() {
    creationFilter.reportFirstScan();
    retryUnits();
  }

  /** Adds {@code unit}, which follows all others. It is sealed already if an earlier run has. */
  void addUnit(Unit unit) {
    if (unit.entries.getFirst().sealedDot != null) {
      unit.state = Unit.State.SEALED;
    } else {
      forgotten.addUnit(unit);
      unit.entries.forEach(largeUploads::addEntry);
      states.setState(unit, Unit.State.WAITING);
    }
    if (!backlog.tryAdmitUnit(unit)) {
      scheduleAdmissions();
    } else if (scheduleUnit(unit)) {
      startUnit(unit);
    }
  }

  /** Orders {@code unit}, which has got a slot, and returns whether it can start. */
  private boolean scheduleUnit(Unit unit) {
    graph.addUnit(unit);
    unit.entries.stream().filter(QueueEntry::isUnsealed).forEach(guardedKeeps::addEntry);
    if (unit.state == Unit.State.WAITING && unit.prerequisiteCount > 0) {
      promotePrerequisites(unit);
      backlog.trimUnit(unit);
    }
    return unit.state == Unit.State.WAITING && unit.prerequisiteCount == 0;
  }

  /** Runs in a task of its own, because a unit can finish within a change of the index. */
  private void scheduleAdmissions() {
    if (!isAdmissionScheduled && !backlog.isEmpty()) {
      isAdmissionScheduled = true;
      context.getScheduler().execute(this::admitUnits);
    }
  }

  private void admitUnits() {
    isAdmissionScheduled = false;
    for (int count = 0; count < SealQueue.MAX_RECORD_COUNT; count++) {
      Unit unit = backlog.admitNextUnit();
      if (unit == null) {
        return;
      } else if (scheduleUnit(unit)) {
        startUnit(unit);
      }
    }
    scheduleAdmissions();
  }

  /** Starts the deferred units again, without waiting for their timers. */
  void retryUnits() {
    if (canPublish()) {
      states.listDeferred().forEach(this::retryUnit);
    }
  }

  void retryUnit(Unit unit) {
    if (unit.state == Unit.State.DEFERRED) {
      startUnit(unit);
    }
  }

  /** Runs {@code update}, and then reports the paths that it has passed to its argument. */
  void updateIndex(Lane lane, Consumer<Consumer<String>> update) {
    List<String> paths = new ArrayList<>();
    update.accept(paths::add);
    if (paths.contains(PathFilter.IGNORE_FILE_PATH)) {
      context.filterLoader().refreshRules();
    }
    if (listener != null) {
      paths.forEach(path -> getListener().onPathChanged(path, lane));
    }
  }

  /** Withdraws {@code entries}, whose units no transfer or segment uses. */
  void withdrawEntries(Collection<QueueEntry> entries) {
    Map<String, Unit> unitsByRevertedPath = new LinkedHashMap<>();
    List<QueueEntry> removed = new ArrayList<>();
    updateIndex(
        entries.size() <= FolderLog.MAX_SAVE_RECORD_COUNT ? Lane.INTERACTIVE : Lane.BULK,
        onChange -> {
          removed.addAll(
              store.withdrawEntries(
                  entries, onChange, (entry, path) -> unitsByRevertedPath.put(path, entry.unit)));
          removed.forEach(states::passGeneration);
          unitsByRevertedPath.forEach(
              (path, unit) -> getListener().onRowReverted(path, unit.lane, unit.generation));
        });
    removed.forEach(this::closeEntry);
    reportFinishedNodes(removed);
    for (QueueEntry entry : removed) {

      if (entry.unit.entries.isEmpty()) {
        states.updateGeneration(entry.unit);
        retryUnit(entry.unit);
      }
    }
  }

  /** Removes {@code entry}, which an earlier run has published as {@code dot}. Its unit is idle. */
  void removePublished(QueueEntry entry, Dot dot, @Nullable LiveRecord record) {
    updateIndex(Lane.BULK, onChange -> store.recordPublication(entry, dot, record, onChange));
    getListener().onSealed(store::resolveDot);
    store.removeAcknowledged(List.of(entry));
    reportFinishedNodes(List.of(entry));
    closeEntry(entry);
    context.getScheduler().execute(() -> retryUnit(entry.unit));
  }

  /**
   * Moves the copies of {@code entries} into a backup, and then withdraws them. Their units do not
   * start meanwhile.
   */
  CompletableFuture<Void> withdrawAfterBackup(
      List<QueueEntry> entries,
      Function<AutomaticBackups.Backup, CompletableFuture<Void>> runBackup) {
    List<Unit> units = entries.stream().map(entry -> entry.unit).distinct().toList();
    units.forEach(unit -> states.setState(unit, Unit.State.STORING));
    AutomaticBackups.Backup backup = SpoolBackups.createBackup(context, store, entries);
    return (backup == null
            ? CompletableFuture.<Void>completedFuture(null)
            : runBackup.apply(backup))
        .thenComposeAsync(_ -> withdrawInSlices(entries), context.getScheduler())
        .whenComplete((_, error) -> {
          for (Unit unit : units) {
            if (unit.prerequisiteCount > 0) {
              states.setState(unit, Unit.State.WAITING);
            } else if (error != null) {
              onFailed(unit, Futures.requireIoException(error));
            } else {
              startUnit(unit);
            }
          }
        });
  }

  /**
   * Like {@link #withdrawAfterBackup}, with an automatic backup. A failure is reported as one of
   * the units.
   */
  void withdrawAutomatically(List<QueueEntry> entries) {
    context
        .getScheduler()
        .observeFuture(
            withdrawAfterBackup(entries, backup -> backups.runBackup(Lane.BULK, backup)),
            _ -> {},
            _ -> {});
  }

  /**
   * A removed entry has its row in memory, so each task takes few, oldest first, in whole units.
   */
  private CompletableFuture<Void> withdrawInSlices(List<QueueEntry> entries) {
    if (entries.size() <= WITHDRAWAL_SLICE_SIZE) {
      return withdrawWhenIdle(entries);
    }
    Deque<QueueEntry> remaining = new ArrayDeque<>(entries.size());
    entries.stream()
        .sorted(Comparator.comparingLong(QueueEntry::getSequence))
        .forEach(remaining::add);
    return AsyncLoop.repeatStep(
        context.getScheduler(),
        () -> {
          List<QueueEntry> slice = new ArrayList<>();
          while (!remaining.isEmpty()
              && (slice.size() < WITHDRAWAL_SLICE_SIZE
                  || remaining.getFirst().unit.equals(slice.getLast().unit))) {
            slice.add(remaining.removeFirst());
          }
          return withdrawWhenIdle(slice).thenApply(_ -> !remaining.isEmpty());
        });
  }

  /** The row that protects a withheld file must be set in the same task as the withdrawal. */
  private CompletableFuture<Void> withdrawWhenIdle(List<QueueEntry> entries) {
    List<QueueEntry> withheld = entries.stream().filter(entry -> entry.isWithheld).toList();
    // A running match can give the file at entry.getPath() its row.
    if (withheld.stream()
        .map(entry -> Objects.requireNonNullElse(store.findLocalPath(entry), entry.getPath()))
        .anyMatch(getListener()::isRowInUse)) {
      CompletableFuture<Void> delay = new CompletableFuture<>();
      context.getScheduler().scheduleTask(ROW_POLL_INTERVAL, () -> delay.complete(null));
      return delay.thenCompose(_ -> withdrawWhenIdle(entries));
    }
    for (QueueEntry entry : withheld) {
      String path = store.findLocalPath(entry);
      if (path != null) {
        getListener().onSaveCollected(path);
      }
    }
    // A wait must not complete while a power loss could bring the entries back.
    Generations generations = context.generations();
    long generation =
        entries.stream()
            .mapToLong(entry -> entry.unit.generation)
            .reduce(generations.getCurrent(), Math::min);
    generations.addWork(Generations.Kind.PUBLICATION, generation);
    withdrawEntries(entries.stream().filter(QueueEntry::isUnsealed).toList());
    context.syncIndex(
        Lane.BULK, () -> generations.removeWork(Generations.Kind.PUBLICATION, generation));
    return CompletableFuture.completedFuture(null);
  }

  boolean isProgressing() {
    return states.isProgressing();
  }

  /** Starts {@code unit} again after the loss of its segment. */
  void reopenUnit(Unit unit) {
    for (QueueEntry entry : unit.entries) {
      guardedKeeps.addEntry(entry);
      largeUploads.addEntry(entry);
    }
    states.setState(unit, Unit.State.WAITING);
    startUnit(unit);
  }

  @Override
  public boolean confirmUnit(Unit unit) {
    if (hasMatch(mapList(unit.entries, QueueEntry::getOperation), LegacyRaces::dependsOnOldRecords)
        && getListener().isMergingReachableLogs()) {
      states.deferUnit(unit, null);
      return false;
    }
    if (legacyRaces.needsHistory(unit)) {
      // A retry of a deferred unit would start it a second time.
      states.setState(unit, Unit.State.STORING);
      legacyRaces.readHistory(unit, this::onHistoryRead);
      return false;
    }
    return creationFilter.confirmUnit(unit);
  }

  private void onHistoryRead(Unit unit, @Nullable IOException error) {
    if (error != null) {
      onFailed(unit, error);
    } else {
      states.deferUnit(unit, Duration.ZERO);
    }
  }

  /** Binds the dots: the commit, the merge and the new bases become durable in one transaction. */
  @Override
  public void onPrepared(Lane lane, List<Unit> units, FolderLog.PreparedSegment prepared) {
    List<QueueEntry> entries = units.stream().flatMap(unit -> unit.entries.stream()).toList();
    entries.forEach(entry -> SaveTrace.PREPARED.recordStage(context, entry.getPath()));
    updateIndex(
        lane,
        onChange ->
            context
                .index()
                .batchWrites(() -> store.recordSeal(entries, prepared.segment(), onChange)));
    getListener().onSealed(store::resolveDot);
    lastFailure = null;
    spool.cancelSync();
    outbox.addCommit(prepared, entries);
    units.forEach(unit -> states.setState(unit, Unit.State.SEALED));
    entries.forEach(this::closeEntry);
    entries.forEach(entry -> legacyRaces.queueFollowUps(entry, lane));
  }

  @Override
  public void onFailed(Unit unit, IOException error) {
    boolean isLocal = error instanceof FileSystemException || error instanceof FileChangedException;
    if (!isLocal) {
      setLastFailure(error);
    }
    unit.entries.forEach(entry -> store.setUpload(entry, null));
    unit.isGridFull = GridErrors.isDiskFull(error);
    states.deferUnit(unit, Backoff.getDelay(unit.failureCount++));
    List<QueueEntry> obstructing =
        unit.entries.stream()
            .filter(entry ->
                unit.isGridFull ? obstructsReclamation(entry) : hasUnreadableCopy(entry, error))
            .toList();
    if (!obstructing.isEmpty()) {
      withdrawAutomatically(obstructing);
    } else if (error instanceof FileSystemException && unit.failureCount >= BLOCKED_FAILURE_COUNT) {
      states.blockUnit(unit, Errors.describeError(error));
    }
    scheduleAdmissions();
  }

  @Override
  public void onAcknowledged(OutboxCommit commit) {
    List<QueueEntry> entries = listEntries(commit);
    store.removeAcknowledged(entries);
    spool.deleteFiles(commit.legacySaves());
    reportFinishedNodes(entries);
    entries.stream().map(entry -> entry.unit).distinct().forEach(this::startUnit);
  }

  @Override
  public CompletableFuture<Void> onLost(OutboxCommit commit, DotSet dots) {
    return new LostSegment(context, store, spool, backups, this)
        .requeueOperations(commit, listEntries(commit), dots);
  }

  /** A bad sector in the spool must not hold back the file in the working copy. */
  private static boolean hasUnreadableCopy(QueueEntry entry, IOException error) {
    SpooledFile copy = entry.getRow().spooled();
    return entry.unit.failureCount >= BLOCKED_FAILURE_COUNT
        && copy != null
        && error instanceof FileSystemException failure
        && copy.spoolPath().equals(failure.getFile());
  }

  /** A save that full servers refuse must not hold back its delete or a much smaller successor. */
  private boolean obstructsReclamation(QueueEntry entry) {
    QueueEntry last = store.listEntries(entry.getNode()).getLast();
    return Operations.isFileSave(entry.getOperation())
        && entry.isReplaced()
        && (last.getOperation().change() instanceof Change.Remove
            || (Operations.isFileSave(last.getOperation())
                && 2 * last.getSize() < entry.getSize()));
  }

  private List<QueueEntry> listEntries(OutboxCommit commit) {
    return commit.operationSequences().stream()
        .map(store::findEntry)
        .filter(Objects::nonNull)
        .toList();
  }

  void reportFinishedNodes(List<QueueEntry> entries) {
    entries.stream()
        .map(QueueEntry::getNode)
        .filter(node -> store.listEntries(node).isEmpty())
        .forEach(getListener()::onAcknowledged);
  }

  /** Releases what waits for the seal or the withdrawal of {@code entry}. */
  private void closeEntry(QueueEntry entry) {
    for (FileId directory : guardedKeeps.removeEntry(entry)) {
      List.copyOf(store.listEntries(directory)).forEach(move -> retryUnit(move.unit));
    }
    boolean wasLarge = largeUploads.removeEntry(entry);
    if (!getListener().hasChange(entry.getPath())) {
      spool.setProblem(entry.getPath(), null);
      if (wasLarge) {
        largeUploads.releaseSession(entry.getPath(), entry.sealedDot != null);
      }
    }
  }

  /** Starts {@code first}, which has no prerequisite left. An empty unit starts its dependents. */
  private void startUnit(Unit first) {
    Deque<Unit> units = new ArrayDeque<>(List.of(first));
    while (!units.isEmpty()) {
      Unit unit = units.remove();
      if (unit.entries.isEmpty()) {
        states.setState(unit, Unit.State.FINISHED);
        backlog.releaseSlot(unit);
        graph.removeUnit(unit).stream()
            .filter(next -> next.state == Unit.State.WAITING)
            .forEach(units::add);
      } else if (!canPublish() || forgotten.mustWait(unit, getListener().isCatchingUp())) {
        states.deferUnit(unit, null);
      } else {
        Duration delay = guardedKeeps.findRemainingWait(unit);
        if (delay != null) {
          states.deferUnit(unit, delay);
        } else if (confirmUnit(unit)) {
          storeContents(unit);
        }
      }
    }
    scheduleAdmissions();
  }

  private void storeContents(Unit unit) {
    if (!hasMatch(unit.entries, entry -> entry.upload == null)) {
      addToLane(unit);
      return;
    }
    states.setState(unit, Unit.State.STORING);
    List<QueueEntry> lost = new ArrayList<>(0);
    List<IOException> errors = new ArrayList<>(0);
    List<CompletableFuture<Void>> results = new ArrayList<>(unit.entries.size());
    for (QueueEntry entry : unit.entries) {
      results.add(
          FolderContext.recoverFromFailure(
              uploader
                  .storeContent(entry)
                  .thenAccept(isStored -> {
                    if (!isStored) {
                      lost.add(entry);
                    }
                  }),
              errors::add));
    }
    context
        .getScheduler()
        .observeFuture(
            Futures.awaitAll(results),
            _ -> {
              if (!errors.isEmpty()) {
                onFailed(unit, errors.getFirst());
              } else if (lost.isEmpty()) {
                addToLane(unit);
              } else {
                updateIndex(
                    unit.lane,
                    onChange -> lost.removeIf(entry -> store.tryKeepSuccessor(entry, onChange)));
                withdrawEntries(
                    hasMatch(lost, this::isDestroyedSave) ? listActionEntries(unit) : lost);
                startUnit(unit);
              }
            });
  }

  /**
   * Returns whether neither a later operation nor a local file succeeds the save {@code lost}, as
   * after a restore. The rest of its action would only delete the files that it was made from.
   */
  private boolean isDestroyedSave(QueueEntry lost) {
    return Operations.isFileSave(lost.getOperation())
        && store.listEntries(lost.getNode()).getLast().equals(lost)
        && context.index().listLocalPaths(lost.getNode()).isEmpty();
  }

  /** Returns the entries of {@code unit}, and the deletes of the old names that wait for it. */
  private static List<QueueEntry> listActionEntries(Unit unit) {
    Stream<QueueEntry> deletes =
        unit.entries.stream()
            .flatMap(entry -> entry.waiters.stream())
            .distinct()
            .filter(waiter ->
                waiter.hasChangeType(Change.Remove.class)
                    && waiter.unit.isIdle()
                    && waiter.unit.entries.equals(List.of(waiter)));
    return Stream.concat(unit.entries.stream(), deletes).toList();
  }

  private void addToLane(Unit unit) {
    states.setState(unit, Unit.State.READY);
    getSegmentLane(unit.lane).addUnit(unit);
  }

  private SegmentLane getSegmentLane(Lane lane) {
    return segmentLanes.computeIfAbsent(
        lane, _ -> new SegmentLane(context, lane, legacyRaces::resolveOperation, this));
  }

  /** Gives the prerequisites of a save its lane, so that it does not wait behind an import. */
  private void promotePrerequisites(Unit unit) {
    if (unit.lane == Lane.BULK) {
      return;
    }
    List<Unit> promoted = new ArrayList<>(List.of(unit));
    for (int unitIndex = 0; unitIndex < promoted.size(); unitIndex++) {
      for (Unit other : promoted.get(unitIndex).prerequisites) {
        if (other.lane == Lane.BULK && promoted.size() <= MAX_PROMOTED_UNIT_COUNT) {
          promoted.add(other);
          promoteUnit(other);
        }
      }
    }
  }

  /** Moves the last unsealed operation of {@code node} to the interactive lane. */
  void promoteNode(FileId node) {
    List<QueueEntry> entries = store.listEntries(node);
    if (!entries.isEmpty()
        && entries.getLast().isUnsealed()
        && entries.getLast().unit.lane == Lane.BULK) {
      promoteUnit(entries.getLast().unit);
      promotePrerequisites(entries.getLast().unit);
    }
  }

  private void promoteUnit(Unit unit) {
    unit.lane = Lane.INTERACTIVE;
    if (unit.state == Unit.State.READY) {
      getSegmentLane(Lane.BULK).removeUnit(unit);
      addToLane(unit);
    } else {
      unit.entries.forEach(uploader::updatePriority);
    }
  }

  /** After a grant, a scan must first find the queued edits whose files were removed before it. */
  private boolean canPublish() {
    return listener != null
        && context.log().findWriteProblem().isEmpty()
        && context.writeAccess().isContinuousSince(Generations.OLDEST);
  }

  QueueListener getListener() {
    return Objects.requireNonNull(listener);
  }
}
