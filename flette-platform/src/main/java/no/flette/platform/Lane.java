package no.flette.platform;

/** A traffic class. Each lane has its own threads and connections, so bulk work delays no save. */
public enum Lane {
  INTERACTIVE,
  BULK
}
