package no.flette.platform;

/** A traffic class. Each lane has its own threads and connections, so bulk work delays no save. */
public enum Lane {
  INTERACTIVE,
  BULK;

  /** Returns the priority of the threads that work only for this lane. */
  public int getThreadPriority() {
    return this == INTERACTIVE ? Thread.NORM_PRIORITY : Thread.MIN_PRIORITY;
  }
}
