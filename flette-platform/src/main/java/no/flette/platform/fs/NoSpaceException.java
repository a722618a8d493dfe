package no.flette.platform.fs;

import java.nio.file.FileSystemException;
import org.jspecify.annotations.Nullable;

/** The disk is full, or the user's quota is exhausted. */
public final class NoSpaceException extends FileSystemException {
  /** The system's message for {@code ENOSPC}. */
  public static final String REASON = "No space left on device";

  private static final long serialVersionUID = 1;

  public NoSpaceException(String path) {
    this(path, null, REASON);
  }

  public NoSpaceException(String path, @Nullable String otherPath, String reason) {
    super(path, otherPath, reason);
  }
}
