package no.flette.device.publish;

/**
 * Matches files that predate the index against the log, so that a device that joins with a copy of
 * the files, or lost its index, publishes neither stale nor deleted files. What no version explains
 * is published with an empty base: it can conflict, but it overwrites nothing.
 */
public final class Adoption {
  /** The steps of an adoption. */
  public enum Phase {
    /** The working copy is hashed into the index. If that takes long, the log is merged too. */
    HASHING,
    /** The log is merged, and each version is compared with the local file at its path. */
    MATCHING,
    DONE
  }

  private Adoption() {}
}
