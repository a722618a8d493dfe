package no.flette.device.work;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import no.flette.device.disk.WorkingCopy;
import no.flette.device.index.rows.Snapshot;
import no.flette.platform.Lane;

/**
 * The requested and running scans of one folder, without duplicates, in priority order. A scan
 * counts as local work of its generation until {@link #finishBatch}.
 */
public final class ScanQueue {
  private static final int MAX_BATCH_PATH_COUNT = 512;
  private static final int MAX_BATCH_DIRECTORY_COUNT = 32;
  private static final int MAX_BULK_BATCH_COUNT = 8;
  private static final int MAX_INTERACTIVE_SCAN_COUNT = 256;

  /** Beyond this, a path is covered by a scan of its directory, which bounds the queue. */
  private static final int MAX_BULK_PATH_COUNT = 16_384;

  /** What a scan covers. */
  public enum Scope {
    PATH,
    DIRECTORY,
    TREE
  }

  /** What a scan has found at a path that differs from the index. */
  public enum ChangeType {
    ABSENT,
    PRESENT
  }

  /**
   * A scan of an index path.
   *
   * @param isQueueFull whether the scan must defer the changes of an import
   */
  public record Request(String path, Scope scope, long generation, boolean isQueueFull) {
    public Request withGeneration(long newGeneration) {
      return new Request(path, scope, newGeneration, isQueueFull);
    }
  }

  private record Key(String path, Scope scope) {}

  private final FolderContext context;
  private final LaneClassifier classifier = new LaneClassifier();
  private final SequencedMap<Key, Long> interactive = new LinkedHashMap<>();
  private final SequencedMap<Key, Long> bulkPaths = new LinkedHashMap<>();
  private final SequencedMap<Key, Long> indexedDirectories = new LinkedHashMap<>();
  private final SequencedMap<Key, Long> newDirectories = new LinkedHashMap<>();

  /** Vanished directories go first, so that a rename's source is known before its target. */
  private final SequencedMap<Key, Long> missingDirectories = new LinkedHashMap<>();

  /** The directories with changes that a full queue did not take. */
  private final Map<ChangeType, SequencedMap<Key, Long>> deferredDirectories =
      new EnumMap<>(
          Map.of(
              ChangeType.ABSENT, new LinkedHashMap<>(), ChangeType.PRESENT, new LinkedHashMap<>()));

  /** The same directories, until their repeated scans have ended. */
  private final Map<ChangeType, Set<Key>> incompleteDirectories =
      new EnumMap<>(
          Map.of(ChangeType.ABSENT, new HashSet<>(), ChangeType.PRESENT, new HashSet<>()));

  /** By running batch, the paths that were installed since it began. */
  private final IdentityHashMap<List<Request>, Set<String>> installedPathsByBatch =
      new IdentityHashMap<>();

  private Runnable consumer = () -> {};
  private boolean isConsumerScheduled;
  private int interactiveBatchCount;
  private int bulkBatchCount;
  private boolean isSearchingRenames;
  private BooleanSupplier isPaused = () -> false;

  public ScanQueue(FolderContext context) {
    this.context = context;
  }

  /** Sets the task that takes batches. */
  public void setConsumer(Runnable newConsumer) {
    consumer = newConsumer;
  }

  /**
   * Pauses the bulk listings while {@code condition} holds. Its owner ends the pause with {@link
   * #scheduleConsumer}.
   */
  public void setPauseCondition(BooleanSupplier condition) {
    isPaused = condition;
  }

  public void scheduleConsumer() {
    if (!isConsumerScheduled) {
      isConsumerScheduled = true;
      context
          .getScheduler()
          .execute(() -> {
            isConsumerScheduled = false;
            consumer.run();
          });
    }
  }

  public LaneClassifier getClassifier() {
    return classifier;
  }

  /** Counts one change at {@code path} and returns its lane. */
  public Lane classifyPath(String path) {
    return classifier.classifyPath(path, context.getMonotonicNanos());
  }

  /** Reports that the pending scans may find the two halves of a rename far apart. */
  public void startRenameSearch() {
    isSearchingRenames = true;
  }

  public boolean isSearchingRenames() {
    return isSearchingRenames;
  }

  public void scanAll() {
    startRenameSearch();
    scanTree("", Lane.BULK, context.getGeneration());
  }

  public void scanPath(String path, Lane lane, long generation) {
    if (lane == Lane.BULK
        && bulkPaths.size() >= MAX_BULK_PATH_COUNT
        && !context.index().isLocalDirectory(path)) {
      scanDirectory(PathKeys.getParent(path), lane, generation);
    } else {
      addRequest(bulkPaths, new Key(path, Scope.PATH), lane, generation);
    }
  }

