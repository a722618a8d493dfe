package no.flette.server.store;

import java.io.IOException;

/** A write was refused because it does not fit. Nothing stored was changed. */
public final class DiskFullException extends IOException {
  DiskFullException(long usableBytes, long requiredBytes) {
    super(
        "the disk is full: %d bytes are usable, and the write with the reserve needs %d"
            .formatted(usableBytes, requiredBytes));
  }
}
