package no.flette.platform.fs;

import java.io.Closeable;

/** A source of events for all paths below a root. It calls its listener on a thread of its own. */
interface TreeWatch extends Closeable {
  /** Returns false once the system has ended the watch. */
  default boolean isActive() {
    return true;
  }
}
