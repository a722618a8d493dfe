package no.flette.device.reconcile;

import java.time.Duration;
import java.util.Objects;
import no.flette.core.Hash;
import no.flette.core.Permissions;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * What is known about a path's local change, beyond its {@link LocalState}. A change keeps installs
 * away, so the base of an edit stays what it was when the edit was made.
 */
public sealed interface DiskState {

  /** The disk may differ from the index, and must be read. */
  record Suspected() implements DiskState {}

  record Absent() implements DiskState {}

  /** The file is being written; read it again after {@code delay}. */
  record Unsettled(Duration delay) implements DiskState {}

  /** Some process has the file open for writing. */
  record OpenForWriting(FileStat stat) implements DiskState {}

  /** The path cannot be read. If {@code isReadError}, it may hide a change that can be synced. */
  record Unreadable(String reason, boolean isReadError) implements DiskState {}

  /**
   * A consistent state of the entry.
   *
   * @param hash null for a large file that is known to have changed; the upload computes it
   * @param bytes the content of a small file or the target of a symbolic link, if it was read
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared by content.
  record Present(FileStat stat, @Nullable Hash hash, boolean isRacy, byte @Nullable [] bytes)
      implements DiskState {
    public boolean isDirectory() {
      return stat.type() == FileStat.Type.DIRECTORY;
    }

    public Present withoutBytes() {
      return new Present(stat, hash, isRacy, null);
    }

    /** Returns whether nothing shows a write since {@code earlier} was read. */
    public boolean isSameStateAs(Present earlier) {
      return stat.equals(earlier.stat)
          && (hash == null || earlier.hash == null || hash.equals(earlier.hash));
    }

    public Snapshot toSnapshot() {
      return isDirectory()
          ? Snapshot.ofDirectory(stat.permissions())
          : new Snapshot(stat, Objects.requireNonNull(hash), isRacy);
    }

    /** Returns whether the conflict copy {@code file} was made owner-only, or is no longer. */
    boolean changesCopyRestriction(LocalFile file) {
      Permissions before = file.snapshot().stat().permissions();
      return file.isConflictCopy()
          && !before.isPartial()
          && before.isOwnerOnly() != stat.permissions().isOwnerOnly();
    }

    /** Returns whether there is nothing to publish relative to {@code file}. */
    public boolean isUnchanged(LocalFile file) {
      if (file.isUnpublished() || hash == null || !file.snapshot().hasContentOf(toSnapshot())) {
        return false;
      }
      return stat.type() == FileStat.Type.SYMLINK
          || file.ignoresAttributes()
          || file.snapshot().hasAttributesOf(stat);
    }
  }

  /** The save that was read could be neither uploaded nor spooled. */
  record Queued() implements DiskState {}

  record RootMissing() implements DiskState {}

  /** The servers did not store the content or the segment. */
  record Rejected() implements DiskState {}
}
