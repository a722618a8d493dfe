package no.flette.device.index.rows;

/**
 * The attributes of a file in {@code .flette} that no copy keeps together. Each is 0 if unknown.
 */
public record RootIdentity(long inode, long changeNanos, long birthNanos) {
  /**
   * A remount can renumber inodes, chmod and touch set the change time, and a copy can get the
   * inode of a deleted original. So neither value decides alone, unless there is no birth time.
   */
  public boolean isCopyOf(RootIdentity original) {
    if (birthNanos == 0 || original.birthNanos == 0) {
      return changeNanos != original.changeNanos;
    }
    return birthNanos != original.birthNanos
        || (inode != original.inode && changeNanos != original.changeNanos);
  }
}
