package no.flette.device.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import no.flette.core.Change;
import no.flette.core.CommittedSegment;
import no.flette.core.Item;
import no.flette.core.NameKey;
import no.flette.core.PathKeys;
import no.flette.device.filter.PathFilter;
import no.flette.device.history.HistoryApi.DeletedTree;
import no.flette.device.history.HistoryApi.MassDelete;
import no.flette.device.history.HistoryApi.UndoPreview;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.DeletedPath;
import no.flette.device.proto.DeleteBurstProto;
import no.flette.device.proto.DeleteBurstsProto;
import no.flette.grid.trust.FolderAccess;
import no.flette.platform.Environment;
import no.flette.platform.Scheduler;
import no.flette.platform.store.KeyValueStore;

/**
 * Groups the deletes that a folder merges, in any order, and keeps a notice for each large group.
 * Every device ends a notice by itself when it sees the files return.
 */
public final class MassDeletes {
  private static final int MIN_FILE_COUNT = 100;
  private static final int MAX_NOTICE_COUNT = 20;
  private static final int MAX_SMALL_GROUP_COUNT = 256;
  private static final int MAX_PREVIEW_TREE_COUNT = 1000;
  private static final Duration MAX_NOTICE_AGE = Duration.ofDays(7);
  private static final Duration REVIEW_DELAY = Duration.ofMillis(250);
  private static final Duration RETRY_DELAY = Duration.ofMinutes(1);

  private final String folderName;
  private final Environment environment;
  private final FolderIndex index;
  private final DeleteLog deleteLog;
  private final KeyValueStore store;
  private final byte[] key;
  private final ReturnedFileCounts returnedFiles;

  /** Newest first. Closed ones stay, so that a replay of the log does not reopen them. */
  private final List<DeleteGroup> notices = new ArrayList<>();

  /** The groups that may still grow into a notice, least recently changed first. */
  private final Deque<DeleteGroup> smallGroups = new ArrayDeque<>();

  private boolean isReviewScheduled;

  public MassDeletes(
      FolderAccess access,
      Environment environment,
      FolderIndex index,
      DeleteLog deleteLog,
      KeyValueStore store)
      throws IOException {
    this.folderName = access.name();
    this.environment = environment;
    this.index = index;
    this.deleteLog = deleteLog;
    this.store = store;
    this.returnedFiles = new ReturnedFileCounts(environment.scheduler(), this::visitMissingFiles);
    this.key = ("v1/mass-deletes/" + access.id()).getBytes(UTF_8);
    byte[] stored = store.getValue(key);
    if (stored != null) {
      for (DeleteBurstProto proto : DeleteBurstsProto.parseFrom(stored).getBurstsList()) {
        notices.add(DeleteGroup.fromProto(proto));
      }
    }
    deleteLog.setObserver(this::addDeletes);
    reviewAfterCheckpoints();
  }

  public DeleteLog getDeleteLog() {
    return deleteLog;
  }

  /** Returns the notices that have not ended, newest first. */
  public List<MassDelete> listNotices() {
    return streamOpenNotices()
        .map(group ->
            new MassDelete(
                folderName,
                group.directory(),
                group.device(),
                group.fileCount(),
                returnedFiles.getCount(group),
                group.getRestoreMillis(),
                group.isRestore()))
        .toList();
  }

  /** Receives each segment before it is merged. */
  public void observeSegment(CommittedSegment committed) {
    deleteLog.addSegment(committed);
    if (committed.segment().records().stream()
        .anyMatch(record ->
            record.change() instanceof Change.Keep
                || (record.change() instanceof Change.Save save && save.editCount() == 0))) {
      scheduleReview();
    }
  }

  Optional<DeleteGroup> findNotice(long restoreMillis) {
    return streamOpenNotices()
        .filter(group -> group.getRestoreMillis() == restoreMillis)
        .findFirst();
  }

  DeleteGroup getNotice(long restoreMillis) throws IOException {
    return findNotice(restoreMillis)
        .orElseThrow(() -> new IOException("the notice of this delete has ended or changed"));
  }

