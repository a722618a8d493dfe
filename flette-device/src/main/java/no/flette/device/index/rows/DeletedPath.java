package no.flette.device.index.rows;

import no.flette.core.Dot;

/**
 * One delete record.
 *
 * @param isFile whether it removed a file, and not a directory, one side of a conflict or nothing
 * @param isRestore whether a restore to an earlier time made it
 */
public record DeletedPath(
    String path, Dot dot, String device, long timeMillis, boolean isFile, boolean isRestore) {}
