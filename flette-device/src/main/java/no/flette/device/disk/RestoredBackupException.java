package no.flette.device.disk;

import java.io.IOException;

/** A backup was restored into a running folder. Its device must restart, and then catches up. */
public final class RestoredBackupException extends IOException {
  private static final long serialVersionUID = 1;

  RestoredBackupException(String evidence) {
    super("a working copy was restored or replaced by a copy: " + evidence);
  }
}
