package no.flette.device.queue;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Content;
import no.flette.core.Item;
import no.flette.core.NodeOperation;
import no.flette.core.PathKeys;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.SpooledFile;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.HeuristicDelay;
import no.flette.device.transfer.FileChangedException;
import no.flette.device.transfer.TransferQueue;
import no.flette.device.transfer.TransferSlots;
import no.flette.device.work.FolderContext;
import no.flette.grid.Priority;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.PartialSyncException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Makes operations ready for a segment: it pins or uploads their content, and syncs the local
 * change. It knows nothing about their order.
 *
 * <p>It tries the stored chunks first, then the copy in the spool, then the node's file.
 */
final class ContentUploader {
  private record Job(QueueEntry entry, CompletableFuture<Boolean> result) {}

  /** The file from which a job reads its bytes. */
  private record Read(
      Job job, String diskPath, String originalDiskPath, @Nullable SpooledFile spooled) {}

  private final FolderContext context;
  private final FolderIndex index;
  private final EntryStore store;
  private final Spool spool;
  private final TransferQueue<Job> pinQueue;
  private final TransferQueue<Job> uploadQueue;

  /** The jobs that wait for a transfer slot. */
  private final Map<QueueEntry, Job> queuedJobs = new HashMap<>();

  ContentUploader(FolderContext context, EntryStore store, Spool spool, TransferSlots slots) {
    this.context = context;
    this.index = context.index();
    this.store = store;
    this.spool = spool;
    this.pinQueue = slots.createQueue(this::pinBatch);
    this.uploadQueue = slots.createQueue(this::uploadBatch);
  }

  /** Completes with false if the content exists nowhere. Fails if a later attempt may succeed. */
  CompletableFuture<Boolean> storeContent(QueueEntry entry) {
    SpooledFile spooled = entry.getRow().spooled();
    if (spooled != null && !spooled.snapshot().isFile()) {
      return readDisplacedLink(entry, spooled);
    }
    Job job = new Job(entry, new CompletableFuture<>());
    CompletableFuture<UploadBatch.Stored> running = entry.runningUpload;
    entry.runningUpload = null;
    if (entry.upload != null) {
      job.result.complete(true);
    } else if (running != null) {
      context
          .getScheduler()
          .observeFuture(
              running,
              stored -> acceptUpload(job, stored, () -> queueJob(job)),
              _ -> queueJob(job));
    } else {
      queueJob(job);
    }
    return job.result;
  }

  /** Gives {@code entry} the lane of its unit, if it waits for a transfer slot. */
  void updatePriority(QueueEntry entry) {
    Job job = queuedJobs.get(entry);
    if (job != null) {
      queueJob(job);
    }
  }

  /** The capture of a displaced link knows only the hash of its target. */
  private CompletableFuture<Boolean> readDisplacedLink(QueueEntry entry, SpooledFile link) {
    return context
        .getScheduler()
        .offloadWork(
            entry.unit.lane,
            () -> {
              context.workingCopy().verifyRoot();
              return context.getFileSystem().statPath(link.spoolPath()) == null
                  ? ""
                  : context.getFileSystem().readSymlink(link.spoolPath());
            })
        .thenApply(target -> {
          store.storeRow(
              entry,
              entry
                  .getRow()
                  .withOperation(
                      Operations.replaceItem(
                          entry.getOperation(), new Item.Symlink(target), ServerSet.EMPTY)));
          return !target.isEmpty();
        });
  }

  private void queueJob(Job job) {
    QueueEntry entry = job.entry;
    queuedJobs.put(entry, job);
    Content content = entry.findContent();
    Lane lane = entry.unit.lane;
    if (content == null) {
      pinQueue.addElement(job, Priority.of(lane, 0), 0);
    } else if (content.chunks().isEmpty()
        || entry.getHolders().equals(ServerSet.EMPTY)
        || entry.isContentMissing) {
      uploadQueue.addElement(job, Priority.of(lane, content.size()), content.size());
    } else {
      // A substitute for an unavailable holder must compute its shares, which can take long.
      pinQueue.addElement(job, lane == Lane.BULK ? Priority.IMPORT : Priority.LARGE_SAVE, 0);
    }
  }

