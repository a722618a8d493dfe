package no.flette.grid.pool;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.WireTypes;
import no.flette.grid.placement.HolderSet;
import no.flette.grid.placement.Placement;
import no.flette.grid.proto.FindHolders;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.proto.SpaceReport;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/**
 * What a device knows of the servers' capacities, and of the holder sets that rebalancing has
 * moved. All of it is a hint: a wrong answer costs a miss or a further move, and never a version.
 */
public final class GridLayout {
  private static final int MAX_CACHED_SET_COUNT = 4096;
  private static final int ASKED_SERVER_COUNT = 3;
  private static final Duration LOOKUP_TIMEOUT = Duration.ofMillis(500);

  private record Lookup(
      long epoch, ServerSet previousHolders, CompletableFuture<ServerSet> result) {}

  private final ServerPool pool;
  private final Map<Integer, SpaceReport> reports = new TreeMap<>();
  private final SequencedMap<HolderSet, Lookup> lookups = new LinkedHashMap<>();

  /** Advances with any server's assignments. It stays 0 on a grid that has moved nothing. */
  private long epoch;

  GridLayout(ServerPool pool) {
    this.pool = pool;
  }

  public void recordReport(int serverNumber, SpaceReport report) {
    if (getReport(serverNumber).getAssignmentCount() != report.getAssignmentCount()) {
      epoch++;
    }
    reports.put(serverNumber, report);
  }

  /** Returns {@link Long#MAX_VALUE} if no server has reported its capacity. */
  public long getMedianCapacityBytes() {
    long[] capacities =
        reports.values().stream()
            .mapToLong(SpaceReport::getCapacityBytes)
            .filter(bytes -> bytes > 0)
            .sorted()
            .toArray();
    return capacities.length == 0 ? Long.MAX_VALUE : capacities[capacities.length / 2];
  }

  /** Returns the writable servers in the order of {@code group}, weighted by their capacities. */
  public List<Integer> orderWritableServers(FolderId folderId, long group) {
    long medianBytes = getMedianCapacityBytes();
    Map<Integer, Long> capacities = new TreeMap<>();
    for (int number : pool.listWritableNumbers()) {
      long capacityBytes = getReport(number).getCapacityBytes();
      capacities.put(number, capacityBytes > 0 ? capacityBytes : medianBytes);
    }
    // After an addition, an old holder set may have moved to a new server. Writing to it again
    // would give that server more than its part.
    long saltedGroup =
        epoch == 0 ? group : group + (long) Placement.GROUP_COUNT * pool.getServerCount();
    return Placement.orderServers(
        folderId, saltedGroup, Placement.computeProbabilities(capacities));
  }

  /** Returns the last known holders of {@code set}, without a request. */
  public ServerSet getHolders(HolderSet set) {
    Lookup lookup = epoch == 0 ? null : lookups.get(set);
    return lookup == null ? set.listed() : lookup.result().getNow(lookup.previousHolders());
  }

  /** Asks for the holders of {@code set}, unless no assignment has changed since. Never fails. */
  public CompletableFuture<ServerSet> resolveHolders(HolderSet set) {
    if (epoch == 0) {
      return CompletableFuture.completedFuture(set.listed());
    }
    Lookup lookup = lookups.get(set);
    if (lookup == null || lookup.epoch() != epoch) {
      lookup = startLookup(set);
    }
    lookups.putLast(set, lookup);
    if (lookups.size() > MAX_CACHED_SET_COUNT) {
      lookups.pollFirstEntry();
    }
    return lookup.result();
  }

  private SpaceReport getReport(int serverNumber) {
    return reports.getOrDefault(serverNumber, SpaceReport.getDefaultInstance());
  }

  private Lookup startLookup(HolderSet set) {
    Scheduler scheduler = pool.getEnvironment().scheduler();
    Lookup lookup = new Lookup(epoch, getHolders(set), new CompletableFuture<>());
    Scheduler.Timer timer =
        scheduler.scheduleTask(
            LOOKUP_TIMEOUT,
            () -> {
              lookups.replace(
                  set, lookup, new Lookup(0, lookup.previousHolders(), lookup.result()));
              lookup.result().complete(lookup.previousHolders());
            });
    Request request =
        Request.newBuilder()
            .setFolderId(set.folderId().value())
            .setFindHolders(FindHolders.newBuilder().setListed(WireTypes.toProto(set.listed())))
            .build();
    for (GridServer server :
        pool.rankForReading(Lane.INTERACTIVE).stream().limit(ASKED_SERVER_COUNT).toList()) {
      scheduler.observeFuture(
          server.sendRequest(Lane.INTERACTIVE, request).thenCompose(GridLayout::parseHolders),
          holders -> {
            timer.cancel();
            lookup.result().complete(holders);
          },
          _ -> {});
    }
    return lookup;
  }

  private static CompletableFuture<ServerSet> parseHolders(Response response) {
    try {
      return CompletableFuture.completedFuture(WireTypes.toServerSet(response.getHolders()));
    } catch (FormatException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }
}
