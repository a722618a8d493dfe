package no.flette.grid.history;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import no.flette.core.CheckpointEntry;
import no.flette.grid.format.ParsedCheckpoint;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetainedHistoryTest {
  @ParameterizedTest
  @CsvSource({"3, 0", "1000, 1"})
  void queryWhoseScopeKeepsGrowingIsPartial(int growingPassCount, int problemCount) {
    FileScope scope = new FileScope("root");

    CompletableFuture<List<String>> problems =
        RetainedHistory.runQuery(
            new EmptySearch(),
            scope,
            history -> {
              if (scope.getRevision() < growingPassCount) {
                scope.addContextHome("home" + scope.getRevision());
              }
              return completedFuture(history.listProblems());
            });

    assertThat(problems.resultNow()).hasSize(problemCount);
  }

  private static final class EmptySearch implements LogSearch {
    @Override
    public <T> CompletableFuture<T> runWithRetries(
        Supplier<CompletableFuture<T>> query, Predicate<T> isPartial) {
      return query.get();
    }

    @Override
    public CompletableFuture<Long> getClockOffsetMillis() {
      return completedFuture(0L);
    }

    @Override
    public CompletableFuture<List<ParsedCheckpoint>> listBases() {
      return completedFuture(List.of());
    }

    @Override
    public CompletableFuture<List<CheckpointEntry>> readEntryPage(
        ParsedCheckpoint base, int pageIndex) {
      throw new AssertionError("there is no base");
    }

    @Override
    public CompletableFuture<List<String>> searchSegments(String path, Visitor visitor) {
      return completedFuture(List.of());
    }
  }
}
