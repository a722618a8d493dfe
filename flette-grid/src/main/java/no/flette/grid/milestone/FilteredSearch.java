package no.flette.grid.milestone;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import no.flette.core.CheckpointEntry;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.history.LogSearch;

/** Hides the segments whose dots {@code isIncluded} rejects, so every pass reads the same log. */
record FilteredSearch(LogSearch search, Predicate<DotSet> isIncluded) implements LogSearch {
  @Override
  public <T> CompletableFuture<T> runWithRetries(
      Supplier<CompletableFuture<T>> query, Predicate<T> isPartial) {
    return search.runWithRetries(query, isPartial);
  }

  @Override
  public CompletableFuture<Long> getClockOffsetMillis() {
    return search.getClockOffsetMillis();
  }

  @Override
  public CompletableFuture<List<ParsedCheckpoint>> listBases() {
    return search.listBases();
  }

  @Override
  public CompletableFuture<List<CheckpointEntry>> readEntryPage(
      ParsedCheckpoint base, int pageIndex) {
    return search.readEntryPage(base, pageIndex);
  }

  @Override
  public CompletableFuture<List<String>> searchSegments(String path, LogSearch.Visitor visitor) {
    return search.searchSegments(
        path,
        new LogSearch.Visitor() {
          @Override
          public boolean needsWrittenOffServers() {
            return true;
          }

          @Override
          public boolean needsSegment(DotSet dots) {
            return isIncluded.test(dots) && visitor.needsSegment(dots);
          }

          @Override
          public void onSegment(CommittedSegment segment) {
            visitor.onSegment(segment);
          }
        });
  }
}
