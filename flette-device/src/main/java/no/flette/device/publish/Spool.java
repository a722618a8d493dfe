package no.flette.device.publish;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.PathKeys;
import no.flette.device.disk.PrivateArea;
import no.flette.device.disk.WorkingCopy;
import no.flette.device.index.Journal;
import no.flette.device.index.LocalFile;
import no.flette.device.index.OutboxCommit;
import no.flette.device.index.Snapshot;
import no.flette.device.index.SpooledFile;
import no.flette.device.reconcile.DiskState;
import no.flette.device.transfer.FileChangedException;
import no.flette.device.work.FolderContext;
import no.flette.grid.Priority;
import no.flette.platform.Errors;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.NoSpaceException;
import org.jspecify.annotations.Nullable;

/**
 * Private copies of content that the working copy may no longer have: saves made offline, and edits
 * that an install displaced. A path's copies are published in order, before its current state.
 */
public final class Spool {
  /** A save that is not in the spool. A retry is useful only if {@code isTransient}. */
  public record Failure(String reason, boolean isTransient) {}

  private static final Duration SYNC_DELAY = Duration.ofMillis(250);

  private final FolderContext context;
  private final Map<String, Deque<SpooledFile>> filesByPath = new LinkedHashMap<>();

  /** By path, the files whose commit is not acknowledged. The path's later saves wait for that. */
  private final Map<String, List<SpooledFile>> committedFiles = new HashMap<>();

  /** By path, why its newest save has no copy. */
  private final SequencedMap<String, String> problemsByPath = new LinkedHashMap<>();

  /** By path, the saves and deletes of removed files. They precede the path's other saves. */
  private final Map<String, Deque<SpooledFile>> removalsByPath = new LinkedHashMap<>();

  private final SpoolBudget saveBudget = new SpoolBudget(false);
  private final SpoolBudget importBudget = new SpoolBudget(true);

  /**
   * By path, the copy of a save that waits for its transfer or that a suspected restore delays, or
   * of a file whose queued rename is no move. It is queued only if the working copy's file is
   * overwritten or removed; a restore writes each path once.
   */
  private final Map<String, SpooledFile> delayedFiles = new LinkedHashMap<>();

  private long nextSequence;
  private boolean isSyncScheduled;

  public Spool(FolderContext context) {
    this.context = context;
    Journal journal = context.index().getJournal();
    Set<Long> committed = journal.listCommittedSequences();
    for (SpooledFile file : journal.listSpooled()) {
      addToMemory(file);
      if (committed.contains(file.sequence())) {
        removeFromQueue(file);
      }
    }
    journal.listDelayed().forEach(this::putDelayed);
    committed.forEach(sequence -> nextSequence = Math.max(nextSequence, sequence + 1));
  }

  /** Takes ownership of a displaced edit, which was made on top of {@code base}. */
  public void addDisplaced(String path, String spoolPath, Snapshot snapshot, DotSet base) {
    addFile(new SpooledFile(nextSequence, path, spoolPath, snapshot, null, base));
  }

  /**
   * Queues the delete of {@code removed} after its saves, so that they no longer depend on the row
   * of {@code path}.
   *
   * @param saves those of the path's predecessors that were made before the delete
   */
  public void addRemoval(String path, LocalFile removed, List<SpooledFile> saves) {
    Snapshot last = removed.snapshot();
    for (SpooledFile save : saves) {
      dequeueFile(save);
      context.index().getJournal().removeSpooled(save);
      // A save that has moved here can be older than the delete of the path's previous file.
      enqueueFile(assignNextSequence(save).withRemoval(new SpooledFile.Removal(removed, false)));
      last = save.snapshot();
    }
    String unusedPath =
        context.privateArea().allocatePath(context.privateArea().chooseDirectory(Lane.INTERACTIVE));
    addFile(
        new SpooledFile(
            nextSequence,
            path,
            unusedPath,
            last,
            null,
            null,
            false,
            new SpooledFile.Removal(removed, true)));
  }

  /** Returns the saves and deletes of the removed files of {@code path}, oldest first. */
  public List<SpooledFile> listRemovals(String path) {
    Deque<SpooledFile> files = removalsByPath.get(path);
    return files == null ? List.of() : List.copyOf(files);
  }

  public Set<String> listRemovalPaths() {
    return Collections.unmodifiableSet(removalsByPath.keySet());
  }

