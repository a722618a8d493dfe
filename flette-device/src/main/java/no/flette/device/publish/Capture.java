package no.flette.device.publish;

import java.time.Duration;
import java.util.Objects;
import no.flette.core.Hash;
import no.flette.device.index.LocalFile;
import no.flette.device.index.Snapshot;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** The result of reading one path while the installer is excluded from it. */
sealed interface Capture {
  record Absent() implements Capture {}

  /** The file is being written; read it again after {@code delay}. */
  record Unsettled(Duration delay) implements Capture {}

  /** Some process has the file open for writing. */
  record OpenForWriting(FileStat stat) implements Capture {}

  /** The path cannot be captured. If {@code isReadError}, a later attempt may succeed. */
  record Unreadable(String reason, boolean isReadError) implements Capture {}

  /**
   * A consistent state of the entry.
   *
   * @param hash null for a large file that is known to have changed; the upload computes it
   * @param bytes the content of a small file or the target of a symbolic link, if it was read
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Present(FileStat stat, @Nullable Hash hash, boolean isRacy, byte @Nullable [] bytes)
      implements Capture {
    Snapshot toSnapshot() {
      return stat.type() == FileStat.Type.DIRECTORY
          ? Snapshot.ofDirectory(stat.permissions())
          : new Snapshot(stat, Objects.requireNonNull(hash), isRacy);
    }

    Present withoutBytes() {
      return new Present(stat, hash, isRacy, null);
    }

    /** Returns whether there is nothing to publish relative to {@code local}. */
    boolean isUnchanged(@Nullable LocalFile local) {
      if (local == null
          || local.isUnpublished()
          || hash == null
          || !local.snapshot().hasContentOf(toSnapshot())) {
        return false;
      }
      // Touching a conflict copy does not turn it into an ordinary file.
      return stat.type() == FileStat.Type.SYMLINK
          || local.copy() != null
          || local.snapshot().hasAttributesOf(stat);
    }
  }
}
