package no.flette.grid.reader;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Hash;
import no.flette.grid.checkpoint.CheckpointCatalog;
import no.flette.grid.coding.ReedSolomon;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.proto.CheckpointStatus;
import no.flette.grid.proto.Failure;
import no.flette.grid.reader.FeedSet.Feed;
import no.flette.grid.rpc.RemoteException;
import no.flette.grid.trust.Checkpoints;
import no.flette.platform.Futures;

/** Finds the checkpoints at which the servers' retained logs start. */
public final class BaseCheckpoints {
  private static final int MAX_ATTEMPT_COUNT = 5;

  private record Report(SignedCheckpoint checkpoint, CheckpointStatus status, Feed feed) {}

  private BaseCheckpoints() {}

  /**
   * Returns the distinct bases of the servers that answer, oldest first. Fails if there is no feed,
   * or if a reported base is not available.
   */
  public static CompletableFuture<List<ParsedCheckpoint>> listBases(
      List<Feed> feeds, CheckpointCatalog catalog) {
    return listBases(feeds, catalog, MAX_ATTEMPT_COUNT);
  }

  /** A server can drop a base for a newer one between listing it and sending its header. */
  private static CompletableFuture<List<ParsedCheckpoint>> listBases(
      List<Feed> feeds, CheckpointCatalog catalog, int remainingAttemptCount) {
    return collectReports(feeds)
        .thenCompose(reports -> fetchBases(reports, catalog))
        .exceptionallyCompose(error ->
            remainingAttemptCount > 1
                    && RemoteException.hasCode(
                        Futures.requireIoException(error), Failure.Code.UNKNOWN_CHECKPOINT)
                ? listBases(feeds, catalog, remainingAttemptCount - 1)
                : CompletableFuture.failedFuture(error));
  }

  /**
   * Returns the bases to merge instead of {@code checkpoint}, oldest first. The result is empty if
   * 3 servers have its pages, so a failed download of a readable checkpoint resumes instead.
   */
  static CompletableFuture<List<ParsedCheckpoint>> listFallbacks(
      List<Feed> feeds, CheckpointCatalog catalog, ParsedCheckpoint checkpoint) {
    return collectReports(feeds)
        .thenCompose(reports ->
            isReadable(checkpoint.getId(), reports)
                ? CompletableFuture.completedFuture(List.of())
                : fetchBases(
                    reports.stream()
                        .filter(report -> isReadable(report.checkpoint().id(), reports))
                        .toList(),
                    catalog));
  }

  private static boolean isReadable(Hash checkpointId, List<Report> reports) {
    return reports.stream()
            .filter(report ->
                report.status().getHasPages() && report.checkpoint().id().equals(checkpointId))
            .count()
        >= ReedSolomon.FRAGMENT_COUNT;
  }

  private static CompletableFuture<List<Report>> collectReports(List<Feed> feeds) {
    List<Report> reports = new ArrayList<>();
    List<Feed> answered = new ArrayList<>();
    CompletableFuture<?>[] queries =
        feeds.stream()
            .map(feed ->
                CheckpointCatalog.listCheckpoints(feed::send)
                    .thenAccept(statuses -> {
                      addReports(statuses, feed, reports);
                      answered.add(feed);
                    })
                    .exceptionally(error -> {
                      var _ = Futures.requireIoException(error);
                      return null;
                    }))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(queries)
        .thenCompose(_ ->
            answered.isEmpty()
                ? CompletableFuture.failedFuture(
                    new IOException("no server has listed its checkpoints"))
                : CompletableFuture.completedFuture(reports));
  }

  private static void addReports(List<CheckpointStatus> statuses, Feed feed, List<Report> reports) {
    try {
      for (CheckpointStatus status : statuses) {
        reports.add(new Report(Checkpoints.parse(status.getCheckpoint()), status, feed));
      }
    } catch (FormatException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static CompletableFuture<List<ParsedCheckpoint>> fetchBases(
      List<Report> reports, CheckpointCatalog catalog) {
    List<Report> bases =
        reports.stream()
            .filter(report -> report.status().getIsBase())
            .sorted(
                Comparator.comparingLong((Report report) -> report.status().getAgeMillis())
                    .reversed())
            .toList();
    Map<Hash, CompletableFuture<ParsedCheckpoint>> headers = new LinkedHashMap<>();
    for (Report report : bases) {
      headers.computeIfAbsent(
          report.checkpoint().id(),
          _ -> catalog.fetchHeader(report.checkpoint(), report.feed()::send));
    }
    return CompletableFuture.allOf(headers.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> headers.values().stream().map(CompletableFuture::resultNow).toList());
  }
}
