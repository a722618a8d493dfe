package no.flette.grid.inspect;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import no.flette.core.ServerSet;
import no.flette.grid.placement.FillLevels;
import no.flette.grid.placement.Placement;
import no.flette.grid.placement.Sites;
import no.flette.grid.placement.UnreadRemovals;
import no.flette.grid.proto.SpaceReport;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.ServerStatements;
import no.flette.platform.net.Address;

/**
 * What each server reports about itself.
 *
 * @param minShareCount a lower bound on the reachable shares of any acknowledged version, given the
 *     damage that the servers know of
 */
public record GridStatus(int minShareCount, List<Server> servers, Rebalancing rebalancing) {
  /**
   * The progress of rebalancing.
   *
   * @param remainingBytes what the servers that are too empty still lack
   */
  public record Rebalancing(Phase phase, long remainingBytes) {
    /** What the servers are doing about their fill levels. */
    public enum Phase {
      LEVEL,
      MOVING,
      /** Waits for a server that is unreachable or repairing. */
      PAUSED,
      /** The levels differ, and no holder set can move without making them worse. */
      EXHAUSTED
    }

    /** {@code reports} are those of the reachable servers that are not draining. */
    static Rebalancing summarizeReports(
        Map<Integer, SpaceReport> reports, Sites sites, boolean lacksServer) {
      FillLevels levels = new FillLevels(reports, sites);
      Map<Integer, SpaceReport> recipients = new TreeMap<>(reports);
      recipients.keySet().removeIf(number -> levels.getDeficitBytes(number) == 0);
      Phase phase;
      if (reports.values().stream()
          .anyMatch(report -> report.getIsReceiving() || report.getIsReleasing())) {
        phase = Phase.MOVING;
      } else if (recipients.isEmpty()) {
        phase = Phase.LEVEL;
      } else if (lacksServer || reports.values().stream().anyMatch(SpaceReport::getIsRepairing)) {
        phase = Phase.PAUSED;
      } else {
        phase =
            recipients.values().stream().allMatch(SpaceReport::getIsExhausted)
                ? Phase.EXHAUSTED
                : Phase.MOVING;
      }
      return new Rebalancing(
          phase, recipients.keySet().stream().mapToLong(levels::getDeficitBytes).sum());
    }
  }

  /** The most important condition of a server. */
  public enum State {
    UNREACHABLE,
    RECOVERING,
    /** Answers, but its disk or its network keeps it from doing its part. */
    FAILING,
    FULL,
    REPAIRING,
    DRAINING,
    /** Draining, and 10 active servers confirm all that it holds, so it can be removed. */
    DRAINED,
    READY
  }

  /**
   * One server. The counts of an unreachable one are 0.
   *
   * @param fillPercent the live records, in percent of the space that the volumes can take
   * @param pendingRepairCount incomplete segments and damaged extents, capped at 1,000
   * @param replacedServers the missing or draining servers whose segments this one has taken its
   *     part of
   * @param failure why the server is unreachable or cannot do its part; otherwise empty
   */
  public record Server(
      int number,
      Address address,
      State state,
      long shareBytes,
      long usableBytes,
      int fillPercent,
      long commitCount,
      int pendingRepairCount,
      ServerSet replacedServers,
      String failure) {
    public boolean mayLackShares() {
      return state == State.RECOVERING || pendingRepairCount > 0;
    }

    boolean isActiveIn(Membership membership) {
      return membership.findServer(number).filter(server -> !server.isDraining()).isPresent();
    }
  }

  /**
   * Each server that may lack shares lowers the bound by one, unless substitutes have replaced it.
   */
  static GridStatus summarizeServers(
      List<Server> servers,
      Map<Integer, SpaceReport> reports,
      Membership membership,
      UnreadRemovals removals,
      Set<Integer> drainedNumbers) {
    List<Server> reachable =
        servers.stream().filter(server -> server.state() != State.UNREACHABLE).toList();
    long incompleteCount = reachable.stream().filter(Server::mayLackShares).count();
    // Substitutes cannot know of a version whose holders are all unreachable or removed.
    boolean mayMissVersions =
        removals.mayHideCommit(
            servers.stream()
                .filter(server -> !reachable.contains(server))
                .map(Server::number)
                .toList());
    long unreplacedCount =
        servers.stream()
            .filter(server -> server.state() == State.UNREACHABLE)
            .filter(server -> mayMissVersions || !isReplaced(server, reachable))
            .count();
    // A full or draining server keeps its shares, but substitutes for no other.
    long writableCount =
        reachable.stream()
            .filter(server ->
                server.state() != State.FULL
                    && server.failure().isEmpty()
                    && server.isActiveIn(membership))
            .count();
    int listedCount =
        Placement.HOLDER_COUNT
            - (servers.size() - reachable.size())
            - ServerStatements.countVacantNumbers(membership);
    long holderCount =
        Math.min(
            Math.min(Placement.HOLDER_COUNT - unreplacedCount, reachable.size()),
            Math.max(writableCount, listedCount));
    Map<Integer, SpaceReport> activeReports = new TreeMap<>(reports);
    activeReports
        .keySet()
        .retainAll(
            reachable.stream()
                .filter(server -> server.isActiveIn(membership))
                .map(Server::number)
                .toList());
    return new GridStatus(
        mayMissVersions ? 0 : (int) Math.max(0, holderCount - incompleteCount),
        servers.stream()
            .map(server -> drainedNumbers.contains(server.number()) ? markDrained(server) : server)
            .toList(),
        Rebalancing.summarizeReports(activeReports, membership.getSites(), unreplacedCount > 0));
  }

  private static Server markDrained(Server server) {
    return new Server(
        server.number(),
        server.address(),
        State.DRAINED,
        server.shareBytes(),
        server.usableBytes(),
        server.fillPercent(),
        server.commitCount(),
        server.pendingRepairCount(),
        server.replacedServers(),
        server.failure());
  }

  private static boolean isReplaced(Server server, List<Server> reachable) {
    return reachable.stream()
        .allMatch(other -> other.replacedServers().numbers().contains(server.number()));
  }
}
