package no.flette.grid.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import no.flette.core.CheckpointEntry;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.platform.Futures;

/**
 * A folder's base checkpoints and the log beyond them. There is no base before the first
 * truncation, and there are several while servers have truncated to concurrent checkpoints.
 */
final class RetainedHistory {
  /** A pass finds a moved root, its former path, the files that moved there, or their ancestors. */
  private static final int MAX_PASS_COUNT = 32;

  private record Attempt<T>(T result, boolean isPartial) {}

  private final LogSearch search;
  private final FileScope scope;
  private final List<ParsedCheckpoint> bases;
  private final DotSet baseVector;
  private final List<String> problems = new ArrayList<>();

  /** Whether the scope has grown in every permitted pass, so that this one may be incomplete. */
  private final boolean isLastPass;

  private RetainedHistory(
      LogSearch search, FileScope scope, List<ParsedCheckpoint> listed, boolean isLastPass) {
    this.isLastPass = isLastPass;
    this.scope = scope;
    this.search = search;
    this.bases = ParsedCheckpoint.removeSuperseded(listed);
    this.baseVector = ParsedCheckpoint.collectDots(bases);
  }

  /**
   * Runs {@code query}, and runs it again if servers have failed or truncated their logs meanwhile.
   * It also runs again if it has added files to {@code scope}.
   */
  static <T> CompletableFuture<T> runQuery(
      LogSearch search, FileScope scope, Function<RetainedHistory, CompletableFuture<T>> query) {
    return runPasses(search, scope, query, MAX_PASS_COUNT);
  }

  private static <T> CompletableFuture<T> runPasses(
      LogSearch search,
      FileScope scope,
      Function<RetainedHistory, CompletableFuture<T>> query,
      int passCount) {
    long revision = scope.getRevision();
    return runWithRetries(search, scope, query, passCount == 1)
        .whenComplete((_, _) -> scope.finishPass())
        .thenCompose(result ->
            scope.getRevision() == revision || passCount == 1
                ? completedFuture(result)
                : runPasses(search, scope, query, passCount - 1));
  }

  private static <T> CompletableFuture<T> runWithRetries(
      LogSearch search,
      FileScope scope,
      Function<RetainedHistory, CompletableFuture<T>> query,
      boolean isLastPass) {
    return search
        .runWithRetries(
            () ->
                search
                    .listBases()
                    .thenCompose(bases ->
                        new RetainedHistory(search, scope, bases, isLastPass).runAttempt(query)),
            Attempt::isPartial)
        .thenApply(Attempt::result);
  }

  List<ParsedCheckpoint> getBases() {
    return bases;
  }

  /** Returns the time before which changes may have expired. */
  long getBaseTimeMillis() {
    return bases.stream()
        .mapToLong(base -> base.checkpoint().timeMillis())
        .max()
        .orElse(Long.MIN_VALUE);
  }

  String describeExpiry() {
    return "changes before " + Instant.ofEpochMilli(getBaseTimeMillis()) + " have expired";
  }

  /** Returns whether a base has the outcome of a segment, whose content may be collected. */
  boolean isInBase(DotSet dots) {
    return baseVector.containsAll(dots);
  }

  /** Returns the reasons why the reads so far may have missed changes. */
  List<String> listProblems() {
    String passProblem =
        "%d passes over the log have each found further moved files".formatted(MAX_PASS_COUNT - 1);
    return Stream.concat(
            problems.stream().distinct(), Stream.ofNullable(isLastPass ? passProblem : null))
        .toList();
  }

  /** Reads the entries of the scope, of one base after the other. */
  CompletableFuture<Void> readBaseEntries(Consumer<CheckpointEntry> consumer) {
    CompletableFuture<Void> done = completedFuture(null);
    for (ParsedCheckpoint base : bases) {
      done =
          done.thenCompose(_ ->
                  new SubtreeReader(
                          search,
                          base,
                          scope.listSearchRoots(),
                          consumer.andThen(scope::addBaseEntry))
                      .readEntries())
              .exceptionally(error -> {
                IOException failure = Futures.requireIoException(error);
                problems.add("a base checkpoint is unreadable: " + failure.getMessage());
                return null;
              });
    }
    return done;
  }

  /** Reads all segments of the scope that no base covers. */
  CompletableFuture<Void> readSegments(Consumer<CommittedSegment> consumer) {
    return searchSegments(
        new LogSearch.Visitor() {
          @Override
          public boolean needsSegment(DotSet dots) {
            return !isInBase(dots);
          }

          @Override
          public void onSegment(CommittedSegment committed) {
            consumer.accept(committed);
          }
        });
  }

  /** Reads the log. The visitor must skip the segments for which {@link #isInBase} holds. */
  CompletableFuture<Void> searchSegments(LogSearch.Visitor visitor) {
    LogSearch.Visitor scopeVisitor = new ScopeVisitor(visitor);
    CompletableFuture<Void> done = completedFuture(null);
    for (String root : scope.listSearchRoots()) {
      done =
          done.thenCompose(_ -> search.searchSegments(root, scopeVisitor))
              .thenAccept(problems::addAll);
    }
    return done;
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

  /** Extends the scope, and passes on a segment only once, however many roots it matches. */
  private final class ScopeVisitor implements LogSearch.Visitor {
    private final LogSearch.Visitor visitor;
    private final boolean hasSeveralRoots = scope.listSearchRoots().size() > 1;
    private DotSet visitedDots = DotSet.EMPTY;

    ScopeVisitor(LogSearch.Visitor visitor) {
      this.visitor = visitor;
    }

    @Override
    public boolean needsWrittenOffServers() {
      return true;
    }

    @Override
    public boolean isCancelled() {
      return visitor.isCancelled();
    }

    @Override
    public boolean needsSegment(DotSet dots) {
      return !visitedDots.containsAll(dots) && visitor.needsSegment(dots);
    }

    @Override
    public void onSegment(CommittedSegment committed) {
      if (hasSeveralRoots) {
        visitedDots = visitedDots.computeUnion(committed.segment().getDots());
      }
      scope.addMovedFiles(committed.segment());
      visitor.onSegment(committed);
    }
  }
}
