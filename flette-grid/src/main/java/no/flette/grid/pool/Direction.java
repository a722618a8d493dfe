package no.flette.grid.pool;

/** Whether the requests or the responses carry the data. */
public enum Direction {
  UPLOAD,
  DOWNLOAD
}
