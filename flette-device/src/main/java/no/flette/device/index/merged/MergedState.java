package no.flette.device.index.merged;

import static no.flette.core.SmallLists.filterList;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import no.flette.core.Causality;
import no.flette.core.Change;
import no.flette.core.CheckpointEntry;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.LiveRecord;
import no.flette.core.LogRecord;
import no.flette.core.PathState;
import no.flette.core.SegmentMerge;
import no.flette.device.index.rows.QueuedState;
import no.flette.device.index.store.Transactions;
import no.flette.grid.format.LatestDot;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/** Applies segments, checkpoints and queued operations to the entries, and runs the cursors. */
public final class MergedState {
  public static final int SLICE_ROW_COUNT = 256;

  /** The installs of a move follow at about this rate, and so find their entries in the cache. */
  private static final int DEFERRED_ROW_COUNT = 32;

  private final Scheduler scheduler;
  private final Transactions transactions;
  private final EntryWriter writer;
  private final KnowledgeTable knowledgeTable;
  private final StagedCheckpoint stagedCheckpoint;
  private final ProjectionCursors cursors;
  private final IncrementalProjection projection;
  private Consumer<String> sliceObserver = _ -> {};
  private Runnable knowledgeObserver = () -> {};
  private CompletableFuture<Void> stabilized = new CompletableFuture<>();
  private boolean isSliceScheduled;
  private boolean isClosed;

  // The running update.
  private Set<String> changedPaths = new LinkedHashSet<>();
  private @Nullable DotSet arrivedDots;
  private boolean isUpdating;

  public MergedState(
      Scheduler scheduler,
      Transactions transactions,
      EntryWriter writer,
      KnowledgeTable knowledgeTable,
      StagedCheckpoint stagedCheckpoint,
      ProjectionCursors cursors,
      IncrementalProjection projection) {
    this.scheduler = scheduler;
    this.transactions = transactions;
    this.writer = writer;
    this.knowledgeTable = knowledgeTable;
    this.stagedCheckpoint = stagedCheckpoint;
    this.cursors = cursors;
    this.projection = projection;
  }

  /** Also resumes the cursors of the previous run. */
  public void setSliceObserver(Consumer<String> observer) {
    sliceObserver = observer;
    scheduleSlice();
  }

  public void setKnowledgeObserver(Runnable observer) {
    knowledgeObserver = observer;
  }

  public CompletableFuture<Void> awaitStable() {
    return cursors.isStable() ? CompletableFuture.completedFuture(null) : stabilized.copy();
  }

  /** Implements {@code FolderIndex#updateAtomically}. */
  public void runUpdate(Runnable update, Consumer<String> onChange) {
    if (isUpdating) {
      update.run();
      return;
    }
    long cursorCount = cursors.getStartCount();
    isUpdating = true;
    try {
      update.run();
    } finally {
      isUpdating = false;
    }
    projection.evaluateHomes();
    projection.projectHomes(changedPaths::add);
    // A small directory moves at once, so that no task sees it half moved.
    int remainingCount = cursors.getStartCount() == cursorCount ? 0 : SLICE_ROW_COUNT;
    advanceCursors(remainingCount);
    DotSet arrived = arrivedDots;
    arrivedDots = null;
    if (arrived != null) {
      writer.releaseDots(arrived, changedPaths::add);
    }
    reportChanges(onChange);
    if (arrived != null) {
      knowledgeObserver.run();
    }
  }

