package no.flette.device.index.rows;

/** A directory whose name or parent has changed. {@code node} has its new path. */
public record MovedDirectory(String sourcePath, StoredNode node) {}