  CompletableFuture<UndoPreview> previewUndo(DeleteGroup group, PathFilter filter) {
    Set<String> unselectedPaths = new TreeSet<>();
    Map<String, DeletedTree> trees = new HashMap<>();
    long[] fileCount = {0};
    return visitMissingFiles(
            group,
            path -> {
              if (filter.classifyPath(path, false) == PathFilter.Verdict.UNSELECTED) {
                if (unselectedPaths.size() < MAX_PREVIEW_TREE_COUNT) {
                  unselectedPaths.add(findUnselectedRoot(filter, path));
                }
                return true;
              }
              fileCount[0]++;
              String name = group.getChildName(path);
              if (trees.size() < MAX_PREVIEW_TREE_COUNT || trees.containsKey(name)) {
                trees.merge(
                    name,
                    new DeletedTree(name, !PathKeys.getParent(path).equals(group.directory()), 1),
                    (tree, _) -> new DeletedTree(name, tree.isDirectory(), tree.fileCount() + 1));
              }
              return true;
            })
        .thenApply(_ ->
            new UndoPreview(
                fileCount[0],
                trees.values().stream()
                    .sorted(
                        Comparator.comparing(
                            tree -> NameKey.ofName(tree.name(), tree.isDirectory())))
                    .toList(),
                List.copyOf(unselectedPaths)));
  }

  private static String findUnselectedRoot(PathFilter filter, String path) {
    String parent = PathKeys.getParent(path);
    return filter.classifyPath(parent, true) == PathFilter.Verdict.UNSELECTED
        ? findUnselectedRoot(filter, parent)
        : path;
  }

  /** Ends the notice with {@code restoreMillis}, if all of its deletes are within {@code path}. */
  void closeNotice(String path, long restoreMillis) {
    findNotice(restoreMillis)
        .filter(group -> PathKeys.isWithin(group.directory(), path))
        .ifPresent(this::closeGroup);
  }

  private void closeGroup(DeleteGroup group) {
    if (Collections.replaceAll(notices, group, group.markClosed())) {
      storeNotices();
    }
  }

  private void addDeletes(List<DeletedPath> deletes, long arrivalMillis) {
    List<DeleteGroup> groups =
        streamGroups().filter(group -> group.device().equals(deletes.getFirst().device())).toList();
    List<DeletedPath> added =
        deletes.stream()
            .filter(delete ->
                groups.stream()
                    .noneMatch(group ->
                        group.containsDelete(delete.device(), delete.dot(), delete.timeMillis())))
            .sorted(Comparator.comparingLong(DeletedPath::timeMillis))
            .toList();
    int startIndex = 0;
    for (int endIndex = 1; endIndex <= added.size(); endIndex++) {
      if (endIndex == added.size()
          || added.get(endIndex).timeMillis() - added.get(endIndex - 1).timeMillis()
              > DeleteGroup.MAX_GAP_MILLIS) {
        addGroup(DeleteGroup.ofDeletes(added.subList(startIndex, endIndex), arrivalMillis));
        startIndex = endIndex;
      }
    }
  }

  private void addGroup(DeleteGroup group) {
    Optional<DeleteGroup> neighbour = streamGroups().filter(group::canMerge).findFirst();
    if (neighbour.isPresent()) {
      notices.remove(neighbour.get());
      smallGroups.remove(neighbour.get());
      addGroup(group.mergeGroup(neighbour.get()));
    } else if (group.fileCount() < MIN_FILE_COUNT) {
      smallGroups.addLast(group);
      if (smallGroups.size() > MAX_SMALL_GROUP_COUNT) {
        smallGroups.removeFirst();
      }
    } else if (!isExpired(group)) {
      notices.add(group);
      storeNotices();
      scheduleReview();
    }
  }

  private void reviewAfterCheckpoints() {
    scheduleReview();
    environment
        .scheduler()
        .observeFuture(
            index.awaitCheckpointMerge(),
            _ -> {
              // A new device had none of the files, so their deletes are no news to it.
              if (!index.getDeleteTable().getUnreadDots().containsAll(index.getKnowledge())) {
                environment.scheduler().observeFuture(deleteLog.readSkippedSegments(), _ -> {});
              }
              reviewAfterCheckpoints();
            });
  }

