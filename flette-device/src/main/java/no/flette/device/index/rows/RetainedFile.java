package no.flette.device.index.rows;

import no.flette.core.PathView;

/**
 * A file that an install has displaced from {@code path}, and that a process may still have open or
 * the grid may lack.
 *
 * @param snapshot its last state that is published or spooled
 * @param base the view whose versions a later state replaces
 * @param isBulk whether it was displaced in the bulk lane
 * @param isLastCopy whether it has yet to be saved to the discarded files
 */
public record RetainedFile(
    String path,
    String privatePath,
    Snapshot snapshot,
    PathView base,
    long displacedMillis,
    boolean isBulk,
    boolean isLastCopy) {
  public RetainedFile withState(Snapshot newSnapshot, PathView newBase) {
    return new RetainedFile(
        path, privatePath, newSnapshot, newBase, displacedMillis, isBulk, isLastCopy);
  }

  /** A save proves that a descriptor was open at {@code wallMillis}, so the retention restarts. */
  public RetainedFile markSaved(long wallMillis) {
    return new RetainedFile(path, privatePath, snapshot, base, wallMillis, false, isLastCopy);
  }

  public RetainedFile withPath(String newPath) {
    return new RetainedFile(
        newPath, privatePath, snapshot, base, displacedMillis, isBulk, isLastCopy);
  }

  public RetainedFile markBackedUp() {
    return new RetainedFile(path, privatePath, snapshot, base, displacedMillis, isBulk, false);
  }

  public long getSize() {
    return snapshot.stat().size();
  }
}
