package no.flette.grid.inspect;

import java.util.List;
import no.flette.core.ServerSet;
import no.flette.grid.placement.Placement;
import no.flette.platform.net.Address;

/**
 * What each server reports about itself.
 *
 * @param minShareCount a lower bound on the reachable shares of any acknowledged version, given the
 *     damage that the servers know of
 */
public record GridStatus(int minShareCount, List<Server> servers) {
  /** The most important condition of a server. */
  public enum State {
    UNREACHABLE,
    RECOVERING,
    FULL,
    REPAIRING,
    DRAINING,
    /** Draining, and substitutes hold everything, so the server can be removed. */
    DRAINED,
    READY
  }

  /**
   * One server. The counts of an unreachable one are 0.
   *
   * @param pendingRepairCount incomplete segments and damaged extents, capped at 1,000
   * @param replacedServers the missing or draining servers whose segments this one has taken its
   *     part of
   * @param failure why the server is unreachable; otherwise empty
   */
  public record Server(
      int number,
      Address address,
      State state,
      long shareBytes,
      long usableBytes,
      long commitCount,
      int pendingRepairCount,
      ServerSet replacedServers,
      String failure) {
    public boolean mayLackShares() {
      return state == State.RECOVERING || pendingRepairCount > 0;
    }
  }

  /**
   * Each server that may lack shares lowers the bound by one, unless substitutes have replaced it.
   */
  static GridStatus summarizeServers(List<Server> servers) {
    List<Server> reachable =
        servers.stream().filter(server -> server.state() != State.UNREACHABLE).toList();
    long incompleteCount = reachable.stream().filter(Server::mayLackShares).count();
    long unreplacedCount =
        servers.stream()
            .filter(server -> server.state() == State.UNREACHABLE)
            .filter(server -> !isReplaced(server, reachable))
            .count();
    // A full server keeps its shares, but substitutes for no unreachable one.
    long writableCount = reachable.stream().filter(server -> server.state() != State.FULL).count();
    int listedCount = Placement.HOLDER_COUNT - (servers.size() - reachable.size());
    long holderCount =
        Math.min(
            Math.min(Placement.HOLDER_COUNT - unreplacedCount, reachable.size()),
            Math.max(writableCount, listedCount));
    return new GridStatus(
        (int) Math.max(0, holderCount - incompleteCount),
        servers.stream()
            .map(server -> isDrained(server, servers) ? markDrained(server) : server)
            .toList());
  }

  /** An unreachable server may be one of the substitutes, unless it is replaced as well. */
  private static boolean isDrained(Server server, List<Server> servers) {
    List<Server> others =
        servers.stream()
            .filter(other -> other.state() != State.UNREACHABLE && other.state() != State.DRAINING)
            .toList();
    return server.state() == State.DRAINING
        && others.size() >= Placement.HOLDER_COUNT
        && others.stream().noneMatch(Server::mayLackShares)
        && servers.stream()
            .filter(other -> !others.contains(other))
            .allMatch(other -> isReplaced(other, others));
  }

  private static Server markDrained(Server server) {
    return new Server(
        server.number(),
        server.address(),
        State.DRAINED,
        server.shareBytes(),
        server.usableBytes(),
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
