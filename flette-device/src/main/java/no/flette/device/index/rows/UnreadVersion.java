package no.flette.device.index.rows;

/**
 * An installed version that no other process is known to have read, although an application may
 * still have its predecessor in memory.
 *
 * @param loaded the row of that predecessor
 * @param linkPath a private hard link to the installed file, or an empty file if the volume has
 *     none
 * @param needsLock whether the document is open only while it has a lock file
 * @param isLockAssumed whether no lock file was seen, but one may have existed during a stop
 */
public record UnreadVersion(
    String path,
    Snapshot installed,
    LocalFile loaded,
    String linkPath,
    boolean needsLock,
    long installMillis,
    boolean isLockAssumed) {
  public UnreadVersion withPath(String newPath) {
    return new UnreadVersion(
        newPath, installed, loaded, linkPath, needsLock, installMillis, isLockAssumed);
  }
}