  /** Scans {@code path} once a write would change the timestamps of the racy {@code snapshot}. */
  public void scanAfterTick(String path, Lane lane, Snapshot snapshot) {
    context
        .getScheduler()
        .scheduleTask(
            WorkingCopy.getTimestampTick(snapshot.stat()).multipliedBy(2),
            () -> scanPath(path, lane, context.getGeneration()));
  }

  public void scanDirectory(String path, Lane lane, long generation) {
    addRequest(indexedDirectories, new Key(path, Scope.DIRECTORY), lane, generation);
  }

  public void scanTree(String path, Lane lane, long generation) {
    addRequest(indexedDirectories, new Key(path, Scope.TREE), lane, generation);
  }

  public void scanNewTree(String path, Lane lane, long generation) {
    addRequest(newDirectories, new Key(path, Scope.TREE), lane, generation);
  }

  public void scanMissingTree(String path, long generation) {
    addRequest(missingDirectories, new Key(path, Scope.TREE), Lane.BULK, generation);
  }

  public void repeatScan(Request request) {
    addRequest(
        indexedDirectories,
        new Key(request.path(), request.scope()),
        Lane.BULK,
        request.generation());
  }

  /** Scans {@code directory} again when the queue has capacity for its changes of {@code type}. */
  public void deferScan(String directory, ChangeType type, long generation) {
    SequencedMap<Key, Long> deferred = getDeferredDirectories(type);
    Key key = new Key(directory, Scope.DIRECTORY);
    long previous = deferred.getOrDefault(key, Generations.NONE);
    deferred.put(key, Math.min(previous, generation));
    Objects.requireNonNull(incompleteDirectories.get(type)).add(key);
    moveUnlistedWork(previous, Math.min(previous, generation));
  }

  /** Returns whether {@code directory} has changes of {@code type} that have no task yet. */
  public boolean isDeferred(String directory, ChangeType type) {
    return Objects.requireNonNull(incompleteDirectories.get(type))
        .contains(new Key(directory, Scope.DIRECTORY));
  }

  /** Returns whether any directory is {@link #isDeferred}, also during its repeated scan. */
  public boolean hasDeferredScans(ChangeType type) {
    return !Objects.requireNonNull(incompleteDirectories.get(type)).isEmpty();
  }

  /** Scans the deferred directories now, for the other halves of the queued renames. */
  public void repeatDeferredScans(ChangeType type) {
    resumeDeferredScans(type, Integer.MAX_VALUE);
  }

  /**
   * Queues some of the deferred changes at and below {@code root}, even if the queue is full.
   * Returns false if there was none.
   */
  public boolean admitDeferredScans(String root) {
    boolean hasScans = false;
    for (SequencedMap<Key, Long> deferred : deferredDirectories.values()) {
      for (Key key :
          deferred.keySet().stream()
              .filter(key ->
                  PathKeys.isWithin(key.path(), root)
                      || key.path().equals(PathKeys.getParent(root)))
              .limit(MAX_INTERACTIVE_SCAN_COUNT / deferredDirectories.size())
              .toList()) {
        long generation = Objects.requireNonNull(deferred.remove(key));
        scanDirectory(key.path(), Lane.INTERACTIVE, generation);
        moveUnlistedWork(generation, Generations.NONE);
        hasScans = true;
      }
    }
    return hasScans;
  }

  private void resumeDeferredScans(ChangeType type, int maxCount) {
    List<Request> requests = new ArrayList<>();
    drainRequests(getDeferredDirectories(type), requests, maxCount, false);
    for (Request request : requests) {
      repeatScan(request);
      moveUnlistedWork(request.generation(), Generations.NONE);
    }
  }

  private SequencedMap<Key, Long> getDeferredDirectories(ChangeType type) {
    return Objects.requireNonNull(deferredDirectories.get(type));
  }

  /** Returns whether directories that may hold the targets of renames are still to be listed. */
  public boolean hasPendingListings() {
    return hasBulkBatch() || !missingDirectories.isEmpty() || !newDirectories.isEmpty();
  }

  public boolean hasDirectoriesToList() {
    return hasBulkBatch() || !indexedDirectories.isEmpty() || !newDirectories.isEmpty();
  }

  public boolean hasBulkBatch() {
    return bulkBatchCount > 0;
  }

  /** Returns a bulk batch of vanished directories; empty if there is none. */
  public List<Request> takeMissingBatch(boolean isQueueFull) {
    List<Request> batch = new ArrayList<>();
    drainRequests(missingDirectories, batch, MAX_BATCH_DIRECTORY_COUNT, isQueueFull);
    return countBatch(Lane.BULK, batch, 1);
  }