  private void scheduleReview() {
    if (!isReviewScheduled && streamOpenNotices().findAny().isPresent()) {
      isReviewScheduled = true;
      environment
          .scheduler()
          .scheduleTask(
              REVIEW_DELAY,
              () -> {
                isReviewScheduled = false;
                streamOpenNotices().toList().forEach(this::reviewNotice);
                returnedFiles.updateCounts(
                    streamOpenNotices()
                        .filter(group ->
                            !isIncomplete(group) && index.getKnowledge().containsAll(group.dots()))
                        .toList());
              });
    }
  }

  /** Ends a notice once most of its files are back, and the rest would cause no notice. */
  private void reviewNotice(DeleteGroup group) {
    Scheduler scheduler = environment.scheduler();
    if (isIncomplete(group)) {
      scheduler.observeFuture(
          deleteLog.readSkippedSegments(),
          problems ->
              scheduler.scheduleTask(
                  problems.isEmpty() ? Duration.ZERO : RETRY_DELAY, this::scheduleReview));
    } else if (index.getKnowledge().containsAll(group.dots())) {
      long[] remainingCount = {Math.min(MIN_FILE_COUNT, group.fileCount() / 2)};
      scheduler.observeFuture(
          visitMissingFiles(group, _ -> --remainingCount[0] > 0),
          _ -> {
            if (remainingCount[0] > 0) {
              closeGroup(group);
            }
          });
    }
  }

  private boolean isIncomplete(DeleteGroup group) {
    return group.adjoinsDots(index.getDeleteTable().getUnreadDots());
  }

  private CompletableFuture<Void> visitMissingFiles(DeleteGroup group, Predicate<String> visitor) {
    return index
        .getDeleteTable()
        .visitDeletes(
            group.firstMillis(),
            delete ->
                !delete.isFile()
                    || !group.containsDelete(delete.device(), delete.dot(), delete.timeMillis())
                    || hasReturned(delete)
                    || visitor.test(delete.path()));
  }

  /** A file at the path of {@code delete} is unrelated if that directory has been renamed since. */
  private boolean hasReturned(DeletedPath delete) {
    IndexTree tree = new IndexTree(index);
    String homePath = delete.originalPath();
    String followedPath = tree.followDirectory(homePath);
    if (!followedPath.equals(delete.path()) && hasEarlierContent(followedPath, delete)) {
      return true;
    }
    String directory =
        tree.followFormerDirectory(PathKeys.getParent(homePath), delete.timeMillis());
    String path = PathKeys.joinPath(directory, PathKeys.getName(homePath));
    return index.getEntry(path).isLive()
        || (path.equals(homePath) && index.getEntry(delete.path()).isLive());
  }

  /** A restored file has its former modification time, unlike a new one with the same name. */
  private boolean hasEarlierContent(String path, DeletedPath delete) {
    return index.getEntry(path).getLive().stream()
        .anyMatch(version ->
            !(version.item() instanceof Item.File file)
                || TimeUnit.NANOSECONDS.toMillis(file.modifiedNanos()) <= delete.timeMillis());
  }

  private Stream<DeleteGroup> streamGroups() {
    return Stream.concat(notices.stream(), smallGroups.stream());
  }

  private Stream<DeleteGroup> streamOpenNotices() {
    return notices.stream().filter(group -> !group.isClosed() && !isExpired(group));
  }

  private boolean isExpired(DeleteGroup group) {
    return Math.max(group.firstMillis(), group.arrivalMillis())
        < Math.max(
            deleteLog.getOldestMillis(),
            environment.clock().getWallMillis() - MAX_NOTICE_AGE.toMillis());
  }

  /** Does not wait for the disk: a lost notice loses no data. */
  private void storeNotices() {
    notices.removeIf(this::isExpired);
    notices.sort(
        Comparator.comparing(DeleteGroup::isClosed)
            .thenComparing(DeleteGroup::firstMillis, Comparator.reverseOrder()));
    notices.subList(Math.min(notices.size(), MAX_NOTICE_COUNT), notices.size()).clear();
    store.putValue(
        key,
        DeleteBurstsProto.newBuilder()
            .addAllBursts(notices.stream().map(DeleteGroup::toProto).toList())
            .build()
            .toByteArray());
    store.commitWrites();
  }
}
