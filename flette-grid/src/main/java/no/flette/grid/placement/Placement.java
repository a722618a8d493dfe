package no.flette.grid.placement;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import no.flette.grid.FolderId;

/**
 * Rendezvous hashing of servers. Adding or removing a server leaves the relative order of the
 * others unchanged, so nodes with different views of the membership still choose nearly the same
 * servers.
 */
public final class Placement {
  /** The number of distinct servers that hold a version before it is acknowledged. */
  public static final int HOLDER_COUNT = 10;

  /** The number of placement groups in a folder. */
  public static final int GROUP_COUNT = 256;

  private static final long GOLDEN_GAMMA = 0x9e3779b97f4a7c15L;

  private Placement() {}

  /** Returns {@code serverNumbers} in descending order of preference for {@code group}. */
  public static List<Integer> orderServers(
      FolderId folderId, long group, Collection<Integer> serverNumbers) {

    return serverNumbers.stream()
        .sorted(Comparator.comparingLong(number -> computeHash(folderId, group, number)))
        .toList();
  }

  /**
   * Orders the servers so that each is among the first 10 with nearly its given probability (Pareto
   * sampling). Equal probabilities give the unweighted order.
   */
  public static List<Integer> orderServers(
      FolderId folderId, long group, Map<Integer, Double> probabilities) {
    return orderServers(folderId, group, probabilities.keySet()).stream()
        .sorted(
            Comparator.comparingDouble(number ->
                computeOdds(computeHash(folderId, group, number) * 0x1p-64 + 0.5)
                    / computeOdds(probabilities.getOrDefault(number, 0.0))))
        .toList();
  }

  /**
   * Returns the fraction of all versions that each server holds when the disks are equally full. A
   * server has at most one share of a version, so a very large disk stays emptier.
   *
   * @param capacities positive byte counts, by server number
   */
  public static Map<Integer, Double> computeProbabilities(Map<Integer, Long> capacities) {
    return computeProbabilities(capacities, HOLDER_COUNT);
  }

  /** The same within the site limit, under which the servers outside a dominant site are fuller. */
  static Map<Integer, Double> computeProbabilities(Map<Integer, Long> capacities, Sites sites) {
    Map<Integer, Double> probabilities = computeProbabilities(capacities);
    Map<Integer, Double> shareCountsBySite = new TreeMap<>();
    probabilities.forEach((number, probability) ->
        shareCountsBySite.merge(sites.getSiteId(number), probability, Double::sum));
    shareCountsBySite.forEach((siteId, shareCount) -> {
      if (siteId != Sites.NO_SITE && shareCount > Sites.MAX_HOLDER_COUNT) {
        Map<Integer, Long> inside = new TreeMap<>(capacities);
        inside.keySet().removeIf(number -> sites.getSiteId(number) != siteId);
        Map<Integer, Long> outside = new TreeMap<>(capacities);
        outside.keySet().removeAll(inside.keySet());
        int outsideCount = Math.min(HOLDER_COUNT - Sites.MAX_HOLDER_COUNT, outside.size());
        probabilities.putAll(computeProbabilities(inside, HOLDER_COUNT - outsideCount));
        probabilities.putAll(computeProbabilities(outside, outsideCount));
      }
    });
    return probabilities;
  }

  private static Map<Integer, Double> computeProbabilities(
      Map<Integer, Long> capacities, int holderCount) {
    Map<Integer, Double> probabilities = new TreeMap<>();
    double remainingBytes = capacities.values().stream().mapToDouble(Long::doubleValue).sum();
    int remainingCount = holderCount;
    for (Map.Entry<Integer, Long> server :
        capacities.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList().reversed()) {
      double probability = remainingCount * (server.getValue() / remainingBytes);
      probabilities.put(server.getKey(), Math.min(1, probability));
      if (probability >= 1) {
        remainingCount--;
        remainingBytes -= server.getValue();
      }
    }
    return probabilities;
  }

  private static double computeOdds(double probability) {
    return probability / (1 - probability);
  }

  private static long computeHash(FolderId folderId, long group, int serverNumber) {
    return mixBits(mixBits(mixBits(folderId.value()) + group) + (serverNumber + 1L) * GOLDEN_GAMMA);
  }

  /** The SplitMix64 finalizer. It is a bijection, so two servers never have equal weights. */
  private static long mixBits(long value) {
    long bits = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
