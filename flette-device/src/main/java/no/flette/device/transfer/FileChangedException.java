package no.flette.device.transfer;

import java.io.IOException;
import no.flette.platform.fs.FileSystem;

/** A file changed while it was read. Its stored chunks are kept for the next attempt. */
public final class FileChangedException extends IOException {
  private static final long serialVersionUID = 1;

  public FileChangedException(String diskPath) {
    super(diskPath + " changed while it was uploaded");
  }

  /**
   * Call after a sync of {@code diskPath}, which skips a file that was renamed since its read.
   * Blocking.
   */
  public static void requirePresent(FileSystem fileSystem, String diskPath) throws IOException {
    if (fileSystem.statPath(diskPath) == null) {
      throw new FileChangedException(diskPath);
    }
  }
}
