package no.flette.device.reconcile;

import java.io.IOException;
import no.flette.platform.Errors;
import no.flette.platform.fs.NoSpaceException;

/** How an operation ended. */
public record Outcome(Kind kind, String reason) {
  /** The cause. */
  public enum Kind {
    APPLIED,
    /** The operation was not applied, and may no longer be needed. */
    OBSOLETE,
    /** The disk does not hold what the index says. */
    CHANGED,
    /** An application has the document open. The reason is the name of its lock file, if any. */
    OPEN,
    /** The document was open a moment ago, and its application may be saving it. */
    RELEASED,
    /** The directory holds files that are not synced. */
    NOT_EMPTY,
    ILLEGAL_NAME,
    /** The grid could not deliver the content. */
    UNAVAILABLE,
    NO_SPACE,
    /** The file system refused; nothing changed. */
    FAILED,
    /** The staged file is gone, and must be fetched again; nothing changed. */
    STAGED_FILE_MISSING,
    /** The disk could not tell whether the swap happened; the intent stays. */
    UNKNOWN
  }

  public static Outcome of(Kind kind) {
    return new Outcome(kind, "");
  }

  public static Outcome of(Kind kind, IOException error) {
    return new Outcome(
        kind == Kind.FAILED && error instanceof NoSpaceException ? Kind.NO_SPACE : kind,
        Errors.describeError(error));
  }

  /** Returns whether the main file must stay, so that other versions appear beside it. */
  public boolean isHold() {
    return kind == Kind.OPEN || kind == Kind.NOT_EMPTY;
  }

  /** Returns whether this hold is still in the way of {@code plan}. */
  public boolean isHoldOf(Plan plan) {
    return kind == Kind.OPEN
        ? !plan.isComplete()
        : kind == Kind.NOT_EMPTY && plan.removesDirectory();
  }

  public String describeFailure() {
    return switch (kind) {
      case UNAVAILABLE -> "the download is waiting for the servers: " + reason;
      case OPEN ->
          "the file is open on this device; it is updated when it is closed"
              + (reason.isEmpty() ? "" : " or its lock file '" + reason + "' is deleted");
      default -> reason.isEmpty() ? "the file on disk is in use or keeps changing" : reason;
    };
  }
}