  private CompletableFuture<?> pinBatch(Priority priority, List<Job> jobs) {
    jobs.forEach(job -> queuedJobs.remove(job.entry));
    Map<Job, Set<String>> pathsByJob = new LinkedHashMap<>();
    jobs.forEach(job -> pathsByJob.put(job, listChangedPaths(job.entry)));
    List<String> paths = pathsByJob.values().stream().flatMap(Set::stream).distinct().toList();
    CompletableFuture<Void> synced =
        paths.isEmpty()
            ? CompletableFuture.completedFuture(null)
            : Workers.runAction(
                context.getScheduler(),
                priority.getLane(),
                () -> context.workingCopy().syncChanges(paths));
    return FolderContext.recoverFromFailure(synced, error -> failUnsyncedJobs(pathsByJob, error))
        .thenCompose(_ -> {
          Map<ServerSet, List<Job>> jobsByHolders = new LinkedHashMap<>();
          for (Job job : pathsByJob.keySet()) {
            if (job.entry.findContent() == null) {
              job.result.complete(true);
            } else {
              jobsByHolders
                  .computeIfAbsent(job.entry.getHolders(), _ -> new ArrayList<>())
                  .add(job);
            }
          }
          return Futures.awaitAll(jobsByHolders.values().stream().map(this::pinContents).toList());
        });
  }

  /** Empties {@code pathsByJob}. A job whose own paths were synced is repeated without a delay. */
  private void failUnsyncedJobs(Map<Job, Set<String>> pathsByJob, IOException error) {
    List<Job> failed =
        pathsByJob.keySet().stream()
            .filter(job ->
                error instanceof PartialSyncException partial
                    && !Collections.disjoint(
                        Objects.requireNonNull(pathsByJob.get(job)),
                        partial.getFailures().keySet()))
            .toList();
    for (Job job : pathsByJob.keySet()) {
      if (failed.isEmpty() || failed.contains(job)) {
        job.result.completeExceptionally(error);
      } else {
        queueJob(job);
      }
    }
    pathsByJob.clear();
  }

  /** Returns the disk paths whose state a power loss must not undo once the record is published. */
  private Set<String> listChangedPaths(QueueEntry entry) {
    NodeOperation operation = entry.getOperation();
    if (Operations.isGuardedKeep(operation) || !operation.change().isWorkingCopyChange()) {
      return Set.of();
    }
    Set<String> paths = new LinkedHashSet<>();
    String path =
        index.listLocalPaths(entry.getNode()).stream().findFirst().orElse(entry.getPath());
    paths.add(index.getDiskPath(PathKeys.getParent(path)));
    if (operation.sourcePath() != null) {
      paths.add(index.getDiskPath(PathKeys.getParent(operation.sourcePath())));
    } else if (operation.change().canBeLive()) {
      paths.add(index.getDiskPath(path));
    }
    return paths;
  }

  /** Pins contents that have equal holders. It bisects them to find those that the grid lacks. */
  private CompletableFuture<Void> pinContents(List<Job> jobs) {
    QueueEntry first = jobs.getFirst().entry;
    List<Content> contents =
        jobs.stream().map(job -> Objects.requireNonNull(job.entry.findContent())).toList();
    return context
        .content()
        .reuseContents(first.unit.lane, contents, first.getHolders())
        .thenAccept(upload -> {
          for (Job job : jobs) {
            store.setUpload(job.entry, upload);
            job.result.complete(true);
          }
        })
        .exceptionallyCompose(failure -> {
          IOException error = Futures.requireIoException(failure);
          if (!GridErrors.isContentMissing(error)) {
            jobs.forEach(job -> job.result.completeExceptionally(error));
          } else if (jobs.size() > 1) {
            int middleIndex = jobs.size() / 2;
            return Futures.awaitAll(
                List.of(
                    pinContents(jobs.subList(0, middleIndex)),
                    pinContents(jobs.subList(middleIndex, jobs.size()))));
          } else {
            first.isContentMissing = true;
            queueJob(jobs.getFirst());
          }
          return CompletableFuture.completedFuture(null);
        });
  }

  private CompletableFuture<?> uploadBatch(Priority priority, List<Job> jobs) {
    jobs.forEach(job -> queuedJobs.remove(job.entry));
    List<Read> reads = jobs.stream().map(this::chooseFile).toList();
    List<CaptureReader.Request> requests =
        reads.stream().map(read -> CaptureReader.Request.ofContent(read.diskPath)).toList();
    PathFilter filter = context.filter();
    return FolderContext.recoverFromFailure(
        context
            .getScheduler()
            .offloadWork(
                priority.getLane(),
                () -> CaptureReader.readBatch(context.workingCopy(), filter, requests))
            .thenCompose(states -> uploadFiles(priority, reads, states)),
        error -> jobs.forEach(job -> job.result.completeExceptionally(error)));
  }

  private Read chooseFile(Job job) {
    SpooledFile spooled = job.entry.getRow().spooled();
    String diskPath =
        index.getDiskPath(
            Objects.requireNonNullElse(store.findLocalPath(job.entry), job.entry.getPath()));
    return new Read(job, spooled == null ? diskPath : spooled.spoolPath(), diskPath, spooled);
  }

