package no.flette.core;

/** A segment with the facts that its signed commit adds. */
public record CommittedSegment(Segment segment, String author, ServerSet holders) {}