  /** This and the other changes must be part of {@link #runUpdate}. */
  public void mergeSegment(CommittedSegment committed) {
    knowledgeTable.putLatestDot(
        committed.author(), new LatestDot(committed.segment().firstDot(), 0));
    SegmentMerge merge = new SegmentMerge(committed, knowledgeTable.getKnowledge());
    List<LogRecord> records = committed.segment().records();
    for (int index = 0; index < records.size(); index++) {
      LogRecord record = records.get(index);
      HomeDraft home = projection.openHome(record.getHomePath());
      home.setPublished(merge.applyRecord(index, home.getPublished()));
      if (!(record.change() instanceof Change.Keep keep) || keep.guard().isEmpty()) {
        home.markReported();
      }
      DotSet departed = merge.getDepartedDots(index);
      if (!departed.isEmpty()) {
        writer.addDepartedDots(record.getWrittenPath(), departed, changedPaths::add);
      }
    }
    advanceKnowledge(merge.getKnowledge(), committed.segment().getDots());
  }

  public void mergeCheckpointEntry(CheckpointEntry remote) {
    DotSet vector = Objects.requireNonNull(stagedCheckpoint.getVector());
    HomeDraft home = projection.getHome(remote.path());
    PathState local = home.getPublished();
    PathState merged =
        Causality.mergeStates(local, knowledgeTable.getKnowledge(), remote.state(), vector);
    // The vector alone can reveal that the version of a KEEP is dead.
    if (!merged.equals(local) || home.hasKeep()) {
      HomeDraft opened = projection.openHome(remote.path());
      opened.setPublished(merged);
      opened.markReported();
    }
    writer.addDepartedDots(remote.path(), remote.departed(), changedPaths::add);
  }

  /** Adds the records and dots of a migrated row, which belong to the current knowledge. */
  public void addMigratedState(CheckpointEntry part) {
    HomeDraft home = projection.openHome(part.path());
    PathState state = home.getPublished();
    home.setPublished(
        new PathState(
            Stream.concat(state.live().stream(), part.state().live().stream())
                .distinct()
                .sorted(Comparator.comparing(LiveRecord::dot))
                .toList(),
            state.pending().computeUnion(part.state().pending())));
    writer.addDepartedDots(part.path(), part.departed(), changedPaths::add);
  }

  public void setQueuedState(FileId node, List<LiveRecord> records, DotSet replacedDots) {
    List<LiveRecord> remaining =
        filterList(records, record -> !replacedDots.containsDot(record.dot()));
    projection.openHome(node.homePath()).setQueued(node, new QueuedState(remaining, replacedDots));
  }

  public void advanceKnowledge(DotSet advanced, DotSet arrived) {
    knowledgeTable.advanceKnowledge(advanced, arrived);
    arrivedDots = arrivedDots == null ? arrived : arrivedDots.computeUnion(arrived);
  }

  /** Call after the rows were deleted. */
  public void clearCache() {
    cursors.clearCache();
    projection.clearCache();
  }

  public void stopSlices() {
    isClosed = true;
  }

  private void advanceCursors(int maxRowCount) {
    int remainingCount = maxRowCount;
    while (remainingCount > 0 && !cursors.isEmpty()) {
      transactions.markDirty();
      remainingCount -=
          1
              + cursors.runSlice(
                  remainingCount,
                  (homePaths, needsEvaluation) -> {
                    homePaths.forEach(projection::openHome);
                    if (needsEvaluation) {
                      projection.evaluateHomes();
                    }
                    projection.projectHomes(changedPaths::add);
                  });
    }
  }

  private void reportChanges(Consumer<String> onChange) {
    Set<String> paths = changedPaths;
    changedPaths = new LinkedHashSet<>();
    paths.forEach(onChange);
    scheduleSlice();
  }

  private void scheduleSlice() {
    if (!isSliceScheduled && !cursors.isEmpty()) {
      isSliceScheduled = true;
      scheduler.executeDeferred(this::runSlice);
    }
  }

  private void runSlice() {
    isSliceScheduled = false;
    if (isClosed) {
      return;
    }
    advanceCursors(DEFERRED_ROW_COUNT);
    reportChanges(sliceObserver);
    if (cursors.isStable()) {
      CompletableFuture<Void> finished = stabilized;
      stabilized = new CompletableFuture<>();
      finished.complete(null);
    }
  }
}
