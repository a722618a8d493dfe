package no.flette.device.checkpoint;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.core.CheckpointEntry;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.PathKeys;
import no.flette.core.PathState;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.merged.StagedCheckpoint;
import no.flette.device.index.rows.Entry;
import no.flette.device.work.FolderContext;
import no.flette.grid.checkpoint.CheckpointReader;
import no.flette.grid.format.PageCodec;
import no.flette.grid.log.FolderLog;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Merges checkpoints into the index, in two phases. The download stages and verifies every page and
 * changes no entry. The application then joins the pages with the index in slices, behind a stored
 * cursor, and adds the vector to the knowledge last. After a crash it continues at the cursor.
 *
 * <p>During the application the paths before the cursor are ahead of the knowledge. Nothing may be
 * sealed then, and a segment may be merged only if the checkpoint does not cover it.
 */
public final class CheckpointMerger {

  public interface TruncationListener {
    /**
     * Reports the dots whose segments the servers may have dropped.
     *
     * @param hasMissedChanges whether the index has versions, and lacked some of {@code baseDots}
     */
    void reportTruncation(DotSet baseDots, boolean hasMissedChanges);
  }

  private static final int SLICE_ENTRY_COUNT = 256;
  private static final int DECODED_PAGE_COUNT = 3;
  private static final Duration BASE_LISTING_TIMEOUT = Duration.ofSeconds(3);

  private final FolderContext context;
  private final Scheduler scheduler;
  private final FolderIndex index;
  private final StagedCheckpoint staged;

  private final TruncationListener onTruncation;
  private final Consumer<List<String>> onMerged;

  // The progress of the latest download, which a retry of the same checkpoint continues.
  private @Nullable Hash stagedId;
  private int stagedPageCount;
  private String lastStagedPath = "";
  private long remainingEntryCount;

  /**
   * Creates an idle merger.
   *
   * @param onTruncation runs before each merge
   * @param onMerged receives the paths of the {@link MergedSaves} after each merge, and must finish
   *     it in the {@code MergeGate}. Installing during the application would compete with it for
   *     the event loop, and so prolong the time in which nothing is sealed.
   */
  public CheckpointMerger(
      FolderContext context, TruncationListener onTruncation, Consumer<List<String>> onMerged) {
    this.onTruncation = onTruncation;
    this.context = context;
    this.scheduler = context.getScheduler();
    this.index = context.index();
    this.staged = index.getStagedCheckpoint();

    this.onMerged = onMerged;
  }

  /** Implements {@link FolderLog.Listener#resumeCheckpointMerge}; discards a partial download. */
  public Optional<CompletableFuture<DotSet>> resumeMerge() {
    DotSet vector = staged.getVector();
    if (vector == null) {
      staged.removePages();
      return Optional.empty();
    }
    return Optional.of(trackMerge(new Application().startMerge()).thenApply(_ -> vector));
  }

  /** Implements {@link FolderLog.Listener#mergeCheckpoint}. */
  public CompletableFuture<Void> mergeCheckpoint(CheckpointReader reader) {
    if (!reader.getCheckpoint().id().equals(stagedId)) {
      staged.removePages();
      stagedId = reader.getCheckpoint().id();
      stagedPageCount = 0;
      lastStagedPath = "";
    }
    remainingEntryCount = reader.getCheckpoint().entryCount();
    DotSet knowledge = index.getKnowledge();
    CompletableFuture<DotSet> truncation = findBaseDots(reader.getVector());
    return trackMerge(
        reader
            .readPages(stagedPageCount, lastStagedPath, this::stagePage)
            .thenCompose(_ -> truncation)
            .thenCompose(baseDots -> {
              onTruncation.reportTruncation(
                  baseDots, !knowledge.isEmpty() && !knowledge.containsAll(baseDots));
              stagedId = null;
              staged.startMerge(reader.getVector(), reader.getPageCount());
              return new Application().startMerge();
            }));
  }

  /** Returns whether the checkpoint that is being applied has {@code dots}. */
  public boolean isApplying(DotSet dots) {
    DotSet vector = staged.getVector();
    return vector != null && vector.containsAll(dots);
  }

  public long getRemainingEntryCount() {
    return Math.max(0, remainingEntryCount);
  }

  /** Completes with the dots of the base checkpoints or, without an answer, with {@code bound}. */
  private CompletableFuture<DotSet> findBaseDots(DotSet bound) {
    CompletableFuture<DotSet> result = new CompletableFuture<>();
    scheduler.scheduleTask(BASE_LISTING_TIMEOUT, () -> result.complete(bound));
    scheduler.observeFuture(
        context.log().listBaseCheckpoints(),
        bases ->
            result.complete(
                bases.stream()
                    .map(CheckpointReader::getVector)
                    .reduce(DotSet.EMPTY, DotSet::computeUnion)),
        _ -> result.complete(bound));
    return result;
  }

  private CompletableFuture<Void> trackMerge(CompletableFuture<Void> merge) {

    return merge.whenComplete((_, _) -> remainingEntryCount = 0);
  }