  private CompletableFuture<Void> uploadFiles(
      Priority priority, List<Read> reads, List<DiskState> states) {
    List<Read> usableReads = new ArrayList<>();
    List<UploadBatch.Source> sources = new ArrayList<>();
    Set<String> pathsToSync = new LinkedHashSet<>();
    for (int readIndex = 0; readIndex < reads.size(); readIndex++) {
      Read read = reads.get(readIndex);
      QueueEntry entry = read.job.entry;
      switch (states.get(readIndex)) {
        case DiskState.Present present when mayHaveContent(entry, present) -> {
          entry.absentSinceNanos = null;
          usableReads.add(read);
          sources.add(
              new UploadBatch.Source(
                  entry.getPath(),
                  read.diskPath,
                  present,
                  read.originalDiskPath,
                  read.spooled == null ? present.stat() : read.spooled.snapshot().stat(),
                  findStoredPredecessor(entry),
                  true));
          Collections.addAll(pathsToSync, read.diskPath, PathKeys.getParent(read.diskPath));
        }
        case DiskState.Unreadable(String reason, boolean isReadError) when isReadError ->
            read.job.result.completeExceptionally(
                new FileSystemException(read.diskPath, null, reason));
        case DiskState.Unsettled _ ->
            read.job.result.completeExceptionally(new FileChangedException(read.diskPath));
        case DiskState.Absent _ when read.spooled == null && mayAwaitRename(entry) ->
            read.job.result.completeExceptionally(new FileChangedException(read.diskPath));
        default -> rejectFile(read);
      }
    }
    boolean isRetry = usableReads.stream().anyMatch(read -> read.job.entry.unit.failureCount > 0);
    List<CompletableFuture<UploadBatch.Stored>> uploads =
        UploadBatch.uploadFiles(context, priority, sources, pathsToSync, isRetry);
    List<CompletableFuture<Void>> results = new ArrayList<>();
    for (Read read : usableReads) {
      results.add(
          FolderContext.recoverFromFailure(
              uploads
                  .get(results.size())
                  .thenAccept(stored -> acceptUpload(read.job, stored, () -> rejectFile(read))),
              read.job.result::completeExceptionally));
    }
    return Futures.awaitAll(results);
  }

  private static @Nullable Version findStoredPredecessor(QueueEntry entry) {
    Version previous = entry.findPreviousVersion();
    return previous == null || previous.dot().isProvisional() ? null : previous;
  }

  /** The row of an absent file is about to follow its rename, or to be deleted. */
  private boolean mayAwaitRename(QueueEntry entry) {
    if (entry.absentSinceNanos == null) {
      entry.absentSinceNanos = context.getMonotonicNanos();
    }
    return store.findLocalPath(entry) != null
        && !context.hasElapsed(entry.absentSinceNanos, HeuristicDelay.MAX_DELAY);
  }

  private static boolean mayHaveContent(QueueEntry entry, DiskState.Present present) {
    Content content = Objects.requireNonNull(entry.findContent());
    return present.stat().type() == FileStat.Type.FILE
        && (isDisplaced(entry)
            ? present.stat().size() > 0
            : present.stat().size() == content.size()
                && (present.hash() == null || present.hash().equals(content.hash())));
  }

  /** A displaced file is published in its newest state. */
  private void acceptUpload(Job job, UploadBatch.Stored stored, Runnable onOtherContent) {
    QueueEntry entry = job.entry;
    Item.File file = (Item.File) Objects.requireNonNull(Operations.findItem(entry.getOperation()));
    if (!stored.content().hash().equals(file.content().hash()) && !isDisplaced(entry)) {
      onOtherContent.run();
      return;
    }
    ServerSet holders = stored.upload().getHolders();
    Item item = new Item.File(stored.content(), file.modifiedNanos(), file.permissions());
    store.storeRow(
        entry,
        entry
            .getRow()
            .withOperation(Operations.replaceItem(entry.getOperation(), item, holders))
            .withHolders(holders));
    store.setUpload(entry, stored.upload());
    entry.isContentMissing = false;
    job.result.complete(true);
  }

  private void rejectFile(Read read) {
    QueueEntry entry = read.job.entry;
    if (read.spooled == null) {
      read.job.result.complete(false);
      return;
    }
    LoggerFactory.getLogger(ContentUploader.class)
        .warn("the spooled copy {} of {} is missing or damaged", read.diskPath, entry.getPath());
    store.storeRow(entry, entry.getRow().withSpooled(null));
    spool.deleteFiles(List.of(read.spooled));
    queueJob(read.job);
  }

  private static boolean isDisplaced(QueueEntry entry) {
    return entry.getRow().spooled() != null && entry.getRow().spooled().isDisplaced();
  }
}
