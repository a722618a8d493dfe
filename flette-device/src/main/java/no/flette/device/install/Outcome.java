package no.flette.device.install;

import java.io.IOException;
import no.flette.platform.Errors;

/** How an operation ended. */
record Outcome(Kind kind, String reason) {
  enum Kind {
    APPLIED,
    /** The index changed after planning. */
    OBSOLETE,
    /** The disk does not hold what the index says. */
    CHANGED,
    /** An application has the document open. */
    OPEN,
    /** The directory holds files that are not synced. */
    NOT_EMPTY,
    /** The grid could not deliver the content. */
    UNAVAILABLE,
    /** The file system refused; nothing changed. */
    FAILED,
    /** The disk could not tell whether the swap happened; the intent stays. */
    UNKNOWN
  }

  static Outcome of(Kind kind) {
    return new Outcome(kind, "");
  }

  static Outcome of(Kind kind, IOException error) {
    return new Outcome(kind, Errors.describeError(error));
  }
}
