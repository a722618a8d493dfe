package no.flette.server.store;

import java.io.IOException;
import no.flette.platform.fs.FileSystem;

/** A write was refused because it does not fit. Nothing stored was changed. */
public final class DiskFullException extends IOException {
  private final long usableBytes;
  private final long requiredBytes;

  static void requireSpace(FileSystem fileSystem, long requiredBytes) throws IOException {
    long usableBytes = fileSystem.getUsableBytes();
    if (usableBytes < requiredBytes) {
      throw new DiskFullException(usableBytes, requiredBytes);
    }
  }

  DiskFullException(long usableBytes, long requiredBytes) {
    super(
        "the disk is full: %d bytes are usable, and the write needs %d with the reserve and the headroom for other folders and devices"
            .formatted(usableBytes, requiredBytes));
    this.usableBytes = usableBytes;
    this.requiredBytes = requiredBytes;
  }

  long getUsableBytes() {
    return usableBytes;
  }

  long getRequiredBytes() {
    return requiredBytes;
  }
}
