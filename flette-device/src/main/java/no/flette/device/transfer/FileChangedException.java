package no.flette.device.transfer;

import java.io.IOException;

/** A file changed while it was read. Its stored chunks are kept for the next attempt. */
public final class FileChangedException extends IOException {
  private static final long serialVersionUID = 1;

  public FileChangedException(String diskPath) {
    super(diskPath + " changed while it was uploaded");
  }
}
