package no.flette.core;

import org.jspecify.annotations.Nullable;

/**
 * One change to a path. It replaces the dots {@code context + extraContext - survivors} at that
 * path, where the context belongs to the segment.
 *
 * @param item null for a delete
 */
public record LogRecord(
    String path,
    @Nullable Item item,
    long timeMillis,
    long rank,
    DotSet survivors,
    DotSet extraContext) {}
