package no.flette.platform.fs;

/** Whether any process has a file open for writing. */
public enum WriterState {
  OPEN,
  CLOSED,
  /** The system cannot tell, as for a file of another user or on a network drive. */
  UNKNOWN
}
