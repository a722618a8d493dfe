package no.flette.platform.fs;

import java.nio.file.FileSystemException;
import org.jspecify.annotations.Nullable;

/** The disk is full, or the user's quota is exhausted. */
public final class NoSpaceException extends FileSystemException {
  private static final long serialVersionUID = 1;

  public NoSpaceException(String path) {
    this(path, null, "No space left on device");
  }

  public NoSpaceException(String path, @Nullable String otherPath, String reason) {
    super(path, otherPath, reason);
  }
}