  /** Replaces the base in the queued {@code entry} of a removed file. */
  public void setRemovedFile(SpooledFile entry, LocalFile file) {
    replaceFile(entry.withRemoval(new SpooledFile.Removal(file, entry.isDelete())));
  }

  /**
   * Replaces the queued file with the sequence number of {@code updated}, which is in the same
   * queue.
   */
  public void replaceFile(SpooledFile updated) {
    getQueues(updated)
        .computeIfPresent(
            updated.path(),
            (_, files) ->
                files.stream()
                    .map(other -> other.sequence() == updated.sequence() ? updated : other)
                    .collect(Collectors.toCollection(ArrayDeque::new)));
    context.index().getJournal().putSpooled(updated);
  }

  /** Returns the saves whose base is the row of {@code path}, oldest first. */
  public List<SpooledFile> listPredecessors(String path) {
    Deque<SpooledFile> files = filesByPath.get(path);
    return files == null ? List.of() : files.stream().filter(SpooledFile::isPredecessor).toList();
  }

  /** Returns a sequence number that is above those of all queued saves, and of no later one. */
  public long getNextSequence() {
    return nextSequence;
  }

  /**
   * Gives the saves their paths after a rename. A file that was removed before it stays, and so do
   * the saves from {@code endSequence} on, which belong to a new file at the old path.
   */
  public void movePaths(UnaryOperator<String> mapPath, long endSequence) {
    UnaryOperator<SpooledFile> move =
        file -> {
          String path = file.removal() != null ? file.path() : mapPath.apply(file.path());
          if (path.equals(file.path())) {
            return file;
          }
          SpooledFile moved = file.withPath(path);
          context.index().getJournal().putSpooled(moved);
          return moved;
        };
    List<SpooledFile> committed = streamCommitted().map(move).toList();
    committedFiles.clear();
    committed.forEach(this::addCommitted);
    for (String path : listPaths()) {
      String targetPath = mapPath.apply(path);
      if (!targetPath.equals(path)) {
        moveSaves(path, targetPath, endSequence);
      }
    }
  }

  /**
   * If the rename was found late, {@code targetPath} has saves already, which are the newer ones.
   */
  private void moveSaves(String sourcePath, String targetPath, long endSequence) {
    List<SpooledFile> newerSaves = listPredecessors(targetPath);
    for (SpooledFile file : List.copyOf(filesByPath.getOrDefault(sourcePath, new ArrayDeque<>()))) {
      if (!file.isPredecessor() || file.sequence() < endSequence) {
        dequeueFile(file);
        enqueueFile(file.withPath(targetPath));
      }
    }
    SpooledFile delayed = removeDelayed(sourcePath);
    if (delayed != null && newerSaves.isEmpty() && !delayedFiles.containsKey(targetPath)) {
      putDelayed(delayed.withPath(targetPath));
    } else if (delayed != null) {
      addFile(assignNextSequence(delayed.withPath(targetPath)));
    }
    for (SpooledFile file : newerSaves) {
      dequeueFile(file);
      context.index().getJournal().removeSpooled(file);
      enqueueFile(assignNextSequence(file));
    }
  }

  private SpooledFile assignNextSequence(SpooledFile file) {
    return new SpooledFile(
        nextSequence++,
        file.path(),
        file.spoolPath(),
        file.snapshot(),
        file.diskName(),
        file.displacedBase(),
        file.isImport(),
        file.removal());
  }

  /** Appends {@code file}, which the budget includes already, to the queue of its path. */
  private void enqueueFile(SpooledFile file) {
    getQueues(file).computeIfAbsent(file.path(), _ -> new ArrayDeque<>()).addLast(file);
    context.index().getJournal().putSpooled(file);
  }

  /** Records why the queued save of {@code path} has no copy; null if it has one or needs none. */
  public void setProblem(String path, @Nullable String reason) {
    problemsByPath.compute(path, (_, _) -> reason);
  }

  public Optional<String> findProblem() {
    return Optional.ofNullable(problemsByPath.firstEntry())
        .map(first ->
            "a later save would replace the queued one of %s%s, which has no copy in the spool: %s"
                .formatted(
                    first.getKey(),
                    problemsByPath.size() > 1
                        ? " and of " + (problemsByPath.size() - 1) + " other files"
                        : "",
                    first.getValue()));
  }

