package no.flette.device.publish;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.device.index.Counter;
import no.flette.device.index.FolderIndex;
import no.flette.device.work.Backoff;
import no.flette.device.work.FolderContext;
import no.flette.grid.checkpoint.CheckpointReader;
import no.flette.grid.history.LogSearch;
import org.slf4j.LoggerFactory;

/**
 * Matches the files that an adoption has not explained against the versions that it skipped,
 * because of a checkpoint or an unfinished hashing: those of the retained log and of the base
 * checkpoints. Merges nothing.
 */
public final class HistoryMatcher {
  /** After this many incomplete searches the files are published, which overwrites nothing. */
  private static final int MAX_ATTEMPT_COUNT = 16;

  private final FolderContext context;
  private final FolderIndex index;
  private final LogSearch search;
  private final boolean hasUnmatchedSegments;
  private final FileMatcher files;
  private final CompletableFuture<Void> result = new CompletableFuture<>();

  private HistoryMatcher(
      FolderContext context, LogSearch search, boolean hasUnmatchedSegments, FileMatcher files) {
    this.hasUnmatchedSegments = hasUnmatchedSegments;
    this.context = context;
    this.index = context.index();
    this.search = search;
    this.files = files;
  }

  /**
   * Completes after a barrier, once every retained version was compared.
   *
   * @param hasUnmatchedSegments whether segments were merged before every file was hashed
   */
  public static CompletableFuture<Void> matchHistory(
      FolderContext context, LogSearch search, boolean hasUnmatchedSegments, FileMatcher files) {
    HistoryMatcher matcher = new HistoryMatcher(context, search, hasUnmatchedSegments, files);
    matcher.startAttempt(0);
    return matcher.result;
  }

  private void startAttempt(int failureCount) {
    context
        .getScheduler()
        .observeFuture(
            context
                .log()
                .awaitBarrier()
                .thenCompose(_ -> matchLog())
                .thenCompose(_ -> files.awaitMatches())
                .thenCompose(_ -> matchBases()),
            result::complete,
            error -> {
              if (failureCount + 1 < MAX_ATTEMPT_COUNT) {
                context
                    .getScheduler()
                    .scheduleTask(
                        Backoff.getDelay(failureCount), () -> startAttempt(failureCount + 1));
              } else {
                LoggerFactory.getLogger(HistoryMatcher.class)
                    .warn(
                        "folder {}: existing files were compared with only a part of the history: {}",
                        context.folderName(),
                        error.getMessage());
                result.complete(null);
              }
            });
  }

  private boolean isNeeded() {
    return (hasUnmatchedSegments || context.log().hasCheckpoint())
        && index.getCount(Counter.UNPUBLISHED) > 0;
  }

  private CompletableFuture<Void> matchLog() {
    if (!isNeeded()) {
      return CompletableFuture.completedFuture(null);
    }
    LogSearch.Visitor visitor =
        new LogSearch.Visitor() {
          @Override
          public boolean needsSegment(DotSet dots) {
            return isNeeded();
          }

          @Override
          public void onSegment(CommittedSegment segment) {
            // A base must be merged. Newer segments are matched when the feeds deliver them.
            if (index.getKnowledge().containsAll(segment.segment().getDots())) {
              files.matchSegment(segment);
            }
          }
        };
    return search
        .searchSegments("", visitor)
        .thenCompose(problems ->
            problems.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(new IOException(String.join("; ", problems))));
  }

  /** Follows the log search, so that a segment that is dropped meanwhile is under one of these. */
  private CompletableFuture<Void> matchBases() {
    if (!isNeeded()) {
      return CompletableFuture.completedFuture(null);
    }
    return context
        .log()
        .listBaseCheckpoints()
        .thenCompose(bases -> {
          CompletableFuture<Void> matched = CompletableFuture.completedFuture(null);
          for (CheckpointReader base : bases) {
            matched = matched.thenCompose(_ -> base.readPages(0, "", this::matchPage));
          }
          return matched;
        });
  }

  private void matchPage(CheckpointReader.Page page) {
    page.entries().forEach(entry -> files.matchVersions(entry.path(), entry.state().live()));
  }
}
