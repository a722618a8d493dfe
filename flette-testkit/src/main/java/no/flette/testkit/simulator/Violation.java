package no.flette.testkit.simulator;

/** A broken promise or invariant. */
final class Violation extends AssertionError {
  /** What the simulator checks. */
  enum Invariant {
    /** An acknowledged version is on 10 servers, and is readable after any 7 are lost. */
    P1_DURABLE,
    /** A version that an edit or delete has seen is gone, and is in no conflict with that edit. */
    P2_REPLACED,
    /** Concurrent versions survive on every device and are flagged. */
    P3_CONCURRENT_KEPT,
    /** A delete removes no version that its device had not seen. */
    P4_UNSEEN_KEPT,
    /** Devices that reach the servers show the same versions within 60 s. */
    P5_VISIBLE,
    /** No queued change is dropped, and no file has content that no user saved there. */
    P6_INTACT,
    /** No two commits share a dot. */
    I2_UNIQUE_DOT,
    /** No commit is sent before 10 servers have prepared its segment. */
    I3_PREPARED_FIRST,
    /** Local bytes that cannot be on the grid stay on the device's disk. */
    I8_LOCAL_BYTES_KEPT,
    /** Every published edit and delete is a user's action. */
    I10_USER_ACTION,
    /** No error of a single node removes a live version. */
    I11_SINGLE_ERROR,
    /** Every change arrives, and stores a bounded number of bytes per published byte. */
    I12_PROGRESS,
    /** No ignored file is published. */
    NO_LEAK,
    /** A rename is published as a move where it can be, and never as a delete alone. */
    RENAME,
    /** Concurrent changes of a known tree have the documented outcome. */
    RACE_OUTCOME
  }

  private final Invariant invariant;

  Violation(Invariant invariant, String detail) {
    super(invariant + ": " + detail);
    this.invariant = invariant;
  }

  Invariant getInvariant() {
    return invariant;
  }
}
