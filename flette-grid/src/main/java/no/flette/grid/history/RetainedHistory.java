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
  private static final int MAX_ATTEMPT_COUNT = 5;

  private final LogSearch search;
  private final List<ParsedCheckpoint> bases;
  private final DotSet baseVector;
  private final List<String> problems = new ArrayList<>();

  private RetainedHistory(LogSearch search, List<ParsedCheckpoint> listed) {
    this.search = search;
    this.bases =
        listed.stream()
            .filter(base -> listed.stream().noneMatch(other -> other.supersedes(base)))
            .toList();
    this.baseVector = getUnion(bases);
  }

  /** Runs {@code query}, and runs it again if a server has truncated its log meanwhile. */
  static <T> CompletableFuture<T> runQuery(
      LogSearch search, Function<RetainedHistory, CompletableFuture<T>> query) {
    return search.listBases().thenCompose(bases -> runAttempt(search, bases, query, 1));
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

  void addProblem(String problem) {
    problems.add(problem);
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

  private static <T> CompletableFuture<T> runAttempt(
      LogSearch search,
      List<ParsedCheckpoint> bases,
      Function<RetainedHistory, CompletableFuture<T>> query,
      int attemptNumber) {
    RetainedHistory history = new RetainedHistory(search, bases);
    return query
        .apply(history)
        .thenCompose(result ->
            search
                .listBases()
                .thenCompose(current -> {
                  if (history.isInBase(getUnion(current))) {
                    return completedFuture(result);
                  }
                  return attemptNumber < MAX_ATTEMPT_COUNT
                      ? runAttempt(search, current, query, attemptNumber + 1)
                      : CompletableFuture.failedFuture(
                          new IOException(
                              "the log was truncated during each of %d attempts to read it"
                                  .formatted(MAX_ATTEMPT_COUNT)));
                }));
  }

  private static DotSet getUnion(List<ParsedCheckpoint> checkpoints) {
    return checkpoints.stream().map(ParsedCheckpoint::vector).reduce(DotSet.EMPTY, DotSet::union);
  }
}
