package no.flette.device.reconcile;

/** How far the rebuild of the index has come at a path. */
public enum RebuildPhase {
  /** Files that predate the index may not be in it yet. */
  HASHING,
  /** Every such file is hashed, and the history is searched for those without a match. */
  SEARCHING,
  DONE
}
