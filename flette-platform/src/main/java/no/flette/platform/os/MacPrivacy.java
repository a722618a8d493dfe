package no.flette.platform.os;

import java.io.IOException;
import java.net.NoRouteToHostException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;

/** Explains the errors with which macOS denies an unsigned agent access, often without a prompt. */
public final class MacPrivacy {
  private MacPrivacy() {}

  /**
   * Returns a suffix for the message of {@code error}; empty if no privacy setting can cause it.
   */
  public static String formatHint(OperatingSystem system, IOException error) {
    if (system != OperatingSystem.MACOS) {
      return "";
    }
    if (error.getCause() instanceof NoRouteToHostException) {
      return " (macOS may be denying access to the local network; see docs/install.md)";
    }
    boolean isDenied =
        error instanceof AccessDeniedException
            || (error instanceof FileSystemException failure
                && "Operation not permitted".equals(failure.getReason()));
    return isDenied
        ? " (macOS protects Documents, Desktop, Downloads and external volumes; see docs/install.md)"
        : "";
  }
}
