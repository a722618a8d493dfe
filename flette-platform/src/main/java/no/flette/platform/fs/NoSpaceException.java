package no.flette.platform.fs;

import java.nio.file.FileSystemException;
import org.jspecify.annotations.Nullable;

/** The disk or the user's quota has no space for a write. */
public final class NoSpaceException extends FileSystemException {
  private static final long serialVersionUID = 1;

  public NoSpaceException(String file, @Nullable String other, String reason) {
    super(file, other, reason);
  }
}
