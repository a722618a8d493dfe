package no.flette.device.index.rows;

import no.flette.core.Dot;

/**
 * One delete record.
 *
 * @param originalPath {@code path} below the home path of its nearest moved ancestor, if any
 * @param isFile whether it removed a file, and not a directory, one side of a conflict or nothing
 * @param isRestore whether a restore to an earlier time made it
 */
public record DeletedPath(
    String path,
    Dot dot,
    String device,
    long timeMillis,
    boolean isFile,
    boolean isRestore,
    String originalPath) {
  public DeletedPath(
      String path, Dot dot, String device, long timeMillis, boolean isFile, boolean isRestore) {
    this(path, dot, device, timeMillis, isFile, isRestore, path);
  }
}
