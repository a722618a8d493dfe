package no.flette.grid.checkpoint;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.grid.checkpoint.CheckpointCatalog.Sender;
import no.flette.grid.coding.ReedSolomon;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.pool.GridServer;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.proto.CheckpointStatus;
import no.flette.grid.trust.Checkpoints;
import no.flette.grid.trust.FolderPermissions;
import no.flette.platform.Futures;
import no.flette.platform.Lane;

/** Lists one folder's checkpoints by what all reachable servers report about them. */
public final class BaseCheckpoints {
  /** A checkpoint and the servers that have it. */
  private record Report(
      SignedCheckpoint checkpoint, CheckpointEvidence evidence, List<Sender> servers) {}

  private final ServerPool pool;
  private final FolderPermissions permissions;
  private final CheckpointCatalog catalog;

  public BaseCheckpoints(
      ServerPool pool, FolderPermissions permissions, CheckpointCatalog catalog) {
    this.pool = pool;
    this.permissions = permissions;
    this.catalog = catalog;
  }

  /**
   * Returns the checkpoints at which the servers' retained logs start, oldest first. Fails if no
   * server answers, or if no server returns the header of a base.
   */
  public CompletableFuture<List<ParsedCheckpoint>> listBases() {
    return listCheckpoints(this::isBase);
  }

  /**
   * Returns the bases to merge instead of {@code checkpoint}, oldest first. The result is empty if
   * 3 servers have its pages, so a failed download of a readable checkpoint resumes instead.
   */
  public CompletableFuture<List<ParsedCheckpoint>> listFallbacks(ParsedCheckpoint checkpoint) {
    return collectReports()
        .thenCompose(reports ->
            getEvidence(reports, checkpoint).isReadable()
                ? CompletableFuture.completedFuture(List.of())
                : fetchHeaders(
                    reports, report -> isBase(report) && report.evidence().isReadable()));
  }

  /** Returns the bases and the verified checkpoints whose pages 3 servers have. */
  public CompletableFuture<List<ParsedCheckpoint>> listTrusted() {
    return listCheckpoints(report -> isTrusted(report) && report.evidence().isReadable());
  }

  /** Returns the checkpoints that are neither verified nor a base. */
  public CompletableFuture<List<ParsedCheckpoint>> listUnverified() {
    return listCheckpoints(report -> !isTrusted(report));
  }

  /**
   * Returns the vector of the newest trusted checkpoint that 3 servers have had for {@code age}.
   */
  public CompletableFuture<DotSet> readDotsOlderThan(Duration age) {
    Predicate<CheckpointStatus> isOld = status -> status.getAgeMillis() >= age.toMillis();
    return collectReports()
        .thenCompose(reports ->
            reports.values().stream()
                .filter(report ->
                    isTrusted(report)
                        && report.evidence().countServers(isOld) >= ReedSolomon.FRAGMENT_COUNT)
                .max(Comparator.comparingLong(report -> report.checkpoint().timeMillis()))
                .map(report -> fetchHeader(report, 0).thenApply(ParsedCheckpoint::vector))
                .orElseGet(() -> CompletableFuture.completedFuture(DotSet.EMPTY)));
  }

  /** Completes as soon as {@link CheckpointEvidence#isReplicated} holds, and fails otherwise. */
  public CompletableFuture<Void> checkReplication(SignedCheckpoint checkpoint) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    List<List<CheckpointStatus>> listings = new ArrayList<>();
    pool.getEnvironment()
        .scheduler()
        .observeFuture(
            requestListings((_, listing) -> {
              listings.add(listing);
              if (CheckpointEvidence.collectEvidence(checkpoint, listings).isReplicated()) {
                result.complete(null);
              }
            }),
            _ ->
                result.completeExceptionally(
                    new IOException("fewer than 3 servers report checkpoint " + checkpoint.id())));
    return result;
  }

  private CompletableFuture<List<ParsedCheckpoint>> listCheckpoints(Predicate<Report> isSelected) {
    return collectReports().thenCompose(reports -> fetchHeaders(reports, isSelected));
  }

  private boolean isBase(Report report) {
    long wallMillis = pool.getEnvironment().clock().getWallMillis();
    return report
        .evidence()
        .isConfirmedBase(
            permissions
                .getMembership()
                .getRetention(permissions.getFolderId(), wallMillis)
                .toMillis());
  }

  private boolean isTrusted(Report report) {
    return report.checkpoint().isVerified() || isBase(report);
  }

  private static CheckpointEvidence getEvidence(
      Map<Hash, Report> reports, ParsedCheckpoint checkpoint) {
    Report report = reports.get(checkpoint.getId());
    return report == null ? new CheckpointEvidence(List.of()) : report.evidence();
  }

  /** Completes when each reachable server has answered or failed. */
  private CompletableFuture<Void> requestListings(
      BiConsumer<Sender, List<CheckpointStatus>> onListing) {
    List<CompletableFuture<Void>> queries = new ArrayList<>();
    for (GridServer server : pool.listReachableServers()) {
      Sender sender =
          request ->
              server.sendRequest(
                  Lane.INTERACTIVE, request.setFolderId(permissions.getFolderId().value()).build());
      queries.add(
          Futures.ignoreIoFailure(
              CheckpointCatalog.listCheckpoints(sender)
                  .thenAccept(listing -> onListing.accept(sender, listing))));
    }
    return Futures.awaitAll(queries);
  }

  private CompletableFuture<Map<Hash, Report>> collectReports() {
    Map<Sender, List<CheckpointStatus>> listings = new LinkedHashMap<>();
    return requestListings(listings::put)
        .thenCompose(_ ->
            listings.isEmpty()
                ? CompletableFuture.failedFuture(pool.createNoAnswerError())
                : CompletableFuture.completedFuture(groupByCheckpoint(listings)));
  }

  private static Map<Hash, Report> groupByCheckpoint(Map<Sender, List<CheckpointStatus>> listings) {
    Map<Hash, Report> reports = new LinkedHashMap<>();
    listings.forEach((server, listing) -> {
      for (CheckpointStatus status : listing) {
        try {
          SignedCheckpoint checkpoint = Checkpoints.parseCheckpoint(status.getCheckpoint());
          reports
              .computeIfAbsent(
                  checkpoint.id(),
                  _ ->
                      new Report(
                          checkpoint,
                          CheckpointEvidence.collectEvidence(checkpoint, listings.values()),
                          new ArrayList<>()))
              .servers()
              .add(server);
        } catch (FormatException _) {
          // One server's malformed entry must not hide the reports of the others.
        }
      }
    });
    return reports;
  }

  /** Returns the checkpoints of the selected reports, oldest first. */
  private CompletableFuture<List<ParsedCheckpoint>> fetchHeaders(
      Map<Hash, Report> reports, Predicate<Report> isSelected) {
    return Futures.collectResults(
            reports.values().stream()
                .filter(isSelected)
                .map(report -> fetchHeader(report, 0))
                .toList())
        .thenApply(parsed ->
            parsed.stream()
                .sorted(Comparator.comparingLong(checkpoint -> checkpoint.vector().countDots()))
                .toList());
  }

  /** Tries the servers of {@code report} from {@code serverIndex} on. */
  private CompletableFuture<ParsedCheckpoint> fetchHeader(Report report, int serverIndex) {
    return catalog
        .fetchHeader(report.checkpoint(), report.servers().get(serverIndex))
        .exceptionallyCompose(error -> {
          IOException failure = Futures.requireIoException(error);
          return serverIndex + 1 < report.servers().size()
              ? fetchHeader(report, serverIndex + 1)
              : CompletableFuture.failedFuture(failure);
        });
  }
}
