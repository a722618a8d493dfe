package no.flette.grid.placement;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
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
    long seed = mixBits(mixBits(folderId.value()) + group);
    return serverNumbers.stream()
        .sorted(Comparator.comparingLong(number -> mixBits(seed + (number + 1L) * GOLDEN_GAMMA)))
        .toList();
  }

  /** The SplitMix64 finalizer. It is a bijection, so two servers never have equal weights. */
  private static long mixBits(long value) {
    long bits = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
