package no.flette.grid.placement;

import static no.flette.grid.placement.Placement.HOLDER_COUNT;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;
import no.flette.core.ServerSet;

/**
 * The sites that constrain placement: groups of servers that can fail together, and that are large
 * enough to take a version with them.
 *
 * @param ids one byte per server number: 1 plus the lowest number at its site, or 0 for none.
 *     Trailing zeros are omitted.
 */
public record Sites(ByteString ids) {
  public static final Sites NONE = new Sites(ByteString.EMPTY);

  /** Leaves the 3 shares that decoding needs outside each site. */
  public static final int MAX_HOLDER_COUNT = 7;

  public static final int NO_SITE = 0;

  public static Sites fromServers(Collection<ServerSet> serversBySite) {
    List<List<Integer>> largeSites =
        serversBySite.stream()
            .map(ServerSet::numbers)
            .filter(numbers -> numbers.size() > MAX_HOLDER_COUNT)
            .toList();
    byte[] ids = new byte[largeSites.stream().mapToInt(List::getLast).max().orElse(-1) + 1];
    for (List<Integer> numbers : largeSites) {
      numbers.forEach(number -> ids[number] = (byte) (numbers.getFirst() + 1));
    }
    return new Sites(ByteString.copyFrom(ids));
  }

  public int getSiteId(int serverNumber) {
    return serverNumber < ids.size() ? Byte.toUnsignedInt(ids.byteAt(serverNumber)) : NO_SITE;
  }

  /** Returns whether more than 7 of {@code holders} are at one site. */
  public boolean exceedsLimit(List<Integer> holders) {
    return findExcessIndex(holders) >= 0;
  }

  public List<Integer> selectHolders(List<Integer> order) {
    return selectHolders(order, _ -> true);
  }

  /**
   * Returns the first 10 of {@code order}. While a site has more than 7 of them, the next server
   * outside it that passes {@code canReplace}, if there is one, replaces the site's last.
   */
  public List<Integer> selectHolders(List<Integer> order, IntPredicate canReplace) {
    List<Integer> holders = new ArrayList<>(order.subList(0, Math.min(HOLDER_COUNT, order.size())));
    for (int candidate : order.subList(holders.size(), order.size())) {
      int excessIndex = findExcessIndex(holders);
      if (excessIndex < 0) {
        break;
      }
      if (getSiteId(candidate) != getSiteId(holders.get(excessIndex))
          && canReplace.test(candidate)) {
        holders.set(excessIndex, candidate);
      }
    }
    return holders;
  }

  /** Returns the index of the last holder at a site that exceeds the limit, or -1. */
  private int findExcessIndex(List<Integer> holders) {
    for (int index = holders.size() - 1; index >= MAX_HOLDER_COUNT; index--) {
      int siteId = getSiteId(holders.get(index));
      if (siteId != NO_SITE
          && holders.stream().filter(number -> getSiteId(number) == siteId).count()
              > MAX_HOLDER_COUNT) {
        return index;
      }
    }
    return -1;
  }
}
