package no.flette.grid.placement;

import no.flette.core.ServerSet;
import java.util.Map;
import java.util.List;
import java.util.ArrayList;
import java.util.Collection;
import static no.flette.grid.placement.Placement.HOLDER_COUNT;

/**
 * The sets of servers that can acknowledge a commit, and those that can complete a barrier. Each of
 * the latter has every acknowledged commit, or a checkpoint that covers it.
 *
 * <p>An acknowledgement needs 10 servers, so any N-9 include one. At least 3 of the 10 are outside
 * each <em>strict</em> site, so all but 2 of the servers outside that site include one too. Commits
 * from before the site became strict are the exception, so such a server counts only if it
 * <em>covers</em> the site: it has copied those commits. See docs/repair.md.
 */
public record QuorumRule(ServerSet servers, List<ServerSet> strictSites) {
  private static final int MIN_OUTSIDE_HOLDER_COUNT = HOLDER_COUNT - Sites.MAX_HOLDER_COUNT;

  /**
   * A site is strict if it can exceed the site limit, the others can acknowledge without it, and
   * the loss of no other site stops acknowledgements.
   *
   * @param writable the {@code servers} that are not draining
   */
  public static QuorumRule fromServers(ServerSet servers, ServerSet writable, Collection<ServerSet> sites) {
    List<ServerSet> strictSites = new ArrayList<>();
    for (ServerSet site : sites) {
      ServerSet outside = writable.computeDifference(site);
      if (site.numbers().size() > Sites.MAX_HOLDER_COUNT
          && servers.computeDifference(site).numbers().size() >= HOLDER_COUNT
          && sites.stream().allMatch(lost -> outside.computeDifference(lost).numbers().size() >= MIN_OUTSIDE_HOLDER_COUNT)) {
        strictSites.add(site);
      }
    }
    return new QuorumRule(servers, List.copyOf(strictSites));
  }

  /** Returns the empty set if the server is at no strict site. */
  public ServerSet getStrictSite(int serverNumber) {
    return strictSites.stream().filter(site -> site.numbers().contains(serverNumber)).findFirst().orElse(ServerSet.EMPTY);
  }

  /** Returns {@code order} without the servers that follow 7 others of their strict site. */
  public List<Integer> limitHolders(List<Integer> order) {
    List<Integer> limited = new ArrayList<>(order);
    for (ServerSet site : strictSites) {
      limited.removeAll(order.stream().filter(site.numbers()::contains).skip(Sites.MAX_HOLDER_COUNT).toList());
    }
    return limited;
  }

  /** Returns whether the remaining servers of {@code site} are all at one strict site. */
  public boolean isEnforced(ServerSet site) {
    ServerSet remaining = site.computeDifference(site.computeDifference(servers));
    return !remaining.numbers().isEmpty() && getStrictSite(remaining.numbers().getFirst()).containsAll(remaining);
  }

  /** Returns whether {@code coveredSites} include each strict site except the server's own. */
  public boolean coversOtherSites(int serverNumber, List<ServerSet> coveredSites) {
    return strictSites.stream().allMatch(site -> site.numbers().contains(serverNumber) || includesSite(coveredSites, site));
  }

  /** Returns how many answers suffice, whichever servers give them. */
  public int getSufficientCount() {
    return Math.max(1, servers.numbers().size() - (HOLDER_COUNT - 1));
  }

  /**
   * Returns whether the answering servers together have every acknowledged commit.
   *
   * @param answers the sites that each of them covers, by server number
   */
  public boolean hasQuorum(Map<Integer, List<ServerSet>> answers) {
    return answers.size() >= getSufficientCount() || !listDispensableSites(answers).isEmpty();
  }

  /** Returns the sites without which {@code answers} are a quorum. */
  public List<ServerSet> listDispensableSites(Map<Integer, List<ServerSet>> answers) {
    return answers.values().stream()
        .flatMap(List::stream)
        .distinct()
        .filter(site -> isEnforced(site) && countUncoveringServers(site, answers) < MIN_OUTSIDE_HOLDER_COUNT)
        .toList();
  }

  public static boolean includesSite(List<ServerSet> sites, ServerSet site) {
    return sites.stream().anyMatch(other -> other.containsAll(site));
  }

  private long countUncoveringServers(ServerSet site, Map<Integer, List<ServerSet>> answers) {
    return servers.computeDifference(site).numbers().stream()
        .filter(number -> !includesSite(answers.getOrDefault(number, List.of()), site))
        .count();
  }
}
