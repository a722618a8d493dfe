package no.flette.platform.fs;

/**
 * Shows from its access time whether one file has been read, also after it is renamed or deleted.
 * Blocking.
 */
public interface AccessProbe extends AutoCloseable {
  /** Returns true only if no process has read the file since {@link FileHandle#setAttributes}. */
  boolean isUnread();

  @Override
  void close();
}