  /** Returns the next batch that may start in {@code lane}; empty if there is none. */
  public List<Request> takeBatch(Lane lane, boolean overtakesMissingTrees, boolean isQueueFull) {
    List<Request> batch = new ArrayList<>();
    if (lane == Lane.INTERACTIVE && interactiveBatchCount == 0) {
      drainRequests(interactive, batch, MAX_BATCH_DIRECTORY_COUNT, false);
    } else if (lane == Lane.BULK
        && !isPaused.getAsBoolean()
        && bulkBatchCount < MAX_BULK_BATCH_COUNT
        && (overtakesMissingTrees || missingDirectories.isEmpty())) {
      for (ChangeType type : ChangeType.values()) {
        if (!isQueueFull && indexedDirectories.isEmpty()) {
          resumeDeferredScans(type, MAX_BATCH_DIRECTORY_COUNT);
        }
      }
      drainRequests(indexedDirectories, batch, MAX_BATCH_DIRECTORY_COUNT, isQueueFull);
      drainRequests(newDirectories, batch, MAX_BATCH_DIRECTORY_COUNT, isQueueFull);
      drainRequests(bulkPaths, batch, MAX_BATCH_PATH_COUNT, isQueueFull);
    }
    return countBatch(lane, batch, 1);
  }

  /** Reports that an install has changed the disk and the index at {@code path}. */
  public void reportInstall(String path) {
    installedPathsByBatch.values().forEach(paths -> paths.add(path));
  }

  /**
   * Returns whether the running scan of {@code request} may have read {@code path} before its
   * install.
   */
  public boolean predatesInstall(Request request, String path) {
    return installedPathsByBatch.entrySet().stream()
        .anyMatch(batch -> batch.getValue().contains(path) && batch.getKey().contains(request));
  }

  public void finishBatch(Lane lane, List<Request> batch) {
    countBatch(lane, batch, -1)
        .forEach(request -> moveWork(request.generation(), Generations.NONE));
    incompleteDirectories.forEach((type, keys) ->
        batch.stream()
            .map(request -> new Key(request.path(), request.scope()))
            .filter(key -> !getDeferredDirectories(type).containsKey(key))
            .forEach(keys::remove));
    isSearchingRenames &=
        hasPendingListings()
            || interactiveBatchCount > 0
            || Stream.of(interactive, indexedDirectories, bulkPaths)
                .anyMatch(queue -> !queue.isEmpty());
    scheduleConsumer();
  }

  private List<Request> countBatch(Lane lane, List<Request> batch, int delta) {
    if (!batch.isEmpty()) {
      installedPathsByBatch.compute(batch, (_, _) -> delta > 0 ? new HashSet<>() : null);
    }
    if (!batch.isEmpty() && lane == Lane.INTERACTIVE) {
      interactiveBatchCount += delta;
    } else if (!batch.isEmpty()) {
      bulkBatchCount += delta;
    }
    return batch;
  }

  private void addRequest(SequencedMap<Key, Long> bulkQueue, Key key, Lane lane, long generation) {
    boolean isInteractive =
        lane == Lane.INTERACTIVE
            && interactive.size() < MAX_INTERACTIVE_SCAN_COUNT
            && (key.scope() == Scope.PATH || missingDirectories.isEmpty());
    SequencedMap<Key, Long> queue = isInteractive ? interactive : bulkQueue;
    long previous = queue.getOrDefault(key, Generations.NONE);
    queue.put(key, Math.min(previous, generation));
    moveWork(previous, Math.min(previous, generation));
    scheduleConsumer();
  }

  /** Changes the generation of one unit of work that leads to a scan. */
  public void moveWork(long oldGeneration, long newGeneration) {
    context.generations().moveWork(Generations.Kind.LISTING, oldGeneration, newGeneration);
    context
        .generations()
        .moveWork(Generations.Kind.QUEUE_EXAMINATION, oldGeneration, newGeneration);
    moveUnlistedWork(oldGeneration, newGeneration);
  }

  private void moveUnlistedWork(long oldGeneration, long newGeneration) {
    context.generations().moveWork(Generations.Kind.DETECTION, oldGeneration, newGeneration);
    context.generations().moveWork(Generations.Kind.EXAMINATION, oldGeneration, newGeneration);
    context.generations().moveWork(Generations.Kind.PUBLICATION, oldGeneration, newGeneration);
  }

  private static void drainRequests(
      SequencedMap<Key, Long> queue, List<Request> batch, int maxCount, boolean isQueueFull) {
    while (batch.size() < maxCount && !queue.isEmpty()) {
      Map.Entry<Key, Long> first = queue.pollFirstEntry();
      batch.add(
          new Request(
              first.getKey().path(), first.getKey().scope(), first.getValue(), isQueueFull));
    }
  }
}
