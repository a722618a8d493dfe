package no.flette.grid.format;

import no.flette.core.Dot;

/**
 * The last dot of one device that a checkpoint's writer has merged.
 *
 * @param checkpointMillis when a checkpoint first had it, which is after its publication; 0 before
 *     that
 */
public record LatestDot(Dot dot, long checkpointMillis) {}
