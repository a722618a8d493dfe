package no.flette.server.store;

import java.io.IOException;
import no.flette.platform.fs.FileSystem;

/** A write was refused because it does not fit. Nothing stored was changed. */
public final class DiskFullException extends IOException {
  static void requireSpace(FileSystem fileSystem, long requiredBytes) throws IOException {
    long usableBytes = fileSystem.getUsableBytes();
    if (usableBytes < requiredBytes) {
      throw new DiskFullException(usableBytes, requiredBytes);
    }
  }

  private DiskFullException(long usableBytes, long requiredBytes) {
    super(
        "the disk is full: %d bytes are usable, and the write with the reserve needs %d"
            .formatted(usableBytes, requiredBytes));
  }
}
