package no.flette.platform.fs;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.List;
import no.flette.platform.Resources;

/**
 * Changes the entries of a directory that its owner has made read-only. That mode is not synced, so
 * other devices can write there, and their versions must arrive.
 */
final class TemporaryWriteAccess {
  static final int OWNER_WRITE = 0200;

  /** A change that has no effect if it is denied. */
  interface Change {
    void applyChange() throws IOException;
  }

  /**
   * Makes the parent of an entry writable, and the entry if it is a directory: a move to another
   * parent rewrites its "..".
   */
  interface Grant<T> {
    void allowWrites(T entry, List<Closeable> restorations) throws IOException;
  }

  private TemporaryWriteAccess() {}

  /**
   * If {@code change} is denied, repeats it while {@code grant} applies to each of {@code entries}.
   */
  static <T> void runChange(List<T> entries, Grant<T> grant, Change change) throws IOException {
    try {
      change.applyChange();
    } catch (AccessDeniedException denied) {
      List<Closeable> restorations = new ArrayList<>();
      try (Closeable _ = () -> Resources.closeAll(restorations.reversed())) {
        for (T entry : entries) {
          grant.allowWrites(entry, restorations);
        }
        if (restorations.isEmpty()) {
          throw denied;
        }
        change.applyChange();
      }
    }
  }
}
