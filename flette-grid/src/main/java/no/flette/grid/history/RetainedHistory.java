package no.flette.grid.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import no.flette.core.CheckpointEntry;
import no.flette.core.DotSet;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.platform.Futures;

/**
 * A folder's base checkpoints and the log beyond them. There is no base before the first
 * truncation, and there are several while servers have truncated to concurrent checkpoints.
 */
final class RetainedHistory {
  private record Attempt<T>(T result, boolean isPartial) {}

  private final LogSearch search;
  private final List<ParsedCheckpoint> bases;
  private final DotSet baseVector;
  private final List<String> problems = new ArrayList<>();

  private RetainedHistory(LogSearch search, List<ParsedCheckpoint> listed) {
    this.search = search;
    this.bases = ParsedCheckpoint.removeSuperseded(listed);
    this.baseVector = ParsedCheckpoint.collectDots(bases);
  }

  /**
   * Runs {@code query}, and runs it again if servers have failed or truncated their logs meanwhile.
   */
  static <T> CompletableFuture<T> runQuery(
      LogSearch search, Function<RetainedHistory, CompletableFuture<T>> query) {
    return search
        .runWithRetries(
            () ->
                search
                    .listBases()
                    .thenCompose(bases -> new RetainedHistory(search, bases).runAttempt(query)),
            Attempt::isPartial)
        .thenApply(Attempt::result);
  }

  List<ParsedCheckpoint> getBases() {
    return bases;
  }

  /** Returns whether a base has the outcome of a segment, whose content may be collected. */
  boolean isInBase(DotSet dots) {
    return baseVector.containsAll(dots);
  }

  /** Returns the reasons why the reads so far may have missed changes. */
  List<String> listProblems() {
    return problems.stream().distinct().toList();
  }

  /** Reads the entries at and below {@code path}, of one base after the other. */
  CompletableFuture<Void> readBaseEntries(String path, Consumer<CheckpointEntry> consumer) {
    CompletableFuture<Void> done = completedFuture(null);
    for (ParsedCheckpoint base : bases) {
      done =
          done.thenCompose(_ -> new SubtreeReader(search, base, path, consumer).readEntries())
              .exceptionally(error -> {
                IOException failure = Futures.requireIoException(error);
                problems.add("a base checkpoint is unreadable: " + failure.getMessage());
                return null;
              });
    }
    return done;
  }

  /** Reads the log. The visitor must skip the segments for which {@link #isInBase} holds. */
  CompletableFuture<Void> searchSegments(String path, LogSearch.Visitor visitor) {
    return search.searchSegments(path, visitor).thenAccept(problems::addAll);
  }

  private <T> CompletableFuture<Attempt<T>> runAttempt(
      Function<RetainedHistory, CompletableFuture<T>> query) {
    return query
        .apply(this)
        .thenCompose(result ->
            search
                .listBases()
                .thenCompose(current ->
                    isInBase(ParsedCheckpoint.collectDots(current))
                        ? completedFuture(new Attempt<>(result, !problems.isEmpty()))
                        : CompletableFuture.failedFuture(
                            new IOException(
                                "a server truncated the log while it was being read"))));
  }
}
