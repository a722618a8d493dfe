package no.flette.device.documents;

import no.flette.device.index.rows.Snapshot;

/**
 * A file that was moved out of the working copy.
 *
 * @param mayBeOpen whether the operating system cannot rule out a writer
 */
public record Displaced(String path, Snapshot snapshot, boolean mayBeOpen) {}