  /** Returns the paths that have a queued or a delayed save. */
  public List<String> listPaths() {
    return Stream.of(removalsByPath.keySet(), filesByPath.keySet(), delayedFiles.keySet())
        .flatMap(Set::stream)
        .distinct()
        .toList();
  }

  /** Returns the private paths of the displaced edits. */
  public Set<String> listDisplacedFiles() {
    return Stream.concat(filesByPath.values().stream().flatMap(Deque::stream), streamCommitted())
        .filter(file -> file.displacedBase() != null)
        .map(SpooledFile::spoolPath)
        .collect(Collectors.toSet());
  }

  public @Nullable SpooledFile findOldest(String path) {
    SpooledFile removal = findOldestRemoval(path);
    return removal != null ? removal : findOldestSave(path);
  }

  public @Nullable SpooledFile findOldestRemoval(String path) {
    Deque<SpooledFile> files = removalsByPath.get(path);
    return files == null ? null : files.getFirst();
  }

  /** Omits the removed files. */
  public @Nullable SpooledFile findOldestSave(String path) {
    Deque<SpooledFile> files = filesByPath.get(path);
    return files == null ? null : files.getFirst();
  }

  /** Ends the publication of {@code file}, which stays on disk until {@link #deleteFiles}. */
  public void removeFromQueue(SpooledFile file) {
    dequeueFile(file);
    addCommitted(file);
  }

  private void dequeueFile(SpooledFile file) {
    getQueues(file)
        .computeIfPresent(
            file.path(),
            (_, files) ->
                files.removeIf(other -> other.sequence() == file.sequence()) && files.isEmpty()
                    ? null
                    : files);
  }

  private Map<String, Deque<SpooledFile>> getQueues(SpooledFile file) {
    return file.removal() != null ? removalsByPath : filesByPath;
  }

  public List<SpooledFile> listCommitted(OutboxCommit commit) {
    return streamCommitted()
        .filter(file -> commit.spoolSequences().contains(file.sequence()))
        .toList();
  }

  public boolean hasCommitted(String path) {
    return committedFiles.containsKey(path);
  }

  /**
   * Queues the save of {@code path} that a lost {@code commit} published. Returns false if it had
   * none.
   *
   * @param base null if the save is the base of the working copy's file
   */
  public boolean requeueCommitted(OutboxCommit commit, String path, @Nullable DotSet base) {
    for (SpooledFile lost : listCommitted(commit)) {
      if (lost.path().equals(path)) {
        // The next entry of a removed file has the lost version as its base.
        SpooledFile next =
            lost.removal() == null || lost.isDelete() ? null : findOldestRemoval(path);
        SpooledFile file =
            lost.isDelete()
                ? lost
                : next != null
                    ? lost.withRemoval(
                        new SpooledFile.Removal(
                            next.getRemovedFile().markUnpublished(next.getRemovedFile().base()),
                            false))
                    : lost.withRemoval(null).withDisplacedBase(base);
        removeCommitted(lost);
        getQueues(file).computeIfAbsent(path, _ -> new ArrayDeque<>()).addFirst(file);
        context.index().getJournal().putSpooled(file);
        return true;
      }
    }
    return false;
  }

  public void discardFile(SpooledFile file) {
    removeFromQueue(file);
    deleteFiles(List.of(file));
  }

  public void deleteFiles(List<SpooledFile> files) {
    for (SpooledFile file : files) {
      removeCommitted(file);
      if (!file.isDelete()) {
        getBudget(file.isImport()).removeFile(file.snapshot().stat().size());
      }
      context.index().getJournal().removeSpooled(file);
    }
    context.discardAfterSync(
        files.stream()
            .map(SpooledFile::spoolPath)
            .filter(path -> context.index().getJournal().findRetained(path) == null)
            .toList());
  }

  /** Drops the oldest save of {@code path} if it is a copy of {@code committed}. */
  public void discardCopy(String path, Snapshot committed) {
    SpooledFile oldest = findOldest(path);
    if (oldest != null && oldest.isPredecessor() && oldest.snapshot().hasContentOf(committed)) {
      discardFile(oldest);
    }
  }

  /** Like {@link #copySave}, but the copy is queued only by {@link #queueIfOverwritten}. */
  public CompletableFuture<Optional<Failure>> copyDelayedSave(
      String path,
      @Nullable String diskName,
      DiskState.Present capture,
      Priority priority,
      BooleanSupplier isNeeded) {
    return delayedFiles.containsKey(path)
        ? CompletableFuture.completedFuture(Optional.empty())
        : createCopy(
            path,
            diskName,
            capture,
            priority,
            isNeeded,
            file -> {
              scheduleSync();
              putDelayed(file);
            });
  }

