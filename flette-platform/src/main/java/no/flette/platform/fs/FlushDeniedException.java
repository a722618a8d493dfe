package no.flette.platform.fs;

import java.nio.file.FileSystemException;

/** Windows flushes a file only with write access, which an attribute or a share mode can deny. */
public final class FlushDeniedException extends FileSystemException {
  private static final long serialVersionUID = 1;

  public FlushDeniedException(String path) {
    super(path, null, "cannot flush a file that is read-only or in use");
  }
}
