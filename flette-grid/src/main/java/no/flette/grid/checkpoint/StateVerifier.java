package no.flette.grid.checkpoint;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.CheckpointEntry;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.LiveRecord;
import no.flette.core.PathState;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.transfer.ShareTransfer;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Futures;
import no.flette.platform.Scheduler;

/**
 * Checks that an index or a checkpoint equals the merge of the trusted checkpoints that it covers
 * and the servers' log (I11). A check fails with a {@link StateMismatchException} if the state is
 * wrong, and with another {@link IOException} if it could not be completed.
 */
public final class StateVerifier {
  private final Scheduler scheduler;
  private final ShareTransfer transfer;
  private final BaseCheckpoints checkpoints;
  private final SegmentSource log;
  private final LostSegments.Finder lossFinder;

  public StateVerifier(
      Scheduler scheduler,
      ShareTransfer transfer,
      BaseCheckpoints checkpoints,
      SegmentSource log,
      LostSegments.Finder lossFinder) {
    this.scheduler = scheduler;
    this.transfer = transfer;
    this.checkpoints = checkpoints;
    this.log = log;
    this.lossFinder = lossFinder;
  }

  /**
   * Checks the current state of {@code source}, and reports a mismatch to it as damage. Returns its
   * live versions whose segments the servers have lost.
   */
  public CompletableFuture<List<LiveRecord>> verifyIndex(CheckpointSource source) {
    CheckpointSource.View view;
    try {
      view = source.openView();
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
    return source
        .awaitCommits()
        .thenCompose(_ -> verifyState(view.getKnowledge(), () -> readView(view)))
        .whenComplete((_, error) -> {
          view.close();
          if (error != null
              && Futures.requireIoException(error) instanceof StateMismatchException mismatch) {
            source.reportDamage(mismatch.getMessage() + ", according to the servers' log");
          }
        });
  }

  /** Checks the pages of {@code checkpoint} as the servers store them. Reads no index. */
  CompletableFuture<Void> verifyCheckpoint(ParsedCheckpoint checkpoint) {
    return verifyState(checkpoint.vector(), openEntries(checkpoint)).thenAccept(_ -> {});
  }

  private CompletableFuture<List<LiveRecord>> verifyState(DotSet vector, EntryStream actual) {
    return checkpoints
        .listTrusted()
        .thenCompose(trusted -> {
          Comparison comparison = new Comparison(vector, trusted, actual);
          return comparison.startComparison().thenApply(_ -> comparison.lostRecords);
        });
  }

  private EntryStream openEntries(ParsedCheckpoint checkpoint) {
    return new StoredEntries(new CheckpointReader(scheduler, transfer, checkpoint));
  }

  private CompletableFuture<List<CheckpointEntry>> readView(CheckpointSource.View view) {
    List<CheckpointEntry> entries = new ArrayList<>();
    return AsyncLoop.repeatStep(
            scheduler,
            () -> {
              try {
                entries.addAll(view.isExhausted() ? List.of() : view.readSlice());
              } catch (IOException e) {
                return CompletableFuture.failedFuture(e);
              }
              return CompletableFuture.completedFuture(entries.isEmpty() && !view.isExhausted());
            })
        .thenApply(_ -> entries);
  }

  private static String describeMismatch(String path, PathState expected, PathState actual) {
    List<Dot> expectedDots = expected.live().stream().map(LiveRecord::dot).toList();
    List<Dot> actualDots = actual.live().stream().map(LiveRecord::dot).toList();
    return expectedDots.equals(actualDots)
        ? "'%s' has wrong version metadata or pending dots".formatted(path)
        : "'%s' has the live versions %s; expected %s".formatted(path, actualDots, expectedDots);
  }

  /** One comparison of a state with the replay of its vector. */
  private final class Comparison {
    private final DotSet vector;
    private final List<ParsedCheckpoint> predecessors;
    private final EntryStream actual;
    private final List<LiveRecord> lostRecords = new ArrayList<>();
    private LostSegments lost = LostSegments.NONE;
    private boolean hasReadRows;

    Comparison(DotSet vector, List<ParsedCheckpoint> trusted, EntryStream actual) {
      this.vector = vector;
      this.predecessors =
          ParsedCheckpoint.removeSuperseded(
              trusted.stream().filter(other -> vector.containsAll(other.vector())).toList());
      this.actual = actual;
    }

    /** The replay finds every gap before {@code actual} is read, so it can start again. */
    CompletableFuture<Void> startComparison() {
      return compareStreams()
          .exceptionallyCompose(error ->
              Futures.requireIoException(error) instanceof LogReplay.IncompleteLogException gap
                      && !hasReadRows
                  ? lossFinder
                      .confirmLoss(gap.getDots())
                      .thenCompose(confirmed -> {
                        lost = confirmed;
                        return compareStreams();
                      })
                  : CompletableFuture.failedFuture(error));
    }

    private CompletableFuture<Void> compareStreams() {
      EntryJoin join = new EntryJoin(createReplay(), actual);
      return AsyncLoop.repeatStep(scheduler, () -> join.readRows().thenCompose(this::compareRows));
    }

    private LogReplay createReplay() {
      EntryStream merged = EntryStream.EMPTY;
      DotSet mergedVector = DotSet.EMPTY;
      for (ParsedCheckpoint predecessor : predecessors) {
        merged =
            EntryJoin.mergeStreams(
                merged, mergedVector, openEntries(predecessor), predecessor.vector());
        mergedVector = mergedVector.computeUnion(predecessor.vector());
      }
      DotSet logDots = vector.computeDifference(mergedVector).computeDifference(lost.dots());
      return new LogReplay(scheduler, merged, log, logDots, vector, LogReplay.WINDOW_BYTES);
    }

    private CompletableFuture<Boolean> compareRows(List<EntryJoin.Row> rows) {
      hasReadRows = true;
      try {
        for (EntryJoin.Row row : rows) {
          row.right().live().stream()
              .filter(record -> lost.dots().containsDot(record.dot()))
              .forEach(lostRecords::add);
          if (!row.left().equals(row.right())
              && !lost.mayChangePath(row.path(), transfer.getKeys())) {
            throw new StateMismatchException(describeMismatch(row.path(), row.left(), row.right()));
          }
        }
      } catch (IOException e) {
        return CompletableFuture.failedFuture(e);
      }
      return CompletableFuture.completedFuture(!rows.isEmpty());
    }
  }
}
