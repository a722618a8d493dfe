package no.flette.platform.fs;

import java.io.Closeable;
import java.io.IOException;

/** Reports changes to the direct children of registered directories. Events are only hints. */
public interface Watcher extends Closeable {
  /** What happened to a path. */
  enum Kind {
    /** A regular file was created or written, and may still be open. */
    WRITING,
    /**
     * A file was closed after writing, or an entry was moved in, created or given new attributes.
     */
    CHANGED,
    /** Precedes the {@link #CHANGED} of a close after writing, on the platforms that can tell. */
    CLOSED,
    /** Precedes the {@link #CHANGED} of a file's new attributes, on the platforms that can tell. */
    ATTRIBUTES,
    /** An entry was deleted or moved away. */
    REMOVED,
    /**
     * Accompanies a rename from or to a directory that is not registered, on the platforms that
     * watch single directories.
     */
    UNPAIRED_RENAME,
    /** Events were lost. The path is empty. */
    OVERFLOW
  }

  /** One change, with a path relative to the root. */
  record Event(Kind kind, String path) {}

  /**
   * Registers a directory until it is deleted or moved. Idempotent and thread-safe. If the root is
   * registered again and is another directory by then, an {@link Kind#OVERFLOW} follows.
   *
   * @throws IOException if the directory is missing or the watch limit is reached
   */
  void addDirectory(String path) throws IOException;
}
