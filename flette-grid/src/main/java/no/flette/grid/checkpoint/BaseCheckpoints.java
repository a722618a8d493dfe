package no.flette.grid.checkpoint;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import no.flette.core.Hash;
import no.flette.grid.FolderId;
import no.flette.grid.checkpoint.CheckpointCatalog.Sender;
import no.flette.grid.coding.ReedSolomon;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.pool.GridServer;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.proto.CheckpointStatus;
import no.flette.grid.trust.Checkpoints;
import no.flette.platform.Futures;
import no.flette.platform.Lane;

/** Finds the checkpoints at which the servers' retained logs of one folder start. */
public final class BaseCheckpoints {
  private record Report(SignedCheckpoint checkpoint, CheckpointStatus status, Sender server) {
    boolean isTrusted() {
      return checkpoint.isVerified() || status.getIsBase();
    }
  }

  private final ServerPool pool;
  private final FolderId folderId;
  private final CheckpointCatalog catalog;

  public BaseCheckpoints(ServerPool pool, FolderId folderId, CheckpointCatalog catalog) {
    this.pool = pool;
    this.folderId = folderId;
    this.catalog = catalog;
  }

  /**
   * Returns the distinct bases of the servers that answer, oldest first. Fails if none answers, or
   * if no server that reported a base returns its header.
   */
  public CompletableFuture<List<ParsedCheckpoint>> listBases() {
    return collectReports().thenCompose(this::fetchBases);
  }

  /**
   * Returns the bases to merge instead of {@code checkpoint}, oldest first. The result is empty if
   * 3 servers have its pages, so a failed download of a readable checkpoint resumes instead.
   */
  public CompletableFuture<List<ParsedCheckpoint>> listFallbacks(ParsedCheckpoint checkpoint) {
    return collectReports()
        .thenCompose(reports ->
            isReadable(checkpoint.getId(), reports)
                ? CompletableFuture.completedFuture(List.of())
                : fetchBases(
                    reports.stream()
                        .filter(report -> isReadable(report.checkpoint().id(), reports))
                        .toList()));
  }

  /** Returns the bases and the verified checkpoints whose pages 3 servers have. */
  public CompletableFuture<List<ParsedCheckpoint>> listTrusted() {
    return collectReports()
        .thenCompose(reports ->
            fetchHeaders(
                reports,
                report -> report.isTrusted() && isReadable(report.checkpoint().id(), reports)));
  }

  /** Returns the checkpoints that are neither verified nor a base. */
  public CompletableFuture<List<ParsedCheckpoint>> listUnverified() {
    return collectReports()
        .thenCompose(reports -> fetchHeaders(reports, report -> !report.isTrusted()));
  }

  private static boolean isReadable(Hash checkpointId, List<Report> reports) {
    return reports.stream()
            .filter(report ->
                report.status().getHasPages() && report.checkpoint().id().equals(checkpointId))
            .count()
        >= ReedSolomon.FRAGMENT_COUNT;
  }

  private CompletableFuture<List<Report>> collectReports() {
    List<List<Report>> responses = new ArrayList<>();
    List<CompletableFuture<Void>> queries =
        pool.listReachableServers().stream()
            .map(server ->
                Futures.ignoreIoFailure(requestReports(server).thenAccept(responses::add)))
            .toList();
    return Futures.awaitAll(queries)
        .thenCompose(_ ->
            responses.isEmpty()
                ? CompletableFuture.failedFuture(pool.createNoAnswerError())
                : CompletableFuture.completedFuture(
                    responses.stream().flatMap(List::stream).toList()));
  }

  private CompletableFuture<List<Report>> requestReports(GridServer server) {
    Sender sender =
        request ->
            server.sendRequest(Lane.INTERACTIVE, request.setFolderId(folderId.value()).build());
    return CheckpointCatalog.listCheckpoints(sender)
        .thenApply(
            statuses -> statuses.stream().map(status -> parseReport(status, sender)).toList());
  }

  private static Report parseReport(CheckpointStatus status, Sender server) {
    try {
      return new Report(Checkpoints.parseCheckpoint(status.getCheckpoint()), status, server);
    } catch (FormatException e) {
      throw new UncheckedIOException(e);
    }
  }

  private CompletableFuture<List<ParsedCheckpoint>> fetchBases(List<Report> reports) {
    return fetchHeaders(reports, report -> report.status().getIsBase());
  }

  /**
   * Returns the distinct checkpoints of the selected reports, oldest first. Requests each header
   * from one of the servers that reported it after the other.
   */
  private CompletableFuture<List<ParsedCheckpoint>> fetchHeaders(
      List<Report> reports, Predicate<Report> isSelected) {
    Map<Hash, CompletableFuture<ParsedCheckpoint>> headers = new LinkedHashMap<>();
    for (Report report : reports.stream().filter(isSelected).toList()) {
      headers.compute(
          report.checkpoint().id(),
          (_, previous) ->
              previous == null
                  ? fetchHeader(report)
                  : previous.exceptionallyCompose(error -> {
                    var _ = Futures.requireIoException(error);
                    return fetchHeader(report);
                  }));
    }
    return Futures.collectResults(headers.values())
        .thenApply(parsed ->
            parsed.stream()
                .sorted(Comparator.comparingLong(checkpoint -> checkpoint.vector().countDots()))
                .toList());
  }

  private CompletableFuture<ParsedCheckpoint> fetchHeader(Report report) {
    return catalog.fetchHeader(report.checkpoint(), report.server());
  }
}
