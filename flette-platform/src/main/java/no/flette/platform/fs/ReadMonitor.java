package no.flette.platform.fs;

import java.io.Closeable;
import java.io.IOException;

/** Reports when other processes read a file, in order with the changes of that file. */
public interface ReadMonitor extends Closeable {
  /** The monitor of a system that reports no reads. */
  ReadMonitor NONE = new ReadMonitor() {};

  /** What happened to a path. */
  enum Kind {
    /** Another process has read the file. */
    READ,
    /** Another process has opened the file, and may read it through a mapping. */
    OPENED,
    /** Any process has created or written the file, or renamed another one to its path. */
    WRITTEN,
    /** Events of any path were lost. The path of this event is empty. */
    OVERFLOW
  }

  /** One access, with a path relative to the root. Equal consecutive events may be merged. */
  record Event(Kind kind, String path) {}

  /** Registers a directory under its current path. Idempotent, thread-safe and blocking. */
  default void addDirectory(String path) throws IOException {}

  /** Passes all earlier events to the listener, without blocking. Call on the event loop. */
  default void deliverEvents() {}

  @Override
  default void close() throws IOException {}
}
