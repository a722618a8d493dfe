package no.flette.device.reconcile;

import no.flette.device.index.rows.LocalFile;
import org.jspecify.annotations.Nullable;

/** What the index says about the working copy at one path. */
public sealed interface LocalState {
  /** The index has no file, and the disk may have one that predates the index. */
  record Unscanned() implements LocalState {}

  record Absent() implements LocalState {}

  /**
   * A file that predates the index, and whose version is not known yet. It is neither published nor
   * replaced. If no version matches, it gets an empty base: it can conflict, but not overwrite.
   */
  record Unmatched(LocalFile file) implements LocalState {}

  /** An unmatched file that is older than the history. Only its user publishes or removes it. */
  record Withheld(LocalFile file) implements LocalState {}

  /** A file that must be published even if it does not change. */
  record Unpublished(LocalFile file) implements LocalState {}

  /** A file that vanished while this device synced its path. */
  record Removed(LocalFile file) implements LocalState {}

  /** A file whose commit is not acknowledged, so that it may be the only copy (I8). */
  record Committed(LocalFile file) implements LocalState {}

  /** A file that shows an acknowledged version. */
  record Clean(LocalFile file) implements LocalState {}

  default @Nullable LocalFile file() {
    return null;
  }

  static LocalState of(@Nullable LocalFile file, RebuildPhase phase, boolean isUnacknowledged) {
    if (file == null) {
      return phase == RebuildPhase.HASHING ? new Unscanned() : new Absent();
    } else if (file.hasUnknownBase() && phase != RebuildPhase.DONE) {
      return new Unmatched(file);
    } else if (file.isRemoved()) {
      return new Removed(file);
    } else if (file.isWithheld()) {
      return new Withheld(file);
    } else if (file.isUnpublished()) {
      return new Unpublished(file);
    }
    return isUnacknowledged ? new Committed(file) : new Clean(file);
  }
}
