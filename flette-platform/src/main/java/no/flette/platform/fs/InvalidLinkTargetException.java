package no.flette.platform.fs;

import java.nio.file.FileSystemException;

/** The target of a symbolic link is no valid text, so no later read of that link can succeed. */
public final class InvalidLinkTargetException extends FileSystemException {
  private static final long serialVersionUID = 1;

  InvalidLinkTargetException(String path) {
    super(path, null, "the link target is not valid UTF-8");
  }
}
