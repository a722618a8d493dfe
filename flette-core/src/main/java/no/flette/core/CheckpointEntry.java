package no.flette.core;

/** The state of one path in a checkpoint. It has a live version or a pending dot. */
public record CheckpointEntry(String path, PathState state) {}
