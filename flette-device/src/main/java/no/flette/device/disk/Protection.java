package no.flette.device.disk;

import no.flette.platform.fs.FileStat;

/**
 * One entry of {@link ProtectedFiles}.
 *
 * @param diskPath empty if the file has left its path. Otherwise the entry also covers a successor
 *     at that path, since an application's save may copy the mode.
 */
record Protection(
    String diskPath, State state, long inode, int generation, long size, long modifiedNanos) {
  enum State {
    /** The change of the mode may not have happened, or may not have been durable. */
    PENDING,
    APPLIED,
    /** The user has made the file writable again. */
    OVERRIDDEN
  }

  static Protection of(String diskPath, State state, FileStat stat) {
    return new Protection(
        diskPath, state, stat.inode(), stat.generation(), stat.size(), stat.modifiedNanos());
  }

  Protection withPath(String path) {
    return new Protection(path, state, inode, generation, size, modifiedNanos);
  }

  /**
   * An inode number without a generation can be reused, so it counts only at the same path. A
   * staged file can have the size and time of a protected one, so no private file counts.
   */
  boolean isSameFile(String path, FileStat stat) {
    return SharedFileSystem.isUserPath(path)
        && stat.inode() == inode
        && stat.generation() == generation
        && ((inode != 0 && (generation != 0 || path.equals(diskPath))) || hasSizeAndTimeOf(stat));
  }

  /**
   * Returns whether this entry explains why the file at {@code path} is read-only. After an
   * override, a chmod without a write is the user's own. With a write, an editor restored the mode.
   */
  boolean explainsMode(String path, FileStat stat) {
    return (path.equals(diskPath) || isSameFile(path, stat))
        && !(state == State.OVERRIDDEN && hasSizeAndTimeOf(stat));
  }

  private boolean hasSizeAndTimeOf(FileStat stat) {
    return stat.size() == size && stat.modifiedNanos() == modifiedNanos;
  }
}