  public @Nullable Snapshot findDelayedSnapshot(String path) {
    SpooledFile file = delayedFiles.get(path);
    return file == null ? null : file.snapshot();
  }

  /** Queues the delayed save of {@code path}, if a read has found another content or no file. */
  public void queueIfOverwritten(String path, DiskState state) {
    SpooledFile file = delayedFiles.get(path);
    boolean isOverwritten =
        file != null
            && switch (state) {
              case DiskState.Absent _ -> true;
              case DiskState.Present present ->
                  present.hash() == null
                      ? !file.snapshot().matchesStat(present.stat())
                      : !file.snapshot().hash().equals(present.hash());
              default -> false;
            };
    if (file != null && isOverwritten) {
      queueDelayed(file);
    }
  }

  /** Queues the delayed save of {@code path}, if {@code current} shows any change since. */
  public void queueIfChanged(String path, FileStat current) {
    SpooledFile file = delayedFiles.get(path);
    if (file != null && !file.snapshot().matchesStat(current)) {
      queueDelayed(file);
    }
  }

  private void queueDelayed(SpooledFile file) {
    removeDelayed(file.path());
    addFile(assignNextSequence(file));
  }

  /** Deletes the copy of a delayed save that is now published, queued or recognized as restored. */
  public void discardDelayedSave(String path) {
    SpooledFile file = removeDelayed(path);
    if (file != null) {
      context.discardAfterSync(List.of(file.spoolPath()));
    }
  }

  private void putDelayed(SpooledFile file) {
    delayedFiles.put(file.path(), file);
    getBudget(file.isImport()).addFile(file.snapshot().stat().size());
    context.index().getJournal().putDelayed(file);
  }

  private @Nullable SpooledFile removeDelayed(String path) {
    SpooledFile file = delayedFiles.remove(path);
    if (file != null) {
      getBudget(file.isImport()).removeFile(file.snapshot().stat().size());
      context.index().getJournal().removeDelayed(file);
    }
    return file;
  }

  /**
   * Copies the save that {@code capture} describes, if it is new and the budget allows.
   *
   * @param isNeeded called after the copying; if false, the copy is dropped
   */
  public CompletableFuture<Optional<Failure>> copySave(
      String path,
      @Nullable String diskName,
      DiskState.Present capture,
      Priority priority,
      BooleanSupplier isNeeded) {
    return createCopy(
        path,
        diskName,
        capture,
        priority,
        isNeeded,
        file -> {
          discardDelayedSave(path);
          addFile(file);
        });
  }

  private CompletableFuture<Optional<Failure>> createCopy(
      String path,
      @Nullable String diskName,
      DiskState.Present capture,
      Priority priority,
      BooleanSupplier isNeeded,
      Consumer<SpooledFile> onCopied) {
    if (isRedundant(path, capture.stat(), capture.hash())) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    long size = capture.stat().size();
    boolean isImport = priority == Priority.IMPORT;
    SpoolBudget budget = getBudget(isImport);
    Optional<String> limit = budget.findExceededLimit(size);
    if (limit.isPresent()) {
      return CompletableFuture.completedFuture(Optional.of(new Failure(limit.get(), false)));
    }

    String diskPath = context.index().getDiskPath(path, diskName);
    String spoolPath =
        context
            .privateArea()
            .allocatePath(context.privateArea().chooseDirectory(priority.getLane()));
    budget.addFile(size); // Concurrent copies share the limit.
    return context
        .getScheduler()
        .offloadWork(
            priority.getLane(),
            () -> copyFile(diskPath, spoolPath, capture, budget.getMinUsableBytes()))
        .handle((snapshot, error) -> {
          budget.removeFile(size);
          // Only the copying has computed the hash of a large file.
          if (error == null
              && isNeeded.getAsBoolean()
              && !isRedundant(path, snapshot.stat(), snapshot.hash())) {
            onCopied.accept(
                new SpooledFile(
                    nextSequence, path, spoolPath, snapshot, diskName, null, isImport, null));
          } else {
            context.discardFiles(List.of(spoolPath));
          }
          return Optional.ofNullable(error)
              .map(Futures::requireIoException)
              .map(cause ->
                  new Failure(Errors.describeError(cause), !(cause instanceof NoSpaceException)));
        });
  }