  private void stagePage(CheckpointReader.Page page) {
    staged.putPage(stagedPageCount++, page.bytes().toByteArray());
    lastStagedPath = page.entries().getLast().path();
  }

  /** The join of the staged pages with the index. */
  private final class Application {
    private final DotSet vector = Objects.requireNonNull(staged.getVector());
    private final CompletableFuture<Void> result = new CompletableFuture<>();
    private final long startNanos = context.getMonotonicNanos();
    private final MergedSaves saves = new MergedSaves();
    private StagedCheckpoint.Cursor cursor = staged.getCursor();

    /** The entries of the cursor's page that follow the cursor. */
    private List<CheckpointEntry> entries = List.of();

    /** The cursor's page and its successors, so that busy workers do not delay every page. */
    private final Queue<CompletableFuture<List<CheckpointEntry>>> decodedPages = new ArrayDeque<>();

    CompletableFuture<Void> startMerge() {
      context.budgets().merges().startMerge();
      scheduler.execute(this::loadPage);
      return result;
    }

    private boolean hasPage() {
      return cursor.pageIndex() < cursor.pageCount();
    }

    private void loadPage() {
      if (!hasPage()) {
        applySlice();
        return;
      }
      int endIndex = Math.min(cursor.pageIndex() + DECODED_PAGE_COUNT, cursor.pageCount());
      while (cursor.pageIndex() + decodedPages.size() < endIndex) {
        decodedPages.add(decodePage(cursor.pageIndex() + decodedPages.size()));
      }
      scheduler.observeFuture(
          decodedPages.remove(),
          decoded -> {
            entries = decoded;
            applySlice();
          });
    }

    private CompletableFuture<List<CheckpointEntry>> decodePage(int pageIndex) {
      byte[] bytes = staged.getPage(pageIndex);
      String mergedPath = cursor.path();
      return scheduler.offloadWork(
          Lane.BULK,
          () ->
              PageCodec.decodeEntries(bytes, vector).stream()
                  .dropWhile(entry -> PathKeys.compareInIndexOrder(entry.path(), mergedPath) <= 0)
                  .toList());
    }

    /** Stops where either input ends, unless that is the end of the index or of the last page. */
    private void applySlice() {
      List<Entry> rows = index.listEntriesAfter(cursor.path(), SLICE_ENTRY_COUNT);
      boolean hasAllRows = rows.size() < SLICE_ENTRY_COUNT;
      int entryLimit = Math.min(entries.size(), SLICE_ENTRY_COUNT);
      int rowIndex = 0;
      int entryIndex = 0;
      List<Entry> joinedRows = new ArrayList<>();
      List<CheckpointEntry> joinedEntries = new ArrayList<>();
      String path = cursor.path();
      while ((rowIndex < rows.size() || (hasAllRows && hasPage()))
          && (entryIndex < entryLimit || !hasPage())) {
        int order =
            rowIndex == rows.size()
                ? 1
                : !hasPage()
                    ? -1
                    : PathKeys.compareInIndexOrder(
                        rows.get(rowIndex).path(), entries.get(entryIndex).path());
        path = order <= 0 ? rows.get(rowIndex).path() : entries.get(entryIndex).path();
        joinedRows.add(order <= 0 ? rows.get(rowIndex++) : Entry.ofEmpty(path));
        joinedEntries.add(
            order >= 0 ? entries.get(entryIndex++) : new CheckpointEntry(path, PathState.EMPTY));
      }
      index.cacheEntries(joinedRows);
      entries = entries.subList(entryIndex, entries.size());
      remainingEntryCount -= entryIndex;
      boolean isLast = !hasPage() && hasAllRows;
      advanceCursor(path);
      index.updateAtomically(() -> joinedEntries.forEach(this::mergeEntry), _ -> {});
      if (isLast) {
        index.finishCheckpointMerge();
        LoggerFactory.getLogger(CheckpointMerger.class)
            .info(
                "folder {}: applied a checkpoint of {} pages in {} ms",
                context.folderName(),
                cursor.pageCount(),
                Duration.ofNanos(context.getMonotonicNanos() - startNanos).toMillis());
        onMerged.accept(saves.listPaths(index));
        result.complete(null);
      } else {
        scheduler.executeDeferred(entries.isEmpty() ? this::loadPage : this::applySlice);
      }
    }

    private void advanceCursor(String path) {
      int pageIndex = cursor.pageIndex();
      if (hasPage() && entries.isEmpty()) {
        staged.removePage(pageIndex++);
      }
      cursor = new StagedCheckpoint.Cursor(pageIndex, cursor.pageCount(), path);
      staged.setCursor(cursor);
    }

    private void mergeEntry(CheckpointEntry entry) {
      PathState local = index.getHomeState(entry.path());
      index.mergeCheckpointEntry(entry);
      saves.addChange(local, index.getHomeState(entry.path()));
    }
  }
}
