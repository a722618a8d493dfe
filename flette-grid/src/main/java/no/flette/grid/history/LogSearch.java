package no.flette.grid.history;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import no.flette.core.CheckpointEntry;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.core.ServerSet;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.SignedCommit;

/** Reads the retained log of one folder by path. Confined to the event loop. */
public interface LogSearch {
  /** Receives the result of a search, one segment per loop task, in no particular order. */
  interface Visitor {
    /** Returns whether the caller has lost interest, which makes the search fail. */
    default boolean isCancelled() {
      return false;
    }

    /** Returns the device whose segments are read; the empty string for all devices. */
    default String getAuthor() {
      return "";
    }

    /** Returns whether it is a problem if written-off servers may hold further segments. */
    default boolean needsWrittenOffServers() {
      return false;
    }

    /** Returns whether the segment with {@code dots} must be read. */
    boolean needsSegment(DotSet dots);

    /** Receives the verified commit of a needed segment, and returns whether to read its body. */
    default boolean needsBody(SignedCommit commit) {
      return true;
    }

    /** Receives a verified segment. Its holders are the servers that hold it now. */
    void onSegment(CommittedSegment segment);
  }

  /** Returns the servers to which rebalancing has assigned what was stored on {@code listed}. */
  default CompletableFuture<ServerSet> resolveHolders(ServerSet listed) {
    return CompletableFuture.completedFuture(listed);
  }

  /**
   * Runs {@code query}, and repeats it a bounded number of times while it fails or {@code
   * isPartial} holds, and the cause may be transient.
   */
  <T> CompletableFuture<T> runWithRetries(
      Supplier<CompletableFuture<T>> query, Predicate<T> isPartial);

  /** Returns what to add to this device's wall clock to get the clock of the log's records. */
  CompletableFuture<Long> getClockOffsetMillis();

  /** Returns the checkpoints to which the reachable servers have truncated their logs. */
  CompletableFuture<List<ParsedCheckpoint>> listBases();

  /** Reads the entry page of {@code base} at {@code pageIndex}. It is not empty. */
  CompletableFuture<List<CheckpointEntry>> readEntryPage(ParsedCheckpoint base, int pageIndex);

  /**
   * Reads every segment with a record at or below {@code path}, and possibly some others, on the
   * bulk lane and in bounded memory. Fails if no server answers.
   *
   * @param path the empty string selects the whole log
   * @return the reasons why segments may be missing; none if the result is complete
   */
  CompletableFuture<List<String>> searchSegments(String path, Visitor visitor);
}
