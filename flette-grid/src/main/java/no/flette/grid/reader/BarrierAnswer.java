package no.flette.grid.reader;

import java.util.Map;
import no.flette.core.ServerSet;

/**
 * One server's answer to a barrier.
 *
 * @param writtenOff the peers that it has written off
 * @param serverCount the size of the grid for the quorum, including removed servers whose commits
 *     may have no substitute yet
 */
record BarrierAnswer(
    ServerSet writtenOff, int serverCount, Map<Integer, Integer> unreadRemovalCounts) {}