  /**
   * Returns whether this save equals the newest copy of {@code path} or, without one, has the
   * published content. A spooled touch would become an edit if the index row were lost. The inode
   * and the ctime stand in only for an unknown {@code hash}, because they change when the device's
   * disk is copied.
   */
  private boolean isRedundant(String path, FileStat stat, @Nullable Hash hash) {
    Deque<SpooledFile> files = filesByPath.get(path);
    if (files == null) {
      LocalFile indexed = context.index().getEntry(path).local();
      if (indexed == null || indexed.isDirectory()) {
        return false;
      }
      // A resolution marks the row of a published version as unpublished.
      Snapshot known = indexed.snapshot();
      return (indexed.isPublished()
              || (indexed.version() != null && known.hasContentOf(indexed.version().item())))
          && (hash == null ? known.isCurrent(stat) : known.hash().equals(hash));
    }
    Snapshot last = files.getLast().snapshot();
    return hash == null
        ? last.matchesStat(stat)
        : last.hash().equals(hash) && last.hasAttributesOf(stat);
  }

  private Snapshot copyFile(
      String diskPath, String spoolPath, DiskState.Present capture, long minUsableBytes)
      throws IOException {
    WorkingCopy workingCopy = context.workingCopy();
    FileSystem fileSystem = workingCopy.fileSystem();
    if (fileSystem.getUsableBytes() < minUsableBytes + capture.stat().size()) {
      throw new NoSpaceException(
          diskPath, null, "the spool leaves " + (minUsableBytes >> 30) + " GiB of the disk free");
    }
    PrivateArea.restoreDirectory(fileSystem, PathKeys.getParent(spoolPath));
    if (capture.stat().type() == FileStat.Type.SYMLINK) {
      fileSystem.createSymlink(spoolPath, fileSystem.readSymlink(diskPath));
    } else {
      workingCopy.copyFile(diskPath, spoolPath);
    }
    Snapshot copy = workingCopy.takeSnapshot(spoolPath);
    FileStat current = fileSystem.statPath(diskPath);
    Snapshot snapshot =
        copy == null
            ? null
            : new Snapshot(
                capture.stat(), Objects.requireNonNullElse(capture.hash(), copy.hash()), true);
    if (copy == null
        || snapshot == null
        || current == null
        || !snapshot.matchesStat(current)
        || !snapshot.hasContentOf(copy)) {
      throw new IOException(diskPath + " changed while it was spooled");
    }
    workingCopy.syncChanges(
        List.of(spoolPath, PathKeys.getParent(spoolPath), diskPath, PathKeys.getParent(diskPath)));
    FileChangedException.requirePresent(workingCopy.fileSystem(), diskPath);
    return snapshot;
  }

  /**
   * Makes the queued changes durable soon. An offline device makes no commit, which would do that.
   */
  public void scheduleSync() {
    if (!isSyncScheduled) {
      isSyncScheduled = true;
      context
          .getScheduler()
          .scheduleTask(
              SYNC_DELAY,
              () -> {
                isSyncScheduled = false;
                context.syncIndex(Lane.BULK, () -> {});
              });
    }
  }

  private void addFile(SpooledFile file) {
    scheduleSync();
    addToMemory(file);
    context.index().getJournal().putSpooled(file);
  }

  private void addToMemory(SpooledFile file) {
    getQueues(file).computeIfAbsent(file.path(), _ -> new ArrayDeque<>()).addLast(file);
    nextSequence = file.sequence() + 1;
    if (!file.isDelete()) {
      getBudget(file.isImport()).addFile(file.snapshot().stat().size());
    }
  }

  private SpoolBudget getBudget(boolean isImport) {
    return isImport ? importBudget : saveBudget;
  }

  private Stream<SpooledFile> streamCommitted() {
    return committedFiles.values().stream().flatMap(List::stream);
  }

  private void addCommitted(SpooledFile file) {
    committedFiles.computeIfAbsent(file.path(), _ -> new ArrayList<>(1)).add(file);
  }

  private void removeCommitted(SpooledFile file) {
    committedFiles.computeIfPresent(
        file.path(), (_, files) -> files.remove(file) && files.isEmpty() ? null : files);
  }
}
